// Posts with TLS in network namespaces, which needs root. The last test leaves a post stopped.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

// With one standby, both sides of a partition of five posts can keep whole groups.
const fixture = new ClusterFixture({ postCount: 5, network: "tls", standbyCount: 1 });

beforeEach(async () => {
  await fixture.cluster.applyFault("heal");
  await fixture.cluster.waitUntilHealthy();
  await fixture.cluster.dropLocalContacts();
});

function createReport(trackId: string, fields: object = {}): object {
  return { track_id: trackId, observed_at: Date.now(), lat: 54, lon: 19, ...fields };
}

test("moves across a partition keep the track of a cut-off pair, and revive no dropped one", async () => {
  const { cluster } = fixture;
  const postNames = cluster.posts.map(({ name }) => name);
  await fixture.saveTracks(...postNames.map((name) => ({ track_id: `${name}/split-old` })));
  const newIds = Array.from({ length: 12 }, (_, index) => `kestrel/split-${index}`);
  // Placement can change the pair before the partition begins, and then nothing is saved.
  const { pair, savedIds } = await waitUntil(
    async () => {
      await cluster.applyFault("heal");
      await cluster.waitUntilHealthy();
      const { shards } = await cluster.getClient("kestrel").getStatus();
      const shard = shards.find(({ home }) => home === "kestrel");
      const names = [shard?.owner ?? "", ...(shard?.standbys ?? [])];
      await fixture.cluster.cutOffPosts(...names);
      const statuses = await cluster.submitReports(
        names[0],
        newIds.map((id) => createReport(id)),
      );
      return { pair: names, savedIds: newIds.filter((_, index) => statuses[index] === "saved") };
    },
    (attempt) => attempt.savedIds.length > 0,
  );
  const otherPost = postNames.find((name) => !pair.includes(name)) ?? "";
  const droppedId = `${otherPost}/split-old`;
  const view = await fixture.openUrl(
    `${cluster.getClient(pair[0]).url}/#token=${cluster.token}&cluster=1&search=${droppedId}&track=${savedIds[0]}`,
  );
  await view.waitForListedIds([droppedId]);
  await view.waitForText("#detail-id", /split/);
  await cluster.saveChange(otherPost, droppedId, { method: "DELETE" });
  await waitUntil(
    () => cluster.getClient(otherPost).findTrack(droppedId),
    (track) => track === null,
  );

  await view.moveToPost(otherPost);
  await view.waitForListedIds([]);
  assert.notEqual(await view.page.getAttribute("#details", "data-age"), "absent");
  await view.waitForText("#post-state", /Partly current/);

  await cluster.submitReports(pair[0], [createReport(savedIds[0], { label: "LATER" })]);
  await view.moveToPost(pair[0]);
  await view.waitForText("#detail-name", /LATER/);
  await view.waitForScenes();
  assert.equal(await view.getText("#list-count"), "0 tracks");
});

test("clearing the filter at a cut-off post shows the tracks that the filter hid", async () => {
  await fixture.saveTracks({ track_id: "kestrel/filtered" });
  await waitUntil(() => fixture.cluster.getClient("merlin").findTrack("kestrel/filtered"), Boolean);
  const view = await fixture.openConsole(
    "osprey",
    "cluster=1&search=filtered&track=kestrel/filtered",
  );
  await fixture.cluster.cutOffPosts("merlin");
  await fixture.saveTracks({ track_id: "kestrel/filtered", label: "LATER" });
  await view.waitForText("#detail-name", /LATER/);
  await view.page.click("#affiliation-filter >> text=Hostile");
  await view.waitForScenes();
  await view.moveToPost("merlin");
  await view.page.click("#filter-reset");
  await view.waitForListedIds(["kestrel/filtered"]);
  assert.equal(await view.getText("#detail-name"), "LATER");
});

test("after an outage a contact stays until a later report is saved, and a refused entry can be dropped", async () => {
  const view = await fixture.openConsole("merlin", "track=kestrel/vessel&search=kestrel/v");
  await fixture.cluster.cutOffPosts("merlin");
  await fixture.saveTracks({
    track_id: "kestrel/vessel",
    affiliation: "hostile",
    observed_at: Date.now() - 40_000,
  });
  await fixture.cluster.submitReports("merlin", [
    createReport("kestrel/vessel", { affiliation: "neutral", observed_at: Date.now() - 30_000 }),
    createReport("kestrel/voice", { valid_s: 3600 }),
  ]);
  await view.waitForText("#detail-type", /^Neutral/);
  await fixture.cluster.applyFault("heal");
  await fixture.cluster.waitUntilHealthy();
  await view.waitForText("#detail-notes", /not saved.*Saved position: /);
  await fixture.saveTracks({ track_id: "kestrel/vessel", affiliation: "hostile" });
  await view.waitForText("#detail-type", /^Hostile/);
  await view.page.locator('#details[data-kind=""]').waitFor();
  // The saved track changes the order, and a row's element then shows another track.
  await view.waitForListedIds(["kestrel/vessel", "kestrel/voice"]);
  await view.page.click('[data-track-id="kestrel/voice"]');
  await view.waitForText("#detail-id", /voice/);
  await view.page.click("#contact-drop");
  await view.page.click("#drop-confirm");
  await view.waitForText(".action-text", /^Removed/);
  await view.getBanner("local_contacts").waitFor({ state: "detached" });
});

test("an amended and dropped track returns at a cut-off post with its amendment", async () => {
  const { cluster } = fixture;
  const trackId = "kestrel/amended";
  await fixture.saveTracks({ track_id: trackId, affiliation: "neutral" });
  await cluster.saveChange("merlin", trackId, {
    method: "PATCH",
    body: { affiliation: "hostile" },
  });
  await cluster.saveChange("merlin", trackId, { method: "DELETE" });
  await waitUntil(
    () => cluster.getClient("merlin").findTrack(trackId),
    (track) => track === null,
  );
  const view = await fixture.openConsole("merlin", `track=${trackId}`);
  await cluster.cutOffPosts("merlin");
  await cluster.submitReports("merlin", [createReport(trackId, { affiliation: "neutral" })]);
  await view.waitForText("#detail-notes", /Local contact/);
  assert.match(await view.getText("#detail-type"), /^Hostile/);
});

test("the console moves to a post without a quorum if no other answers, with its open action", async (context) => {
  await fixture.saveTracks({ track_id: "kestrel/failover" });
  const view = await fixture.openConsole("osprey", "track=kestrel/failover");
  await view.waitForText("#detail-id", /failover/);
  await fixture.cluster.cutOffPosts("merlin");
  const pausedNames = fixture.cluster.posts
    .map(({ name }) => name)
    .filter((name) => name !== "merlin");
  context.after(() => fixture.cluster.applyFault("resume", ...pausedNames));
  await fixture.cluster.applyFault("pause", ...pausedNames);
  await view.amendLabel("MOVED");
  await view.waitForText("#post-name", /Merlin/);
  await view.waitForScenes();
  assert.doesNotMatch(await view.getText(".action-text"), /^Waiting/);
});

test("a post that restarts while it is cut off shows its last picture, marked as unconfirmed", async () => {
  const { cluster } = fixture;
  const client = cluster.getClient("merlin");
  await fixture.saveTracks({ track_id: "kestrel/stored" });
  await waitUntil(() => client.findTrack("kestrel/stored"), Boolean);
  await fixture.cluster.cutOffPosts("merlin");
  await waitUntil(
    () => client.getStatus(),
    (status) => status.time - status.state_since > 5000,
  );
  await cluster.applyFault("kill", "merlin");
  await cluster.applyFault("restart", "merlin");
  await waitUntil(() => client.getStatus().catch(() => null), Boolean);
  const view = await fixture.openUrl(`${client.url}/#token=${cluster.token}&track=kestrel/stored`);
  await view.waitForText("#detail-notes", /Unconfirmed/);
  assert.equal(await view.getText("#post-state"), "Recovering");
});

test("after the loss of the page's post, a link and a new session work, and date the loss", async () => {
  const { cluster } = fixture;
  await waitUntil(
    () => cluster.getClient("osprey").getStatus(),
    ({ shards }) => shards.some(({ home, owner }) => home === "kestrel" && owner === home),
  );
  const view = await fixture.openConsole("kestrel", "cluster=1");
  await view.waitForFileCopy();
  await cluster.applyFault("kill", "kestrel");
  await view.waitForText('[data-condition="post_lost"]', /took over its tracks/);
  const postName = (await view.getText("#post-name")).toLowerCase();
  const link = await view.page.getAttribute("#view-link:visible", "href");
  assert.ok(link?.startsWith(cluster.getClient(postName).url), link ?? "");

  await sleep(6000);
  // A new tab has no session storage. The page is replaced in the same task, before it stores more.
  await view.page.evaluate(
    "sessionStorage.clear(); Storage.prototype.setItem = () => {}; location.reload()",
  );
  await view.signIn(cluster.token);
  await view.waitForText("#post-state", /Live/);
  assert.ok((await view.getBannerSeconds("post_lost")) >= 6);
  assert.match(await view.getText("#takeovers"), /Takeover Kestrel →.*Kestrel lost/);
});
