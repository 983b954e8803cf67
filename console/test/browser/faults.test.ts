// These tests share one cluster, and each leaves it healed.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { beforeEach, test } from "node:test";
import { LAND_COLOUR, WATER_COLOUR } from "../../src/map/world-outline";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";
import { waitUntil, type ShownStep } from "../support/console-page";
import { encodeArchive, encodeWaterTile } from "../support/pmtiles-file";

const fixture = new ClusterFixture({ postCount: 5 });

function assertNoBackwardStep(steps: ShownStep[]): void {
  assert.ok(new Set(steps.map(({ version }) => version)).size >= 3, "the track moved");
  for (let index = 1; index < steps.length; index++) {
    const [previous, current] = [steps[index - 1], steps[index]];
    assert.ok(
      current.version >= previous.version && current.latitude >= previous.latitude,
      `${JSON.stringify(current)} follows ${JSON.stringify(previous)}`,
    );
  }
}

function getOtherPostNames(postName: string): string[] {
  return fixture.cluster.posts.map(({ name }) => name).filter((name) => name !== postName);
}

beforeEach(() => fixture.cluster.waitUntilHealthy());

test("a killed owner causes no backward step, and its own console moves to another post", async () => {
  const views = await Promise.all(
    [fixture.getPostName(1), "kestrel"].map((name) =>
      fixture.openConsole(name, `track=${MOVING_TRACK_ID}&cluster=1`),
    ),
  );
  const [remote, local] = views;
  for (const view of views) await view.waitForText("#detail-owner", /^kestrel$/);
  const firstEpoch = Number(await remote.getText("#detail-epoch"));
  const recorders = await Promise.all(views.map((view) => view.recordSteps()));
  await local.waitForNewVersions(2);

  await fixture.cluster.applyFault("kill", "kestrel");
  await local.waitForText("#post-name", /^(?!Kestrel)/);
  for (const view of views) {
    await view.waitForText("#detail-owner", /^(?!kestrel)/);
    await view.waitForText("#post-state", /Live/);
    await view.waitForNewVersions(3);
    assert.ok(Number(await view.getText("#detail-epoch")) > firstEpoch);
  }
  await remote.waitForText("#takeovers", /Takeover Kestrel →/);
  await remote.waitForText('[data-post="kestrel"]', /unreachable/);
  await fixture.saveTracks({ track_id: "moved:1" });
  await local.page.click('[data-track-id="moved:1"]', { trial: true });

  await fixture.cluster.applyFault("restart", "kestrel");
  await local.waitForText('[data-post="kestrel"] td:nth-child(2)', /^up$/);
  await local.page.click('[data-post="kestrel"] button');
  await local.waitForText("#post-name", /Kestrel/);
  await local.waitForNewVersions(3);
  for (const getSteps of recorders) assertNoBackwardStep(await getSteps());
});

test("a reload keeps the post that the operator moved to", async () => {
  const view = await fixture.openConsole("osprey", "cluster=1");
  await view.page.click('[data-post="merlin"] button');
  await view.waitForText("#post-name", /Merlin/);
  await view.page.reload();
  await view.waitForText("#post-state", /Live/);
  assert.equal(await view.getText("#post-name"), "Merlin");
});

test("an abandoned move does not override a later one", async () => {
  const view = await fixture.openConsole("osprey", "cluster=1");
  const held = await view.holdRequest(
    "GET",
    `${fixture.cluster.getClient("kestrel").url}/v1/status`,
  );
  await view.page.click('[data-post="kestrel"] button');
  const route = await held.route;
  await view.page.click('[data-post="merlin"] button');
  await view.waitForText("#post-name", /Merlin/);
  await route.continue();
  await view.waitForScenes();
  assert.equal(await view.getText("#post-name"), "Merlin");
});

test("one officer's acknowledgement does not hide a lost post from the next", async (context) => {
  const { cluster } = fixture;
  const nextToken = await cluster.issueToken("next-officer", "operator");
  const view = await fixture.openConsole("osprey", "");
  const banner = view.getBanner("post_lost");
  context.after(() => cluster.applyFault("resume", "merlin"));
  await cluster.applyFault("pause", "merlin");
  await banner.getByRole("button").click();
  await banner.waitFor({ state: "detached" });
  await view.page.click("#sign-out");
  await view.signIn(cluster.token);
  await banner.getByRole("button").click();
  await banner.waitFor({ state: "detached" });
  await view.page.goto(`${cluster.getClient("osprey").url}/#token=${nextToken}`);
  await banner.waitFor();
});

test("a token in the fragment signs in although the console updates its URL at once", async () => {
  const token = await fixture.cluster.issueToken("relief-officer", "operator");
  const view = await fixture.openConsole("osprey", "");
  const request = view.page.waitForRequest(
    (sent) => sent.headers().authorization === `Bearer ${token}`,
  );
  await view.page.evaluate((fragment) => {
    location.hash = fragment;
    history.replaceState(null, "", "#cluster=1");
  }, `token=${token}`);
  assert.equal((await (await request).response())?.status(), 200);
});

test("the banner of a local contact does not start at the time of its sighting", async (context) => {
  const { cluster } = fixture;
  const view = await fixture.openConsole("osprey", "");
  context.after(() => cluster.applyFault("resume", ...getOtherPostNames("osprey")));
  await cluster.applyFault("pause", ...getOtherPostNames("osprey"));
  await view.getBanner("cut_off").waitFor();
  const report = { track_id: "kestrel/seen", observed_at: Date.now() - 600_000, valid_s: 3600 };
  await cluster.submitReports("osprey", [{ ...report, lat: 54, lon: 19 }]);
  assert.ok((await view.getBannerSeconds("local_contacts")) < 300);
});

test("a cut-off post shows a banner, ages its tracks, refuses amendments and recovers", async () => {
  const postName = fixture.getPostName(2);
  const view = await fixture.openConsole(postName, `track=${MOVING_TRACK_ID}`);
  await view.waitForText("#detail-age-class", /fresh/);
  // This post can still own the track from an earlier takeover, and would then keep saving it.
  await view.waitForText("#detail-owner", /^kestrel$/);
  const getSteps = await view.recordSteps();
  await view.waitForNewVersions(2);

  // The owner is paused last, so that no quorum can replace it.
  await fixture.cluster.applyFault("pause", ...getOtherPostNames(postName).reverse());
  assert.match(
    (await view.getBanner("cut_off").textContent()) ?? "",
    /no contact with a quorum.*since \d\d:\d\d:\d\dZ/,
  );
  await view.getBanner("ownerless").getByRole("button").click();
  await view.waitForText(`[data-track-id="${MOVING_TRACK_ID}"]`, /NO OWNER/);
  const lastPosition = await view.getText("#detail-position");
  await view.amendLabel("REFUSED");
  await view.waitForText(".action-text", /^Refused: .* reached/);
  await view.waitForText("#detail-age-class", /stale/);
  assert.match(await view.getText("#detail-age"), /^[1-5]\ds$/);
  assert.equal(await view.getText("#detail-position"), lastPosition);

  await fixture.cluster.applyFault("resume", ...getOtherPostNames(postName));
  await view.waitForText("#post-state", /Live/);
  await view.waitForText("#detail-age-class", /fresh/);
  await view.waitForNewVersions(3);
  assert.equal(await view.getText("#detail-name"), "VIPER1");
  assertNoBackwardStep(await getSteps());
});

test("with no post answering the picture stays and ages, and a restarted post says that it is recovering", async () => {
  const postName = fixture.getPostName(3);
  const view = await fixture.openConsole(postName, `track=${MOVING_TRACK_ID}`);
  await view.waitForText("#detail-age-class", /fresh/);
  const getSteps = await view.recordSteps();

  await fixture.cluster.applyFault("pause", ...getOtherPostNames(postName));
  await fixture.cluster.applyFault("kill", postName);
  await view.getBanner("no_contact").waitFor();
  await view.page.click("#cluster-toggle");
  await view.waitForText("#cluster-note", /No post has answered since/);
  assert.deepEqual(await view.page.locator("#post-rows td:nth-child(2)").allTextContents(), [
    "unknown",
    "unknown",
    "unknown",
    "no answer",
    "unknown",
  ]);
  const firstAge = await view.getText("#detail-age");
  await waitUntil(
    () => view.getText("#detail-age"),
    (age) => parseInt(age) > parseInt(firstAge),
  );
  await fixture.cluster.applyFault("restart", postName);
  await view.waitForText('.banner[data-condition="recovering"]', /stored picture: unconfirmed/);

  await fixture.cluster.applyFault("resume", ...getOtherPostNames(postName));
  await view.waitForText("#post-state", /Live/);
  await view.waitForNewVersions(3);
  assertNoBackwardStep(await getSteps());
});

test("a configured PMTiles file replaces the built-in base map", async () => {
  const postName = fixture.getPostName(1);
  // The view is all desert, and the one tile of the archive floods its western half.
  const openConsole = () => fixture.openConsole(postName, "map=7/26/22.5");
  let view = await openConsole();
  await waitUntil(
    () => view.getPixel("base-canvas", 0.31, 0.31),
    (colour) => colour === LAND_COLOUR,
  );

  const archivePath = join(fixture.cluster.directory, "base-map.pmtiles");
  await writeFile(archivePath, encodeArchive([{ zoom: 3, x: 4, y: 3, data: encodeWaterTile("") }]));
  const configPath = join(fixture.cluster.directory, "config", "posts", postName, "post.toml");
  await writeFile(
    configPath,
    `base_map_file = ${JSON.stringify(archivePath)}\n${await readFile(configPath, "utf8")}`,
  );
  await fixture.cluster.applyFault("kill", postName);
  await fixture.cluster.applyFault("restart", postName);
  await waitUntil(
    () =>
      fixture.cluster
        .getClient(postName)
        .getStatus()
        .catch(() => null),
    Boolean,
  );
  view = await openConsole();
  await waitUntil(
    () => view.getPixel("base-canvas", 0.31, 0.31),
    (colour) => colour === WATER_COLOUR,
  );
  assert.equal(await view.getPixel("base-canvas", 0.71, 0.31), LAND_COLOUR);
});
