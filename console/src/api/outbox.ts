import type { Operation } from "./operation";
import { isQueued, type OperationTracker, type TrackedOperation } from "./operation-tracker";
import { HttpError, PostClient } from "./post-client";
import type { PostDirectory } from "./post-directory";
import { sleep } from "./sleep";
import type { ManualReport, OutboxEntry, PostStatus, UpdateResult } from "./types";

/** The refusals that say nothing against the report itself. */
const TRANSIENT_REASONS = ["owner_unreachable", "standby_unreachable", "recovering", "overloaded"];
const INSUFFICIENT_STORAGE = 507;
/** How long a post that the console has left may take to say what became of a report. */
const PREVIOUS_POST_TIMEOUT_MILLIS = 3000;
const CANCELLATION: UpdateResult = { status: "refused", reason: "cancelled", detail: "" };

/** Returns null unless the post is done with `entry`. */
function getFinalResult(entry: OutboxEntry): UpdateResult | null {
  if (entry.status === "cancelled") return CANCELLATION;
  return "version" in entry || "reason" in entry ? entry : null;
}

/** Whether an owner would refuse `report` at the time of `status`, and so at any later time. */
export function isTooOld(report: Partial<ManualReport>, status: PostStatus): boolean {
  const lifetimeMillis = Math.max(status.expiry_ms, (report.valid_s ?? 0) * 1000);
  // The clock of a recovering post can be wrong.
  return (
    status.state !== "recovering" && (report.observed_at ?? Infinity) < status.time - lifetimeMillis
  );
}

/** Submits `operation`, and puts a report that the post cannot save now in its outbox. */
export async function submitOrQueue(
  client: PostClient,
  status: PostStatus,
  operation: Operation,
): Promise<UpdateResult> {
  const result = await client.submitOperation(operation);
  if (operation.change.method !== "PUT" || result.status !== "refused") return result;
  if (!TRANSIENT_REASONS.includes(result.reason)) return result;
  if (isTooOld(operation.change.body, status)) return { ...result, reason: "too_old" };
  try {
    const entry = await client.addToOutbox(operation);
    return getFinalResult(entry) ?? { status: "queued", reason: result.reason, post: status.post };
  } catch (error) {
    const isAnswered =
      error instanceof HttpError &&
      (error.statusCode < 500 || error.statusCode === INSUFFICIENT_STORAGE);
    if (!isAnswered) return { status: "unknown" };
    const detail = `the post can neither save it nor keep it in its outbox (${error.message})`;
    return { status: "refused", reason: "outbox_failed", detail };
  }
}

/** Follows the outbox of the session's post, and tells the tracker what became of its reports. */
export class Outbox {
  /** The waiting, unknown and refused entries, oldest first. */
  entries: OutboxEntry[] = [];
  private client: PostClient | null = null;
  private isRequestPending = false;
  private readonly movingEntries = new Set<TrackedOperation>();

  /** `onRemoved` is called with each report that a previous post no longer has. */
  constructor(
    private readonly tracker: OperationTracker,
    private readonly onRemoved: (operation: Operation) => void,
  ) {}

  /** After a failed request, the entries stay as they were. */
  async refreshEntries(client: PostClient, status: PostStatus): Promise<void> {
    if (client !== this.client) this.entries = [];
    else if (this.isRequestPending) return;
    this.client = client;
    this.isRequestPending = true;
    try {
      await this.requestEntries(client, status);
    } catch {
      // The next status repeats the request.
    }
    if (client === this.client) this.isRequestPending = false;
  }

  /**
   * Sends each report that waits at a post other than `post` again, since that one can be lost,
   * unless that post says that it is done with the report.
   */
  moveQueuedReports(post: string, directory: PostDirectory, token: string): void {
    for (const tracked of this.tracker.entries) {
      const { result } = tracked;
      if (result?.status !== "queued" || result.post === post || this.movingEntries.has(tracked))
        continue;
      const url = directory.findUrl(result.post);
      void this.moveReport(tracked, result.post, url === null ? null : new PostClient(url, token));
    }
  }

  /**
   * Cancels a waiting entry, or dismisses a refused one. `canBeNewTrack` says that it is a voice
   * report whose id the picture lacks, possibly because of the filter. Rejects if the post has not done so.
   */
  async cancelEntry(
    { track_id: trackId, status }: OutboxEntry,
    canBeNewTrack: boolean,
  ): Promise<void> {
    const tracked = this.tracker.entries.find(
      (entry) => isQueued(entry) && entry.operation.trackId === trackId,
    );
    const isNewTrack =
      canBeNewTrack && (await this.client?.findTrack(trackId).catch(() => undefined)) === null;
    // Any console can have sent the report to another post too, and only a drop overrules that copy.
    if (isNewTrack && status !== "refused") {
      const { result } = await this.tracker.cancelReport(trackId);
      if (result?.status === "refused") await this.client?.cancelOutboxEntry(trackId);
    } else {
      await this.client?.cancelOutboxEntry(trackId);
      if (tracked) this.tracker.setResult(tracked, CANCELLATION);
    }
    this.entries = this.entries.filter((entry) => entry.track_id !== trackId);
  }

  private async moveReport(
    tracked: TrackedOperation,
    previousPost: string,
    previous: PostClient | null,
  ): Promise<void> {
    this.movingEntries.add(tracked);
    const entry = await Promise.race([
      previous?.findOutboxEntry(tracked.operation.trackId).catch(() => undefined),
      sleep(PREVIOUS_POST_TIMEOUT_MILLIS).then(() => undefined),
    ]);
    this.movingEntries.delete(tracked);
    if (!isQueued(tracked) || !this.tracker.entries.includes(tracked)) return;
    if (entry === null) this.onRemoved(tracked.operation);
    // A refusal can be that post's alone.
    if (entry === null || (entry !== undefined && "version" in entry)) {
      this.applyEntry(tracked, entry);
      return;
    }
    if (entry === undefined) tracked.unreachablePost = previousPost;
    this.tracker.setResult(tracked, { status: "unknown" });
    await this.tracker.sendAttempt(tracked);
  }

  private async requestEntries(client: PostClient, status: PostStatus): Promise<void> {
    const queuedEntries = this.tracker.entries.filter(
      ({ result }) => result?.status === "queued" && result.post === status.post,
    );
    const isEmpty = status.outbox_count + status.outbox_refused_count + queuedEntries.length === 0;
    const { entries } = isEmpty ? { entries: [] } : await client.getOutbox();
    if (client !== this.client) return;
    this.entries = entries;
    for (const tracked of queuedEntries) {
      const { trackId } = tracked.operation;
      const listed = entries.find((entry) => entry.track_id === trackId);
      this.applyEntry(tracked, listed ?? (await client.findOutboxEntry(trackId)));
    }
  }

  /** `entry` is what the post of `tracked` has for its track. */
  private applyEntry(tracked: TrackedOperation, entry: OutboxEntry | null): void {
    // A post forgets a finished entry, whatever its result, and another decision can replace one.
    // A console enters no alert, and a refused one stays listed after later entries have finished.
    if (
      !entry ||
      entry.decided_at > tracked.operation.decidedAtMillis ||
      (entry.status === "refused" && entry.cot_type !== undefined)
    ) {
      this.tracker.removeEntry(tracked);
      return;
    }
    const result = getFinalResult(entry);
    if (result) this.tracker.setResult(tracked, result);
  }
}
