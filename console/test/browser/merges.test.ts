import assert from "node:assert/strict";
import { beforeEach, test, type TestContext } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();
beforeEach(() => fixture.cluster.waitUntilHealthy());
const REPORT_INTERVAL_MILLIS = 500;
const METRES_PER_DEGREE = 111_195;

/** Until the test ends, `sensor` reports each id at its distance north of a point that flies north. */
async function startSensor(
  context: TestContext,
  sensor: string,
  longitude: number,
  metresById: Record<string, number>,
): Promise<void> {
  const token = await fixture.cluster.issueToken(sensor, "sensor");
  const submitReports = () => {
    const timeMillis = Math.round(Date.now() / 100) * 100;
    const flownMetres = (timeMillis - performance.timeOrigin) / 10;
    const reports = Object.entries(metresById).map(([id, metres]) => ({
      track_id: id,
      observed_at: timeMillis,
      lat: 54 + (flownMetres + metres) / METRES_PER_DEGREE,
      lon: longitude,
      domain: "air",
      accuracy_m: 30,
    }));
    fixture.cluster.submitReports("osprey", reports, token).catch(() => undefined);
  };
  const timer = setInterval(submitReports, REPORT_INTERVAL_MILLIS);
  context.after(() => clearInterval(timer));
}

test("an operator merges two tracks and separates them, and a viewer at another post follows", async (context) => {
  await startSensor(context, "east-radar", 19, { "pair:a": 0 });
  await startSensor(context, "west-radar", 19, { "pair:b<i>": 150 });
  const viewerToken = await fixture.cluster.issueToken("visitor", "viewer");
  const viewer = await fixture.openUrl(
    `${fixture.cluster.getClient("merlin").url}/#token=${viewerToken}&search=pair:&track=${encodeURIComponent("pair:b<i>")}`,
  );
  const view = await fixture.openConsole("osprey", "search=pair:&track=pair:a");
  await view.waitForListedIds(["pair:a", "pair:b<i>"]);
  await viewer.waitForText("#detail-source", /^west-radar$/);

  await view.page.click("#detail-merge");
  await view.page.click('.track-row[data-track-id="pair:b<i>"]');
  await waitUntil(
    () => view.page.inputValue("#merge-second"),
    (id) => id === "pair:b<i>",
  );
  await view.page.click("#merge-form button");

  for (const page of [view, viewer]) {
    await page.waitForListedIds(["pair:a"]);
    await page.waitForText("#detail-id", /^pair:a$/);
    await page.waitForText("#detail-aliases", /^Also pair:b<i>/);
    assert.match(await page.getText("#detail-source"), /^(east|west)-radar$/);
  }
  assert.equal(
    await viewer.page.locator("#detail-merge:visible, .merge-action:visible").count(),
    0,
  );
  await view.page.fill("#search", "pair:b");
  await view.waitForScenes();
  await view.waitForListedIds(["pair:a"]);

  await view.page.click("#detail-aliases button");
  await view.waitForText("#merge-text", /^Both tracks keep what was decided while they were one/);
  await view.page.click("#merge-confirm");

  await viewer.waitForListedIds(["pair:a", "pair:b<i>"]);
  await viewer.waitForText("#detail-aliases", /^$/);
  await view.waitForListedIds(["pair:b<i>"]);
});

test("a merge with an unknown id is refused with its reason", async () => {
  await fixture.saveTracks({ track_id: "single:1" });
  const view = await fixture.openConsole("osprey", "track=single:1");
  await view.page.click("#detail-merge");
  await view.page.fill("#merge-second", "single:2");
  await view.page.click("#merge-form button");

  await view.waitForText('.action[data-status="refused"]', /Merge single:1 and single:2.*Refused/);
  assert.ok(await view.page.isVisible("#merge"));
});

test("the console suggests the tracks that move together, but no member of a formation", async (context) => {
  await startSensor(context, "north-radar", 20, {
    "twin:a": 0,
    "wing:a": 20_000,
    "wing:b": 20_200,
  });
  await startSensor(context, "south-radar", 20, {
    "twin:b": 120,
    "wing:c": 20_120,
    "wing:d": 20_320,
  });
  const view = await fixture.openConsole("osprey", "search=twin:");
  await view.waitForListedIds(["twin:a", "twin:b"]);

  await view.page.click("#duplicates-open");
  await view.waitForText("#duplicates", /twin:a and twin:b, \d+ m apart/);
  await waitUntil(
    () => view.page.locator("#duplicates li").count(),
    (count) => count === 1,
  );
  await view.waitForText("#duplicates small", /^twin:a \(Unknown · air\), twin:b /);
  for (const trackId of ["twin:a", "twin:b"]) {
    await view.page.click("#duplicates button >> text=Show");
    await view.waitForText("#detail-id", new RegExp(trackId));
  }
  assert.equal(await view.page.inputValue("#merge-first"), "", "Show chooses no track to merge");
  await view.page.click("#duplicates .merge-action");

  await view.waitForListedIds(["twin:a"]);
});
