import type { Outbox } from "../api/outbox";
import { HttpError } from "../api/post-client";
import type { OutboxEntry } from "../api/types";
import { createElement, getElement, setChildCount, setText, setTextById } from "./dom";
import { capitalizeText, formatMgrs, formatName, formatTime } from "./format";
import { describeRefusal } from "./operation-text";

const CONFLICT = 409;

function describeState(entry: OutboxEntry): string {
  if (entry.status === "refused")
    return `Refused: ${describeRefusal(entry)}. It is not sent again.`;
  return entry.status === "unknown" ? "Sent, with an unknown result." : "Waiting to be sent.";
}

/** Lists the voice reports in the post's outbox, newest first. */
export class OutboxPanel {
  private readonly card = getElement("outbox", HTMLElement);

  constructor(private readonly outbox: Outbox) {
    getElement("outbox-close", HTMLElement).onclick = () => this.setOpen(false);
  }

  get isOpen(): boolean {
    return !this.card.hidden;
  }

  setOpen(isOpen: boolean): void {
    this.card.hidden = !isOpen;
    setTextById("outbox-message", "");
  }

  showEntries(post: string): void {
    if (!this.isOpen) return;
    const entries = this.outbox.entries.toReversed();
    setTextById("outbox-title", `Outbox of ${capitalizeText(post)}`);
    getElement("outbox-empty", HTMLElement).hidden = entries.length > 0;
    setChildCount(getElement("outbox-entries", HTMLElement), entries.length, createItem).forEach(
      (item, index) => this.showEntry(item, entries[index]),
    );
  }

  private showEntry(item: HTMLElement, entry: OutboxEntry): void {
    const [title, button, report, state] = [...item.children] as HTMLElement[];
    const identity = capitalizeText(formatName(entry.affiliation ?? "track"));
    item.dataset.status = entry.status;
    setText(title, (entry.exercise ? "EXERCISE " : "") + (entry.label ?? entry.track_id));
    setText(
      report,
      `${identity} at ${formatMgrs(entry.lat, entry.lon)}, seen ${formatTime(entry.observed_at)}, entered by ${entry.entered_by}.`,
    );
    setText(state, describeState(entry));
    setText(button, entry.status === "refused" ? "Dismiss" : "Cancel");
    button.hidden = entry.status === "unknown";
    button.onclick = () => void this.cancelEntry(entry);
  }

  private async cancelEntry(entry: OutboxEntry): Promise<void> {
    const name = entry.label ?? entry.track_id;
    try {
      await this.outbox.cancelEntry(entry);
      setTextById("outbox-message", "");
    } catch (error) {
      setTextById(
        "outbox-message",
        error instanceof HttpError && error.statusCode === CONFLICT
          ? `${name} has been sent already. Drop the track to remove it.`
          : `The post did not confirm the removal of ${name}. Try again.`,
      );
    }
  }
}

function createItem(): HTMLElement {
  return createElement(
    "li",
    "",
    createElement("b", ""),
    createElement("button", ""),
    createElement("p", ""),
    createElement("p", "outbox-state"),
  );
}
