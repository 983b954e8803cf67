// Posts in network namespaces, which needs root.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";

const fixture = new ClusterFixture({ network: "tls", radioLinkKbps: 64 });

test("a console at a radio shows a trail and a playback from that post's own history", async () => {
  await fixture.cluster.waitUntilHealthy();
  const fields = { track_id: "kestrel/far", valid_s: 600 };
  await fixture.recordTrack(
    { ...fields, lat: 53, label: "BEFORE", observed_at: Date.now() - 3000 },
    "radio",
  );
  await fixture.waitForNextSecond();
  const pastMillis = await fixture.waitForNextSecond();
  await fixture.recordTrack({ ...fields, lat: 53.005, label: "AFTER" }, "radio");
  const view = await fixture.openConsole("radio", "track=kestrel/far&map=13/53/19");
  await view.waitForTrailAt(53.002, 19);

  await view.startPlayback(pastMillis);
  await view.waitForText("#detail-name", /^BEFORE$/);
  await view.waitForScenes();
  assert.equal(await view.hasTrailAt(53.004, 19), false);
  await view.page.click("#playback-play");
  await view.waitForText("#detail-name", /^AFTER$/);
  await view.waitForTrailAt(53.002, 19);
});
