import { MAX_CLOCK_ERROR_MILLIS, type TimeCorrection } from "../picture/cluster-clock";
import { createRandomText, shiftTimes, type Operation, type TrackChange } from "./operation";
import type { StoredValue } from "./stored-value";
import type { UpdateResult } from "./types";

export const MAX_OPEN_OPERATION_COUNT = 50;
const MAX_REFUSAL_COUNT = 20;
const RETRY_DELAY_MILLIS = 5000;
/** Refusals that a later attempt cannot change. */
const PERMANENT_REASONS = ["invalid", "too_old", "implausible", "cancelled"];

export interface TrackedOperation {
  operation: Operation;
  /** The result of the last attempt that has ended. */
  result: UpdateResult | null;
  isSending: boolean;
  /** Whether any attempt ended `unknown`. A later refusal says nothing about that attempt. */
  hasUnknownAttempt: boolean;
  /** The post whose outbox had the report, and did not answer before it was sent to another. */
  unreachablePost?: string;
  /** Absent after a reload, which restarts the monotonic clock. */
  correction?: { getMillis: TimeCorrection; appliedMillis: number };
}

/** Whether the operation can still take effect without the operator having been told so. */
export function isOpen({ result, hasUnknownAttempt }: TrackedOperation): boolean {
  if (result?.status === "refused")
    return hasUnknownAttempt && !PERMANENT_REASONS.includes(result.reason);
  return result === null || result.status === "unknown";
}

/** What outlives a reload. An operation without a `result` is unknown. */
type StoredOperation = Operation &
  Partial<Pick<TrackedOperation, "result" | "hasUnknownAttempt" | "unreachablePost">>;

/** Whether a post's outbox holds the report. */
export function isQueued({ result }: TrackedOperation): boolean {
  return result?.status === "queued";
}

/** Whether the tracker must keep the entry. */
export function isUnresolved(entry: TrackedOperation): boolean {
  return isOpen(entry) || isQueued(entry);
}

/** A refused drop still removes a retained contact, and any contact at a post before 0.5.0. */
export function hasRemovedOnlyContact(entry: TrackedOperation): boolean {
  const {
    operation: { change },
    result,
  } = entry;
  return (
    change.method === "DELETE" &&
    change.isUnsaved === true &&
    !isOpen(entry) &&
    result?.status === "refused" &&
    result.reason !== "rejected"
  );
}

/** A refusal needs attention, so only the operator dismisses it. */
export function isRefused(entry: TrackedOperation): boolean {
  const { result } = entry;
  return (
    result?.status === "refused" &&
    result.reason !== "cancelled" &&
    !isOpen(entry) &&
    !hasRemovedOnlyContact(entry)
  );
}

/** Returns false while the time of the operation is uncertain, so that it must not be sent. */
function correctTimes({ operation, correction }: TrackedOperation): boolean {
  if (!correction) return true;
  const correctionMillis = correction.getMillis();
  if (correctionMillis === null) return false;
  shiftTimes(operation, correctionMillis - correction.appliedMillis);
  correction.appliedMillis = correctionMillis;
  return true;
}

/** Sends operations, and repeats each open one until it is resolved, also after a reload. */
export class OperationTracker {
  /** Newest first. */
  entries: TrackedOperation[];
  private lastDecisionMillis = 0;
  private readonly lastAttemptByEntry = new WeakMap<TrackedOperation, Promise<UpdateResult>>();

  constructor(
    private readonly storedOperations: StoredValue<StoredOperation[]>,
    private readonly submitOperation: (operation: Operation) => Promise<UpdateResult>,
    private readonly getTimeMillis: () => number,
    private readonly onChange: () => void,
    private readonly createCorrection: () => TimeCorrection,
  ) {
    this.entries = (storedOperations.readValue() ?? []).map(
      ({ result, hasUnknownAttempt = true, unreachablePost, ...operation }) => ({
        operation,
        unreachablePost,
        result: result ?? { status: "unknown" },
        isSending: false,
        hasUnknownAttempt,
      }),
    );
    for (const { operation } of this.entries) this.recordDecision(operation.decidedAtMillis);
    setInterval(() => this.retryOpenOperations(), RETRY_DELAY_MILLIS);
  }

  /** `amendedAtMillis` is the time of the track's last amendment as the operator sees it, or 0. */
  async startOperation(
    trackId: string,
    change: TrackChange,
    amendedAtMillis: number,
  ): Promise<TrackedOperation> {
    // A double click is one decision.
    const latest = this.entries.find((entry) => entry.operation.trackId === trackId);
    if (
      latest?.result === null &&
      JSON.stringify(latest.operation.change) === JSON.stringify(change)
    )
      return latest;
    const timeMillis = Math.floor(this.getTimeMillis());
    // An earlier decision can have been dated by a post whose clock was ahead.
    if (this.lastDecisionMillis > Math.max(timeMillis, amendedAtMillis) + MAX_CLOCK_ERROR_MILLIS)
      this.lastDecisionMillis = 0;
    const operation = {
      trackId,
      change,
      idempotencyKey: createRandomText(26),
      decidedAtMillis: Math.max(timeMillis, this.lastDecisionMillis + 1),
      decidedAfterMillis: Math.max(amendedAtMillis, this.lastDecisionMillis),
    };
    this.recordDecision(Math.max(operation.decidedAtMillis, operation.decidedAfterMillis + 1));
    // A repetition would create the dropped contact again. An earlier attempt can have been saved,
    // so the drop stays open in its place until the owner answers.
    const replaced = this.entries.filter(
      (other) =>
        change.method === "DELETE" &&
        other.operation.trackId === trackId &&
        other.operation.change.method === "PUT" &&
        isUnresolved(other),
    );
    const entry: TrackedOperation = {
      operation,
      result: null,
      isSending: false,
      hasUnknownAttempt: replaced.some((other) => isOpen(other) || other.hasUnknownAttempt),
      correction: { getMillis: this.createCorrection(), appliedMillis: 0 },
    };
    const isRepeated = (other: Operation) =>
      other.trackId === trackId &&
      (change.method === "PUT"
        ? other.change.method === "PUT"
        : JSON.stringify(other.change) === JSON.stringify(change));
    const refusals = this.entries
      .filter((other) => isRefused(other) && !isRepeated(other.operation))
      .slice(0, MAX_REFUSAL_COUNT);
    this.entries = [
      entry,
      ...this.entries.filter(
        (other) => (isUnresolved(other) && !replaced.includes(other)) || refusals.includes(other),
      ),
    ];
    if (this.entries.filter(isOpen).length > MAX_OPEN_OPERATION_COUNT) {
      const detail = `${MAX_OPEN_OPERATION_COUNT} earlier actions are still unknown`;
      entry.result = { status: "refused", reason: "rejected", detail };
      this.onChange();
    } else {
      this.publishEntries();
      // The drop must not overtake the report that it cancels.
      for (const other of replaced) await this.lastAttemptByEntry.get(other);
      await this.sendAttempt(entry);
    }
    return entry;
  }

  /** Drops the new track of a voice report that can be saved, queued or still on its way. */
  cancelReport(trackId: string): Promise<TrackedOperation> {
    return this.startOperation(trackId, { method: "DELETE", isUnsaved: true }, 0);
  }

  async sendAttempt(entry: TrackedOperation): Promise<void> {
    if (entry.isSending) return;
    entry.isSending = true;
    this.publishEntries();
    const attempt: Promise<UpdateResult> = correctTimes(entry)
      ? this.submitOperation(entry.operation)
      : Promise.resolve({ status: "unknown" });
    this.lastAttemptByEntry.set(entry, attempt);
    const result = await attempt;
    entry.isSending = false;
    this.setResult(entry, result);
  }

  setResult(entry: TrackedOperation, result: UpdateResult): void {
    entry.result = result;
    entry.hasUnknownAttempt ||= result.status === "unknown";
    this.recordDecision(result.decided_at ?? 0);
    this.publishEntries();
  }

  removeEntry(entry: TrackedOperation): void {
    this.entries = this.entries.filter((other) => other !== entry);
    this.publishEntries();
  }

  /** An unresolved entry is never removed. */
  dismissEntries(matches: (entry: TrackedOperation) => boolean): void {
    this.entries = this.entries.filter((entry) => isUnresolved(entry) || !matches(entry));
    this.onChange();
  }

  /** Stops repeating the open operations, also after the next sign-in. */
  discardEntries(): void {
    this.entries = [];
    this.publishEntries();
  }

  retryOpenOperations(): void {
    for (const entry of this.entries)
      if (entry.result && isOpen(entry)) void this.sendAttempt(entry);
  }

  private recordDecision(timeMillis: number): void {
    this.lastDecisionMillis = Math.max(this.lastDecisionMillis, timeMillis);
  }

  private publishEntries(): void {
    this.storedOperations.writeValue(
      this.entries
        .filter(isUnresolved)
        .map(({ operation, result, hasUnknownAttempt, unreachablePost }) => ({
          ...operation,
          unreachablePost,
          ...(result?.status === "queued" && { result, hasUnknownAttempt }),
        })),
    );
    this.onChange();
  }
}
