import type { TrackView } from "../picture/messages";
import { getElement, setButtonTarget, setTextById } from "./dom";
import { capitalizeText } from "./format";
import { describeAlerts } from "./track-text";

/** Says what a drop ends, and lets the operator confirm it only for the track that she chose. */
export class DropDialog {
  private readonly dialog = getElement("drop-dialog", HTMLDialogElement);
  private readonly button = getElement("drop-confirm", HTMLButtonElement);
  private chosenTrack: TrackView | null = null;

  constructor(private readonly onConfirm: (track: TrackView) => void) {}

  get isOpen(): boolean {
    return this.dialog.open;
  }

  open(track: TrackView): void {
    this.chosenTrack = track;
    delete this.button.dataset.target;
    setTextById("drop-name", track.id);
    setTextById("drop-label", track.label && ` (${track.label})`);
    this.dialog.showModal();
    this.showTrack(track);
  }

  /** `track` is the selected one, or null if the picture lacks it. */
  showTrack(track: TrackView | null): void {
    const chosen = this.chosenTrack;
    if (!chosen || !this.isOpen) return;
    const hasNewAlias = track?.details.merged_ids?.some(
      (id) => !chosen.details.merged_ids?.includes(id),
    );
    const target = track?.id === chosen.id && !hasNewAlias ? track : null;
    const change = track ? "has been merged with another track" : "is no longer shown";
    const alerts = target ? describeAlerts(target) : "";
    this.button.disabled = !target;
    this.button.onclick = target && (() => this.onConfirm(target));
    setButtonTarget(this.button, alerts);
    setTextById(
      "drop-alerts",
      alerts && `This also ends: ${alerts}. A later position does not raise it again.`,
    );
    setTextById(
      "drop-text",
      target ? describeDrop(target) : `${chosen.id} ${change}. Cancel, and check the picture.`,
    );
  }
}

function describeDrop({ details: { origin, merged_ids: aliasIds } }: TrackView): string {
  return [
    origin
      ? `The track disappears only from this cluster's consoles: ${capitalizeText(origin)} keeps it.`
      : "The track disappears from every console.",
    aliasIds && `It includes ${aliasIds.join(", ")}.`,
    "Only a later observation brings it back.",
  ]
    .filter(Boolean)
    .join(" ");
}
