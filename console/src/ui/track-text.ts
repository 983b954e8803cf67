// Describes a track in the operator's words. No DOM access.

import { AFFILIATIONS, type TrackDetails } from "../api/types";
import { DIMENSIONS } from "../map/symbols";
import { MAX_LATITUDE } from "../map/viewport";
import type { Absence, TrackView } from "../picture/messages";
import {
  AFFILIATION_AMENDED_FLAG,
  LABEL_AMENDED_FLAG,
  UNCONFIRMED_FLAG,
} from "../picture/stream-decoder";
import { capitalizeText, formatDuration, formatMgrs, formatName, formatTime } from "./format";

/** By prefix of the Cursor on Target type. Any other alert is an emergency. */
const ALERT_NAMES = {
  "b-r-f-h-c": "CASEVAC",
  "b-a-o-opn": "Troops in contact",
  "b-a-g": "Geofence breach",
};

export function describeAlert({ details }: Pick<TrackView, "details">): string {
  const entry = Object.entries(ALERT_NAMES).find(([type]) => details.cot_type?.startsWith(type));
  return entry?.[1] ?? "Emergency";
}

export function describeType(track: TrackView): string {
  if (track.details.alert) return describeAlert(track);
  const dimension = DIMENSIONS[track.dimension];
  const affiliation = capitalizeText(formatName(AFFILIATIONS[track.affiliation]));
  return `${affiliation} · ${dimension === "unknown" ? "unknown domain" : dimension}`;
}

/** Returns the short marks of the track's row, most urgent first. */
export function getMarks(track: TrackView): string[] {
  return [
    track.isActiveAlert && describeAlert(track).toUpperCase(),
    track.isLocal && "UNSAVED",
    track.ownerless && "NO OWNER",
    track.details.conflict && "CONFLICT",
    track.details.withdrawn && "WITHDRAWN",
  ].filter((mark) => typeof mark === "string");
}

/** Returns what qualifies the track's values, one sentence each. */
export function getNotes(track: TrackView, timeMillis: number): string[] {
  const { details, savedObservation: saved } = track;
  return [
    track.isLocal &&
      `Local contact from ${details.source || "a sensor"}: not saved, so not in the shared picture.`,
    track.retainedFrom &&
      `Kept from ${capitalizeText(track.retainedFrom)} by this console, and no longer updated.`,
    saved &&
      `Saved position: ${formatMgrs(saved.latitude, saved.longitude)}, ${formatDuration(timeMillis - saved.observedAt)} old.`,
    track.ownerless && "No reachable owner.",
    (track.flags & UNCONFIRMED_FLAG) !== 0 && "Unconfirmed: read from the post's disk.",
    details.withdrawn && "Its sender has withdrawn it.",
    Math.abs(track.latitude) > MAX_LATITUDE &&
      "It is nearer to the pole than the map reaches, and is drawn at the map's edge.",
    describeConflict(track),
    ...describeAmendments(track, timeMillis),
  ].filter((note) => typeof note === "string");
}

function describeConflict({ details: { conflict } }: TrackView): string | null {
  if (!conflict) return null;
  const values = [
    formatName(conflict.affiliation ?? ""),
    conflict.domain,
    conflict.label && `“${conflict.label}”`,
    conflict.cot_type,
  ];
  return `Conflict: ${conflict.source || "another sensor"} reports ${values.filter(Boolean).join(", ")}.`;
}

function describeAmendments({ flags, details }: TrackView, timeMillis: number): string[] {
  const earlier = details.earlier_amendment;
  const lastFields = [
    ...(flags & AFFILIATION_AMENDED_FLAG ? ["affiliation"] : []),
    ...(flags & LABEL_AMENDED_FLAG ? ["label"] : []),
  ]
    .filter((field) => field !== earlier?.field)
    .join(" and ");
  const reversion = earlier
    ? `${earlier.field === "label" ? "Affiliation" : "Label"} reverted to the sensor`
    : "Reverted to the sensor";
  const describe = (
    fields: string,
    { amended_by: operator, amended_at: amendedAt }: TrackDetails,
  ) => {
    const time = amendedAt
      ? ` at ${formatTime(amendedAt)}, ${formatDuration(timeMillis - amendedAt)} ago`
      : "";
    const action = fields ? `${capitalizeText(fields)} amended` : reversion;
    return `${action} by ${operator || "an operator"}${time}.`;
  };
  return [
    ...(lastFields || details.amended_by ? [describe(lastFields, details)] : []),
    ...(earlier ? [describe(earlier.field, earlier)] : []),
  ];
}

export function describeAbsence(absence: Absence, isFilterActive: boolean): string {
  switch (absence.cause) {
    case "filtered":
      return "Hidden by the filter.";
    case "dropped":
      return `Dropped at ${formatTime(absence.timeMillis)} by an operator or its sensor.`;
    case "ended":
      return `The alert ended at ${formatTime(absence.timeMillis)}: it was cancelled or dropped, or its validity ran out.`;
    case "removed":
      return `Removed at ${formatTime(absence.timeMillis)}: it expired or was dropped.`;
    case "missing":
      return isFilterActive
        ? "Not among the filtered tracks. The filter may hide it."
        : "Not in this post's picture.";
  }
}
