import type { TrackDetails } from "../api/types";
import { getAlertTimes } from "./alert-times";
import type { Drop } from "./stream-decoder";

/**
 * Whether a track that a stream sends after its drop has returned, and is not a state from a post
 * that has lost the drop. The Java client has the same rule; both run testdata/track-return.json.
 * `drop.shownAtMillis` is the observation time that was shown last.
 */
export function hasReturned(
  drop: Drop & { version: number; shownAtMillis: number },
  { version, observedAt, details }: { version: number; observedAt: number; details: TrackDetails },
  isSameConnection: boolean,
): boolean {
  if (version <= drop.version) return false;
  const dropMillis = drop.droppedAtMillis || drop.shownAtMillis;
  const eventTimes = [
    details.revived_at ?? 0,
    details.dropped_at ?? 0,
    ...getAlertTimes(details, 0),
  ];
  return (
    isSameConnection ||
    eventTimes.some((time) => time > 0 && time >= dropMillis) ||
    (observedAt > drop.shownAtMillis && (drop.isExpired || observedAt > dropMillis))
  );
}
