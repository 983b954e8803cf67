import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";

const fixture = new ClusterFixture();

test("after the loss of every disk, the console names the command, and then replaces its picture", async () => {
  const { cluster } = fixture;
  const postNames = cluster.posts.map(({ name }) => name);
  await fixture.saveTracks({ track_id: "history:lost" }, { track_id: "history:again" });
  for (const label of ["FIRST", "OLD"])
    await cluster.saveChange("osprey", "history:again", { method: "PATCH", body: { label } });
  const view = await fixture.openConsole("osprey", "search=history:&track=history:again");
  await view.waitForText("#detail-name", /^OLD$/);

  await cluster.applyFault("kill", ...postNames);
  for (const post of cluster.posts) await rm(post.data_dir, { recursive: true });
  await cluster.applyFault("restart", ...postNames);
  await view.waitForText('[data-condition="awaiting_command"]', /trackpicture admin restore/);
  assert.equal(await view.getText("#detail-name:visible"), "OLD");

  await cluster.runAdminCommand("restore");
  await fixture.saveTracks({ track_id: "history:again", label: "NEW" });
  await view.getBanner("new_history").waitFor();
  await view.waitForText("#detail-name", /^NEW$/);
  await view.waitForListedIds(["history:again"]);
});
