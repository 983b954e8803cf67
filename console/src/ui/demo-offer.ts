import type { PostSession } from "../api/post-session";
import type { DemoStatus } from "../api/types";
import { getElement, setTextById } from "./dom";
import { capitalizeText } from "./format";

/** Under `trackpicture demo`, offers to silence a post so that the operator can watch a takeover. */
export class DemoOffer {
  private readonly box = getElement("demo-offer", HTMLElement);
  private readonly button = getElement("demo-silence", HTMLButtonElement);

  constructor(
    private readonly session: PostSession,
    private readonly onSilence: (postName: string) => void,
  ) {
    this.box.hidden = !session.status.demo;
    getElement("demo-dismiss", HTMLElement).onclick = () => (this.box.hidden = true);
  }

  refreshStatus(): void {
    if (!this.box.hidden) this.showResponse(this.session.client.getDemoStatus());
  }

  private showResponse(response: Promise<DemoStatus>): void {
    response.then(
      (status) => this.showStatus(status),
      () => setTextById("demo-text", "The demo does not answer."),
    );
  }

  private showStatus({ post, silenced }: DemoStatus): void {
    const name = capitalizeText(post);
    this.button.hidden = false;
    this.button.onclick = () => {
      if (!silenced) this.onSilence(post);
      this.showResponse(this.session.client.setDemoPostSilenced(!silenced));
    };
    setTextById("demo-silence", silenced ? `Restore ${name} now` : `Silence ${name}`);
    setTextById(
      "demo-text",
      silenced
        ? `${name} is silent, and its standbys take over its tracks. It returns by itself shortly.`
        : `See a takeover: silence post ${name} and watch its tracks keep moving.`,
    );
  }
}
