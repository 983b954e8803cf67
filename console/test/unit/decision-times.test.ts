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

/** Every result is unknown. By default the monotonic clock stands still. */
function createConsole(context: TestContext, getMonotonicMillis = () => 0) {
  context.mock.timers.enable({ apis: ["setInterval", "Date"] });
  const clock = new ClusterClock(getMonotonicMillis);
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

for (const [title, requestedAtMillis, expectedMillis] of [
  ["an outage that is longer than a post's clock was fast hides no correction", 29_900, 0],
  ["a status that was delayed for 20 s corrects no time", 10_000, 20_000],
] as const) {
  test(title, async (context) => {
    const { clock, tracker, getSentTimes } = createConsole(context, () => Date.now());
    clock.addSample(START_MILLIS + 20_000, 0);
    const entry = await tracker.startOperation("a", { method: "DELETE" }, 0);
    context.mock.timers.setTime(30_000);
    clock.addSample(START_MILLIS + 30_000, requestedAtMillis);
    await tracker.sendAttempt(entry);
    assert.deepEqual(getSentTimes(), [20_000, expectedMillis]);
  });
}

test("a repetition waits for a status, which can correct its time", async (context) => {
  const { clock, tracker, getSentTimes } = createConsole(context);
  clock.addSample(START_MILLIS + 20_000);
  const entry = await tracker.startOperation("a", { method: "DELETE" }, 0);
  await tracker.sendAttempt(entry);
  clock.addSample(START_MILLIS);
  await tracker.sendAttempt(entry);
  assert.deepEqual(getSentTimes(), [20_000, 0]);
});
