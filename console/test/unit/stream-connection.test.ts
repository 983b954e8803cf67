import assert from "node:assert/strict";
import { test } from "node:test";
import { Picture } from "../../src/picture/picture";
import { StreamConnection } from "../../src/picture/stream-connection";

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
