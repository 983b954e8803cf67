import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();

test("a new console shows where the selected track was before the console opened", async () => {
  await fixture.recordTrack({ track_id: "trail:1", lat: 53 });
  for (let count = 0; count < 2; count++) await fixture.waitForNextSecond();
  await fixture.recordTrack({ track_id: "trail:1", lat: 53.002 });
  const view = await fixture.openConsole("osprey", "track=trail:1&map=15/53.001/19");
  await view.waitForTrailAt(53, 19);
});

test("a playback shows the past, permits no action, and announces a new emergency", async () => {
  await fixture.recordTrack({ track_id: "past:1", lat: 52, label: "BEFORE" });
  const pastMillis = await fixture.waitForNextSecond();
  await fixture.recordTrack({ track_id: "past:1", lat: 52.001, label: "AFTER" });
  await fixture.recordTrack({ track_id: "past:2", lat: 52 });
  const view = await fixture.openConsole("osprey", "track=past:1&search=past:");
  await view.waitForText("#detail-name", /^AFTER$/);

  await view.startPlayback(pastMillis);
  await view.waitForText("#detail-name", /^BEFORE$/);
  await view.waitForListedIds(["past:1"]);
  await view.waitForText("#playback-note", /^Unsaved contacts and alerts are not recorded/);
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
  await view.page.click("#drop");
  await view.page.click("#drop-confirm");
  await view.waitForText("#detail-type", /^The alert ended/);
});

test("a playback advances by itself, and says when the post has no record", async () => {
  await fixture.recordTrack({ track_id: "play:1", lat: 51, label: "FIRST" });
  const pastMillis = await fixture.waitForNextSecond();
  await fixture.recordTrack({ track_id: "play:1", lat: 51.001, label: "SECOND" });
  const view = await fixture.openConsole("osprey", "track=play:1");

  await view.startPlayback(pastMillis - 1_800_000);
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

test("a click selects the track of the frame that was drawn, also if the next one has loaded", async () => {
  await fixture.recordTrack({ track_id: "frame:1", lat: 50, valid_s: 600 });
  const firstMillis = await fixture.waitForNextSecond();
  await fixture.cluster.saveChange("osprey", "frame:1", { method: "DELETE" });
  await fixture.recordTrack({ track_id: "frame:2", lat: 50.2 });
  const secondMillis = await fixture.waitForNextSecond();
  const view = await fixture.openConsole("osprey", "search=frame:&map=9/50/19");
  await view.startPlayback(firstMillis);
  await view.waitForText("#list-rows", /frame:1/);
  const sendPick = await view.page.evaluateHandle(() => {
    const { prototype } = Worker;
    const postMessage = Reflect.get(prototype, "postMessage") as (message: unknown) => void;
    let send: (() => void) | undefined;
    prototype.postMessage = function (message: { type: string }) {
      if (message.type === "pick") send = postMessage.bind(this, message);
      else postMessage.call(this, message);
    };
    return () => send?.();
  });
  const { x, y } = await view.getPagePosition(50, 19);
  await view.page.mouse.click(x, y);
  await view.page.fill("#playback-slider", String(secondMillis));
  await view.waitForListedIds(["frame:2"]);
  await sendPick.evaluate((send) => send());
  await view.waitForText("#detail-name", /^frame:1$/);
});

test("the list holds its order under the pointer from one frame to the next", async () => {
  await fixture.recordTrack({ track_id: "held:1", lat: 49, speed_mps: 10, course_deg: 0 });
  await fixture.recordTrack({ track_id: "held:2", lat: 49, speed_mps: 20, course_deg: 0 });
  const firstMillis = await fixture.waitForNextSecond();
  await fixture.recordTrack({ track_id: "held:1", lat: 49.001, speed_mps: 30, course_deg: 0 });
  const secondMillis = await fixture.waitForNextSecond();
  const view = await fixture.openConsole("osprey", `search=held:&sort=speed&at=${firstMillis}`);
  await view.waitForText(".track-row .speed", /^10$/);
  await view.page.hover(".track-row");
  await view.page.fill("#playback-slider", String(secondMillis));
  await view.waitForText('[data-track-id="held:1"] .speed', /^30$/);
  await view.waitForListedIds(["held:1", "held:2"]);
});

test("a measurement keeps no position of a playback, and follows an end into its merge", async () => {
  await fixture.recordTrack({ track_id: "range:1", lat: 48, affiliation: "hostile" });
  await fixture.recordTrack({ track_id: "range:2", lat: 48.1, affiliation: "hostile" });
  const pastMillis = await fixture.waitForNextSecond();
  await fixture.cluster.saveChange("osprey", "range:2", { method: "DELETE" });
  await waitUntil(
    () => fixture.cluster.getClient("osprey").findTrack("range:2"),
    (track) => !track,
  );
  const view = await fixture.openConsole("osprey", "search=range:&track=range:1");
  await view.startPlayback(pastMillis);
  await view.waitForText("#list-rows", /range:2/);
  await view.page.focus("#playback-slider");
  await view.page.keyboard.press("m");
  await view.page.click('[data-track-id="range:2"]');
  await view.waitForText("#measure-range", /^11\.1 km/);
  await view.page.click("#playback-close");
  await view.waitForText("#measure-to", /^range:2 \(not in this picture\)$/);
  assert.equal(await view.getText("#measure-range"), "");

  await fixture.saveTracks({ track_id: "range:0", lat: 48, label: "PRIMARY" });
  await fixture.cluster.saveChange("osprey", "range:1", {
    method: "MERGE",
    body: { with: "range:0" },
  });
  await view.waitForText("#measure-from", /^PRIMARY/);
});

test("a playback repeats a failed load, calls no picture empty meanwhile, and is in the URL", async () => {
  await fixture.recordTrack({ track_id: "retry:1", lat: 47, label: "THEN" });
  const pastMillis = await fixture.waitForNextSecond();
  await fixture.recordTrack({ track_id: "retry:1", lat: 47.001, label: "NOW" });
  const view = await fixture.openConsole("osprey", "track=retry:1");
  await view.page.route(/\/v1\/tracks\?.*at=/, (route) => route.abort());
  await view.startPlayback(pastMillis);
  await view.waitForText("#playback-note", /did not load/);
  assert.equal(await view.page.isVisible("#list-empty"), false);
  await view.page.unrouteAll();
  await view.waitForText("#detail-name", /^THEN$/);
  await view.page.waitForURL(new RegExp(`at=${pastMillis}`));
  await view.page.reload();
  await view.waitForText("#detail-name", /^THEN$/);
  assert.equal(await view.getText("#post-state"), "Playback");
});

test("a fast playback reaches the present, and its mark stays clear of the panel", async () => {
  const view = await fixture.openConsole("osprey", "track=kestrel/1");
  await view.page.setViewportSize({ width: 1024, height: 768 });
  await view.page.click("#playback-toggle");
  await view.page.selectOption("#playback-speed", "60");
  await view.page.click("#playback-play");
  await fixture.recordTrack({ track_id: "fast:1", lat: 46 });
  await view.page.fill("#search", "fast:");
  await view.waitForText("#list-rows", /fast:1/);
  const mark = await view.page
    .locator("#uncovered-map")
    .evaluate((element) => getComputedStyle(element, "::after").content);
  assert.match(mark, /NOT LIVE/);
});

test("an acknowledgement keeps a playback, and a move to a hung post says that it waits", async (context) => {
  const view = await fixture.openConsole("osprey", "cluster=1");
  await fixture.cluster.applyFault("pause", "kestrel");
  context.after(() => fixture.cluster.applyFault("resume", "kestrel"));
  await view.page.click("#playback-toggle");
  await view.getBanner("post_lost").getByRole("button").click();
  await view.getBanner("post_lost").waitFor({ state: "detached" });
  await view.waitForScenes();
  assert.equal(await view.getText("#post-state"), "Playback");
  await view.page.click('[data-post="kestrel"] button');
  await view.waitForText('[data-condition="notice"]', /Waiting for Kestrel/);
});
