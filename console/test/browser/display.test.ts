import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture();

const ALERT_RGBA = "255,81,71,255";

/** Returns the annotation canvas's colour at an offset in pixels from the map's centre. */
function getAnnotationPixel(view: ConsolePage, deltaX: number, deltaY: number): Promise<string> {
  return view.page.locator("#annotation-canvas").evaluate(
    (canvas: HTMLCanvasElement, [x, y]) =>
      canvas
        .getContext("2d")
        ?.getImageData(canvas.width / 2 + x, canvas.height / 2 + y, 1, 1)
        .data.join() ?? "",
    [deltaX, deltaY],
  );
}

test("the cursor's position follows the map under a resting pointer", async () => {
  const view = await fixture.openConsole(
    "osprey",
    `map=13/54/18&track=${MOVING_TRACK_ID}&follow=1`,
  );
  await view.page.mouse.move(700, 500);
  const firstText = await view.waitForText("#cursor-position", /°N/);
  await waitUntil(
    () => view.getText("#cursor-position"),
    (text) => text !== firstText,
  );
});

test("the first corner of an area stays on the ground while the map follows a track", async () => {
  const view = await fixture.openConsole(
    "osprey",
    `map=13/54/18&track=${MOVING_TRACK_ID}&follow=1`,
  );
  await view.page.click("#area-draw");
  await view.page.mouse.move(700, 500);
  await view.page.mouse.down();
  await view.waitForNewVersions(6);
  await view.page.mouse.move(800, 500);
  await view.page.mouse.up();
  await view.page.waitForURL(/bbox=/);
  const [, south, , north] = view.page.url().split("bbox=")[1].split(",").map(parseFloat);
  assert.ok(north - south > 0.001, `the area spans ${south} to ${north}`);
});

test("Area in view of the whole world hides and dims nothing", async () => {
  await fixture.saveTracks({ track_id: "world:1" });
  const view = await fixture.openConsole("osprey", "map=0/20/30.5&search=world:");
  await view.page.setViewportSize({ width: 1920, height: 1080 });
  await view.waitForScenes();
  await view.page.click("#area-view");
  await view.page.waitForURL(/bbox=/);
  assert.match(view.page.url(), /bbox=-180,[^,]+,180,/);
  await view.waitForScenes();
  await view.waitForListedIds(["world:1"]);
  assert.equal(await getAnnotationPixel(view, 740, 0), "0,0,0,0");
});

test("a track near the pole is in an area that reaches the map's edge, and has a note", async () => {
  await fixture.saveTracks({ track_id: "pole:1", lat: 89.5, lon: 0 });
  const view = await fixture.openConsole("osprey", "map=4/85/0&track=pole:1");
  await view.page.click("#area-view");
  await view.page.waitForURL(/bbox=/);
  assert.match(view.page.url(), /,90&/);
  await view.waitForText("#detail-notes", /map's edge/);
});

test("a lost WebGL context is announced until it is restored", async () => {
  const view = await fixture.openConsole("osprey", "");
  const extension = await view.page
    .locator("#track-canvas")
    .evaluateHandle((canvas: HTMLCanvasElement) =>
      canvas.getContext("webgl2")?.getExtension("WEBGL_lose_context"),
    );
  await extension.evaluate((context) => context?.loseContext());
  await view.waitForText("#post-state", /Map failed/);
  await view.getBanner("map_failed").waitFor();
  await extension.evaluate((context) => context?.restoreContext());
  await view.waitForText("#post-state", /Live/);
});

test("an MGRS reference is truncated", async () => {
  // Easting 500,556.4 m and northing 552.6 m, from the lengths of a degree at the equator.
  await fixture.saveTracks({ track_id: "grid:1", lat: 0.005, lon: 3.005 });
  const view = await fixture.openConsole("osprey", "track=grid:1");
  assert.equal(await view.waitForText("#detail-mgrs", /31N/), "31N EA 00556 00552");
});

test("stale tracks of different domains have different symbols", async () => {
  const domains = ["land", "sea", "unknown"];
  await fixture.saveTracks(
    ...domains.map((domain) => ({
      track_id: `stale:${domain}`,
      domain,
      affiliation: "hostile",
      observed_at: Date.now() - 600_000,
    })),
  );
  const view = await fixture.openConsole("osprey", "search=stale:&sort=name");
  await view.waitForListedIds(domains.map((domain) => `stale:${domain}`));
  const images = await view.page
    .locator(".track-row canvas")
    .evaluateAll((icons: HTMLCanvasElement[]) => icons.map((icon) => icon.toDataURL()));
  assert.equal(new Set(images).size, domains.length);
});

test("a track that is dropped while the filter hides it is no longer called hidden", async () => {
  await fixture.saveTracks({ track_id: "hidden:1" });
  const view = await fixture.openConsole("osprey", "track=hidden:1");
  await view.waitForText("#detail-id", /hidden:1/);
  await view.page.click('#affiliation-filter [title="Hostile and suspect tracks"]');
  await view.waitForText("#detail-type", /^Hidden by the filter/);
  await view.waitForScenes();
  await fixture.cluster.saveChange("osprey", "hidden:1", { method: "DELETE" });
  await view.waitForText("#detail-type", /^(Not in this post's picture|Dropped)/);
});

test("ages include a sleep of the computer while no post answers", async () => {
  await fixture.saveTracks({ track_id: "sleep:1", valid_s: 600 });
  const view = await fixture.openConsole("osprey", "track=sleep:1");
  await view.page.route("**/v1/status", (route) => route.abort());
  await view.waitForText("#post-count", /\?/);
  // During a sleep the wall clock advances and the monotonic clock does not.
  await view.page.evaluate("{ const now = Date.now; Date.now = () => now() + 3600000; }");
  await view.waitForText("#detail-age", /^1h0\dm$/);
  await view.page.unrouteAll();
  await view.waitForText("#detail-age-class", /^fresh$/);
});

test("a drop after a sleep of the computer applies to a report from during the sleep", async () => {
  await fixture.saveTracks({ track_id: "sleep:2", valid_s: 600 });
  const view = await fixture.openConsole("osprey", "track=sleep:2");
  await view.page.route("**/v1/status", (route) => route.abort());
  await view.waitForText("#post-count", /\?/);
  await view.page.evaluate(
    "{ const now = performance.now.bind(performance); performance.now = () => now() - 600000; }",
  );
  await view.page.click("#drop");
  await view.page.click("#drop-confirm");
  await view.page.unrouteAll();
  await view.waitForText("#detail-type", /^Dropped/);
});

test("zooming away from the selected track, and a reload, keep the camera", async () => {
  await fixture.saveTracks({ track_id: "camera:1", lat: 0, lon: 40 });
  const view = await fixture.openConsole("osprey", "map=8/0/40&search=camera:");
  await view.page.click('[data-track-id="camera:1"]');
  await view.waitForText("#detail-id", /camera:1/);
  const [track, panel] = [await view.getPagePosition(0, 40), await view.getBox("#details")];
  // One zoom level doubles the track's distance from the pointer, which puts it under the panel.
  await view.page.mouse.move(2 * track.x - panel.x - 40, 2 * track.y - panel.y - 200);
  await view.page.mouse.wheel(0, -250);
  for (const reloads of [false, true]) {
    if (reloads) await view.page.reload();
    await view.waitForText("#detail-id", /camera:1/);
    await view.waitForScenes();
    assert.ok((await view.getPagePosition(0, 40)).x > panel.x, view.page.url());
  }
});

test("the URL keeps the camera of an empty picture", async () => {
  const view = await fixture.openConsole("osprey", "bbox=-100,-50,-99,-49");
  await view.page.click("#zoom-in");
  await view.page.waitForURL(/map=/);
});

test("Enter opens the track whose label or id equals the search text", async () => {
  await fixture.saveTracks(
    { track_id: "g/1", label: "COBRA1", affiliation: "friend" },
    { track_id: "g/117", label: "COBRA10", affiliation: "hostile" },
  );
  for (const search of ["cobra1", "g/1"]) {
    const view = await fixture.openConsole("osprey", `search=${search}`);
    await view.waitForListedIds(["g/117", "g/1"]);
    await view.page.press("#search", "Enter");
    assert.equal(await view.waitForText("#detail-id", /g/), "g/1");
  }
});

test("a search shows its first results although the list was scrolled down", async () => {
  await fixture.saveTracks(
    ...Array.from({ length: 200 }, (_, index) => ({ track_id: `row:${index + 100}` })),
  );
  const view = await fixture.openConsole("osprey", "search=row:&sort=name");
  await view.waitForText("#list-count", /^200/);
  await view.page.press("#list-scroller", "End");
  await view.waitForText("#detail-id", /row:299/);
  await view.page.fill("#search", "row:1");
  await view.page.locator('[data-track-id="row:100"]').waitFor();
});

test("a shortcut also works with Shift, and does not hold the list's order", async () => {
  const view = await fixture.openConsole("osprey", "");
  await view.page.click(".track-row");
  await view.page.keyboard.press("Shift+F");
  await view.page.waitForURL(/follow=1/);
  await view.page.hover("#clock");
  await view.waitForText("#list-held", /^$/);
});

test("an alert with a position older than the expiry time is not called expired when it ends", async () => {
  const { expiry_ms: expiryMillis } = await fixture.cluster.getClient("osprey").getStatus();
  const view = await fixture.openConsole("osprey", "track=sos:ended");
  await fixture.saveTracks({
    track_id: "sos:ended",
    cot_type: "b-a-o-tbl",
    observed_at: Date.now() - expiryMillis + 3000,
  });
  await view.waitForText("#detail-age", new RegExp(`^${expiryMillis / 60_000}m`));
  await fixture.cluster.saveChange("osprey", "sos:ended", { method: "DELETE" });
  await view.waitForText("#detail-type", /^The alert ended/);
  assert.doesNotMatch(await view.getText("#detail-type"), /expired|no longer reported/i);
});

// The remaining tests leave their alerts active.

test("a new alert leads the list whatever the search, the order and the pointer", async () => {
  await fixture.saveTracks({ track_id: "held:1" }, { track_id: "held:2" });
  const view = await fixture.openConsole("osprey", "search=held:&sort=name");
  await view.waitForListedIds(["held:1", "held:2"]);
  await view.page.hover(".track-row");
  await fixture.saveTracks({ track_id: "sos:1", cot_type: "b-a-o-tbl" });
  await view.waitForListedIds(["sos:1", "held:1", "held:2"]);
  await view.page.press("#search", "Enter");
  assert.equal(await view.waitForText("#detail-id", /:/), "held:1");
});

test("the banner of an old alert states its age, and opens it beside a voice report", async () => {
  await fixture.saveTracks({
    track_id: "sos:old",
    cot_type: "b-a-o-tbl",
    observed_at: Date.now() - 600_000,
  });
  const view = await fixture.openConsole("osprey", "");
  await view.waitForText("#banners", /sos:old/);
  assert.ok((await view.getBannerSeconds("alerts")) >= 590);
  await view.page.click("#manual-open");
  await view.getBanner("alerts").getByRole("button").click();
  await view.page.locator("#details").waitFor();
});

test("an alert has a red ring when it is selected, and among 120 later ones", async () => {
  const alert = { cot_type: "b-a-o-tbl", lat: 0 };
  await fixture.saveTracks({
    ...alert,
    track_id: "sos:ring",
    lon: 60,
    label: "W".repeat(128),
    observed_at: Date.now() - 5000,
  });
  const view = await fixture.openConsole("osprey", "map=8/0/60&track=sos:ring");
  await view.waitForText("#detail-id", /sos:ring/);
  await view.waitForScenes();
  assert.equal(await getAnnotationPixel(view, 0, -21), ALERT_RGBA);
  assert.equal(await getAnnotationPixel(view, 550, -9), "0,0,0,0", "the tag ends within the map");
  await view.page.keyboard.press("Escape");
  await fixture.saveTracks(
    ...Array.from({ length: 120 }, (_, index) => ({
      ...alert,
      track_id: `many:${index}`,
      lon: 70,
    })),
  );
  await view.waitForText("#banners", /12\d alerts/);
  await view.waitForScenes();
  assert.equal(await getAnnotationPixel(view, 0, -21), ALERT_RGBA);
});
