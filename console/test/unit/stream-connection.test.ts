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
    allowStale: false,
  });
  while (Date.now() < 30_000) context.mock.timers.tick(100);
  assert.deepEqual(
    lifetimesMillis.map((millis) => millis > 10_000),
    [false, true],
  );
});
