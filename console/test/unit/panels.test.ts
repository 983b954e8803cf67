import assert from "node:assert/strict";
import { test } from "node:test";
import type { PostStatus, ShardEntry } from "../../src/api/types";
import type { StreamHealth } from "../../src/picture/messages";
import { ClusterLog } from "../../src/ui/cluster-log";
import { describeEvent, describeFederate, describePostState } from "../../src/ui/cluster-text";
import { getConditions, getPostCondition, type ConditionInputs } from "../../src/ui/conditions";
import { formatDuration, formatLag, formatMgrs } from "../../src/ui/format";
import { getMarks, getNotes } from "../../src/ui/track-text";
import { formatViewState, parseViewState } from "../../src/ui/view-state";
import { createPicture, createScene } from "../support/frames";
import { createPost, createStatus, provideSessionStorage, SHARD } from "../support/statuses";

provideSessionStorage();

function createInputs(
  status: Partial<PostStatus>,
  health: Partial<StreamHealth> = {},
  isAnswering = true,
): ConditionInputs {
  const scene = createScene(createPicture([]));
  return {
    timeMillis: 1000,
    session: { status: createStatus(status), isAnswering, isRevoked: false },
    lostPosts: [],
    outboxEntries: [],
    hasBaseMapFailed: false,
    isMapContextLost: false,
    scene: {
      ...scene,
      health: { ...scene.health, ...health },
      ownerlessCount: 1000,
      ownerlessSampleIds: ["kestrel/1"],
    },
  };
}

test("the picture counts as live only while the post and the stream are current", () => {
  assert.equal(getPostCondition(createInputs({})), null);
  assert.equal(getPostCondition(createInputs({ state: "cut_off" }))?.sinceMillis, 7);
  assert.match(getPostCondition(createInputs({ state: "cut_off" }))?.detail ?? "", /no updates/);
  assert.match(
    getPostCondition(createInputs({ state: "recovering" }, { phase: "unconfirmed" }))?.detail ?? "",
    /unconfirmed/,
  );
  assert.match(getPostCondition(createInputs({ lag_ms: 4200 }))?.detail ?? "", /4\.2 s behind/);
  assert.equal(getPostCondition(createInputs({}, { phase: "closed" }))?.key, "loading");
  assert.equal(getPostCondition({ ...createInputs({}), timeMillis: 5000 })?.key, "lagging");
  assert.equal(
    getPostCondition({ ...createInputs({}, {}, false), timeMillis: 5000 })?.key,
    "no_contact",
  );
});

test("a post that waits for the administrator names the command", () => {
  for (const command of ["admin bootstrap", "admin restore", "admin set-aside-data merlin"]) {
    const detail = `the post has no quorum; run \`${command}\``;
    const alarms = [{ alarm: "recovering", detail, posts: [], track_count: 0 }];
    const condition = getPostCondition(createInputs({ state: "recovering", alarms }));
    assert.match(condition?.detail ?? "", new RegExp(`run “trackpicture ${command}”`));
  }
});

test("an uncertain alert and an undated position are marked in plain words", () => {
  const alerts = [{ kind: "emergency", order_uncertain: true } as const];
  const scene = createScene(createPicture([{ details: { alerts, undated: true } }]));
  const [track] = scene.list.rows;
  assert.match(
    getConditions({ ...createInputs({}), scene })[0].detail,
    /^Emergency \(possibly cancelled\): t0/,
  );
  assert.deepEqual(getMarks(track), ["EMERGENCY?", "UNDATED"]);
  assert.match(getNotes(track, 0).join(), /before or after it.*states no time/);
});

test("a merge by motion is marked as uncertain", () => {
  const [track] = createScene(createPicture([{ details: { merge_uncertain: true } }])).list.rows;
  assert.deepEqual(getMarks(track), ["MERGED?"]);
  assert.match(getNotes(track, 0).join(), /can be several objects/);
});

test("alarms name the unreachable owner, its tracks and the pair, and no shard", () => {
  const alarms = [
    {
      alarm: "pair_unreachable",
      detail: "1000 tracks in 1 shards",
      posts: ["kestrel", "osprey"],
      track_count: 1000,
    },
    { alarm: "shards_withheld", detail: "shards [3]", posts: [], track_count: 0 },
  ];
  const conditions = getConditions(
    createInputs({
      shards: [
        { ...SHARD, owner_alive: false },
        { ...SHARD, shard: 1 },
      ],
      alarms,
    }),
  );
  assert.deepEqual(
    conditions.map(({ detail }) => detail),
    [
      "No updates for 1,000 tracks owned by Kestrel: kestrel/1, …",
      "No post can take over 1,000 tracks from Kestrel and Osprey. Tell the administrator.",
      "Some tracks are missing: Merlin has not reached their owners since it started.",
    ],
  );
});

test("the ownership log groups a takeover, keeps it after the handback and ignores older epochs", () => {
  const log = new ClusterLog("officer");
  const addShards = (change: Partial<ShardEntry>) =>
    log.addStatus(
      createStatus({ shards: [0, 1].map((shard) => ({ ...SHARD, shard, ...change })) }),
    );
  addShards({});
  addShards({ epoch: 2, owner: "osprey", reason: "takeover", granted_at: 10 });
  addShards({});
  addShards({ epoch: 3, owner: "osprey", reason: "standby_replacement", granted_at: 20 });
  addShards({ epoch: 4, reason: "handoff", granted_at: 30 });
  assert.deepEqual(log.state.events.map(describeEvent), [
    ["Handoff Osprey → Kestrel", "00:00:00Z · 2,000 tracks"],
    ["Takeover Kestrel → Osprey", "00:00:00Z · 2,000 tracks"],
  ]);
});

test("a recovery that the post may have learned of at its start is not dated then", () => {
  const log = new ClusterLog("officer");
  log.addStatus(createStatus({ shards: [{ ...SHARD, reason: "disk_recovery" }] }));
  assert.deepEqual(log.state.events.map(describeEvent), [
    ["Disk recovery by Kestrel", "00:00:00Z or earlier · 1,000 tracks"],
  ]);
});

test("a lost post is named with its successor until it is acknowledged, also after a reload", () => {
  new ClusterLog("officer").addStatus(createStatus({ shards: [SHARD] }));
  const status = createStatus({
    posts: [createPost("kestrel", { reachable: false })],
    shards: [{ ...SHARD, epoch: 2, owner: "osprey", reason: "takeover" }],
  });
  const getDetails = () => {
    const log = new ClusterLog("officer");
    log.addStatus(status);
    return getConditions({ ...createInputs(status), lostPosts: log.state.lostPosts }).map(
      ({ detail }) => detail,
    );
  };
  assert.deepEqual(getDetails(), ["Kestrel is unreachable. Osprey took over its tracks."]);
  new ClusterLog("officer").setLostPostsAcknowledged(true);
  assert.deepEqual(getDetails(), []);
  assert.equal(new ClusterLog("officer").state.events.length, 2);
});

test("a post is up only while it is known to be connected and current", () => {
  const getStates = (change: Partial<PostStatus>, isAnswering = true) => {
    const status = createStatus(change);
    return status.posts.map((post) => describePostState(post, status, isAnswering));
  };
  assert.deepEqual(getStates({}), ["up", "up", "up"]);
  assert.deepEqual(getStates({}, false), ["unknown", "unknown", "no answer"]);
  assert.deepEqual(getStates({ state: "cut_off" }), ["in contact", "in contact", "cut off"]);
  assert.deepEqual(getStates({ lag_ms: 33_000 }), ["up", "up", "lagging"]);
  assert.deepEqual(getStates({ posts: [createPost("osprey", { lag_ms: 33_000 })] }), ["lagging"]);
});

test("a banner says that the post uses its backup bearer, or cannot", () => {
  const getTitles = (bearer: string, ...states: boolean[]) => {
    const bearers = ["primary", "radio"].map((name, index) => ({
      name,
      link_kbps: 256,
      up: states[index],
    }));
    const posts = [createPost("merlin", { self: true, bearer, bearers })];
    return getConditions(createInputs({ posts })).map(({ title }) => title);
  };
  assert.deepEqual(
    [
      getTitles("primary", true, true),
      getTitles("radio", false, true),
      getTitles("primary", true, false),
    ],
    [[], ["Backup link"], ["Backup link down"]],
  );
});

test("a view survives the URL", () => {
  const fragment =
    "#map=8.50/54.30000/-18.60000&bbox=179,-1,-179,1&domain=air,sea&affiliation=hostile&search=a%26b&sort=-age&ownerless=1&track=kestrel/%231&follow=1&cluster=1";
  assert.equal(formatViewState(parseViewState(fragment)), fragment);
});

test("a federate shows its lag, and a lost one has a banner", () => {
  const federate = {
    name: "bravo",
    gateway: "osprey",
    lag_ms: 400,
    track_count: 2,
    refused_track_count: 0,
  };
  assert.deepEqual(describeFederate(federate), [
    "Bravo through Osprey",
    `2 tracks · ${formatLag(400)} behind`,
  ]);
  assert.equal(describeFederate({ ...federate, gateway: null })[0], "Bravo LOST");
  const alarm = {
    alarm: "federate_lost",
    detail: "federate bravo is not connected",
    posts: [],
    shards: [],
    track_count: 0,
  };
  const banner = getConditions(createInputs({ alarms: [alarm] })).find(
    ({ key }) => key === "federate_lost",
  );
  assert.equal(banner?.title, "Federate lost");
  assert.equal(banner.detail, "Federate bravo is not connected.");
});

test("an invalid URL hides no track", () => {
  assert.deepEqual(
    parseViewState("#map=x/1&bbox=1,9,2,3&domain=space&affiliation=&sort=colour"),
    parseViewState(""),
  );
});

test("positions and durations are formatted for reading aloud", () => {
  // The equator crosses the central meridian of a UTM zone at easting 500,000 m.
  assert.equal(formatMgrs(0, 3), "31N EA 00000 00000");
  assert.deepEqual(
    [7, 10, 20, 22, 32, 34].map((longitude) => formatMgrs(84, longitude).slice(0, 3)),
    ["31X", "33X", "33X", "35X", "35X", "37X"],
  );
  assert.equal(formatMgrs(86, 3), "polar region");
  assert.deepEqual([-5, 59_999, 61_000, 3_720_000].map(formatDuration), [
    "0s",
    "59s",
    "1m01s",
    "1h02m",
  ]);
});
