import type { Operation } from "./operation";
import { isQueued, type OperationTracker } from "./operation-tracker";
import { HttpError, type PostClient } from "./post-client";
import type { OutboxEntry, PostStatus, UpdateResult } from "./types";

/** The refusals that say nothing against the report itself. */
const TRANSIENT_REASONS = ["owner_unreachable", "standby_unreachable", "recovering", "overloaded"];
const INSUFFICIENT_STORAGE = 507;
const CANCELLATION: UpdateResult = { status: "refused", reason: "cancelled", detail: "" };

/** Returns null unless the post is done with `entry`. */
function getFinalResult(entry: OutboxEntry): UpdateResult | null {
  if (entry.status === "cancelled") return CANCELLATION;
  return "version" in entry || "reason" in entry ? entry : null;
}

/** Submits `operation`, and puts a report that `post` cannot save now in its outbox. */
export async function submitOrQueue(
  client: PostClient,
  post: string,
  operation: Operation,
): Promise<UpdateResult> {
  const result = await client.submitOperation(operation);
  if (operation.change.method !== "PUT" || result.status !== "refused") return result;
  if (!TRANSIENT_REASONS.includes(result.reason)) return result;
  try {
    const entry = await client.addToOutbox(operation);
    return getFinalResult(entry) ?? { status: "queued", reason: result.reason, post };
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

  constructor(private readonly tracker: OperationTracker) {}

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

  /** Cancels a waiting entry, or dismisses a refused one. Rejects if the post has not done so. */
  async cancelEntry({ track_id: trackId, status }: OutboxEntry): Promise<void> {
    const tracked = this.tracker.entries.find(
      (entry) => isQueued(entry) && entry.operation.trackId === trackId,
    );
    const change = tracked?.operation.change;
    // Another post can hold the report too, and only a saved drop overrules that copy.
    if (
      tracked?.hasUnknownAttempt &&
      change?.method === "PUT" &&
      change.isNewTrack &&
      status !== "refused"
    )
      await this.tracker.cancelReport(trackId);
    else {
      await this.client?.cancelOutboxEntry(trackId);
      if (tracked) this.tracker.setResult(tracked, CANCELLATION);
    }
    this.entries = this.entries.filter((entry) => entry.track_id !== trackId);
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
      const entry = listed ?? (await client.findOutboxEntry(trackId));
      // A post forgets a finished entry, whatever its result, and another decision can replace one.
      if (!entry || entry.decided_at > tracked.operation.decidedAtMillis) {
        this.tracker.removeEntry(tracked);
        continue;
      }
      const result = getFinalResult(entry);
      if (result) this.tracker.setResult(tracked, result);
    }
  }
}
