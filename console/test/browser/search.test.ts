import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";

const fixture = new ClusterFixture();

test("under a filter, Enter does not open a longer call sign in place of the hidden one", async () => {
  await fixture.saveTracks({ track_id: "sign:10", label: "VIPER10", affiliation: "hostile" });
  const view = await fixture.openConsole("osprey", "affiliation=hostile&search=VIPER1");
  await view.waitForListedIds(["sign:10"]);
  await view.page.press("#search", "Enter");
  await view.waitForScenes();
  assert.equal(await view.page.isVisible("#details"), false);
  assert.match(await view.getText("#list-empty:visible"), /No exact match within the filter/);
  await view.page.keyboard.press("ArrowDown");
  await view.waitForText("#detail-name", /^VIPER10$/);
  await view.page.click("#list-filter-reset");
  await view.waitForListedIds(["sign:10", MOVING_TRACK_ID]);
  await view.page.press("#search", "Enter");
  await view.waitForText("#detail-name", /^VIPER1$/);
});

test("the tracks of a widened filter are sorted although the pointer is in the list", async () => {
  const createTracks = (affiliation: string, length: number) =>
    Array.from({ length }, (_, index) => ({
      track_id: `wide:${affiliation}${index}`,
      affiliation,
    }));
  await fixture.saveTracks(...createTracks("friend", 750), ...createTracks("hostile", 339));
  const view = await fixture.openConsole("osprey", "affiliation=friend&search=wide:");
  await view.waitForText("#list-count", /^750/);
  await view.page.hover(".track-row");
  await view.page.locator("#affiliation-filter >> text=Hostile").dispatchEvent("click");
  await view.waitForText("#list-count", /^1,089/);
  assert.match(await view.getText(".track-row"), /wide:hostile/);
  assert.equal(await view.getText("#list-held"), "order held");
});

test("during an alert, a search without a match says so and closes the panel", async () => {
  await fixture.saveTracks({ track_id: "sos:1", cot_type: "b-a-o-tbl" });
  const view = await fixture.openConsole("osprey", `track=${MOVING_TRACK_ID}`);
  await view.waitForText("#detail-name", /^VIPER1$/);
  await view.page.fill("#search", "NOBODY");
  await view.page.press("#search", "Enter");
  await view.page.locator("#details").waitFor({ state: "hidden" });
  await view.waitForListedIds(["sos:1"]);
  assert.equal(await view.getText("#list-empty-text:visible"), "No track matches.");
  assert.equal(await view.getText("#list-count"), "0 tracks");
});
