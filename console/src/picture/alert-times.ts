import type { TrackDetails } from "../api/types";

/** Returns when each alert was raised. `defaultMillis` stands in for a time that is not stated. */
export function getAlertTimes({ alerts = [] }: TrackDetails, defaultMillis: number): number[] {
  return alerts.map((alert) => alert.alerted_at ?? defaultMillis);
}
