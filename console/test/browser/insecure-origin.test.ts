// Plain HTTP off loopback, where a browser allows no service worker. The namespaces need root.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";

const fixture = new ClusterFixture({ network: "plain" });

test("the page follows its session to another post, so that a reload works", async () => {
  const view = await fixture.openConsole("osprey", `track=${MOVING_TRACK_ID}`);
  await fixture.cluster.applyFault("kill", "osprey");
  await view.page.waitForURL((url) => url.origin !== fixture.cluster.getClient("osprey").url);
  await view.waitForText("#post-state", /Live/);
  await view.page.reload();
  await view.waitForText("#detail-name", /^VIPER1$/);
  await view.waitForNewVersions(3);
  assert.doesNotMatch(view.page.url(), /token/);
});
