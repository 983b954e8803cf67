import type { Operation, TrackChange } from "./operation";
import type {
  DemoStatus,
  DuplicateList,
  LocalContact,
  OutboxEntry,
  PostStatus,
  RecordedTrack,
  SavedTrack,
  UpdateResult,
} from "./types";

/** A post answers every update within 5 s; the rest is for a slow link. */
const REQUEST_TIMEOUT_MILLIS = 10_000;
/** A whole picture is about 15 MB. */
const HISTORY_TIMEOUT_MILLIS = 60_000;
/** A filter with this prefix leaves a response only the tracks with alerts. */
const UNUSED_ID_PREFIX = "~~~~~~~~";
const HTTP_METHODS_OF_MERGES: Partial<Record<TrackChange["method"], string>> = {
  MERGE: "PUT",
  SEPARATE: "DELETE",
};

/** A response with an error status. The message is the problem document's `detail`. */
export class HttpError extends Error {
  constructor(
    readonly statusCode: number,
    detail: string,
  ) {
    super(detail);
  }
}

export function isUnauthorized(error: unknown): error is HttpError {
  return error instanceof HttpError && error.statusCode === 401;
}

async function readTracks(response: Response): Promise<RecordedTrack[]> {
  const lines = (await response.text()).split("\n").filter(Boolean);
  return lines.map((line) => JSON.parse(line) as RecordedTrack);
}

/** The HTTP API of one post. */
export class PostClient {
  constructor(
    readonly url: string,
    readonly token: string,
  ) {}

  getStatus(): Promise<PostStatus> {
    return this.requestJson("GET", "/v1/status");
  }

  /** The smallest request that shows that the post's process runs. */
  async checkHealth(): Promise<void> {
    await (await this.sendRequest("/healthz", {})).text();
  }

  /** Returns false if the post does not answer, or would refuse a stream. */
  async canServePicture(): Promise<boolean> {
    const query = `id_prefix=${UNUSED_ID_PREFIX}&allow_stale=true`;
    try {
      const headers = { Authorization: `Bearer ${this.token}` };
      await (await this.sendRequest(`/v1/tracks?${query}`, { headers })).text();
      return true;
    } catch (error) {
      return error instanceof HttpError && error.statusCode < 500;
    }
  }

  /** Returns null if the post's picture lacks the track. */
  findTrack(trackId: string): Promise<SavedTrack | null> {
    return this.requestIfFound("GET", `/v1/tracks/${encodeURIComponent(trackId)}`);
  }

  getAlertTracks(): Promise<SavedTrack[]> {
    return this.startRead("/v1/tracks", { id_prefix: UNUSED_ID_PREFIX, allow_stale: "true" }).then(
      readTracks,
    );
  }

  async getAlertContacts(): Promise<LocalContact[]> {
    const path = `/v1/local-contacts?id_prefix=${UNUSED_ID_PREFIX}&known=true`;
    return (await this.requestJson<{ contacts: LocalContact[] }>("GET", path)).contacts;
  }

  /** Rejects with status 404 if the post has no record of that time. */
  async getPictureAt(
    timeMillis: number,
    filter: Record<string, string>,
  ): Promise<{ tracks: RecordedTrack[]; wasCutOff: boolean }> {
    const response = await this.startRead("/v1/tracks", { ...filter, at: String(timeMillis) });
    return {
      tracks: await readTracks(response),
      wasCutOff: response.headers.has("Trackpicture-Cut-Off"),
    };
  }

  getVersions(trackId: string, since: number, until?: number): Promise<RecordedTrack[]> {
    const period = { since: String(since), until: String(until ?? "") };
    return this.startRead(`/v1/history/${encodeURIComponent(trackId)}`, period).then(readTracks);
  }

  getDuplicates(): Promise<DuplicateList> {
    return this.requestJson("GET", "/v1/duplicates");
  }

  getOutbox(): Promise<{ entries: OutboxEntry[] }> {
    return this.requestJson("GET", "/v1/outbox");
  }

  findOutboxEntry(trackId: string): Promise<OutboxEntry | null> {
    return this.requestIfFound("GET", `/v1/outbox/${encodeURIComponent(trackId)}`);
  }

  /** Rejects with status 409 if the post has sent the entry. */
  cancelOutboxEntry(trackId: string): Promise<OutboxEntry | null> {
    return this.requestIfFound("DELETE", `/v1/outbox/${encodeURIComponent(trackId)}`);
  }

  addToOutbox(operation: Operation): Promise<OutboxEntry> {
    return this.sendOperation("/v1/outbox", operation);
  }

  getDemoStatus(): Promise<DemoStatus> {
    return this.requestJson("GET", "/v1/demo");
  }

  setDemoPostSilenced(silenced: boolean): Promise<DemoStatus> {
    return this.requestJson("POST", silenced ? "/v1/demo/silence" : "/v1/demo/restore");
  }

  /** Returns `unknown` unless a response proves what happened. */
  async submitOperation(operation: Operation): Promise<UpdateResult> {
    try {
      const isMerge = operation.change.method in HTTP_METHODS_OF_MERGES;
      return await this.sendOperation(isMerge ? "/v1/merges" : "/v1/tracks", operation);
    } catch (error) {
      if (!(error instanceof HttpError) || error.statusCode >= 500) return { status: "unknown" };
      const reason = error.statusCode === 400 ? "invalid" : "rejected";
      return { status: "refused", reason, detail: error.message };
    }
  }

  private sendOperation<T>(collectionPath: string, operation: Operation): Promise<T> {
    const { trackId, change, idempotencyKey, decidedAtMillis, decidedAfterMillis } = operation;
    return this.requestJson(
      HTTP_METHODS_OF_MERGES[change.method] ?? change.method,
      `${collectionPath}/${encodeURIComponent(trackId)}`,
      {
        "Content-Type": "application/json",
        "Idempotency-Key": idempotencyKey,
        "Trackpicture-Decided-At": String(decidedAtMillis),
        ...(decidedAfterMillis > 0 && { "Trackpicture-Decided-After": String(decidedAfterMillis) }),
      },
      "body" in change ? JSON.stringify(change.body) : null,
    );
  }

  private startRead(path: string, query: Record<string, string>): Promise<Response> {
    return this.sendRequest(`${path}?${new URLSearchParams(query).toString()}`, {
      headers: { Authorization: `Bearer ${this.token}` },
      signal: AbortSignal.timeout(HISTORY_TIMEOUT_MILLIS),
    });
  }

  private async requestIfFound<T>(method: string, path: string): Promise<T | null> {
    try {
      return await this.requestJson(method, path);
    } catch (error) {
      if (error instanceof HttpError && error.statusCode === 404) return null;
      throw error;
    }
  }

  private async requestJson<T>(
    method: string,
    path: string,
    headers: Record<string, string> = {},
    body: string | null = null,
  ): Promise<T> {
    const response = await this.sendRequest(path, {
      method,
      body,
      headers: { ...headers, Authorization: `Bearer ${this.token}` },
    });
    return (await response.json()) as T;
  }

  private async sendRequest(path: string, options: RequestInit): Promise<Response> {
    const response = await fetch(new URL(path, this.url), {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      ...options,
    });
    if (response.ok) return response;
    // A proxy's error response is not a problem document.
    const problem = (await response.json().catch(() => ({}))) as { detail?: string };
    throw new HttpError(response.status, problem.detail ?? `HTTP status ${response.status}`);
  }
}
