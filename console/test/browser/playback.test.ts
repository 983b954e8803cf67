import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture();

/** Waits for the next whole second of cluster time, and returns it. */
async function waitForNextSecond(): Promise<number> {
  const client = fixture.cluster.getClient("osprey");
  const timeMillis = (Math.floor((await client.getStatus()).time / 1000) + 1) * 1000;
  await waitUntil(
    () => client.getStatus(),
    ({ time }) => time > timeMillis + 100,
  );
  return timeMillis;
}

/** Returns once the post has recorded the report. */
async function recordTrack(fields: {
  track_id: string;
  lat: number;
  label?: string;
}): Promise<void> {
  await fixture.saveTracks(fields);
  await waitUntil(
    () => fixture.cluster.getClient("osprey").getVersions(fields.track_id, 0),
    (versions) => versions.at(-1)?.lat === fields.lat,
  );
}

async function startPlayback(view: ConsolePage, timeMillis: number): Promise<void> {
  await view.waitForScenes();
  await view.page.click("#playback-toggle");
  await view.page.fill("#playback-slider", String(timeMillis));
}

test("a new console shows where the selected track was before the console opened", async () => {
  await recordTrack({ track_id: "trail:1", lat: 53 });
  for (let count = 0; count < 2; count++) await waitForNextSecond();
  await recordTrack({ track_id: "trail:1", lat: 53.002 });
  const view = await fixture.openConsole("osprey", "track=trail:1&map=15/53.001/19");
  const map = await view.getBox("#map-surface");
  await waitUntil(
    async () => {
      const { x, y } = await view.getPagePosition(53, 19);
      return view.getPixel("annotation-canvas", (x - map.x) / map.width, (y - map.y) / map.height);
    },
    (colour) => colour === "#ffffff",
  );
});

test("a playback shows the past, permits no action, and announces a new emergency", async () => {
  await recordTrack({ track_id: "past:1", lat: 52, label: "BEFORE" });
  const pastMillis = await waitForNextSecond();
  await recordTrack({ track_id: "past:1", lat: 52.001, label: "AFTER" });
  await recordTrack({ track_id: "past:2", lat: 52 });
  const view = await fixture.openConsole("osprey", "track=past:1&search=past:");
  await view.waitForText("#detail-name", /^AFTER$/);

  await startPlayback(view, pastMillis);
  await view.waitForText("#detail-name", /^BEFORE$/);
  await view.waitForListedIds(["past:1"]);
  assert.equal(await view.getText("#post-state"), "Playback");
  assert.match(await view.page.title(), /^Playback/);
  assert.match(await view.getText("#detail-position"), /^52\.0000/);
  await view.page.focus("#map-surface");
  await view.page.keyboard.press("n");
  for (const selector of ["#amend-form", "#manual-open", "#manual-form", "#contact-controls"])
    assert.equal(await view.page.isVisible(selector), false, selector);

  await fixture.saveTracks({ track_id: "sos:1", label: "MAYDAY", cot_type: "b-a-o-tbl" });
  await view.waitForText("#banners", /MAYDAY/);
  await view.waitForListedIds(["past:1"]);
  await view.page.click(".banner.alert button");
  await view.waitForText("#detail-name", /^MAYDAY$/);
  await view.waitForText("#post-state", /^Live$/);
  assert.equal(await view.page.isVisible("#playback"), false);
  assert.equal(await view.page.isVisible("#amend-form"), true);
});

test("a playback advances by itself, and says when the post has no record", async () => {
  await recordTrack({ track_id: "play:1", lat: 51, label: "FIRST" });
  const pastMillis = await waitForNextSecond();
  await recordTrack({ track_id: "play:1", lat: 51.001, label: "SECOND" });
  const view = await fixture.openConsole("osprey", "track=play:1");

  await startPlayback(view, pastMillis - 1_800_000);
  await view.waitForText("#playback-note", /^Osprey has no record/);
  await view.waitForListedIds([]);
  await view.page.fill("#playback-slider", String(pastMillis));
  await view.waitForText("#detail-name", /^FIRST$/);
  await view.page.click("#playback-play");
  await view.waitForText("#detail-name", /^SECOND$/);
  assert.equal(await view.getText("#post-state"), "Playback");
  await view.page.click("#playback-close");
  await view.waitForText("#post-state", /^Live$/);
});
