import assert from "node:assert/strict";
import { test } from "node:test";
import type { TrackView } from "../../src/picture/messages";
import { Picture } from "../../src/picture/picture";
import { COMPACTED_FLAG, UNCONFIRMED_FLAG } from "../../src/picture/stream-decoder";
import {
  applyRecords,
  createPicture,
  CURRENT_STATUS,
  encodeMove,
  encodeRemoval,
  encodeTrack,
  filterTracks,
} from "../support/frames";

function findTrack(picture: Picture, id = "kestrel/1"): TrackView | undefined {
  const tracks = filterTracks(picture);
  return Array.from(tracks.slots, (slot) => tracks.getView(slot)).find((track) => track.id === id);
}

function applyNewStream(picture: Picture, ...records: Buffer[]): Picture {
  picture.startStream();
  return applyRecords(picture, ...records);
}

test("a changed filter does not bring back a version that a leave has replaced", () => {
  const picture = new Picture();
  picture.filterKey = "hostile";
  applyNewStream(picture, encodeTrack({ version: 1 }), encodeRemoval("leave", 2));
  picture.filterKey = "hostile,unknown";
  assert.equal(findTrack(applyNewStream(picture, encodeTrack({ version: 1 }))), undefined);
});

test("a changed filter does not bring back a track that the same filter's stream omitted", () => {
  const picture = new Picture();
  picture.filterKey = "hostile";
  applyNewStream(picture, encodeTrack({ version: 1, observedAt: 0 })).onStatus(CURRENT_STATUS);
  applyNewStream(picture).onStatus(CURRENT_STATUS);
  picture.onStatus({ ...CURRENT_STATUS, time: CURRENT_STATUS.time + 5000 });
  picture.filterKey = "hostile,unknown";
  assert.equal(
    findTrack(applyNewStream(picture, encodeTrack({ version: 1, observedAt: 0 }))),
    undefined,
  );
});

test("a move raises the version and keeps the attributes", () => {
  const version = 2 ** 45 + 3;
  const track = findTrack(
    applyNewStream(
      new Picture(),
      encodeTrack({ version, label: "Żubr 一", epoch: 7, shard: 300 }),
      encodeMove({ latitude: -54.3, longitude: 179.9999, speed: 210 }),
    ),
  );
  assert.deepEqual(
    [
      track?.version,
      track?.label,
      track?.epoch,
      track?.shard,
      track?.latitude,
      track?.longitude,
      track?.speed,
      track?.altitude,
    ],
    [version + 1, "Żubr 一", 7, 300, -54.3, 179.9999, 210, NaN],
  );
});

test("a post that is behind moves no track backwards, and takes over once it is ahead", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7, latitude: 7, label: "new" }),
  );
  applyNewStream(
    picture,
    encodeTrack({ handle: 9, version: 5, latitude: 5, label: "old" }),
    encodeMove({ handle: 9, latitude: 6 }),
  );
  assert.deepEqual(
    [findTrack(picture)?.version, findTrack(picture)?.latitude, findTrack(picture)?.label],
    [7, 7, "new"],
  );
  applyRecords(
    picture,
    encodeTrack({ handle: 9, previousVersion: 6, version: 7, latitude: 7, label: "new" }),
    encodeMove({ handle: 9, latitude: 8 }),
  );
  assert.deepEqual([findTrack(picture)?.version, findTrack(picture)?.latitude], [8, 8]);
});

test("a post that is behind does not revive a dropped track", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7 }),
    encodeRemoval("drop", 8),
  );
  applyNewStream(
    picture,
    encodeTrack({ version: 6 }),
    encodeRemoval("leave", 6),
    encodeTrack({ version: 7 }),
  );
  assert.equal(findTrack(picture), undefined);
  applyRecords(picture, encodeRemoval("drop", 8), encodeTrack({ version: 20 }));
  assert.equal(findTrack(picture)?.version, 20);
});

test("an older drop does not remove a track that was created again", () => {
  const picture = applyNewStream(new Picture(), encodeTrack({ version: 20 }));
  applyNewStream(picture, encodeTrack({ version: 7 }), encodeRemoval("drop", 8));
  assert.equal(findTrack(picture)?.version, 20);
});

test("a track that left the filter returns as it was last shown from a post that is behind", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7 }),
    encodeRemoval("leave", 7),
  );
  applyNewStream(picture, encodeTrack({ version: 6, label: "kept" }));
  assert.deepEqual([findTrack(picture)?.version, findTrack(picture)?.label], [7, ""]);
  applyRecords(picture, encodeMove({}));
  assert.deepEqual([findTrack(picture)?.version, findTrack(picture)?.label], [7, "kept"]);
});

test("only a current post removes the tracks that its stream omits", () => {
  const picture = applyNewStream(applyNewStream(new Picture(), encodeTrack({ shard: 3 })));
  for (const doubt of [
    { state: "cut_off" as const },
    { lag_ms: 5000 },
    { withheld_shards: [3] },
    { unreachable_shards: [3] },
    { backlog: 1 },
  ]) {
    picture.onStatus({ ...CURRENT_STATUS, ...doubt });
    assert.ok(findTrack(picture), JSON.stringify(doubt));
  }
  picture.onStatus(CURRENT_STATUS);
  assert.equal(findTrack(picture), undefined);
});

test("a track that an update took out of the filter does not return at an older version", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7 }),
    encodeRemoval("leave", 8),
  );
  assert.equal(findTrack(applyNewStream(picture, encodeTrack({ version: 7 }))), undefined);
});

test("an omitted track returns only from a current post, or with a later observation", () => {
  const createOmission = () => {
    const picture = applyNewStream(applyNewStream(new Picture(), encodeTrack({})));
    picture.onStatus({ ...CURRENT_STATUS, time: 9000 });
    applyNewStream(picture, encodeTrack({ version: 2 }));
    picture.onStatus({ ...CURRENT_STATUS, time: 20_000, lag_ms: 19_000 });
    assert.equal(findTrack(picture), undefined);
    return picture;
  };
  assert.ok(findTrack(applyRecords(createOmission(), encodeMove({ observedAt: 9100 }))));
  const picture = createOmission();
  picture.onStatus({ ...CURRENT_STATUS, time: 21_000 });
  assert.equal(findTrack(picture)?.version, 2);
});

test("a confirmed copy of the same version clears the unconfirmed flag", () => {
  const picture = applyNewStream(new Picture(), encodeTrack({ flags: UNCONFIRMED_FLAG }));
  assert.equal(findTrack(picture)?.flags, UNCONFIRMED_FLAG);
  assert.equal(findTrack(applyNewStream(picture, encodeTrack({})))?.flags, 0);
});

test("a stored picture replaces no later state or drop", () => {
  const picture = createPicture([{ version: 5, latitude: 5 }, { version: 5 }]);
  applyRecords(picture, encodeRemoval("drop", 6, 1));
  applyNewStream(
    picture,
    ...[0, 1].map((handle) => encodeTrack({ handle, id: `t${handle}`, flags: UNCONFIRMED_FLAG })),
  );
  const track = findTrack(picture, "t0");
  assert.deepEqual(
    [track?.latitude, track?.flags, findTrack(picture, "t1")],
    [5, COMPACTED_FLAG, undefined],
  );
});

test("gaps, unknown handles and malformed records throw", () => {
  const applyAfterFirstVersion = (record: Buffer) => () =>
    applyNewStream(new Picture(), encodeTrack({}), record);
  assert.throws(
    applyAfterFirstVersion(encodeTrack({ previousVersion: 2, version: 3 })),
    /previous_version 2 of kestrel\/1 is not 1/,
  );
  assert.throws(
    applyAfterFirstVersion(encodeTrack({ previousVersion: 1, version: 3, flags: 0 })),
    /version 3 of kestrel\/1 does not follow 1/,
  );
  assert.throws(applyAfterFirstVersion(encodeMove({ handle: 4 })), /handle 4 names no track/);
  assert.throws(applyAfterFirstVersion(encodeMove({}).subarray(0, 20)), RangeError);
  assert.throws(applyAfterFirstVersion(Buffer.of(9)), /record type 9/);
});

test("the slot of a removed track is reused after the retention time", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7 }),
    encodeRemoval("drop", 8),
  );
  picture.onStatus(CURRENT_STATUS);
  assert.equal(picture.table.findSlot("kestrel/1"), 0);
  picture.onStatus({ ...CURRENT_STATUS, time: 3_600_000 });
  applyRecords(picture, encodeTrack({ id: "other" }));
  assert.deepEqual([picture.table.slotCount, findTrack(picture, "other")?.version], [1, 1]);
});

test("the table keeps its tracks when it grows", () => {
  const picture = createPicture(Array.from({ length: 5000 }, (_, index) => ({ altitude: index })));
  assert.deepEqual(
    [findTrack(picture, "t3")?.altitude, findTrack(picture, "t4999")?.altitude],
    [3, 4999],
  );
});

test("a trail holds the latest reported positions in order", () => {
  const picture = createPicture([{}]);
  for (let step = 1; step <= 40; step++)
    applyRecords(picture, encodeMove({ observedAt: step * 5000, longitude: step }));
  const longitudes = picture.table.getTrail(0).map(({ x }) => Math.round((x - 0.5) * 360));
  assert.deepEqual(
    longitudes,
    Array.from({ length: 25 }, (_, index) => 16 + index),
  );
});

test("a later version with an earlier observation changes the attributes but not the position", () => {
  const picture = applyNewStream(
    new Picture(),
    encodeTrack({ version: 7, observedAt: 20_000, latitude: 20, details: { accuracy_m: 5 } }),
  );
  const getValues = () => {
    const track = findTrack(picture);
    return [track?.version, track?.label, track?.latitude, track?.quality.accuracy_m];
  };
  applyRecords(
    picture,
    encodeTrack({
      previousVersion: 7,
      version: 100,
      observedAt: 4000,
      latitude: 4,
      label: "new",
      details: { accuracy_m: 90 },
    }),
    encodeMove({ observedAt: 5000, latitude: 5 }),
  );
  assert.deepEqual(getValues(), [101, "new", 20, 5]);
  applyRecords(picture, encodeMove({ observedAt: 21_000, latitude: 21 }));
  assert.deepEqual(getValues(), [102, "new", 21, 90]);
  applyRecords(
    picture,
    encodeRemoval("leave", 102),
    encodeTrack({ version: 200, observedAt: 6000, latitude: 6 }),
  );
  assert.deepEqual(getValues(), [200, "", 21, 90]);
});

test("a trail outlasts a filter, but not a drop", () => {
  const getPointCount = (type: "leave" | "drop") =>
    applyRecords(
      createPicture([{}]),
      encodeMove({ observedAt: 5000, longitude: 1 }),
      encodeRemoval(type, type === "drop" ? 3 : 2),
      encodeTrack({ id: "t0", version: 9, observedAt: 20_000, longitude: 4 }),
    ).table.getTrail(0).length;
  assert.deepEqual([getPointCount("leave"), getPointCount("drop")], [3, 1]);
});
