// Describes a track in the operator's words. No DOM access.

import { AFFILIATIONS, type Alert, type Conflict, type TrackDetails } from "../api/types";
import { DIMENSIONS } from "../map/symbols";
import { MAX_LATITUDE } from "../map/viewport";
import type { Absence, TrackView } from "../picture/messages";
import {
  AFFILIATION_AMENDED_FLAG,
  LABEL_AMENDED_FLAG,
  UNCONFIRMED_FLAG,
} from "../picture/stream-decoder";
import {
  capitalizeText,
  formatDuration,
  formatMgrs,
  formatName,
  formatTime,
  truncateText,
} from "./format";

const ALERT_NAMES = { emergency: "Emergency", evacuation: "CASEVAC", breach: "Geofence breach" };
const TROOPS_IN_CONTACT_TYPE = "b-a-o-opn";
const MAX_MARKING_LENGTH = 24;
const FEDERATE_PREFIX = "federate:";
const MARKING_SEPARATOR = " + ";

function getAlertName({ kind, cot_type: cotType }: Alert): string {
  return cotType?.startsWith(TROOPS_IN_CONTACT_TYPE) ? "Troops in contact" : ALERT_NAMES[kind];
}

/** A device without a fix sends its alert from 0, 0, and states no accuracy. */
export function hasFix({ latitude, longitude, quality, isActiveAlert }: TrackView): boolean {
  return !isActiveAlert || latitude !== 0 || longitude !== 0 || quality.accuracy_m !== undefined;
}

/** Returns the track's MGRS reference, if it has one. */
export function describePosition(track: TrackView): string {
  return hasFix(track) ? formatMgrs(track.latitude, track.longitude) : "an unknown position";
}

/** Returns the track's qualifiers, its label or id, and its type. */
export function describeTrack(track: TrackView): string {
  return `${[...getQualifiers(track), track.label || track.id].join(" ")} (${describeType(track)})`;
}

/** Names each alert of the track, most severe first. */
export function describeAlerts({ details: { alerts = [] } }: TrackView): string {
  return alerts
    .map((alert) => getAlertName(alert) + (alert.order_uncertain ? " (possibly cancelled)" : ""))
    .join(", ");
}

export function getAlertMarks({ details: { alerts = [] } }: TrackView): string[] {
  return alerts.map(
    (alert) => getAlertName(alert).toUpperCase() + (alert.order_uncertain ? "?" : ""),
  );
}

/** Returns the marks that go with the track's name wherever that is shown. */
export function getQualifiers({
  details,
  isLocal,
}: Pick<TrackView, "details" | "isLocal">): string[] {
  return [
    ...(details.exercise ? ["EXERCISE"] : []),
    ...(isLocal ? ["UNSAVED"] : []),
    ...(details.marking ? [`[${truncateMarkings(details.marking)}]`] : []),
  ];
}

/** A long marking must not displace the others. */
function truncateMarkings(text: string): string {
  return text
    .split(MARKING_SEPARATOR)
    .map((marking) => truncateText(marking, MAX_MARKING_LENGTH))
    .join(MARKING_SEPARATOR);
}

export function describeType(track: TrackView): string {
  const dimension = DIMENSIONS[track.dimension];
  const affiliation = capitalizeText(formatName(AFFILIATIONS[track.affiliation]));
  const identity = `${affiliation} · ${dimension === "unknown" ? "unknown domain" : dimension}`;
  const hasIdentity = AFFILIATIONS[track.affiliation] !== "unknown" || dimension !== "unknown";
  return [describeAlerts(track), (hasIdentity || !track.isActiveAlert) && identity]
    .filter(Boolean)
    .join(" · ");
}

/** Returns the `data-kind` of the track's row and panel. */
export function getStyleKind({ details, isActiveAlert, isLocal }: TrackView): string {
  if (details.exercise) return "exercise";
  return isActiveAlert ? "alert" : isLocal ? "local" : "";
}

/** Returns the short marks of the track's row. */
export function getMarks(track: TrackView): string[] {
  return [
    ...getQualifiers(track),
    ...getAlertMarks(track),
    track.ownerless && "NO OWNER",
    (track.details.conflicts ?? findFederateDispute(track)) && "CONFLICT",
    track.details.undated && "UNDATED",
    track.details.withdrawn && "WITHDRAWN",
    track.details.merge_uncertain && "MERGED?",
  ].filter((mark) => typeof mark === "string");
}

/** Returns what qualifies the track's values, one sentence each. */
export function getNotes(track: TrackView, timeMillis: number): string[] {
  const { details, savedObservation: saved } = track;
  return [
    ...(details.alerts ?? []).map(describeAlert),
    !hasFix(track) && "Its sender has no fix, so the symbol is not at its position.",
    track.isLocal &&
      `Local contact from ${details.source || "a sensor"}: not saved, so not in the shared picture.`,
    track.retainedFrom &&
      `Kept from ${capitalizeText(track.retainedFrom)} by this console, and no longer updated.`,
    saved &&
      `Saved position: ${formatMgrs(saved.latitude, saved.longitude)}, ${formatDuration(timeMillis - saved.observedAt)} old.`,
    track.ownerless && "No reachable owner.",
    (track.flags & UNCONFIRMED_FLAG) !== 0 &&
      "Unconfirmed: recovered from a disk, and possibly out of date.",
    details.withdrawn && "Its sender has withdrawn it.",
    details.merge_uncertain && "Merged by motion: it can be several objects.",
    details.unshared_by &&
      `${capitalizeText(details.unshared_by)} stopped sharing an alert that can still be live.`,
    Math.abs(track.latitude) > MAX_LATITUDE &&
      "It is nearer to the pole than the map reaches, and is drawn at the map's edge.",
    details.undated && "Its sensor states no time, so the position can be older than its age.",
    ...(details.conflicts ?? []).map((conflict) => `Conflict: ${describeClaim(conflict)}`),
    ...(details.claims ?? []).map(
      (claim) => (claim === findFederateDispute(track) ? "Conflict: " : "") + describeClaim(claim),
    ),
    details.omitted_statement_count &&
      `${details.omitted_statement_count} further statements of its sources are not listed.`,
    ...describeAmendments(track, timeMillis),
    describeReportedValues(details),
  ].filter((note) => typeof note === "string");
}

function describeAlert(alert: Alert): string {
  const time = alert.alerted_at ? ` at ${formatTime(alert.alerted_at)}` : "";
  return [
    `${getAlertName(alert)} raised${alert.source ? ` by ${alert.source}` : ""}${time}.`,
    alert.unsaved && "It is not saved.",
    alert.retainedFrom && `This console has kept it from ${capitalizeText(alert.retainedFrom)}.`,
    alert.order_uncertain &&
      "A cancellation may have come before or after it: check with the sender.",
  ]
    .filter(Boolean)
    .join(" ");
}

/** An amendment settles a conflict of the sensors, but not one with another cluster. */
function findFederateDispute({ details, affiliation }: TrackView): Conflict | undefined {
  return details.claims?.find(
    (claim) =>
      claim.source?.startsWith(FEDERATE_PREFIX) &&
      claim.affiliation !== undefined &&
      claim.affiliation !== AFFILIATIONS[affiliation],
  );
}

function describeClaim(conflict: Conflict): string {
  const values = [
    formatName(conflict.affiliation ?? ""),
    conflict.domain,
    conflict.label && `“${conflict.label}”`,
    conflict.cot_type,
    conflict.exercise !== undefined && (conflict.exercise ? "an exercise" : "a real track"),
    conflict.marking && `marking ${conflict.marking}`,
    conflict.squawk && `squawk ${conflict.squawk}`,
    conflict.icao_address && `ICAO address ${conflict.icao_address.toUpperCase()}`,
  ];
  return `${conflict.source || "another sensor"} reports ${values.filter(Boolean).join(", ") || "another value"}.`;
}

function describeReportedValues({
  reported_affiliation: affiliation,
  reported_label: label,
}: TrackDetails): string | null {
  const values = [affiliation && formatName(affiliation), label && `“${label}”`].filter(Boolean);
  return values.length > 0 ? `Reported as ${values.join(", ")}.` : null;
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
    case "merged":
      return `Merged into ${absence.primaryId}.`;
    case "removed":
      return "No longer shown under this id: it was dropped or merged.";
    case "dropped":
      return absence.wasAlert
        ? `The alert ended at ${formatTime(absence.timeMillis)}: it was cancelled or dropped.`
        : `Dropped at ${formatTime(absence.timeMillis)} by an operator or its sensor.`;
    case "unshared":
      return `Its federate stopped sharing it at ${formatTime(absence.timeMillis)}.${absence.wasAlert ? " The alert can still be live." : ""}`;
    case "expired":
      return `Expired at ${formatTime(absence.timeMillis)}: ${absence.wasAlert ? "the alert's validity ran out" : "it was no longer reported"}.`;
    case "missing":
      return isFilterActive
        ? "Not among the filtered tracks. The filter may hide it."
        : "Not in this post's picture.";
  }
}
