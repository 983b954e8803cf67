import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();

test("a row keeps its track under the pointer, and the list sorts again after it leaves", async () => {
  const createReport = (index: number, ageMillis: number) => ({
    track_id: `age:${index}`,
    observed_at: Date.now() - ageMillis,
  });
  await fixture.saveTracks(
    createReport(1, 10_000),
    createReport(2, 20_000),
    createReport(3, 30_000),
  );
  const view = await fixture.openConsole("osprey", "search=age:&sort=age");
  await view.waitForListedIds(["age:1", "age:2", "age:3"]);
  await view.page.hover('[data-track-id="age:2"]');
  await fixture.saveTracks(createReport(3, 0), createReport(4, 1000));
  await view.waitForText("#list-held", /order held, 1 new at the end/);
  await view.page.mouse.down();
  await view.page.mouse.up();
  await view.waitForText("#detail-id", /^age:2$/);
  await view.page.hover("#clock");
  await view.waitForListedIds(["age:3", "age:4", "age:1", "age:2"]);
});

test("the keyboard leads from the search through its results to the details", async () => {
  const trackIds = Array.from({ length: 60 }, (_, index) => `key:${index + 10}`);
  await fixture.saveTracks(...trackIds.map((id) => ({ track_id: id })));
  const view = await fixture.openConsole("osprey", "sort=name");
  const { keyboard } = view.page;
  await keyboard.type("/key:");
  await keyboard.press("Enter");
  await view.waitForText("#detail-id", /^key:10$/);
  for (const key of ["ArrowDown", "ArrowDown", "ArrowDown", "ArrowUp"]) await keyboard.press(key);
  await view.waitForText("#detail-id", /^key:12$/);
  await keyboard.press("End");
  await view.waitForText("#detail-id", /^key:69$/);
  const row = await view.getBox('[aria-selected="true"]');
  assert.ok(row.y + row.height <= 900, `the row ends at ${row.y + row.height}`);
  const focusedIds = [];
  for (let count = 0; count < 7; count++) {
    await keyboard.press("Tab");
    focusedIds.push(await view.page.evaluate(() => document.activeElement?.id));
  }
  assert.deepEqual(focusedIds, [
    "map-surface",
    "zoom-in",
    "zoom-out",
    "zoom-fit",
    "detail-close",
    "detail-follow",
    "amend-affiliation",
  ]);
});

test("a click selects the visible symbol, and a double click only zooms", async () => {
  // At zoom 10 the friend is 4 pixels east of the hostile track, which covers its centre.
  await fixture.saveTracks(
    { track_id: "pick:top", domain: "land", affiliation: "hostile", lat: 53, lon: 18 },
    { track_id: "pick:below", domain: "land", affiliation: "friend", lat: 53, lon: 18.0027 },
  );
  const view = await fixture.openConsole("osprey", "map=10/53/18");
  const { x, y } = await view.getPagePosition(53, 18.0027);
  await view.page.mouse.click(x, y);
  await view.waitForText("#detail-id", /^pick:top$/);
  await view.page.mouse.click(x + 10, y + 6);
  await view.waitForText("#detail-id", /^pick:below$/);
  await view.page.mouse.dblclick(x - 100, y, { delay: 50 });
  await view.page.waitForURL(/map=11\.00.*track=pick%3Abelow/);
  assert.equal(await view.getText("#detail-id"), "pick:below");
});

test("a click on a label or a tag selects its track, and the list scrolls to it", async () => {
  await fixture.saveTracks(
    ...Array.from({ length: 100 }, (_, index) => ({ track_id: `tag:${index}` })),
    { track_id: "tag:last", label: "ZULU-LAST", lat: 52, lon: 17 },
  );
  const view = await fixture.openConsole("osprey", "map=10/52/17&sort=name");
  const { x, y } = await view.getPagePosition(52, 17);
  for (let count = 0; count < 2; count++) {
    await view.waitForScenes();
    await view.page.mouse.click(x + 60, y);
  }
  await view.waitForScenes();
  assert.equal(await view.getText("#detail-id:visible"), "tag:last");
  const [row, list] = [
    await view.getBox('[aria-selected="true"]'),
    await view.getBox("#list-scroller"),
  ];
  assert.ok(row.y >= list.y && row.y + row.height <= list.y + list.height + 1);
});

test("a measurement joins tracks or points, and follows its tracks", async () => {
  const observedAt = Date.now() - 20_000;
  await fixture.saveTracks(
    { track_id: "range:1", lat: 0, lon: 30, observed_at: observedAt },
    { track_id: "range:2", lat: 0, lon: 30.1, observed_at: observedAt },
  );
  const view = await fixture.openConsole("osprey", "map=10/0/30&track=range:1");
  await view.waitForText("#detail-id", /range:1/);
  const clickPosition = async (latitude: number, longitude: number) => {
    const { x, y } = await view.getPagePosition(latitude, longitude);
    await view.page.mouse.click(x, y);
  };
  await view.page.keyboard.press("m");
  await clickPosition(0, 30.1);
  await view.waitForText("#measure-range", /^11\.1 km · 6\.0 NM$/);
  assert.equal(await view.getText("#measure-bearing"), "090° true · 1600 mils");
  await fixture.saveTracks({ track_id: "range:2", lat: 0.1, lon: 30 });
  await view.waitForText("#measure-bearing", /^000°/);
  await fixture.cluster.saveChange("osprey", "range:2", { method: "DELETE" });
  await view.waitForText("#measure-to", /^range:2 \(no longer shown/);
  await clickPosition(0, 29.8);
  await view.waitForText("#measure-range", /^22\.[23] km/);
  assert.match(await view.getText("#measure-back-bearing"), /^090°/);
  await view.page.keyboard.press("Escape");
  await view.page.locator("#measure").waitFor({ state: "hidden" });
  assert.equal(await view.getText("#detail-id:visible"), "range:1");
});

test("the map follows a track until it is dragged", async () => {
  const view = await fixture.openConsole("osprey", `map=13/54/18&track=${MOVING_TRACK_ID}`);
  await view.page.click("#detail-follow");
  const getCameraLatitude = () =>
    Promise.resolve(Number(/map=[^/]+\/([^/]+)/.exec(view.page.url())?.[1]));
  const latitude = parseFloat(await view.getText("#detail-position"));
  await waitUntil(getCameraLatitude, (cameraLatitude) => cameraLatitude > latitude + 0.002);
  await view.page.dragAndDrop("#map-surface", "#map-surface", {
    targetPosition: { x: 200, y: 200 },
  });
  await view.page.locator('#detail-follow[aria-pressed="false"]').waitFor();
});

test("the opening view includes six outlying tracks among 1,500", async () => {
  await fixture.saveTracks(
    ...Array.from({ length: 1500 }, (_, index) => ({ track_id: `bulk:${index}` })),
    ...Array.from({ length: 6 }, (_, index) => ({
      track_id: `inbound:${index}`,
      lat: 58,
      lon: 27,
    })),
  );
  const view = await fixture.openConsole("osprey", "");
  await view.waitForVisiblePosition(58, 27);
  await view.waitForVisiblePosition(54, 19);
});

for (const [width, height] of [
  [1024, 768],
  [768, 1024],
]) {
  test(`at ${width} x ${height} the panel does not cover the selected track or a control`, async () => {
    await fixture.saveTracks({ track_id: "corner:1", lat: 50, lon: 20.15 });
    const view = await fixture.openConsole("osprey", "map=10/49.95/20");
    await view.page.setViewportSize({ width, height });
    await view.waitForVisiblePosition(50, 20.15);
    const { x, y } = await view.getPagePosition(50, 20.15);
    await view.page.mouse.click(x, y);
    await view.waitForText("#detail-id", /^corner:1$/);
    const panel = await view.getBox("#details");
    assert.ok(x > panel.x && y < panel.y + panel.height, "the panel opens where the track was");
    await view.waitForVisiblePosition(50, 20.15);
    for (const control of await view.page.locator("button:visible:enabled").all())
      await control.click({ trial: true });
  });
}

test("the list and the panel say that the filter hides a track", async () => {
  const view = await fixture.openConsole("osprey", `search=viper&track=${MOVING_TRACK_ID}`);
  await view.waitForText("#detail-name", /^VIPER1$/);
  await view.page.click("#affiliation-filter >> text=Hostile");
  await view.waitForText("#detail-type", /^Hidden by the filter/);
  await view.waitForText("#list-empty-text", /filter may hide/);
  await view.page.click("#list-filter-reset");
  await view.waitForListedIds([MOVING_TRACK_ID]);
  await view.waitForText("#detail-name", /^VIPER1$/);
});
