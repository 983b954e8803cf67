import { addOverriddenFields } from "./amendment-check";
import type { Operation } from "./operation";
import { submitOrQueue } from "./outbox";
import { isUnauthorized, PostClient } from "./post-client";
import type { PostDirectory } from "./post-directory";
import { sleep } from "./sleep";
import type { PostStatus, UpdateResult } from "./types";

/** With `MIN_OVERDUE_MILLIS`, this detects a paused post within 1.5 s on a local network. */
const POLL_INTERVAL_MILLIS = 500;
const MIN_OVERDUE_MILLIS = 1000;
/** A response is overdue after this multiple of the slowest recent one. */
const OVERDUE_FACTOR = 2;
const LATENCY_SAMPLE_COUNT = 16;
const FAILURES_BEFORE_FAILOVER = 2;
/** The session waits this long for a connected post before it moves to one that is cut off. */
const CUT_OFF_MOVE_DELAY_MILLIS = 3000;

/** A post that has answered a status request in `latencyMillis`. */
export interface PostConnection {
  client: PostClient;
  status: PostStatus;
  latencyMillis: number;
  /** The monotonic time at which the request began. */
  requestedAtMillis: number;
}

export async function connectToPost(url: string, token: string): Promise<PostConnection> {
  const client = new PostClient(url, token);
  const startMillis = performance.now();
  const status = await client.getStatus();
  return {
    client,
    status,
    latencyMillis: performance.now() - startMillis,
    requestedAtMillis: startMillis,
  };
}

/**
 * Connects to the post that the tab used last or, if that one fails or is overdue, to another,
 * preferably a connected one. Rejects with the error of the former.
 */
export async function connectToCluster(
  directory: PostDirectory,
  token: string,
): Promise<PostConnection> {
  const [firstUrl, ...otherUrls] = [
    ...new Set([directory.currentUrl, ...directory.getUrls()]),
  ].filter((url) => !directory.isRevokedUrl(url));
  if (!firstUrl) throw new Error("every known post is revoked");
  const firstAttempt = connectToPost(firstUrl, token);
  const connection = await Promise.race([firstAttempt, sleep(MIN_OVERDUE_MILLIS)]).catch(
    (error: unknown) => {
      if (isUnauthorized(error)) throw error;
    },
  );
  if (connection) return connection;
  const otherAttempts = otherUrls.map(async (url) => {
    const candidate = await connectToPost(url, token);
    if (candidate.status.state !== "connected") await sleep(MIN_OVERDUE_MILLIS);
    return candidate;
  });
  return Promise.any([firstAttempt, ...otherAttempts]).catch(() => firstAttempt);
}

export interface SessionListener {
  /** `requestedAtMillis` is the monotonic time at which the request for `status` began. */
  onStatus(status: PostStatus, requestedAtMillis: number): void;
  /** The session moved from the post named `previousPost` to `session.client`. */
  onMoved(previousPost: string, automatic: boolean): void;
  onUnauthorized(detail: string): void;
}

/**
 * Polls the current post. While it fails or its response is overdue, the other posts are asked
 * too, and the session moves only if one of them answers clearly sooner. A slow link therefore
 * causes no move: it delays them all.
 */
export class PostSession {
  client: PostClient;
  status: PostStatus;
  isAnswering = true;
  /** Whether the console's own stream can fill the current post's link, and so delay its answers. */
  isStreamTransferring = false;
  private latenciesMillis: number[];
  private requestedAtMillis: number;
  /** Each ends the wait for one operation that was sent to the current post. */
  private readonly resultCallbacks = new Set<(result: UpdateResult) => void>();
  private requestedMoveCount = 0;
  private readonly probedUrls = new Set<string>();

  constructor(
    connection: PostConnection,
    readonly directory: PostDirectory,
    private readonly listener: SessionListener,
  ) {
    this.client = connection.client;
    this.status = connection.status;
    this.latenciesMillis = [connection.latencyMillis];
    this.requestedAtMillis = connection.requestedAtMillis;
  }

  /** Whether the current post is revoked. It then gets no further request. */
  get isRevoked(): boolean {
    return this.directory.isRevoked(this.status.post);
  }

  async submitOperation(operation: Operation): Promise<UpdateResult> {
    if (!this.isRevoked) return this.sendOperation(this.client, operation);
    return { status: "refused", reason: "rejected", detail: `post ${this.status.post} is revoked` };
  }

  /** Polls until the token is rejected. */
  startPolling(): void {
    this.setStatus(this.status, this.requestedAtMillis);
    void this.pollPost(this.client);
  }

  /** Rejects, and stays, if the post at `url` does not answer. A later call abandons this one. */
  async moveToPost(url: string): Promise<void> {
    const moveNumber = ++this.requestedMoveCount;
    try {
      const connection = await connectToPost(url, this.client.token);
      if (moveNumber === this.requestedMoveCount) this.setConnection(connection, false);
    } catch (error) {
      if (moveNumber === this.requestedMoveCount) throw error;
    }
  }

  private async sendOperation(client: PostClient, operation: Operation): Promise<UpdateResult> {
    const result = await new Promise<UpdateResult>((resolve) => {
      this.resultCallbacks.add(resolve);
      void submitOrQueue(client, this.status, operation)
        .then(resolve)
        .finally(() => this.resultCallbacks.delete(resolve));
    });
    return addOverriddenFields(client, operation, result);
  }

  private get overdueMillis(): number {
    return Math.max(MIN_OVERDUE_MILLIS, OVERDUE_FACTOR * Math.max(...this.latenciesMillis));
  }

  /** Alternates the status, which is large, with a health check, until the session moves. */
  private async pollPost(client: PostClient): Promise<void> {
    let failureCount = 0;
    for (let pollCount = 1; ; pollCount++) {
      await sleep(POLL_INTERVAL_MILLIS);
      if (client !== this.client) return;
      if (this.isRevoked) {
        this.probeOtherPosts(client);
        continue;
      }
      const overdueTimer = setInterval(() => {
        if (!this.isStreamTransferring) this.probeOtherPosts(client);
      }, this.overdueMillis);
      const startMillis = performance.now();
      try {
        const needsStatus = pollCount % 2 === 0 || failureCount > 0;
        const status = await (needsStatus ? client.getStatus() : client.checkHealth());
        if (client !== this.client) return;
        this.addLatency(performance.now() - startMillis);
        failureCount = 0;
        this.isAnswering = true;
        if (status) this.setStatus(status, startMillis);
      } catch (error) {
        if (client === this.client && isUnauthorized(error)) {
          this.listener.onUnauthorized(error.message);
          return;
        }
        if (++failureCount >= FAILURES_BEFORE_FAILOVER) this.probeOtherPosts(client);
      } finally {
        clearInterval(overdueTimer);
      }
    }
  }

  private addLatency(latencyMillis: number): void {
    this.latenciesMillis = [latencyMillis, ...this.latenciesMillis].slice(0, LATENCY_SAMPLE_COUNT);
  }

  private probeOtherPosts(failedClient: PostClient): void {
    if (failedClient !== this.client) return;
    this.isAnswering = false;
    for (const url of this.directory.getUrls(this.status.post))
      if (!this.probedUrls.has(url)) void this.probePost(url, failedClient);
  }

  private async probePost(url: string, failedClient: PostClient): Promise<void> {
    this.probedUrls.add(url);
    const candidate = await connectToPost(url, failedClient.token).catch(() => null);
    if (candidate && candidate.status.state !== "recovering") {
      if (candidate.status.state === "cut_off") await sleep(CUT_OFF_MOVE_DELAY_MILLIS);
      // The end of a stall on the console's own link releases all responses, in any order.
      await sleep(Math.min(candidate.latencyMillis, this.overdueMillis));
      if (this.client === failedClient && !this.isAnswering) this.setConnection(candidate, true);
    }
    this.probedUrls.delete(url);
  }

  private setConnection(connection: PostConnection, automatic: boolean): void {
    const previousPost = this.status.post;
    for (const resolve of this.resultCallbacks) resolve({ status: "unknown" });
    this.client = connection.client;
    this.status = connection.status;
    this.latenciesMillis = [connection.latencyMillis];
    this.requestedAtMillis = connection.requestedAtMillis;
    this.isAnswering = true;
    this.startPolling();
    this.listener.onMoved(previousPost, automatic);
  }

  private setStatus(status: PostStatus, requestedAtMillis: number): void {
    this.status = status;
    this.requestedAtMillis = requestedAtMillis;
    this.directory.addStatus(this.client.url, status);
    this.listener.onStatus(status, requestedAtMillis);
  }
}
