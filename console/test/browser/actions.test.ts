import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";

const fixture = new ClusterFixture();

const REFUSAL = { status: "refused", reason: "owner_unreachable", detail: "" };

test("a new position of a voice track that was dropped meanwhile restores its identity", async () => {
  const trackId = "manual/DROPPED";
  await fixture.cluster.saveChange("merlin", trackId, {
    method: "PUT",
    body: {
      lat: 54,
      lon: 19,
      valid_s: 900,
      domain: "land",
      affiliation: "hostile",
      label: "2 BMP",
    },
  });
  const view = await fixture.openConsole("osprey", `track=${trackId}`);
  await view.page.click("#reposition");
  await fixture.cluster.saveChange("merlin", trackId, { method: "DELETE" });
  await view.waitForText("#detail-type", /^Dropped/);
  await view.page.fill("#manual-position", "54.001, 19");
  await view.waitForScenes();
  await view.page.click("#manual-form .primary");
  await view.waitForText("#detail-position", /^54\.001/);
  assert.deepEqual(
    [await view.getText("#detail-name"), await view.getText("#detail-type")],
    ["2 BMP", "Hostile · land"],
  );
});

test("an amendment of a voice track can be reverted after a new position", async () => {
  const trackId = "manual/AMENDED";
  await fixture.cluster.saveChange("merlin", trackId, {
    method: "PUT",
    body: { lat: 54, lon: 19, valid_s: 900, affiliation: "neutral" },
  });
  const view = await fixture.openConsole("osprey", `track=${trackId}`);
  await view.page.selectOption("#amend-affiliation", "hostile");
  await view.page.click("#amend-form .primary");
  await view.waitForText("#detail-type", /^Hostile/);
  await view.page.click("#reposition");
  await view.page.fill("#manual-position", "54.001, 19");
  await view.page.click("#manual-form .primary");
  await view.waitForText("#detail-position", /^54\.001/);
  await view.page.click("#amend-clear");
  await view.waitForText("#detail-notes", /Reverted/);
  assert.match(await view.getText("#detail-type"), /^Neutral/);
});

test("a position that is older than the track's keeps its form open, and the card says why", async () => {
  const trackId = "manual/NEWER";
  await fixture.cluster.saveChange("merlin", trackId, {
    method: "PUT",
    body: { lat: 54, lon: 19, valid_s: 900 },
  });
  const view = await fixture.openConsole("osprey", `track=${trackId}`);
  await view.page.click("#reposition");
  await view.page.fill("#manual-position", "54.001, 19");
  await view.page.fill("#manual-age", "2");
  await view.page.click("#manual-form .primary");
  assert.match(await view.waitForText(".action-text", /^Version/), /newer observation/);
  assert.ok(await view.page.isVisible("#manual-form"));
});

test("an amendment that lost one value to a later decision says so, and each value has its author", async () => {
  await fixture.saveTracks({ track_id: "partly:1" });
  const token = await fixture.cluster.issueToken("second-officer", "operator");
  const view = await fixture.openConsole("osprey", "track=partly:1");
  await view.page.route("**/v1/tracks/*", (route) => route.abort());
  await view.page.selectOption("#amend-affiliation", "hostile");
  await view.amendLabel("EARLIER");
  await view.waitForText(".action-text", /^Unknown/);
  await view.waitForScenes();
  await fixture.cluster.saveChange(
    "merlin",
    "partly:1",
    { method: "PATCH", body: { affiliation: "neutral" } },
    token,
  );
  await view.page.unrouteAll();
  assert.match(
    await view.waitForText(".action-text", /version/),
    /^A later decision holds the affiliation\./,
  );
  await view.waitForText(
    "#detail-notes",
    /^Affiliation amended by second-officer .*Label amended by (?!second-officer)/,
  );
});

test("a refusal stays after the next action", async () => {
  await fixture.saveTracks({ track_id: "refusal:1" });
  const view = await fixture.openConsole("osprey", "track=refusal:1");
  await view.page.route("**/v1/tracks/*", (route) => route.fulfill({ json: REFUSAL }), {
    times: 1,
  });
  await view.amendLabel("FIRST");
  await view.waitForText(".action-text", /^Refused/);
  await view.amendLabel("SECOND");
  assert.match(await view.waitForText("#actions", /Saved/), /FIRST.*Refused/);
});

test("a sign-out warns of an unknown action, and ends its repetition", async () => {
  await fixture.saveTracks({ track_id: "open:1" });
  const view = await fixture.openConsole("osprey", "track=open:1");
  await view.page.route("**/v1/tracks/*", (route) => route.abort());
  await view.amendLabel("UNKNOWN");
  await view.waitForText(".action-text", /^Unknown/);
  await view.page.click("#sign-out");
  await view.page.click("#sign-out-confirm");
  await view.signIn(fixture.cluster.token);
  await view.waitForText("#post-state", /Live/);
  assert.equal(await view.getText("#actions"), "");
});

test("the shortcut for a new track keeps a half-typed report", async () => {
  const view = await fixture.openConsole("osprey", "map=8/54/19");
  await view.page.keyboard.press("n");
  await view.page.fill("#manual-label", "HALF");
  await view.page.mouse.click(700, 500);
  await view.page.keyboard.press("n");
  assert.equal(await view.page.inputValue("#manual-label"), "HALF");
});

test("an oversized token is not reported as an unavailable post", async () => {
  const view = await fixture.openUrl(fixture.cluster.posts[1].url);
  await view.signIn("x".repeat(20_000));
  assert.match(await view.waitForText("#sign-in-message", /./), /not a token/);
});
