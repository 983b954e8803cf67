// Posts in network namespaces, which needs root.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture({ postCount: 5, network: "tls" });

beforeEach(async () => {
  await fixture.cluster.applyFault("heal");
  await fixture.cluster.waitUntilHealthy();
});

test("a track that both sides of a partition see is one symbol that never steps back", async (context) => {
  const { cluster } = fixture;
  const trackId = "kestrel/both";
  const startMillis = Date.now();
  const createReport = (timeMillis: number) => ({
    track_id: trackId,
    observed_at: timeMillis,
    lat: 50 + (timeMillis - startMillis) * 2e-6,
    lon: 18,
    domain: "air",
  });
  await fixture.saveTracks({ ...createReport(startMillis), affiliation: "hostile" });
  const view = await fixture.openConsole("merlin", `search=${trackId}&track=${trackId}`);
  await view.waitForText("#detail-type", /^Hostile/);
  const getSteps = await view.recordSteps();
  await cluster.cutOffPosts("merlin");
  // The other side's radar is a second behind Merlin's.
  const timer = setInterval(() => {
    cluster.submitReports("merlin", [createReport(Date.now())]).catch(() => undefined);
    cluster.submitReports("osprey", [createReport(Date.now() - 1000)]).catch(() => undefined);
  }, 500);
  context.after(() => clearInterval(timer));

  await view.waitForText("#detail-notes", /not saved.*Saved position: /);
  const cutOffVersion = await view.getVersion();
  const firstLatitude = parseFloat(await view.getText("#detail-position"));
  await waitUntil(
    () => view.getText("#detail-position"),
    (text) => parseFloat(text) > firstLatitude + 0.005,
  );
  await waitUntil(
    () => cluster.getClient("osprey").findTrack(trackId),
    (track) => (track?.version ?? 0) > cutOffVersion + 5,
  );
  await view.waitForListedIds([trackId]);
  assert.match(await view.getText(".track-row .id"), /^UNSAVED.*Hostile/);
  assert.equal((await cluster.getClient("merlin").findTrack(trackId))?.version, cutOffVersion);

  await cluster.applyFault("heal");
  await view.page.locator('#details[data-kind=""]').waitFor();
  await view.waitForNewVersions(5);
  await view.waitForListedIds([trackId]);
  const steps = await getSteps();
  assert.ok(steps.some(({ isUnsaved }) => isUnsaved));
  steps
    .slice(1)
    .forEach((step, index) =>
      assert.ok(
        step.latitude >= steps[index].latitude && step.version >= steps[index].version,
        `${JSON.stringify(step)} follows ${JSON.stringify(steps[index])}`,
      ),
    );
});

test("an emergency of a known track appears at its cut-off post, as unsaved", async () => {
  const { cluster } = fixture;
  const view = await fixture.openConsole(
    "merlin",
    `search=${MOVING_TRACK_ID}&track=${MOVING_TRACK_ID}`,
  );
  await view.waitForText("#detail-name", /^VIPER1$/);
  await cluster.cutOffPosts("merlin");
  const saved = await cluster.getClient("merlin").findTrack(MOVING_TRACK_ID);
  const alert = {
    track_id: MOVING_TRACK_ID,
    observed_at: Date.now(),
    lat: saved?.lat,
    lon: saved?.lon,
    cot_type: "b-a-o-tbl",
  };
  assert.deepEqual(await cluster.submitReports("merlin", [alert]), ["refused"]);
  await view.waitForText('[data-condition="alerts"]', /Emergency: UNSAVED VIPER1/);
  await view.waitForListedIds([MOVING_TRACK_ID]);
  assert.ok(await view.page.isVisible("#amend-form"));
});
