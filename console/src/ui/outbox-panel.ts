import { isTooOld, type Outbox } from "../api/outbox";
import { HttpError } from "../api/post-client";
import type { OutboxEntry, PostStatus } from "../api/types";
import type { Scene, TrackView } from "../picture/messages";
import {
  createElement,
  getElement,
  setButtonTarget,
  setChildCount,
  setText,
  setTextById,
} from "./dom";
import { capitalizeText, formatMgrs, formatName, formatTime } from "./format";
import { MANUAL_ID_PREFIX } from "./manual-track-form";
import { describeRefusal } from "./operation-text";

const CONFLICT = 409;

/** Whether `track`, which the console has from another post, has the position of `entry`. */
function isSavedElsewhere(entry: OutboxEntry, track: TrackView | null | undefined): boolean {
  const saved = track?.isLocal ? track.savedObservation : track;
  // An owner rounds times to whole seconds at most.
  return entry.status === "waiting" && (saved?.observedAt ?? -Infinity) > entry.observed_at - 1000;
}

function describeState(entry: OutboxEntry, status: PostStatus, isSaved: boolean): string {
  if (entry.status === "refused")
    return `Refused: ${describeRefusal(entry)}. It is not sent again.`;
  if (isSaved) return "This or a later position is already saved. Drop the track to remove it.";
  if (entry.status === "unknown") return "Sent, with an unknown result.";
  return isTooOld(entry, status)
    ? "Too old to be saved: it will be refused."
    : "Waiting to be sent.";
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

  get trackIds(): string[] {
    return this.isOpen ? this.outbox.entries.map((entry) => entry.track_id) : [];
  }

  setOpen(isOpen: boolean): void {
    this.card.hidden = !isOpen;
    setTextById("outbox-message", "");
  }

  showEntries(status: PostStatus, tracks: Scene["watchedTracks"]): void {
    if (!this.isOpen) return;
    const entries = this.outbox.entries.toReversed();
    setTextById("outbox-title", `Outbox of ${capitalizeText(status.post)}`);
    getElement("outbox-empty", HTMLElement).hidden = entries.length > 0;
    setChildCount(getElement("outbox-entries", HTMLElement), entries.length, createItem).forEach(
      (item, index) =>
        this.showEntry(item, entries[index], status, tracks.get(entries[index].track_id)),
    );
  }

  private showEntry(
    item: HTMLElement,
    entry: OutboxEntry,
    status: PostStatus,
    track: TrackView | null | undefined,
  ): void {
    const isSaved = isSavedElsewhere(entry, track);
    const [title, button, report, state] = [...item.children] as HTMLElement[];
    const identity = capitalizeText(formatName(entry.affiliation ?? "track"));
    item.dataset.status = entry.status;
    setText(title, (entry.exercise ? "EXERCISE " : "") + (entry.label ?? entry.track_id));
    setText(
      report,
      `${identity} at ${formatMgrs(entry.lat, entry.lon)}, seen ${formatTime(entry.observed_at)}, entered by ${entry.entered_by}.`,
    );
    setText(state, describeState(entry, status, isSaved));
    setText(button, entry.status === "refused" ? "Dismiss" : "Cancel");
    setButtonTarget(button, entry.track_id);
    // The track is undefined until a scene has been built for this entry.
    button.hidden = entry.status === "unknown" || isSaved || track === undefined;
    const canBeNewTrack = entry.track_id.startsWith(MANUAL_ID_PREFIX) && !track?.isSaved;
    button.onclick = () => void this.cancelEntry(entry, canBeNewTrack);
  }

  private async cancelEntry(entry: OutboxEntry, canBeNewTrack: boolean): Promise<void> {
    const name = entry.label ?? entry.track_id;
    try {
      await this.outbox.cancelEntry(entry, canBeNewTrack);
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
