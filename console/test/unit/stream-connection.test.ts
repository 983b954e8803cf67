import assert from "node:assert/strict";
import { test } from "node:test";
import { Picture } from "../../src/picture/picture";
import { StreamConnection } from "../../src/picture/stream-connection";
import {
  createScene,
  CURRENT_STATUS,
  encodeMessage,
  encodeRemoval,
  encodeTrack,
} from "../support/frames";

test("a transfer that needs 10 s for one frame is not restarted for ever", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  const lifetimesMillis: number[] = [];
  class SilentSocket {
    onopen: (() => void) | null = null;
    private readonly createdAtMillis = Date.now();

    constructor() {
      setTimeout(() => this.onopen?.(), 0);
    }

    close(): void {
      lifetimesMillis.push(Date.now() - this.createdAtMillis);
    }
  }
  Object.assign(globalThis, { WebSocket: SilentSocket });
  new StreamConnection(new Picture()).setSource({
    url: "http://merlin.invalid",
    token: "token",
    post: "merlin",
  });
  while (Date.now() < 30_000) context.mock.timers.tick(100);
  assert.deepEqual(
    lifetimesMillis.map((millis) => millis > 10_000),
    [false, true],
  );
});

test("after a failed socket, the next one waits until the post serves its picture", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  context.mock.method(globalThis, "fetch", () =>
    Date.now() < 60_000
      ? Promise.reject(new TypeError("connection refused"))
      : Promise.resolve(new Response(null, { status: Date.now() < 110_000 ? 503 : 200 })),
  );
  const openedAtMillis: number[] = [];
  class RefusedSocket {
    onclose: (() => void) | null = null;

    constructor() {
      openedAtMillis.push(Date.now());
      if (Date.now() < 110_000) setTimeout(() => this.onclose?.(), 0);
    }

    close(): void {
      this.onclose = null;
    }
  }
  Object.assign(globalThis, { WebSocket: RefusedSocket });
  new StreamConnection(new Picture()).setSource({
    url: "http://merlin.invalid",
    token: "token",
    post: "merlin",
  });
  while (Date.now() < 112_000) {
    context.mock.timers.tick(100);
    await new Promise(setImmediate);
  }
  assert.deepEqual(
    openedAtMillis.map((millis) => millis >= 110_000),
    [false, true],
  );
});

test("a new history replaces the picture, whatever its versions", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const sockets: ScriptedSocket[] = [];
  class ScriptedSocket {
    onopen: (() => void) | null = null;
    onmessage: ((event: { data: ArrayBuffer }) => void) | null = null;
    close = context.mock.fn();

    constructor() {
      sockets.push(this);
    }
  }
  Object.assign(globalThis, { WebSocket: ScriptedSocket });
  const picture = new Picture();
  const connection = new StreamConnection(picture);
  const sendStream = (historyId: string, ...records: Buffer[]) => {
    records.push(
      encodeMessage({ type: "synced" }),
      encodeMessage({ ...CURRENT_STATUS, history_id: historyId }),
    );
    sockets.at(-1)?.onopen?.();
    sockets.at(-1)?.onmessage?.({ data: Uint8Array.from(Buffer.concat(records)).buffer });
  };
  const encodeTracks = (ids: string[], version: number) =>
    ids.map((id, handle) => encodeTrack({ id, handle, version, observedAt: version }));
  const source = { url: "http://merlin.invalid", token: "token", post: "merlin" };
  connection.setSource(source);
  sendStream("old", ...encodeTracks(["dropped", "kept", "lost"], 9), encodeRemoval("drop", 10));
  connection.setSource(source);
  for (let count = 0; count < 2; count++)
    sendStream("new", ...encodeTracks(["dropped", "kept"], 2));
  assert.deepEqual(
    createScene(picture).list.rows.map(({ id, version, observedAt }) => [id, version, observedAt]),
    [
      ["dropped", 2, 2],
      ["kept", 2, 2],
    ],
  );
  assert.deepEqual(
    [sockets.length, connection.health.historyChangeMillis],
    [3, CURRENT_STATUS.time],
  );
});
