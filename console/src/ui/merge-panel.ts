import type { OperationTracker } from "../api/operation-tracker";
import type { PostClient } from "../api/post-client";
import type { Duplicate, DuplicateList } from "../api/types";
import type { Scene, TrackView } from "../picture/messages";
import {
  createElement,
  getElement,
  setButtonTarget,
  setChildCount,
  setText,
  setTextById,
} from "./dom";
import { formatInteger } from "./format";
import { findMergeDoubts } from "./merge-doubts";
import { describeTrack } from "./track-text";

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
  private isMerging = false;

  constructor(
    private readonly tracker: OperationTracker,
    private readonly getClient: () => PostClient,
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

  /** The ids of the listed duplicates. */
  get trackIds(): string[] {
    return this.isOpen ? this.getPairRows().flatMap(({ ids }) => ids) : [];
  }

  /** A track that the operator clicks while the form is open is the one to merge with. */
  chooseTrack(trackId: string): void {
    if (this.isOpen && trackId !== this.firstInput.value)
      (this.firstInput.value ? this.secondInput : this.firstInput).value = trackId;
  }

  showTrack({ id, details: { merged_ids: aliasIds = [] } }: TrackView): void {
    this.selectedId = id;
    const list = getElement("detail-aliases", HTMLElement);
    setChildCount(list, aliasIds.length, () => createItem("Separate…")).forEach((item, index) => {
      const [text, button] = [...item.children] as HTMLElement[];
      setText(text, `Also ${aliasIds[index]}`);
      setButtonTarget(button, aliasIds[index]);
      button.onclick = () => void this.separateAlias(aliasIds[index], id);
    });
  }

  /** Describes the tracks of each listed pair, as far as the picture has them. */
  showPairs(tracks: Scene["watchedTracks"]): void {
    for (const { item, ids } of this.getPairRows()) {
      const descriptions = ids.flatMap((id) => tracks.get(id) ?? []).map(describeTrack);
      setText(item.querySelector("small") as HTMLElement, descriptions.join(", "));
    }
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
      item.append(createElement("small", ""));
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

  private getPairRows(): { item: HTMLElement; ids: string[] }[] {
    return ([...this.list.children] as HTMLElement[]).map((item) => ({
      item,
      ids: JSON.parse(item.dataset.key ?? "[]") as string[],
    }));
  }

  private async separateAlias(aliasId: string, primaryId: string): Promise<void> {
    const text = `Both tracks keep what was decided while they were one, such as an amendment. Each returns to its own latest position, and ids that were merged into ${aliasId} leave with it.`;
    if (await confirmAction(`Separate ${aliasId} from ${primaryId}?`, text, "Separate"))
      await this.tracker.startOperation(aliasId, { method: "SEPARATE" }, 0);
  }

  private async submitForm(): Promise<void> {
    const [firstId, secondId] = [this.firstInput.value.trim(), this.secondInput.value.trim()];
    if (firstId === secondId) setTextById("duplicates-note", "Choose two different tracks.");
    else if (await this.mergeTracks(firstId, secondId)) this.close();
  }

  /** Names the smaller id, whose symbol remains, so that the action's card stays with it. */
  private async mergeTracks(...trackIds: string[]): Promise<boolean> {
    if (this.isMerging) return false;
    const [trackId, otherId] = trackIds.sort();
    this.isMerging = true;
    const doubts = await this.findDoubts(trackIds);
    this.isMerging = false;
    const title = `Merge ${trackId} and ${otherId}?`;
    if (doubts.length > 0 && !(await confirmAction(title, doubts.join(" "), "Merge anyway")))
      return false;
    const { result } = await this.tracker.startOperation(
      trackId,
      { method: "MERGE", body: { with: otherId } },
      0,
    );
    return result?.status === "saved";
  }

  /** Asks the post, because the filter can hide either track. The post refuses an unknown id. */
  private async findDoubts(trackIds: string[]): Promise<string[]> {
    const client = this.getClient();
    const tracks = await Promise.all(trackIds.map((id) => client.findTrack(id))).catch(() => null);
    if (!tracks) return ["The post did not answer, so the console could not compare the tracks."];
    const [first, second] = tracks;
    if (!first || !second) return [];
    const redirections = [first, second].flatMap(({ track_id: id }, index) =>
      id === trackIds[index] ? [] : `${trackIds[index]} is already merged into ${id}.`,
    );
    return [...redirections, ...findMergeDoubts(first, second)];
  }
}

/** Resolves to whether the operator has pressed the button with `buttonText`. */
function confirmAction(title: string, text: string, buttonText: string): Promise<boolean> {
  const dialog = getElement("merge-dialog", HTMLDialogElement);
  setTextById("merge-question", title);
  setTextById("merge-text", text);
  setTextById("merge-confirm", buttonText);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue !== "")));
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
