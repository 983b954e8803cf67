// Posts in network namespaces, which needs root.

import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";

const fixture = new ClusterFixture({ postCount: 5, network: "tls", backupLinkKbps: 256 });

test("a jammed post's console names its backup bearer, and its tracks keep moving", async () => {
  const view = await fixture.openConsole("merlin", `cluster=1&track=${MOVING_TRACK_ID}`);
  await view.waitForText('[data-post="merlin"]', /primary: /);
  await fixture.cluster.applyFault("jam", "merlin");
  await view.waitForText('[data-condition="backup_bearer"]', /“backup”, at 256 kbit\/s/);
  await view.waitForText('.on-backup[data-post="merlin"]', /backup: /);
  await view.waitForNewVersions(3);
  await fixture.cluster.applyFault("end-jam", "merlin");
  await view.getBanner("backup_bearer").waitFor({ state: "detached" });
});
