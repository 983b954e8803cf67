import { createRandomText } from "../api/operation";
import type { OperationTracker } from "../api/operation-tracker";
import {
  AFFILIATIONS,
  DOMAINS,
  type Affiliation,
  type Domain,
  type ManualReport,
} from "../api/types";
import type { MapView } from "../map/map-view";
import { toLatitude, toLongitude, toWorldX, toWorldY, type Point } from "../map/viewport";
import type { ClusterClock } from "../picture/cluster-clock";
import type { Scene, TrackView } from "../picture/messages";
import { AFFILIATION_AMENDED_FLAG, LABEL_AMENDED_FLAG } from "../picture/stream-decoder";
import { addAffiliationOptions, getElement, setTextById, validateInput } from "./dom";
import { formatMgrs, formatPosition, formatTime } from "./format";
import { getLabelError, parsePosition } from "./operator-input";
import type { Selection } from "./selection";

export const MANUAL_ID_PREFIX = "manual/";
const MANUAL_ID_LENGTH = 8;

/** Enters a track from a voice report, or a new position of such a track. */
export class ManualTrackForm {
  private readonly form = getElement("manual-form", HTMLFormElement);
  private readonly position = getElement("manual-position", HTMLInputElement);
  private readonly label = getElement("manual-label", HTMLInputElement);
  private readonly affiliation = getElement("manual-affiliation", HTMLSelectElement);
  private readonly age = getElement("manual-age", HTMLInputElement);
  private readonly validity = getElement("manual-validity", HTMLInputElement);
  private trackId = "";
  /** Tells the result of an earlier use of the form from one of the present use. */
  private openCount = 0;
  /** The last shown state of the track that gets a new position, or null for a new track. */
  private track: TrackView | null = null;
  /** Whether a report of this form has been sent, and how many of them have no result yet. */
  private hasSentReport = false;
  private waitingReportCount = 0;
  /** When the sighting of a sent report was made. A repetition keeps it until the age is edited. */
  private observedAtMillis: number | null = null;

  constructor(
    private readonly tracker: OperationTracker,
    private readonly map: MapView,
    private readonly clock: ClusterClock,
    private readonly selection: Selection,
  ) {
    addAffiliationOptions(this.affiliation);
    validateInput(this.label, getLabelError);
    validateInput(this.position, (text) => this.previewPosition(text));
    getElement("manual-open", HTMLElement).onclick = () => this.openForm(null);
    getElement("manual-cancel", HTMLElement).onclick = () => this.cancelReport();
    this.age.oninput = () => this.setObservationTime(null);
    this.form.onsubmit = (event) => {
      event.preventDefault();
      void this.submitReport();
    };
  }

  get isOpen(): boolean {
    return !this.form.hidden;
  }

  /** With a `track`, the form reports a new position of that track. */
  openForm(track: TrackView | null): void {
    if (this.isOpen && track?.id === this.track?.id) {
      this.position.focus();
      return;
    }
    this.closeForm();
    this.form.reset();
    this.form.hidden = false;
    this.openCount++;
    this.track = track;
    this.hasSentReport = false;
    this.setObservationTime(null);
    this.setWaitingReportCount(0);
    this.trackId = track?.id ?? MANUAL_ID_PREFIX + createRandomText(MANUAL_ID_LENGTH);
    if (track?.quality.valid_s) this.validity.valueAsNumber = Math.ceil(track.quality.valid_s / 60);
    getElement("manual-identity", HTMLElement).hidden = track !== null;
    setTextById("manual-title", track ? `New position of ${track.label || track.id}` : "New track");
    setTextById("manual-hint", "Click the map, or type the position.");
    this.position.focus();
  }

  showScene({ selected }: Scene): void {
    if (selected && selected.track.id === this.track?.id) this.track = selected.track;
  }

  /** Opens the form for a new track, unless it already holds a report. */
  focusForm(): void {
    this.openForm(this.isOpen ? this.track : null);
  }

  private closeForm(): void {
    this.form.hidden = true;
    this.map.setCrosshair(null);
  }

  /** `position` is in world coordinates. */
  setPosition(position: Point): void {
    const [latitude, longitude] = [toLatitude(position.y), toLongitude(position.x)];
    const reference = formatMgrs(latitude, longitude);
    this.position.value =
      "error" in parsePosition(reference) ? formatPosition(latitude, longitude) : reference;
    this.position.dispatchEvent(new Event("input"));
  }

  /** A new track that has been sent can be saved or be a local contact, so it is dropped. */
  cancelReport(): void {
    if (this.hasSentReport && !this.track) void this.tracker.cancelReport(this.trackId);
    this.closeForm();
  }

  private setObservationTime(timeMillis: number | null): void {
    this.observedAtMillis = timeMillis;
    setTextById("manual-seen", timeMillis === null ? "" : `Seen at ${formatTime(timeMillis)}.`);
  }

  /** Nothing undoes a new position of a saved track, so the form does not offer to cancel one. */
  private setWaitingReportCount(count: number): void {
    this.waitingReportCount = count;
    setTextById("manual-cancel", this.track && count > 0 ? "Close (already sent)" : "Cancel");
  }

  /** Marks the position on the map, and returns "" or why `text` is not one. */
  private previewPosition(text: string): string {
    const parsed = parsePosition(text);
    if ("error" in parsed) {
      this.map.setCrosshair(null);
      setTextById("manual-hint", parsed.error);
      return parsed.error;
    }
    const position = { x: toWorldX(parsed.longitude), y: toWorldY(parsed.latitude) };
    this.map.setCrosshair(position);
    this.selection.onPan();
    this.map.revealPosition(position);
    setTextById("manual-hint", formatPosition(parsed.latitude, parsed.longitude));
    return "";
  }

  /** A new position repeats the identity, because it recreates a track that was dropped meanwhile. */
  private getIdentity(): Omit<ManualReport, "lat" | "lon" | "valid_s"> {
    const { track } = this;
    if (!track) {
      return {
        domain: getElement("manual-domain", HTMLSelectElement).value as Domain,
        affiliation: this.affiliation.value as Affiliation,
        label: this.label.value.trim() || undefined,
        exercise: getElement("manual-exercise", HTMLInputElement).checked || undefined,
      };
    }
    // Amendments outlive a drop, and must not become the reported values.
    const { flags, details } = track;
    return {
      domain: DOMAINS[track.domain],
      affiliation:
        flags & AFFILIATION_AMENDED_FLAG
          ? details.reported_affiliation
          : AFFILIATIONS[track.affiliation],
      label: (flags & LABEL_AMENDED_FLAG ? details.reported_label : track.label) || undefined,
      exercise: details.exercise,
      marking: details.marking,
    };
  }

  private async submitReport(): Promise<void> {
    const { trackId } = this;
    const position = parsePosition(this.position.value);
    if ("error" in position) return;
    const observedAtMillis =
      this.observedAtMillis ??
      Math.floor(this.clock.getTimeMillis() - this.age.valueAsNumber * 60_000);
    const body: ManualReport = {
      lat: position.latitude,
      lon: position.longitude,
      valid_s: this.validity.valueAsNumber * 60,
      observed_at: observedAtMillis,
      ...this.getIdentity(),
    };
    const { openCount } = this;
    this.hasSentReport = true;
    this.setObservationTime(observedAtMillis);
    this.setWaitingReportCount(this.waitingReportCount + 1);
    const { result } = await this.tracker.startOperation(
      trackId,
      { method: "PUT", body, isNewTrack: !this.track },
      0,
    );
    if (openCount !== this.openCount || !this.isOpen) return;
    this.setWaitingReportCount(this.waitingReportCount - 1);
    // The tracker corrects the time after a sleep of the computer.
    if (this.observedAtMillis === observedAtMillis)
      this.setObservationTime(body.observed_at ?? null);
    // A double click returns before its report has a result.
    if (!result) return;
    // The form keeps a report that was not applied, so that the operator can correct it or send it again.
    if (result.status === "refused" || result.status === "superseded") return;
    this.closeForm();
    this.selection.selectTrack(trackId);
  }
}
