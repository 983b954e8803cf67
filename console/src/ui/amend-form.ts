import type { TrackChange } from "../api/operation";
import { isRefused, type OperationTracker } from "../api/operation-tracker";
import type { Affiliation } from "../api/types";
import type { TrackView } from "../picture/messages";
import { addAffiliationOptions, getElement, setTextById, validateInput } from "./dom";
import { DropDialog } from "./drop-dialog";
import { MANUAL_ID_PREFIX } from "./manual-track-form";
import { getLabelError } from "./operator-input";

/** Amends and drops the selected track. The picture changes only when the stream says so. */
export class AmendForm {
  private readonly form = getElement("amend-form", HTMLFormElement);
  private readonly affiliation = getElement("amend-affiliation", HTMLSelectElement);
  private readonly label = getElement("amend-label", HTMLInputElement);
  private readonly dropDialog = new DropDialog(
    (track) => void this.submitChange(track, { method: "DELETE", isUnsaved: !track.isSaved }),
  );
  /** The track that the panel showed last. */
  private track: TrackView | null = null;

  constructor(
    private readonly tracker: OperationTracker,
    onReposition: (track: TrackView) => void,
  ) {
    addAffiliationOptions(this.affiliation);
    validateInput(this.label, getLabelError);
    this.form.onreset = () => setTextById("amend-note", "");
    this.form.onsubmit = (event) => {
      event.preventDefault();
      if (this.track) this.amendTrack(this.track);
    };
    const handlerById: Record<string, (track: TrackView) => unknown> = {
      "amend-clear": (track) =>
        this.submitChange(track, { method: "PATCH", body: { affiliation: null, label: null } }),
      drop: (track) => this.dropDialog.open(track),
      "contact-drop": (track) => this.dropDialog.open(track),
      reposition: onReposition,
      "contact-reposition": onReposition,
    };
    for (const [id, handleClick] of Object.entries(handlerById))
      getElement(id, HTMLElement).onclick = () => this.track && handleClick(this.track);
  }

  get hasInput(): boolean {
    const isShown = this.form.offsetParent !== null;
    return (
      isShown &&
      (this.affiliation.value !== "" || this.label.value !== "" || this.dropDialog.isOpen)
    );
  }

  /** `track` is null if the picture lacks the selected track. */
  showTrack(track: TrackView | null): void {
    this.dropDialog.showTrack(track);
    if (!track) return;
    if (this.track && track.details.merged_ids?.includes(this.track.id)) {
      const hasValue = this.affiliation.value !== "" || this.label.value !== "";
      const note = `${this.track.id} has been merged into this track, which Amend now changes.`;
      setTextById("amend-note", hasValue ? note : "");
    } else if (track.id !== this.track?.id) {
      this.form.reset();
      this.tracker.dismissEntries(
        (entry) => entry.operation.trackId !== track.id && !isRefused(entry),
      );
    }
    this.track = track;
    for (const id of ["reposition", "contact-reposition"])
      getElement(id, HTMLElement).hidden = !track.id.startsWith(MANUAL_ID_PREFIX);
  }

  private amendTrack(track: TrackView): void {
    const body = {
      ...(this.affiliation.value && { affiliation: this.affiliation.value as Affiliation }),
      ...(this.label.value && { label: this.label.value.trim() }),
    };
    if (Object.keys(body).length === 0) this.affiliation.focus();
    else void this.submitChange(track, { method: "PATCH", body });
  }

  private async submitChange(track: TrackView, change: TrackChange): Promise<void> {
    const submittedInput = this.getInput();
    const { result } = await this.tracker.startOperation(
      track.id,
      change,
      track.details.amended_at ?? 0,
    );
    if (result?.status === "saved" && this.getInput() === submittedInput) this.form.reset();
  }

  private getInput(): string {
    return JSON.stringify([this.track?.id, this.affiliation.value, this.label.value]);
  }
}
