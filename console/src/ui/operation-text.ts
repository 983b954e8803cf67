// Describes an operator's actions and their results. No DOM access.

import type { Operation } from "../api/operation";
import { hasRemovedOnlyContact, isOpen, type TrackedOperation } from "../api/operation-tracker";
import { capitalizeText, formatName } from "./format";

/** The post's own `detail` of these refusals is written for an administrator. */
const REFUSAL_TEXTS: Partial<Record<string, string>> = {
  owner_unreachable: "the post that owns this track cannot be reached",
  standby_unreachable: "no second post can be reached to store it",
  recovering: "the post is still catching up",
  overloaded: "the post or its link is overloaded",
  too_old: "it is older than the picture's expiry time",
};

/** By method: what the track holds instead of a superseded action. */
const SUPERSEDED_TEXTS = {
  PATCH: "this or a later decision",
  PUT: "this or a newer observation, or a later drop",
  DELETE: "a newer observation, a later decision or a drop",
  MERGE: "this merge or a later decision",
  SEPARATE: "this separation or a later decision",
};

export function describeRefusal({ reason, detail }: { reason: string; detail?: string }): string {
  return REFUSAL_TEXTS[reason] ?? detail?.replaceAll("track_id ", "track ") ?? formatName(reason);
}

function describeSaved(
  version: number,
  overriddenFields: string[] | null = [],
): { status: string; text: string } {
  if (overriddenFields === null)
    return {
      status: "saved",
      text: `Saved as version ${version}, except where a later decision applies.`,
    };
  if (overriddenFields.length === 0)
    return { status: "saved", text: `Saved as version ${version}.` };
  return {
    status: "superseded",
    text: `A later decision holds the ${overriddenFields.join(" and the ")}. ${overriddenFields.length === 1 ? "Only the other value applied, in" : "This one was"} version ${version}.`,
  };
}

export function describeOperation({ trackId, change }: Operation): string {
  if (change.method === "DELETE") return `Drop ${trackId}`;
  if (change.method === "MERGE") return `Merge ${trackId} and ${change.body.with}`;
  if (change.method === "SEPARATE") return `Separate ${trackId}`;
  if (change.method === "PUT") return `Report ${change.body.label ?? trackId}`;
  const { affiliation, label } = change.body;
  const values = [affiliation && formatName(affiliation), label && `“${label}”`].filter(Boolean);
  return values.length ? `Amend ${trackId} to ${values.join(", ")}` : `Revert ${trackId}`;
}

/** `entries` are all tracked operations. */
export function describeResult(
  entry: TrackedOperation,
  entries: TrackedOperation[],
): { status: string; text: string } {
  const { status, text } = describeAttempt(entry, entries);
  if (entry.unreachablePost === undefined) return { status, text };
  const post = capitalizeText(entry.unreachablePost);
  return {
    status,
    text: `${text} Sent again because ${post} did not answer. Check that nobody has cancelled it there.`,
  };
}

function describeAttempt(
  entry: TrackedOperation,
  entries: TrackedOperation[],
): { status: string; text: string } {
  const { result, operation } = entry;
  if (!result) return { status: "pending", text: "Waiting for the owner…" };
  const { status } = result;
  const { change } = operation;
  if (
    change.method === "DELETE" &&
    change.isUnsaved &&
    (status === "saved" || hasRemovedOnlyContact(entry))
  )
    return { status: "saved", text: "Removed." };
  if (status === "local") return { status: "saved", text: "Removed." };
  if (status === "saved") return describeSaved(result.version, result.overriddenFields);
  if (status === "superseded")
    return {
      status,
      text: `Version ${result.version} already holds ${SUPERSEDED_TEXTS[operation.change.method]}. The track shows what applies.`,
    };
  if (status === "queued")
    return {
      status,
      text: `Not saved yet: ${describeRefusal(result)}. It is in the outbox of ${capitalizeText(result.post)}, which sends it when it can.`,
    };
  if (status === "refused" && result.reason === "cancelled") {
    const warning = entry.hasUnknownAttempt ? " An earlier attempt can still be saved." : "";
    return { status: "superseded", text: `Cancelled in the outbox.${warning}` };
  }
  const cause = result.status === "refused" ? describeRefusal(result) : "contact was lost";
  if (isOpen(entry))
    return {
      status: "unknown",
      text: `Unknown: ${cause}. It can still take effect, and is sent again until its result is known.`,
    };
  if (entry.hasUnknownAttempt)
    return {
      status,
      text: `It may have been saved earlier, but can no longer take effect: ${cause}.`,
    };
  const hasOpenAction = entries.some(
    (other) => isOpen(other) && other.operation.trackId === operation.trackId,
  );
  const warning = hasOpenAction ? " Another action on this track is still unknown." : "";
  return { status, text: `Refused: ${cause}.${warning}` };
}
