import assert from "node:assert/strict";
import { test } from "node:test";
import type { Alert } from "../../src/api/types";
import { pickSlot } from "../../src/map/picking";
import { ClusterClock } from "../../src/picture/cluster-clock";
import { buildGeometry } from "../../src/picture/map-geometry";
import type { Picture } from "../../src/picture/picture";
import { AGEING, FRESH, STALE } from "../../src/picture/track-age";
import { TrackList } from "../../src/picture/track-list";
import { getMarks } from "../../src/ui/track-text";
import {
  applyRecords,
  createPicture,
  createScene,
  CURRENT_STATUS,
  encodeMove,
  encodeRemoval,
  encodeTrack,
  filterTracks,
} from "../support/frames";

function listIds(picture: Picture, fragment: string): string[] {
  return new TrackList()
    .getPage(filterTracks(picture, fragment, { ownerlessShards: [5] }))
    .rows.map(({ id }) => id);
}

test("age thresholds depend on the domain", () => {
  const picture = createPicture([{ domain: 1 }, { domain: 2 }, { domain: 3 }]);
  const getClasses = (timeMillis: number) =>
    [0, 1, 2].map((slot) => filterTracks(picture, "", { timeMillis }).getAgeClass(slot));
  assert.deepEqual(getClasses(11_000), [AGEING, FRESH, FRESH]);
  assert.deepEqual(getClasses(45_000), [STALE, AGEING, FRESH]);
  assert.deepEqual(getClasses(181_000), [STALE, STALE, STALE]);
});

test("cluster time runs without samples, and a delayed sample does not set it back", () => {
  let monotonicMillis = 50;
  const clock = new ClusterClock(() => monotonicMillis);
  clock.addSample(1_000_000);
  monotonicMillis += 60_000;
  assert.equal(clock.getTimeMillis(), 1_060_000);
  clock.addSample(1_055_000);
  assert.equal(clock.getTimeMillis(), 1_060_000);
});

test("an area can cross the antimeridian", () => {
  const picture = createPicture([
    { longitude: 179.5 },
    { longitude: -179.5 },
    { longitude: 0 },
    { longitude: 180, latitude: 2 },
  ]);
  assert.deepEqual(listIds(picture, "bbox=179,-1,-179,1"), ["t0", "t1"]);
});

test("the list searches ids and labels, and sorts unknown values last", () => {
  const picture = createPicture([
    { label: "Viper" },
    { speed: 9, affiliation: 2, shard: 5 },
    { speed: 80, label: "alpha" },
  ]);
  assert.deepEqual(listIds(picture, ""), ["t1", "t0", "t2"]);
  assert.deepEqual(listIds(picture, "sort=speed"), ["t1", "t2", "t0"]);
  assert.deepEqual(listIds(picture, "sort=-speed"), ["t2", "t1", "t0"]);
  assert.deepEqual(listIds(picture, "sort=name"), ["t2", "t1", "t0"]);
  assert.deepEqual(listIds(picture, "search=vIP"), ["t0"]);
  assert.deepEqual(listIds(picture, "search=t2"), ["t2"]);
  assert.deepEqual(listIds(picture, "ownerless=1"), ["t1"]);
});

test("a symbol stays at its reported position, and loses its leader as it ages", () => {
  const picture = createPicture([{ speed: 250, course: 90 }]);
  const [fresh, stale] = [0, 20_000].map((timeMillis) =>
    buildGeometry(filterTracks(picture, "", { timeMillis })),
  );
  assert.deepEqual(
    [...fresh.symbols.subarray(0, 2), ...stale.symbols.subarray(0, 2)],
    [0, 0, 0, 0],
  );
  assert.ok(fresh.leaders[7] > 0 && Math.abs(fresh.leaders[8]) < 1e-6, "the leader points east");
  assert.deepEqual([stale.leaders.length, stale.labels[0].ageText], [0, " 20s"]);
});

test("labels that would overlap appear only at a higher zoom", () => {
  const picture = createPicture([{}, { latitude: 0.01 }, { latitude: 0.02 }]);
  const countLabels = (zoom: number) =>
    buildGeometry(
      filterTracks(picture, "", { viewport: { x: 0.5, y: 0.5, zoom, width: 1000, height: 800 } }),
    ).labels.length;
  assert.deepEqual([countLabels(6), countLabels(12)], [2, 3]);
});

test("tracks on both sides of the antimeridian are drawn, picked and fitted together", () => {
  const viewport = { x: 0, y: 0.5, zoom: 8, width: 1000, height: 800 };
  const tracks = filterTracks(createPicture([{ longitude: 179.9 }, { longitude: -179.9 }]), "", {
    viewport,
  });
  const geometry = buildGeometry(tracks);
  const { symbols } = geometry;
  assert.deepEqual([Math.round(symbols[0]), Math.round(symbols[3])], [-36, 36]);
  assert.equal(
    pickSlot(geometry, viewport, { x: 533, y: 400 }, () => false),
    1,
  );
  const [topLeft, bottomRight] = tracks.getExtent() ?? assert.fail("no extent");
  assert.ok(bottomRight.x - topLeft.x < 0.001);
});

test("a stated validity replaces the domain's threshold, and a withdrawn track is stale", () => {
  const picture = createPicture([
    { details: { valid_s: 600 } },
    { domain: 3, details: { valid_s: 20 } },
    { domain: 3, details: { withdrawn: true } },
  ]);
  const tracks = filterTracks(picture, "", { timeMillis: 30_000 });
  assert.deepEqual(
    [0, 1, 2].map((slot) => tracks.getAgeClass(slot)),
    [FRESH, STALE, STALE],
  );
});

test("hostile matches suspect, friend matches assumed friend, and an alert matches every filter", () => {
  const picture = createPicture([
    { affiliation: 4 },
    { affiliation: 5 },
    { affiliation: 2 },
    { affiliation: 0, details: { alerts: [{ kind: "emergency" }] } },
  ]);
  assert.deepEqual(listIds(picture, "affiliation=hostile"), ["t3", "t2", "t0"]);
  assert.deepEqual(listIds(picture, "affiliation=friend"), ["t3", "t1"]);
  assert.deepEqual(listIds(picture, "domain=sea&bbox=1,1,2,2"), ["t3"]);
});

test("the banner dates an alert without a fix by its own time", () => {
  const picture = createPicture([
    { observedAt: 1000, details: { alerts: [{ kind: "emergency", alerted_at: 900_000 }] } },
  ]);
  assert.equal(createScene(picture).realAlerts.sinceMillis, 900_000);
});

test("an exercise follows real tracks in the list, and has its own symbol and alert summary", () => {
  const alerts: Alert[] = [{ kind: "emergency" }, { kind: "breach" }];
  const picture = createPicture([
    { affiliation: 2, details: { exercise: true } },
    { affiliation: 1 },
    { affiliation: 2 },
    { details: { alerts, exercise: true }, observedAt: 9 },
    { details: { alerts: alerts.slice(1) } },
  ]);
  const { list, realAlerts, exerciseAlerts } = createScene(picture);
  assert.deepEqual(
    list.rows.map(({ id }) => id),
    ["t4", "t3", "t2", "t1", "t0"],
  );
  assert.notEqual(list.rows[2].symbolCell, list.rows[4].symbolCell);
  assert.deepEqual([realAlerts.alertCount, exerciseAlerts.alertCount], [1, 2]);
});

test("while the order is held, no update, drop or new track changes the index of a row", () => {
  const picture = createPicture([{ observedAt: 30 }, { observedAt: 20 }, { observedAt: 10 }]);
  const list = new TrackList();
  const getRows = (timeMillis: number, isOrderHeld: boolean) =>
    list
      .getPage(filterTracks(picture, "sort=age", { timeMillis, isOrderHeld }))
      .rows.map(({ id, isIncluded }) => (isIncluded ? id : "gone"));
  assert.deepEqual(getRows(1000, true), ["t0", "t1", "t2"]);
  applyRecords(
    picture,
    encodeRemoval("drop", 2),
    encodeMove({ handle: 2, observedAt: 50 }),
    encodeTrack({ handle: 3, id: "t3", observedAt: 40 }),
  );
  assert.deepEqual(getRows(3000, true), ["gone", "t1", "t2", "t3"]);
  assert.deepEqual(getRows(5000, false), ["t2", "t3", "t1"]);
});

test("the scene tells a dropped track from an expired, a filtered and an unknown one", () => {
  const picture = createPicture([{}, {}, {}]);
  picture.onStatus({ ...CURRENT_STATUS, time: 1_800_000 });
  applyRecords(
    picture,
    encodeRemoval("drop", 2, 0),
    encodeRemoval("drop", 2, 1, { isExpired: true }),
    encodeRemoval("leave", 1, 2),
  );
  assert.deepEqual(
    ["t0", "t1", "t2", "t3"].map(
      (id) => createScene(picture, `domain=sea&track=${id}`).absence?.cause,
    ),
    ["dropped", "expired", "filtered", "missing"],
  );
});

test("the scene tells a track that a federate no longer shares from a dropped one", () => {
  const picture = createPicture([{}]);
  picture.onStatus({ ...CURRENT_STATUS, time: 1_800_000 });
  applyRecords(picture, encodeRemoval("drop", 2, 0, { isUnshared: true }));
  assert.equal(createScene(picture, "track=t0").absence?.cause, "unshared");
});

test("a search ignores case, spaces, hyphens and accents", () => {
  const picture = createPicture([{ label: "Żubr-1" }, { label: "ŁÓDŹ 2" }, { label: "VIPER3" }]);
  assert.deepEqual(
    ["zubr 1", "ZUBR1", "lodz-2", "viper 3", "vipér–3", "-"].map((text) =>
      listIds(picture, `search=${text}`),
    ),
    [["t0"], ["t0"], ["t1"], ["t2"], ["t2"], []],
  );
});

test("names are sorted by the values of their numbers", () => {
  const labels = ["REC 2-30", "REC 11-1", "VIPER1", "viper 2", "VIPER009", "VIPER10", "Żubr"];
  const picture = createPicture(labels.toReversed().map((label) => ({ label })));
  const { rows } = new TrackList().getPage(filterTracks(picture, "sort=name"));
  assert.deepEqual(
    rows.map(({ label }) => label),
    labels,
  );
});

test("a label is on the side of its symbol that the leader leaves free", () => {
  const getSide = (course: number) =>
    Math.sign(
      buildGeometry(filterTracks(createPicture([{ speed: 250, course }]))).labels[0].offsetPixels,
    );
  assert.deepEqual([0, 80, 90, 100, 180, 270].map(getSide), [1, -1, -1, -1, 1, 1]);
});

test("an alias that another post still sends is hidden until its primary no longer lists it", () => {
  const picture = createPicture([{ details: { merged_ids: ["t1"] } }, {}]);
  assert.deepEqual(listIds(picture, ""), ["t0"]);
  assert.deepEqual(createScene(picture, "track=t1").absence, { cause: "merged", primaryId: "t0" });
  applyRecords(picture, encodeTrack({ id: "t0", previousVersion: 1, version: 2 }));
  assert.deepEqual(listIds(picture, ""), ["t0", "t1"]);
});

test("a separation returns a track to its own, earlier position", () => {
  const picture = createPicture([
    { observedAt: 9000, latitude: 9, details: { merged_ids: ["u"] } },
  ]);
  const fields = { id: "t0", previousVersion: 1, version: 2, observedAt: 1000, latitude: 1 };
  const { selected } = createScene(applyRecords(picture, encodeTrack(fields)), "track=t0");
  assert.deepEqual([selected?.track.latitude, selected?.trail.length], [1, 1]);
});

test("an import returns to an earlier position only with a later stepped_back_at", () => {
  const picture = createPicture([{ observedAt: 9000, latitude: 9 }]);
  const details = { stepped_back_at: 9500 };
  for (const latitude of [2, 1]) {
    const version = 4 - latitude;
    const fields = { id: "t0", previousVersion: version - 1, version, latitude, details };
    applyRecords(picture, encodeTrack({ ...fields, observedAt: latitude * 1000 }));
    assert.equal(createScene(picture, "track=t0").selected?.track.latitude, 2);
  }
});

test("each of several markings is shown, and a federate's opposite amendment is a conflict", () => {
  const details = {
    marking: "SECRET RELEASABLE TO THE BRIGADE + RESTRICTED",
    claims: [{ source: "federate:bravo", affiliation: "hostile" } as const],
  };
  const [track] = createScene(createPicture([{ details }])).list.rows;
  assert.deepEqual(getMarks(track), ["[SECRET RELEASABLE TO TH… + RESTRICTED]", "CONFLICT"]);
});
