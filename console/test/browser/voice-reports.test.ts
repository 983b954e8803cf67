import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();

const REFUSAL = { status: "refused", reason: "rejected", detail: "the test refuses it" };

function getTrackId(route: Route): string {
  return decodeURIComponent(route.request().url().split("/").at(-1) ?? "");
}

for (const control of ["Cancel", "Escape"]) {
  test(`${control} on a voice report that is still waiting leaves no track`, async () => {
    const view = await fixture.openConsole("osprey", "search=CANCELLED");
    const held = await view.holdRequest("PUT", "**/v1/tracks/*");
    await view.sendVoiceReport("CANCELLED");
    const route = await held.route;
    if (control === "Cancel") await view.page.click("#manual-cancel");
    else await view.page.keyboard.press("Escape");
    await view.waitForText("#actions", /^Drop manual.*Waiting/);
    await route.continue();
    await view.waitForText(".action-text", /^Removed/);
    for (const { name } of fixture.cluster.posts)
      await waitUntil(
        () => fixture.cluster.getClient(name).findTrack(getTrackId(route)),
        (track) => track === null,
      );
    await view.waitForText("#list-count", /^0 tracks/);
  });
}

test("a cancelled report is not saved when its post delivers it late", async () => {
  const view = await fixture.openConsole("osprey", "");
  const held = await view.holdRequest("PUT", "**/v1/tracks/*");
  await view.sendVoiceReport("DELAYED");
  const route = await held.route;
  const request = route.request();
  await route.abort();
  await view.page.route("**/v1/tracks/*", (other) =>
    other.request().method() === "PUT" ? other.abort() : other.continue(),
  );
  await view.page.click(".action-cancel");
  await view.waitForText(".action-text", /^Removed/);
  const response = await fetch(request.url(), {
    method: "PUT",
    headers: request.headers(),
    body: request.postData(),
  });
  assert.match(await response.text(), /"status":"superseded"/);
});

test("the form does not offer to cancel a new position that is on its way", async () => {
  const view = await fixture.openConsole("osprey", "");
  await view.sendVoiceReport("MOVED");
  await view.page.click("#reposition");
  await view.page.fill("#manual-position", "54.0001, 19");
  const held = await view.holdRequest("PUT", "**/v1/tracks/*");
  await view.page.click("#manual-form .primary");
  await view.waitForText("#manual-cancel", /^Close \(already sent\)$/);
  await view.page.click("#manual-cancel");
  await (await held.route).continue();
  await view.waitForText("#detail-position", /^54\.0001/);
});

for (const minutesAgo of [0, 2]) {
  test(`a repetition keeps the time of a sighting from ${minutesAgo} minutes ago`, async () => {
    const view = await fixture.openConsole("osprey", "");
    const held = await view.holdRequest("PUT", "**/v1/tracks/*");
    await view.sendVoiceReport("REPEATED", minutesAgo);
    const route = await held.route;
    const firstSentMillis = Date.now();
    await route.fulfill({ json: REFUSAL });
    await view.waitForText(".action-text", /^Refused/);
    await view.waitForScenes();
    await view.waitForScenes();
    await view.page.click("#manual-form .primary");
    await view.waitForText("#detail-name", /^REPEATED$/);
    const track = await fixture.cluster.getClient("osprey").findTrack(getTrackId(route));
    const delayMillis = (track?.observed_at ?? NaN) + minutesAgo * 60_000 - firstSentMillis;
    assert.ok(delayMillis < 1000, `the sighting is dated ${delayMillis} ms after the first report`);
  });
}

test("refusal cards leave every button of the form in view", async () => {
  const view = await fixture.openConsole("osprey", "cluster=1");
  await view.page.setViewportSize({ width: 1366, height: 768 });
  await view.page.route("**/v1/tracks/*", (route) => route.fulfill({ json: REFUSAL }));
  for (let index = 0; index < 5; index++) {
    await view.sendVoiceReport(`REFUSED${index}`);
    await view.waitForText("#actions", new RegExp(`REFUSED${index}.?Refused`));
    if (index < 4) await view.page.click("#manual-cancel");
  }
  await view.page.locator("#manual-form").evaluate((form) => (form.scrollTop = 0));
  const coveredTexts = await view.page
    .locator("#manual-form button:visible, .action:first-child .action-text")
    .evaluateAll((elements) =>
      elements.flatMap((element) => {
        const { left, bottom } = element.getBoundingClientRect();
        return document.elementFromPoint(left + 10, bottom - 3) === element
          ? []
          : element.textContent;
      }),
    );
  assert.deepEqual(coveredTexts, []);
});

test("an amendment does not become the reported identity of a track that was dropped meanwhile", async () => {
  const { cluster } = fixture;
  const trackId = "manual/AMENDED";
  await cluster.saveChange("merlin", trackId, {
    method: "PUT",
    body: { lat: 54, lon: 19, valid_s: 900, affiliation: "neutral", label: "TRUCK" },
  });
  await cluster.saveChange("merlin", trackId, {
    method: "PATCH",
    body: { affiliation: "hostile", label: "TANK" },
  });
  const view = await fixture.openConsole("osprey", `track=${trackId}`);
  await view.waitForText("#detail-name", /^TANK$/);
  await view.page.click("#reposition");
  await cluster.saveChange("merlin", trackId, { method: "DELETE" });
  await view.waitForText("#detail-type", /^Dropped/);
  await view.page.fill("#manual-position", "54.001, 19");
  await view.waitForScenes();
  await view.page.click("#manual-form .primary");
  await view.waitForText("#detail-type", /^Hostile/);
  await view.page.click("#amend-clear");
  await view.waitForText("#detail-notes", /Reverted/);
  assert.match(await view.getText("#details .heading"), /TRUCK\s+Neutral/);
});
