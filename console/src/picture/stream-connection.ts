import { PostClient } from "../api/post-client";
import type { StreamMessage } from "../api/types";
import type { StreamHealth, StreamSource } from "./messages";
import type { Picture } from "./picture";
import { StreamDecoder } from "./stream-decoder";
import { formatFilter, NO_FILTER, type TrackFilter } from "./track-filter";

/** A post sends a status every second. */
const SILENCE_TIMEOUT_MILLIS = 6000;
const MAX_TRANSFER_TIMEOUT_MILLIS = 48_000;
const MIN_RECONNECT_DELAY_MILLIS = 500;
const RECONNECT_JITTER_MILLIS = 1000;

/** Whether tracks that pass the filter can still be missing from the picture. */
export function isLoading({ phase, isTransferring }: StreamHealth): boolean {
  return isTransferring || phase === "closed";
}

/** Keeps one WebSocket stream open and applies it to the picture. */
export class StreamConnection {
  readonly health: StreamHealth = {
    phase: "closed",
    status: null,
    hasFailed: false,
    isTransferring: false,
    recordCount: 0,
    decodeMillis: 0,
  };
  private readonly decoder: StreamDecoder;
  private socket: WebSocket | null = null;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private lastFrameMillis = 0;
  private transferTimeoutMillis = SILENCE_TIMEOUT_MILLIS;
  private historyId: string | null = null;
  /** The versions of two histories cannot be compared, so a new one needs a new picture. */
  private isDiscardDue = false;
  private sentFilter = "";
  private source: StreamSource | null = null;
  private filter = NO_FILTER;

  constructor(private readonly picture: Picture) {
    this.decoder = new StreamDecoder(picture, (message) => this.onMessage(message));
    setInterval(() => this.reconnectIfSilent(), 1000);
  }

  /** Null closes the stream. */
  setSource(source: StreamSource | null): void {
    this.closeSocket();
    this.source = source;
    this.openSocket();
  }

  setFilter(filter: TrackFilter): void {
    this.filter = filter;
    this.picture.filterKey = new URLSearchParams(formatFilter(filter)).toString();
    this.sendFilter();
  }

  private reconnectIfSilent(): void {
    const { isTransferring } = this.health;
    const timeoutMillis = isTransferring ? this.transferTimeoutMillis : SILENCE_TIMEOUT_MILLIS;
    if (!this.socket || performance.now() - this.lastFrameMillis <= timeoutMillis) return;
    // The closed socket's queued data shares a slow link with the next stream.
    if (isTransferring)
      this.transferTimeoutMillis = Math.min(2 * timeoutMillis, MAX_TRANSFER_TIMEOUT_MILLIS);
    this.scheduleReconnect();
  }

  private formatFilterMessage(): string {
    return JSON.stringify({ type: "filter", ...formatFilter(this.filter) });
  }

  private sendFilter(): void {
    const message = this.formatFilterMessage();
    if (message === this.sentFilter || this.socket?.readyState !== WebSocket.OPEN) return;
    this.socket.send(message);
    this.sentFilter = message;
    this.health.isTransferring = true;
  }

  private openSocket(): void {
    this.closeSocket();
    if (!this.source) return;
    const url = new URL("/v1/stream", this.source.url.replace(/^http/, "ws"));
    url.search = new URLSearchParams(formatFilter(this.filter)).toString();
    // A recovering post then sends its stored picture, which replaces no later state or drop.
    url.searchParams.set("allow_stale", "true");
    url.searchParams.set("local", "true");
    this.sentFilter = this.formatFilterMessage();
    this.lastFrameMillis = performance.now();
    this.socket = new WebSocket(url, ["trackpicture.v3", `bearer.${this.source.token}`]);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      this.picture.startStream();
      this.health.phase = "loading";
      this.health.isTransferring = true;
      this.lastFrameMillis = performance.now();
      this.sendFilter();
    };
    this.socket.onmessage = (event: MessageEvent<ArrayBuffer>) => this.onFrame(event.data);
    this.socket.onclose = () => this.scheduleReconnect();
  }

  private closeSocket(): void {
    clearTimeout(this.timer);
    this.health.phase = "closed";
    this.health.isTransferring = false;
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    if (this.source) this.picture.localLayer.retainContacts(this.source.post);
    this.socket.close();
    this.socket = null;
  }

  private scheduleReconnect(): void {
    const hasOpened = this.health.phase !== "closed";
    this.closeSocket();
    const delayMillis = MIN_RECONNECT_DELAY_MILLIS + Math.random() * RECONNECT_JITTER_MILLIS;
    this.timer = setTimeout(
      () => (hasOpened ? this.openSocket() : void this.openSocketIfServed()),
      delayMillis,
    );
  }

  /** Firefox delays a socket by up to 60 s after several that have failed to open. */
  private async openSocketIfServed(): Promise<void> {
    const { source } = this;
    if (!source) return;
    const isServed = await new PostClient(source.url, source.token).canServePicture();
    if (source !== this.source) return;
    if (isServed) this.openSocket();
    else this.scheduleReconnect();
  }

  private onFrame(frame: ArrayBuffer): void {
    this.lastFrameMillis = performance.now();
    try {
      this.health.recordCount += this.decoder.decodeFrame(frame);
    } catch (error) {
      console.error(error);
      this.health.hasFailed = true;
      this.scheduleReconnect();
    }
    this.health.decodeMillis += performance.now() - this.lastFrameMillis;
    if (!this.isDiscardDue) return;
    this.isDiscardDue = false;
    this.picture.discardTracks();
    this.openSocket();
  }

  private onMessage(message: StreamMessage): void {
    if (message.type === "error") throw new Error(message.detail);
    if (message.type === "local") {
      this.picture.localLayer.setContact(message);
    } else if (message.type === "local_end") {
      this.picture.localLayer.endContact(message.track_id);
    } else if (message.type === "local_synced") {
      if (this.source) this.picture.localLayer.endMissingContacts(this.source.post);
    } else if (message.type === "synced") {
      this.health.phase = message.unconfirmed ? "unconfirmed" : "live";
      this.health.hasFailed = this.health.isTransferring = false;
      this.transferTimeoutMillis = SILENCE_TIMEOUT_MILLIS;
    } else if (message.type === "status") {
      this.health.status = message;
      const previousId = this.historyId;
      this.historyId = message.history_id ?? previousId;
      if (previousId !== null && previousId !== this.historyId) {
        this.health.historyChangeMillis = message.time;
        this.isDiscardDue = true;
        return;
      }
      if (this.health.phase === "live") this.picture.onStatus(message);
    }
  }
}
