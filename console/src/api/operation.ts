import type { Amendment, ManualReport } from "./types";

export type TrackChange =
  | { method: "PATCH"; body: Amendment }
  | { method: "PUT"; body: ManualReport; isNewTrack?: boolean }
  | { method: "MERGE"; body: { with: string } }
  /** Its track is an alias. */
  | { method: "SEPARATE" }
  /** `isUnsaved` says that the operator drops a local contact, or cancels a voice report. */
  | { method: "DELETE"; isUnsaved?: boolean };

/** One decision of an operator. Sending it again, to any post, has no further effect. */
export interface Operation {
  trackId: string;
  change: TrackChange;
  idempotencyKey: string;
  /** Cluster time. Of two decisions on a track the later one wins, whichever arrives last. */
  decidedAtMillis: number;
  /** The time of the latest decision on the track that the operator knew of, or 0. */
  decidedAfterMillis: number;
}

/** Adds `shiftMillis` to each time of `operation` that the console's clock has given. */
export function shiftTimes(operation: Operation, shiftMillis: number): void {
  const { change } = operation;
  operation.decidedAtMillis += shiftMillis;
  if (change.method === "PUT" && change.body.observed_at !== undefined)
    change.body.observed_at += shiftMillis;
}

/** Digits and letters that cannot be confused when they are read aloud or copied. */
const RANDOM_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

/** crypto.randomUUID is missing on plain HTTP origins other than loopback. */
export function createRandomText(length: number): string {
  return Array.from(
    crypto.getRandomValues(new Uint8Array(length)),
    (byte) => RANDOM_ALPHABET[byte % RANDOM_ALPHABET.length],
  ).join("");
}
