import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture();

/** Returns whether any pixel within 25 pixels of the position is predominantly red. */
async function hasRedPixel(
  view: ConsolePage,
  latitude: number,
  longitude: number,
): Promise<boolean> {
  const { x, y } = await view.getPagePosition(latitude, longitude);
  const screenshot = await view.page.screenshot({
    clip: { x: x - 25, y: y - 25, width: 50, height: 50 },
  });
  return view.page.evaluate(async (text) => {
    const bytes = Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    const context = new OffscreenCanvas(50, 50).getContext("2d");
    context?.drawImage(await createImageBitmap(new Blob([bytes])), 0, 0);
    const channels = context?.getImageData(0, 0, 50, 50).data ?? new Uint8ClampedArray();
    return channels.some((value, index) => index % 4 === 0 && value > channels[index + 1] + 100);
  }, screenshot.toString("base64"));
}

test("a squawk and an aircraft address are shown and found, with the source and the marking", async () => {
  const token = await fixture.cluster.issueToken("north-radar", "sensor");
  const fields = { squawk: "4521", icao_address: "4b1908", marking: "<b>SECRET</b>" };
  const report = { track_id: "air:1", observed_at: Date.now(), lat: 54, lon: 19, ...fields };
  await fixture.cluster.submitReports("osprey", [report], token);
  for (const search of ["4521", "4B1908"]) {
    const view = await fixture.openConsole("osprey", `search=${search}&track=air:1`);
    await view.waitForListedIds(["air:1"]);
    assert.match(await view.getText(".track-row"), /\[<b>SECRET<\/b>\]/);
    assert.deepEqual(
      await Promise.all(
        ["squawk", "icao-address", "marking", "source"].map((name) =>
          view.getText(`#detail-${name}:visible`),
        ),
      ),
      ["4521", "4B1908", "<b>SECRET</b>", "north-radar"],
    );
  }
});

test("the panel lists every conflict", async () => {
  await fixture.saveTracks({ track_id: "conflict:1", affiliation: "neutral" });
  for (const affiliation of ["friend", "hostile"]) {
    const token = await fixture.cluster.issueToken(`${affiliation}-radar`, "sensor");
    const report = {
      track_id: "conflict:1",
      observed_at: Date.now(),
      lat: 54,
      lon: 19,
      affiliation,
    };
    await fixture.cluster.submitReports("osprey", [report], token);
  }
  const view = await fixture.openConsole("osprey", "track=conflict:1");
  await view.waitForText("#detail-notes", /friend-radar reports friend/);
  await view.waitForText("#detail-notes", /hostile-radar reports hostile/);
});

test("a voice report can belong to an exercise", async () => {
  const view = await fixture.openConsole("osprey", "");
  await view.page.keyboard.type("n54, 19");
  await view.page.check("#manual-exercise");
  await view.page.click("#manual-form .primary");
  await view.waitForText("#detail-exercise", /^Exercise/);
});

// The remaining tests leave their alerts active.

test("a simulated hostile and its alert do not look real on the map, in the list or in a banner", async () => {
  const hostile = {
    affiliation: "hostile",
    domain: "air",
    lat: 40,
    speed_mps: 200,
    course_deg: 0,
    valid_s: 600,
  };
  await fixture.saveTracks(
    { ...hostile, track_id: "drill:real", lon: 10 },
    { ...hostile, track_id: "drill:air", lon: 10.1, exercise: true },
    { track_id: "drill:alert", lat: 40, lon: 10.2, cot_type: "b-a-o-tbl", exercise: true },
  );
  const view = await fixture.openConsole("osprey", "map=10/40/10.1&search=drill:");
  await view.waitForListedIds(["drill:alert", "drill:real", "drill:air"]);
  await waitUntil(() => hasRedPixel(view, 40, 10), Boolean);
  assert.deepEqual(
    [await hasRedPixel(view, 40, 10.1), await hasRedPixel(view, 40, 10.2)],
    [false, false],
  );
  assert.match(await view.getText('[data-track-id="drill:air"] .id'), /^EXERCISE/);
  assert.match(await view.getText("#banners"), /^1 exercise alert Emergency: EXERCISE drill:alert/);
  assert.doesNotMatch(await view.page.title(), /ALERT/);
});

test("a track shows each of its alerts, most severe first", async () => {
  const track = { track_id: "both:1", label: "RAVEN" };
  await fixture.saveTracks({ ...track, cot_type: "b-a-o-tbl", observed_at: Date.now() - 2000 });
  await fixture.saveTracks({ ...track, cot_type: "b-r-f-h-c" });
  const view = await fixture.openConsole("osprey", "track=both:1");
  await view.waitForText('[data-condition="alerts"]', /^2 alerts Emergency, CASEVAC: RAVEN/);
  await view.waitForText("#detail-notes", /^Emergency raised .*CASEVAC raised /);
  assert.match(await view.getText('[data-track-id="both:1"] .id'), /^EMERGENCY · CASEVAC/);
});

test("the panel names both sides of a conflict, also under an amendment", async () => {
  const reportAffiliation = async (affiliation: string) => {
    const token = await fixture.cluster.issueToken(`${affiliation}-sensor`, "sensor");
    const report = { track_id: "sides:1", observed_at: Date.now(), lat: 54, lon: 19, affiliation };
    await fixture.cluster.submitReports("osprey", [report], token);
  };
  await reportAffiliation("friend");
  await reportAffiliation("hostile");
  const view = await fixture.openConsole("osprey", "track=sides:1");
  await view.waitForText(
    "#detail-notes",
    /hostile-sensor reports hostile.*friend-sensor reports friend/,
  );
  await view.page.selectOption("#amend-affiliation", "friend");
  await view.page.click("#amend-form .primary");
  await view.waitForText("#detail-notes", /hostile-sensor reports hostile.*Affiliation amended/);
});

test("a label cannot reverse an alert's grid reference, and an alert without a fix has none", async (context) => {
  const trackIds = ["reversed:1", "unlocated:1"];
  context.after(async () => {
    for (const id of trackIds) await fixture.cluster.saveChange("osprey", id, { method: "DELETE" });
  });
  await fixture.saveTracks(
    { track_id: trackIds[0], label: "AB\u202eCD", cot_type: "b-a-o-tbl" },
    { track_id: trackIds[1], lat: 0, lon: 0, cot_type: "b-a-o-tbl" },
  );
  const view = await fixture.openConsole("osprey", "");
  await view.waitForText('[data-condition="alerts"]', /ABCD at 34U/);
  await view.waitForText('[data-condition="alerts"]', /unlocated:1 at an unknown position/);
});

test("in a low window, banners and cards leave room for an emergency's facts and for a form", async (context) => {
  await fixture.saveTracks({ track_id: "low:1", cot_type: "b-a-o-tbl" });
  await fixture.saveTracks({ track_id: "low:2", cot_type: "b-a-o-tbl", exercise: true });
  context.after(async () => {
    for (const id of ["low:1", "low:2"])
      await fixture.cluster.saveChange("osprey", id, { method: "DELETE" });
  });
  const view = await fixture.openConsole("osprey", "track=low:1");
  await view.page.route("**/v1/tracks/*", (route) => route.abort());
  for (const label of ["FIRST", "SECOND"]) await view.amendLabel(label);
  await view.waitForText("#actions", /Unknown.*Unknown/);
  await view.page.setViewportSize({ width: 1366, height: 650 });
  const waitUntilUncovered = (id: string) =>
    waitUntil(
      () =>
        view.page.locator(`#${id}`).evaluate((element) => {
          const { x, y, width, height } = element.getBoundingClientRect();
          return document.elementFromPoint(x + width / 2, y + height / 2)?.id;
        }),
      (topId) => topId === id,
    );
  await waitUntilUncovered("detail-mgrs");
  await view.page.click("#cluster-toggle");
  await view.page.click("#manual-open");
  await waitUntilUncovered("manual-position");
});
