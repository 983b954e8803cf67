import type { TrackView } from "../picture/messages";
import { AGE_CLASS_NAMES } from "../picture/track-age";
import {
  createElement,
  getElement,
  setChildCount,
  setSymbolIcon,
  setText,
  setTextById,
} from "./dom";
import {
  capitalizeText,
  formatBearing,
  formatDuration,
  formatInteger,
  formatMgrs,
  formatPosition,
  formatTime,
} from "./format";
import { describeType, getNotes, getStyleKind, hasFix } from "./track-text";

const KNOTS_PER_MPS = 3600 / 1852;
const METRES_PER_FOOT = 0.3048;
const accuracyFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** Shows why the track with `trackId` is not in the picture. */
export function showAbsence(trackId: string, explanation: string): void {
  getElement("details", HTMLElement).dataset.age = "absent";
  getElement("details", HTMLElement).dataset.kind = "";
  setTextById("detail-name", trackId);
  setTextById("detail-type", explanation);
}

export function showDetails(
  track: TrackView,
  standbys: string[] | undefined,
  timeMillis: number,
): void {
  const panel = getElement("details", HTMLElement);
  const { quality, details } = track;
  panel.dataset.age = AGE_CLASS_NAMES[track.ageClass];
  panel.dataset.kind = getStyleKind(track);
  panel.dataset.saved = String(track.isSaved);
  setSymbolIcon(getElement("detail-symbol", HTMLCanvasElement), track.symbolCell);
  const notes = getNotes(track, timeMillis);
  setChildCount(getElement("detail-notes", HTMLElement), notes.length, () =>
    createElement("li", ""),
  ).forEach((item, index) => setText(item, notes[index]));
  const validity = `${quality.valid_s ? "valid for" : "stale after"} ${formatDuration(track.staleAfterMillis)}`;
  const textByField = {
    name: track.label || track.id,
    type: describeType(track),
    age: formatDuration(track.ageMillis),
    "age-class": details.withdrawn ? "withdrawn" : AGE_CLASS_NAMES[track.ageClass],
    observed: `${details.undated ? "received" : "reported"} ${formatTime(track.observedAt)}${details.withdrawn ? "" : ` · ${validity}`}`,
    id: track.id,
    mgrs: hasFix(track) ? formatMgrs(track.latitude, track.longitude) : "unknown",
    position: hasFix(track) ? formatPosition(track.latitude, track.longitude) : "unknown",
    accuracy: formatAccuracy(quality.accuracy_m, " m").trim(),
    ...formatMotion(track),
    exercise: details.exercise ? "Exercise: not a real track" : "",
    marking: details.marking ?? "",
    squawk: details.squawk ?? "",
    "icao-address": details.icao_address?.toUpperCase() ?? "",
    origin: capitalizeText(details.origin ?? ""),
    source: details.origin ? "" : (details.source ?? ""),
    "cot-type": details.cot_type ?? "",
    owner: track.owner,
    standbys: standbys ? standbys.join(", ") || "none" : "",
    epoch: String(track.epoch),
    version: String(track.version),
  };
  for (const [field, text] of Object.entries(textByField)) setTextById(`detail-${field}`, text);
}

function formatMotion({ altitude, speed, course, quality }: TrackView): Record<string, string> {
  const formatKnown = (value: number, ...parts: string[]) =>
    Number.isNaN(value) ? "unknown" : parts.join("");
  return {
    altitude: formatKnown(
      altitude,
      formatInteger(altitude, " m"),
      formatAccuracy(quality.alt_accuracy_m, ""),
      ` · ${formatInteger(altitude / METRES_PER_FOOT, " ft")}`,
      quality.alt_reference === "pressure" ? " (pressure altitude)" : "",
    ),
    speed: formatKnown(
      speed,
      formatInteger(speed, " m/s"),
      formatAccuracy(quality.speed_accuracy_mps, ""),
      ` · ${formatInteger(speed * KNOTS_PER_MPS, " kt")}`,
    ),
    course: formatKnown(
      course,
      formatBearing(course),
      formatAccuracy(quality.course_accuracy_deg, ""),
    ),
  };
}

function formatAccuracy(deviation: number | undefined, unit: string): string {
  return deviation === undefined ? "" : ` ±${accuracyFormat.format(deviation)}${unit}`;
}
