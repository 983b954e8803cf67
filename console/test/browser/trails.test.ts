import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture();
beforeEach(() => fixture.cluster.waitUntilHealthy());

const FIRST_RECORD_STATUS = 0x0120;
const DEGREES_PER_UNIT = 180 / 2 ** 25;

/** Returns ASTERIX CAT062 for the track 7 of the system 25:12, at 19°E. */
function encodeSystemTrack(timeMillis: number, latitude: number, status = 0x0100): Buffer {
  const block = Buffer.from("3e0000990c190c", "hex");
  const items = Buffer.alloc(15);
  items.writeUIntBE(Math.floor(((timeMillis % 86_400_000) * 128) / 1000), 0, 3);
  items.writeInt32BE(Math.round(latitude / DEGREES_PER_UNIT), 3);
  items.writeInt32BE(Math.round(19 / DEGREES_PER_UNIT), 7);
  items.writeUInt16BE(7, 11);
  items.writeUInt16BE(status, 13);
  block.writeUInt16BE(block.length + items.length, 1);
  return Buffer.concat([block, items]);
}

/** Waits until the console's map has a trail at `latitude`, and checks that it has none at the others. */
async function checkTrail(view: ConsolePage, latitude: number, ...otherLatitudes: number[]) {
  await view.waitForTrailAt(latitude, 19);
  await view.waitForScenes();
  for (const other of otherLatitudes)
    assert.equal(await view.hasTrailAt(other, 19), false, `trail at latitude ${other}`);
}

test("a reused number of an ASTERIX feed has neither the earlier trail nor its amendment", async () => {
  const { cluster } = fixture;
  const trackId = "asterix:25:12:7";
  const sendBlock = await cluster.addFeed("merlin", "asterix");
  const reportPosition = async (latitude: number, timeMillis: number, status?: number) => {
    await sendBlock(encodeSystemTrack(timeMillis, latitude, status));
    await waitUntil(
      () => cluster.getClient("osprey").findTrack(trackId),
      (track) => Math.abs((track?.lat ?? NaN) - latitude) < 1e-4,
    );
  };
  const fragment = `track=${trackId}&map=13/53.01/19`;
  const startMillis = Date.now() - 20_000;
  await reportPosition(53, startMillis, FIRST_RECORD_STATUS);
  const view = await fixture.openConsole("osprey", fragment);
  await view.amendLabel("EARLIER");
  await view.waitForText("#detail-name", /^EARLIER$/);
  await reportPosition(53.005, startMillis + 3000);
  await view.waitForTrailAt(53, 19);

  await fixture.waitForNextSecond();
  const reuseMillis = await fixture.waitForNextSecond();
  await reportPosition(53.015, reuseMillis, FIRST_RECORD_STATUS);
  for (let count = 0; count < 3; count++) await fixture.waitForNextSecond();
  await reportPosition(53.02, reuseMillis + 3000);
  for (const page of [view, await fixture.openConsole("osprey", fragment)]) {
    await checkTrail(page, 53.015, 53, 53.01);
    assert.equal(await page.getText("#detail-name"), trackId);
  }
});

test("a trail has no line across the time that its post did not record", async () => {
  const { cluster } = fixture;
  const fields = { track_id: "gap:1", valid_s: 3600 };
  await fixture.recordTrack({ ...fields, lat: 52, observed_at: Date.now() - 6000 });
  await fixture.recordTrack({ ...fields, lat: 52.005, observed_at: Date.now() - 3000 });
  for (let count = 0; count < 3; count++) await fixture.waitForNextSecond();
  await cluster.applyFault("kill", "osprey");
  await fixture.saveTracks({ ...fields, lat: 52.015 });
  await cluster.applyFault("restart", "osprey");
  await cluster.waitUntilHealthy();
  for (let count = 0; count < 3; count++) await fixture.waitForNextSecond();
  await fixture.recordTrack({ ...fields, lat: 52.02 });
  const view = await fixture.openConsole("osprey", "track=gap:1&map=13/52.01/19");
  await checkTrail(view, 52.0025, 52.01);
  await view.waitForTrailAt(52.016, 19);
});

test("a trail that did not load says so, and is requested again", async () => {
  await fixture.recordTrack({ track_id: "again:1", lat: 51, observed_at: Date.now() - 3000 });
  await fixture.recordTrack({ track_id: "again:1", lat: 51.005 });
  const view = await fixture.openConsole("osprey", "search=again:&map=13/51/19");
  await view.page.route("**/v1/history/**", (route) => route.abort());
  await view.page.click('[data-track-id="again:1"]');
  await view.page.locator("#detail-trail").waitFor();
  await view.page.unrouteAll();
  await view.waitForTrailAt(51, 19);
  await view.page.locator("#detail-trail").waitFor({ state: "hidden" });
});

test("a trail on the far side of the world is not drawn across the map", async () => {
  const fields = { track_id: "far:1", lat: 50 };
  await fixture.recordTrack({ ...fields, lon: -161.002, observed_at: Date.now() - 3000 });
  await fixture.recordTrack({ ...fields, lon: -160.998, lat: 50.0001 });
  const view = await fixture.openConsole("osprey", "track=far:1&map=14/50/-161");
  await view.waitForText("#detail-id", /far:1/);
  await view.waitForTrailAt(50, -161.002);
  await view.page.evaluate("location.hash = 'track=far:1&map=12/50/19'");
  await view.waitForScenes();
  assert.equal(await view.hasTrailAt(50, 19), false);
});
