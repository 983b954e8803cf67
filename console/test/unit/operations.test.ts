import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Operation, TrackChange } from "../../src/api/operation";
import { MAX_OPEN_OPERATION_COUNT, OperationTracker } from "../../src/api/operation-tracker";
import { Outbox } from "../../src/api/outbox";
import type { PostClient } from "../../src/api/post-client";
import type { PostDirectory } from "../../src/api/post-directory";
import { StoredValue } from "../../src/api/stored-value";
import type { PostStatus, UpdateResult } from "../../src/api/types";
import { formatMgrs, formatPosition } from "../../src/ui/format";
import { describeResult } from "../../src/ui/operation-text";
import { getLabelError, parsePosition } from "../../src/ui/operator-input";
import { provideSessionStorage } from "../support/statuses";

const AMENDMENT: TrackChange = { method: "PATCH", body: { affiliation: "hostile" } };
const REFUSAL: UpdateResult = {
  status: "refused",
  reason: "owner_unreachable",
  detail: "shard 7 in epoch 3",
};

provideSessionStorage();

function createMockPost(context: TestContext) {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const post = {
    result: { status: "unknown" } as UpdateResult,
    timeMillis: 1000,
    operations: [] as Operation[],
    createTracker: (): OperationTracker =>
      new OperationTracker(
        new StoredValue("operations"),
        (operation) => {
          post.operations.push(structuredClone(operation));
          return Promise.resolve(post.result);
        },
        () => post.timeMillis,
        () => undefined,
        () => () => 0,
      ),
  };
  return post;
}

function getStatuses({ entries }: OperationTracker): string[] {
  return entries.map((entry) => describeResult(entry, entries).status);
}

test("an unknown action outlives refusals and dismissals, and is repeated until it is saved", async (context) => {
  const post = createMockPost(context);
  const tracker = post.createTracker();
  await tracker.startOperation("t1", AMENDMENT, 0);
  post.result = REFUSAL;
  const second = await tracker.startOperation("t1", AMENDMENT, 0);
  assert.deepEqual(getStatuses(tracker), ["refused", "unknown"]);
  assert.equal(
    describeResult(second, tracker.entries).text,
    "Refused: the post that owns this track cannot be reached. Another action on this track is still unknown.",
  );
  await tracker.sendAttempt(tracker.entries[1]);
  tracker.dismissEntries(() => true);
  assert.deepEqual(getStatuses(tracker), ["unknown"]);

  post.result = { status: "saved", version: 2 };
  context.mock.timers.tick(5000);
  await new Promise(setImmediate);
  assert.deepEqual(getStatuses(tracker), ["saved"]);
  assert.deepEqual(post.createTracker().entries, []);
});

test("a retry after a reload has the key and the times of the first attempt", async (context) => {
  const post = createMockPost(context);
  await post.createTracker().startOperation("t1", AMENDMENT, 900);
  post.timeMillis = 60_000;
  const tracker = post.createTracker();
  await tracker.sendAttempt(tracker.entries[0]);
  const [first, retry] = post.operations;
  assert.deepEqual([first.decidedAtMillis, first.decidedAfterMillis], [1000, 900]);
  assert.deepEqual(retry, first);
});

test("a decision follows the previous one although the clock went back", async (context) => {
  const post = createMockPost(context);
  const tracker = post.createTracker();
  await tracker.startOperation("t1", AMENDMENT, 0);
  post.timeMillis = 500;
  await tracker.startOperation("t1", { method: "DELETE" }, 0);
  assert.equal(post.operations[1].decidedAfterMillis, 1000);
});

test("an action beyond the limit of open ones is refused and not sent", async (context) => {
  const post = createMockPost(context);
  const tracker = post.createTracker();
  for (let index = 0; index <= MAX_OPEN_OPERATION_COUNT; index++)
    await tracker.startOperation(`t${index}`, AMENDMENT, 0);
  assert.deepEqual(
    [getStatuses(tracker)[0], post.operations.length],
    ["refused", MAX_OPEN_OPERATION_COUNT],
  );
});

test("a label needs a visible character and at most 128 bytes", () => {
  for (const label of [" ", "\u200b", "\u00a0\u2060", "\ufeff", "\u3164", "\u2800"])
    assert.match(getLabelError(label), /visible/);
  assert.match(getLabelError("Ż".repeat(65)), /130 bytes/);
  assert.deepEqual(["2 BMP", "Ż".repeat(64), "一"].map(getLabelError), ["", "", ""]);
});

test("a position is read from MGRS or degrees in every band", () => {
  const assertParsed = (text: string, latitude: number, longitude: number, tolerance = 1e-4) => {
    const parsed = parsePosition(text);
    assert.ok(
      "latitude" in parsed &&
        Math.hypot(parsed.latitude - latitude, parsed.longitude - longitude) < tolerance,
      `${text} is read as ${JSON.stringify(parsed)}`,
    );
  };
  for (let latitude = -79.9; latitude < 84; latitude += 1.3) {
    for (const longitude of [-179.5, -70.1, 4, 18.6, 151.2]) {
      assertParsed(formatMgrs(latitude, longitude), latitude, longitude);
      assertParsed(formatPosition(latitude, longitude), latitude, longitude);
    }
  }
  assertParsed(" 31nea000000 ", 0, 3, 1e-3);
  assertParsed("54.5, -18.6", 54.5, -18.6);
});

test("a position that can be misread is refused with its cause", () => {
  for (const [text, expectedError] of Object.entries({
    "34U CF 456 41": /same number/,
    "34U CF 4567 41": /same number/,
    "34U JF 456 412": /no square JF/,
    "34U CP 456 412": /no square CP/,
    "61U CF 456 412": /Zone 61/,
    "32X MU 456 412": /no grid zone 32X/,
    "CF 456 412": /Enter MGRS/,
    "54,5 18,6": /Enter MGRS/,
    "95, 18": /Latitude 95/,
  }))
    assert.match(JSON.stringify(parsePosition(text)), expectedError, text);
});

test("the drop of a local contact replaces its unknown report, and is repeated", async (context) => {
  const post = createMockPost(context);
  const tracker = post.createTracker();
  await tracker.startOperation(
    "t1",
    { method: "PUT", body: { lat: 54, lon: 18, observed_at: 1, valid_s: 60 } },
    0,
  );
  post.result = REFUSAL;
  await tracker.startOperation("t1", { method: "DELETE", isUnsaved: true }, 0);
  assert.deepEqual(getStatuses(tracker), ["unknown"]);

  post.operations = [];
  post.result = { status: "refused", reason: "invalid", detail: "no such track" };
  tracker.retryOpenOperations();
  await new Promise(setImmediate);

  assert.deepEqual(
    post.operations.map(({ change }) => change.method),
    ["DELETE"],
  );
  assert.deepEqual(getStatuses(tracker), ["saved"]);
});

async function queueReport(context: TestContext) {
  const post = createMockPost(context);
  const tracker = post.createTracker();
  post.result = { status: "queued", reason: "owner_unreachable", post: "kestrel" };
  const body = { lat: 54, lon: 18, valid_s: 600 };
  await tracker.startOperation("t1", { method: "PUT", body, isNewTrack: false }, 0);
  return { post, tracker, outbox: new Outbox(tracker, () => undefined) };
}

test("a report that is sent again without its first post's answer says so, also after a reload", async (context) => {
  const { post, tracker, outbox } = await queueReport(context);
  post.result = { status: "unknown" };
  outbox.moveQueuedReports("osprey", { findUrl: () => null } as unknown as PostDirectory, "");
  await new Promise(setImmediate);

  assert.equal(post.operations.length, 2);
  for (const { entries } of [tracker, post.createTracker()])
    assert.match(describeResult(entries[0], entries).text, /because Kestrel did not answer/);
});

test("an earlier alert's refusal is not the result of a voice report", async (context) => {
  const { tracker, outbox } = await queueReport(context);
  const entries = [
    { track_id: "t1", decided_at: 1, cot_type: "b-a-o-tbl", status: "refused", reason: "too_old" },
  ];
  await outbox.refreshEntries(
    { getOutbox: () => Promise.resolve({ entries }) } as unknown as PostClient,
    { post: "kestrel", outbox_count: 0, outbox_refused_count: 1 } as PostStatus,
  );

  assert.equal(outbox.entries.length, 1);
  assert.deepEqual(getStatuses(tracker), []);
});
