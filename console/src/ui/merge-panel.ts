import type { OperationTracker } from "../api/operation-tracker";
import type { PostClient } from "../api/post-client";
import type { Duplicate, DuplicateList } from "../api/types";
import type { TrackView } from "../picture/messages";
import { createElement, getElement, setChildCount, setText, setTextById } from "./dom";
import { formatInteger } from "./format";

/** A post scans its picture every 3 s. */
const POLL_INTERVAL_MILLIS = 3000;

/** Merges two tracks, suggests likely duplicates, and separates the selected track's aliases. */
export class MergePanel {
  private readonly card = getElement("merge", HTMLElement);
  private readonly list = getElement("duplicates", HTMLElement);
  private readonly firstInput = getElement("merge-first", HTMLInputElement);
  private readonly secondInput = getElement("merge-second", HTMLInputElement);
  private selectedId = "";
  private nextPollMillis = 0;

  constructor(
    private readonly tracker: OperationTracker,
    private readonly onShowTrack: (trackId: string) => void,
  ) {
    getElement("duplicates-open", HTMLElement).onclick = () => this.open("");
    getElement("detail-merge", HTMLElement).onclick = () => this.open(this.selectedId);
    getElement("merge-close", HTMLElement).onclick = () => this.close();
    getElement("merge-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      void this.submitForm();
    };
  }

  get isOpen(): boolean {
    return !this.card.hidden;
  }

  close(): void {
    this.card.hidden = true;
  }

  /** A track that the operator selects while the form is open is the one to merge with. */
  showTrack({ id, details: { merged_ids: aliasIds = [] } }: TrackView): void {
    if (id !== this.selectedId && id !== this.firstInput.value)
      (this.firstInput.value ? this.secondInput : this.firstInput).value = id;
    this.selectedId = id;
    const list = getElement("detail-aliases", HTMLElement);
    setChildCount(list, aliasIds.length, () => createItem("Separate")).forEach((item, index) => {
      const [text, button] = [...item.children] as HTMLElement[];
      setText(text, `Also ${aliasIds[index]}`);
      button.onclick = () =>
        void this.tracker.startOperation(aliasIds[index], { method: "SEPARATE" }, 0);
    });
  }

  /** The post looks for duplicates only while a console asks. */
  async refreshDuplicates(client: PostClient): Promise<void> {
    if (!this.isOpen || performance.now() < this.nextPollMillis) return;
    this.nextPollMillis = Infinity;
    const answer = await client.getDuplicates().catch(() => null);
    this.nextPollMillis = performance.now() + POLL_INTERVAL_MILLIS;
    setTextById("duplicates-note", describeDuplicates(answer));
    this.showDuplicates(answer?.duplicates ?? []);
  }

  private open(firstId: string): void {
    this.card.hidden = false;
    this.firstInput.value = firstId;
    this.secondInput.value = "";
    this.list.replaceChildren();
    setTextById("duplicates-note", "");
    if (firstId) this.secondInput.focus();
  }

  /** A row keeps its pair, and no row moves under the pointer, so a click merges what it names. */
  private showDuplicates(duplicates: Duplicate[]): void {
    const pairsByKey = new Map(
      duplicates.map((pair) => [JSON.stringify([pair.track_id, pair.with]), pair]),
    );
    for (const item of [...this.list.children] as HTMLElement[]) {
      const isCurrent = pairsByKey.delete(item.dataset.key ?? "");
      item.inert = !isCurrent;
      if (!isCurrent && !this.list.matches(":hover")) item.remove();
    }
    for (const [key, pair] of pairsByKey) {
      const item = createItem("Show", "Merge");
      const [text, showButton, mergeButton] = [...item.children] as HTMLElement[];
      item.dataset.key = key;
      setText(
        text,
        `${pair.track_id} and ${pair.with}, ${formatInteger(pair.distance_m, " m")} apart`,
      );
      showButton.onclick = () =>
        this.onShowTrack(this.selectedId === pair.track_id ? pair.with : pair.track_id);
      mergeButton.onclick = () => void this.mergeTracks(pair.track_id, pair.with);
      this.list.append(item);
    }
  }

  private async submitForm(): Promise<void> {
    if (await this.mergeTracks(this.firstInput.value.trim(), this.secondInput.value.trim()))
      this.close();
  }

  /** Names the smaller id, whose symbol remains, so that the action's card stays with it. */
  private async mergeTracks(...trackIds: string[]): Promise<boolean> {
    const [trackId, otherId] = trackIds.sort();
    const { result } = await this.tracker.startOperation(
      trackId,
      { method: "MERGE", body: { with: otherId } },
      0,
    );
    return result?.status === "saved";
  }
}

function describeDuplicates(answer: DuplicateList | null): string {
  if (!answer) return "The post does not answer.";
  if (answer.count === 0) return "No likely duplicates yet. Finding them takes a few sensor scans.";
  const part = answer.count > answer.duplicates.length ? `${answer.duplicates.length} of ` : "";
  return `Likely duplicates (${part}${formatInteger(answer.count, "")}):`;
}

/** Only an operator sees the last button. */
function createItem(...buttonTexts: string[]): HTMLElement {
  return createElement(
    "li",
    "",
    createElement("span", ""),
    ...buttonTexts.map((text, index) =>
      createElement("button", index === buttonTexts.length - 1 ? "merge-action" : "", text),
    ),
  );
}
