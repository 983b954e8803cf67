import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Operation } from "../../src/api/operation";
import { OperationTracker } from "../../src/api/operation-tracker";
import { StoredValue } from "../../src/api/stored-value";
import { ClusterClock } from "../../src/picture/cluster-clock";
import { provideSessionStorage } from "../support/statuses";

const START_MILLIS = 1_800_000_000_000;
const HOUR_MILLIS = 3_600_000;

provideSessionStorage();

/** The monotonic clock stands still, and every result is unknown. */
function createConsole(context: TestContext) {
  context.mock.timers.enable({ apis: ["setInterval", "Date"] });
  const clock = new ClusterClock(() => 0);
  const operations: Operation[] = [];
  const tracker = new OperationTracker(
    new StoredValue("operations"),
    (operation) => {
      operations.push(structuredClone(operation));
      return Promise.resolve({ status: "unknown" });
    },
    () => clock.getTimeMillis(),
    () => undefined,
    () => clock.createCorrection(),
  );
  const getSentTimes = () => operations.map((sent) => sent.decidedAtMillis - START_MILLIS);
  return { clock, tracker, getSentTimes };
}

for (const sleepMillis of [HOUR_MILLIS, 0]) {
  test(`a decision after a step of the wall clock includes a sleep of ${sleepMillis} ms`, async (context) => {
    const { clock, tracker, getSentTimes } = createConsole(context);
    clock.addSample(START_MILLIS);
    context.mock.timers.tick(HOUR_MILLIS);
    const entry = await tracker.startOperation("a", { method: "DELETE" }, 0);
    clock.addSample(START_MILLIS + sleepMillis + 1);
    await tracker.sendAttempt(entry);
    assert.deepEqual(getSentTimes(), [sleepMillis]);
  });
}

test("a post's fast clock dates no attempt after its correction", async (context) => {
  const { clock, tracker, getSentTimes } = createConsole(context);
  clock.addSample(START_MILLIS + HOUR_MILLIS);
  const entry = await tracker.startOperation("a", { method: "DELETE" }, 0);
  clock.addSample(START_MILLIS);
  await tracker.startOperation("b", { method: "DELETE" }, 0);
  await tracker.sendAttempt(entry);
  assert.deepEqual(getSentTimes(), [HOUR_MILLIS, 0, 0]);
});
