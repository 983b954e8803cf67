import { forward } from "mgrs";
import { RADIANS_PER_DEGREE } from "../map/viewport";

const MAX_NAMED_POST_COUNT = 6;
const HALF_METRE_DEGREES = 0.5 / 111_300;
/** The two letters and ten digits that follow the grid zone. */
const MGRS_SQUARE_LENGTH = 12;
/** The library applies the wide zones of band X only below 84°N. */
const MAX_SVALBARD_LATITUDE = 84 - 1e-10;
/** Embeddings, overrides and isolates, which also reorder the text that follows them. */
const DIRECTION_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;
const LEFT_TO_RIGHT_MARK = "\u200e";
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** Returns a dash for NaN, the unknown value. */
export function formatInteger(value: number, unit = ""): string {
  return Number.isNaN(value) ? "–" : integerFormat.format(value) + unit;
}

export function formatCount(count: number, noun: string): string {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(millis: number): string {
  const seconds = Math.max(0, Math.floor(millis / 1000));
  const pad = (value: number) => String(Math.floor(value % 60)).padStart(2, "0");
  if (seconds < 60) return `${seconds}s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)}m${pad(seconds)}s`;
  if (seconds < 86_400) return `${Math.floor(seconds / 3600)}h${pad(seconds / 60)}m`;
  return `${Math.floor(seconds / 86_400)}d${pad((seconds / 3600) % 24)}h`;
}

export function formatRate(kbps: number): string {
  return kbps < 1000 ? `${kbps} kbit/s` : `${kbps / 1000} Mbit/s`;
}

export function formatLag(millis: number): string {
  return `${(millis / 1000).toFixed(1)} s`;
}

export function formatBearing(degrees: number): string {
  return `${String(Math.round(degrees) % 360).padStart(3, "0")}°`;
}

export function formatRange(metres: number): string {
  if (metres < 10_000) return formatInteger(metres, " m");
  return metres < 1_000_000
    ? `${(metres / 1000).toFixed(1)} km`
    : formatInteger(metres / 1000, " km");
}

export function formatTime(epochMillis: number): string {
  return `${new Date(epochMillis).toISOString().slice(11, 19)}Z`;
}

export function formatCoordinate(
  degrees: number,
  hemispheres: "NS" | "EW",
  digitCount: number,
): string {
  return `${Math.abs(degrees).toFixed(digitCount)}°${hemispheres[degrees < 0 ? 1 : 0]}`;
}

export function formatPosition(latitude: number, longitude: number): string {
  return `${formatCoordinate(latitude, "NS", 5)} ${formatCoordinate(longitude, "EW", 5)}`;
}

/** Returns a 1 m reference. The polar grids, south of 80°S and north of 84°N, are not supported. */
export function formatMgrs(latitude: number, longitude: number): string {
  if (latitude < -80 || latitude > 84) return "polar region";
  // The standard truncates and the library rounds, so it gets a point 0.5 m to grid west and south.
  const rounded = forward([longitude, Math.min(latitude, MAX_SVALBARD_LATITUDE)], 5);
  const radians = latitude * RADIANS_PER_DEGREE;
  const convergence =
    (longitude - (6 * parseInt(rounded) - 183)) * RADIANS_PER_DEGREE * Math.sin(radians);
  const [cosine, sine] = [Math.cos(convergence), Math.sin(convergence)];
  const truncated = forward(
    [
      longitude - (HALF_METRE_DEGREES * (cosine + sine)) / Math.cos(radians),
      Math.min(latitude - HALF_METRE_DEGREES * (cosine - sine), MAX_SVALBARD_LATITUDE),
    ],
    5,
  );
  const isSameZone =
    truncated.slice(0, -MGRS_SQUARE_LENGTH) === rounded.slice(0, -MGRS_SQUARE_LENGTH);
  return (isSameZone ? truncated : rounded).replace(/^(\d+[A-Z])([A-Z]{2})(\d{5})/, "$1 $2 $3 ");
}

export function truncateText(text: string, maxLength: number): string {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}

export function removeDirectionControls(text: string): string {
  return text.replaceAll(DIRECTION_CONTROLS, "");
}

/** Keeps a user's `text`, which can run from right to left, from reordering what follows it. */
export function isolateText(text: string): string {
  return removeDirectionControls(text) + LEFT_TO_RIGHT_MARK;
}

/** Returns a snake-case name as words. */
export function formatName(name: string): string {
  return name.replaceAll("_", " ");
}

export function formatPostNames(names: string[]): string {
  if (names.length > MAX_NAMED_POST_COUNT) return formatCount(names.length, "post");
  return new Intl.ListFormat("en-GB").format(names.map(capitalizeText));
}

export function capitalizeText(text: string): string {
  return text.charAt(0).toUpperCase() + text.slice(1);
}
