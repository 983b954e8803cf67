// An action reaches the track that the operator chose, whatever happens while she decides.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();

/** Merges as another console would. */
async function mergeTracks(aliasId: string, primaryId: string): Promise<void> {
  const { cluster } = fixture;
  await cluster.saveChange("merlin", aliasId, { method: "MERGE", body: { with: primaryId } });
  await waitUntil(
    () => cluster.getClient("osprey").findTrack(primaryId),
    (track) => track?.merged_ids?.includes(aliasId) === true,
  );
}

test("a merge keeps what the operator is typing, and its focus", async () => {
  await fixture.saveTracks({ track_id: "typing:a" }, { track_id: "typing:b" });
  const view = await fixture.openConsole("osprey", "track=typing:b");
  await view.page.fill("#amend-label", "GRIF");
  await mergeTracks("typing:b", "typing:a");
  await view.waitForText("#detail-id", /^typing:a$/);
  await view.page.keyboard.type("FIN");
  assert.equal(await view.page.inputValue("#amend-label"), "GRIFFIN");
  assert.match(await view.getText("#amend-note"), /^typing:b has been merged into this track/);
});

test("Escape during the composition of a character keeps the voice form", async () => {
  const view = await fixture.openConsole("osprey", "");
  await view.page.click("#manual-open");
  for (const isComposing of [true, false])
    await view.page.dispatchEvent("#manual-label", "keydown", { key: "Escape", isComposing });
  await view.page.dispatchEvent("#manual-label", "keyup", { key: "Escape" });
  assert.ok(await view.page.isVisible("#manual-form"));
  await view.page.keyboard.press("Escape");
  await view.page.locator("#manual-form").waitFor({ state: "hidden" });
});

test("the drop dialog names an alert that is raised while it is open", async () => {
  await fixture.saveTracks({ track_id: "raised:1" });
  const view = await fixture.openConsole("osprey", "track=raised:1");
  await view.page.click("#drop");
  await fixture.saveTracks({ track_id: "raised:1", cot_type: "b-a-o-tbl" });
  await view.waitForText("#drop-dialog", /This also ends: Emergency\./);
  await view.page.click("#drop-confirm");
  await view.waitForText("#detail-type", /^The alert ended/);
});

for (const chosen of ["a", "b"]) {
  test(`an open drop dialog of track ${chosen} drops nothing after a merge`, async () => {
    const [primaryId, aliasId] = ["a", "b"].map((name) => `dialog-${chosen}:${name}`);
    await fixture.saveTracks({ track_id: primaryId }, { track_id: aliasId });
    const view = await fixture.openConsole("osprey", `track=dialog-${chosen}:${chosen}`);
    await view.page.click("#drop");
    await mergeTracks(aliasId, primaryId);
    await view.waitForText("#drop-dialog", /has been merged with another track/);
    assert.ok(await view.page.isDisabled("#drop-confirm"));
    await view.page.click("#drop-dialog >> text=/^Cancel$/");
    await view.page.click("#drop");
    await view.waitForText("#drop-dialog", new RegExp(`It includes ${aliasId}`));
  });
}

test("the merge form keeps its targets, and names the track that one has joined", async () => {
  await fixture.saveTracks(...["a", "b", "c"].map((name) => ({ track_id: `form:${name}` })));
  const view = await fixture.openConsole("osprey", "track=form:b");
  await view.page.click("#detail-merge");
  await view.page.fill("#merge-second", "form:c");
  await mergeTracks("form:b", "form:a");
  await view.waitForText("#detail-id", /^form:a$/);
  assert.equal(await view.page.inputValue("#merge-second"), "form:c");
  await view.page.click("#merge-form button");
  await view.waitForText("#merge-text", /^form:b is already merged into form:a\.$/);
  await view.page.click("#merge-confirm");
  await view.waitForText("#detail-aliases", /form:b.*form:c/);
});

test("a merge of a friendly jet and a distant hostile frigate needs a confirmation", async () => {
  await fixture.saveTracks(
    { track_id: "absurd:jet", domain: "air", affiliation: "friend" },
    { track_id: "absurd:ship", domain: "sea", affiliation: "hostile", lat: 55.8 },
  );
  const view = await fixture.openConsole("osprey", "track=absurd:jet");
  await view.page.click("#detail-merge");
  await view.page.fill("#merge-second", "absurd:ship");
  await view.page.click("#merge-form button");
  await view.waitForText("#merge-text", /^They are 200\.\d km apart.*friend.*hostile.*air and sea/);
  await view.page.keyboard.press("Escape");
  await view.waitForScenes();
  assert.equal(await view.getText("#actions"), "");
});

test("a double click on Separate separates no alias", async () => {
  await fixture.saveTracks(...["a", "b", "c"].map((name) => ({ track_id: `twice:${name}` })));
  for (const aliasId of ["twice:b", "twice:c"]) await mergeTracks(aliasId, "twice:a");
  const view = await fixture.openConsole("osprey", "track=twice:a");
  await view.page.dblclick("#detail-aliases button", { delay: 100 });
  await view.waitForScenes();
  assert.equal(await view.getText("#actions"), "");
  await view.page.click("#merge-confirm");
  await view.waitForText("#detail-aliases", /^Also twice:cSeparate…$/);
});

test("a track that is merged into a filtered one is not said to be dropped", async () => {
  await fixture.saveTracks(
    { track_id: "hidden:a", affiliation: "neutral" },
    { track_id: "hidden:b" },
  );
  const view = await fixture.openConsole("osprey", "affiliation=unknown&track=hidden:b");
  await view.waitForText("#detail-id", /^hidden:b$/);
  await mergeTracks("hidden:b", "hidden:a");
  const text = await view.waitForText("#detail-type", /^Dropped|filter/);
  assert.deepEqual(
    [await view.getText("#detail-name"), /^Dropped/.test(text)],
    ["hidden:a", false],
  );
});

test("a merged track is found by the label and the squawk of its alias", async () => {
  await fixture.saveTracks({ track_id: "names:a", label: "FIRST", squawk: "1234" });
  const token = await fixture.cluster.issueToken("other-radar", "sensor");
  const report = { observed_at: Date.now(), lat: 54, lon: 19, label: "O'NEIL_2", squawk: "4321" };
  await fixture.cluster.submitReports("osprey", [{ track_id: "names:b", ...report }], token);
  await mergeTracks("names:b", "names:a");
  for (const search of ["oneil2", "4321"]) {
    const view = await fixture.openConsole("osprey", `search=${search}`);
    await view.waitForListedIds(["names:a"]);
  }
});
