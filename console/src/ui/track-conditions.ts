// The banners about alerts and unsaved reports. No DOM access.

import { isTooOld } from "../api/outbox";
import type { OutboxEntry, PostStatus } from "../api/types";
import type { AlertSummary, Scene } from "../picture/messages";
import type { Condition } from "./conditions";
import { capitalizeText, formatCount, formatInteger, formatPostNames } from "./format";
import { describeAlerts, describePosition, getQualifiers } from "./track-text";

export function getAlertCondition(
  { alertCount, newestTracks, sinceMillis }: AlertSummary,
  isExercise: boolean,
): Condition | null {
  if (alertCount === 0) return null;
  const descriptions = newestTracks.map((track) => {
    const name = [...getQualifiers(track), track.label || track.id].join(" ");
    return `${describeAlerts(track)}: ${name} at ${describePosition(track)}.`;
  });
  const namedCount = newestTracks.flatMap(({ details }) => details.alerts ?? []).length;
  if (alertCount > namedCount)
    descriptions.push(`And ${formatInteger(alertCount - namedCount)} more.`);
  return {
    key: isExercise ? "exercise_alerts" : "alerts",
    severity: isExercise ? "exercise" : "alert",
    title: formatCount(alertCount, isExercise ? "exercise alert" : "alert"),
    detail: descriptions.join(" "),
    sinceMillis,
    action: "alerts",
    trackId: newestTracks[0].id,
  };
}

export function getContactCondition({ contacts }: Scene, status: PostStatus): Condition | null {
  const { hostileCount, retainedCount, retainedPosts } = contacts;
  // The stream omits the contacts that its filter hides.
  const count = Math.max(contacts.count, status.local_contact_count);
  if (count === 0) return null;
  const sentences = [
    hostileCount > 0 && `${formatInteger(hostileCount)} hostile or suspect.`,
    count > retainedCount &&
      `Reported to ${capitalizeText(status.post)} but not saved, so not in the shared picture.`,
    retainedCount > 0 &&
      `${formatInteger(retainedCount)} kept from ${formatPostNames(retainedPosts)} by this console, and no longer updated.`,
  ];
  return {
    key: "local_contacts",
    severity: "warning",
    title: formatCount(count, "local contact"),
    detail: sentences.filter(Boolean).join(" "),
    sinceMillis: Number.isFinite(contacts.sinceMillis) ? contacts.sinceMillis : undefined,
    action: "local",
  };
}

export function getOutboxCondition(entries: OutboxEntry[], status: PostStatus): Condition | null {
  if (entries.length === 0) return null;
  const refusedCount = entries.filter((entry) => entry.status === "refused").length;
  const tooOldCount = entries.filter(
    (entry) => entry.status === "waiting" && isTooOld(entry, status),
  ).length;
  const waitingCount = entries.length - refusedCount - tooOldCount;
  const sentences = [
    refusedCount > 0 && `${formatCount(refusedCount, "voice report")} refused, and not saved.`,
    tooOldCount > 0 && `${formatCount(tooOldCount, "voice report")} too old to be saved.`,
    waitingCount > 0 &&
      `${capitalizeText(status.post)} sends ${formatCount(waitingCount, "voice report")} when it can.`,
  ];
  return {
    key: refusedCount > 0 ? "outbox_refused" : "outbox",
    severity: "warning",
    title: "Outbox",
    detail: sentences.filter(Boolean).join(" "),
    sinceMillis: entries[0].decided_at,
    action: "show_outbox",
  };
}
