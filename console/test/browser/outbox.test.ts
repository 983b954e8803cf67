// Posts in network namespaces, which needs root.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture({ postCount: 5, network: "tls" });

beforeEach(async () => {
  await fixture.cluster.applyFault("heal");
  await fixture.cluster.waitUntilHealthy();
});

/** Returns the id of the new track. */
async function queueVoiceReport(view: ConsolePage, label: string, minutesAgo = 0): Promise<string> {
  await view.sendVoiceReport(label, minutesAgo);
  await view.waitForText(
    "#actions",
    new RegExp(`^Report ${label}.Not saved yet.* outbox of Merlin`),
  );
  await view.waitForText("#detail-name", new RegExp(`^${label}$`));
  return view.getText("#detail-id");
}

async function cancelInOutbox(view: ConsolePage, label: string): Promise<void> {
  await view.getBanner("outbox").getByRole("button").click();
  await view.page
    .locator("#outbox li", { hasText: label })
    .getByRole("button", { name: "Cancel" })
    .click();
  await view.page.locator("#outbox li", { hasText: label }).waitFor({ state: "detached" });
}

test("a voice report at a cut-off post is shared afterwards, with its time, unless it is cancelled", async () => {
  const { cluster } = fixture;
  const view = await fixture.openConsole("merlin", "search=SHARED-");
  await cluster.cutOffPosts("merlin");
  const keptId = await queueVoiceReport(view, "SHARED-KEPT", 3);
  const queuedAtMillis = Date.now();
  const cancelledId = await queueVoiceReport(view, "SHARED-CANCELLED");
  const droppedId = await queueVoiceReport(view, "SHARED-DROPPED");
  await view.waitForText('[data-condition="outbox"]', /Merlin sends 3 voice reports/);
  await view.page.click("#contact-drop");
  await view.page.click("#drop-confirm");
  await cancelInOutbox(view, "SHARED-CANCELLED");
  await view.waitForListedIds([keptId]);
  await view.page.reload();
  await view.waitForText("#actions", /^Report SHARED-KEPT.Not saved yet/);

  await cluster.applyFault("heal");
  await view.waitForText(".action-text", /^Saved as version/);
  await view.getBanner("outbox").waitFor({ state: "detached" });
  await view.getBanner("local_contacts").waitFor({ state: "detached" });
  await view.waitForListedIds([keptId]);
  const client = cluster.getClient("osprey");
  const track = await waitUntil(() => client.findTrack(keptId), Boolean);
  assert.ok((track?.observed_at ?? NaN) < queuedAtMillis - 179_000);
  assert.deepEqual(
    [await client.findTrack(cancelledId), await client.findTrack(droppedId)],
    [null, null],
  );
});

test("a new position of a waiting report moves its one symbol", async () => {
  const view = await fixture.openConsole("merlin", "search=MOVING");
  await fixture.cluster.cutOffPosts("merlin");
  const trackId = await queueVoiceReport(view, "MOVING", 1);
  await view.page.click("#contact-reposition");
  await view.page.fill("#manual-position", "54.001, 19");
  await view.page.click("#manual-form .primary");
  await view.waitForText("#detail-position", /^54\.001/);
  await view.waitForListedIds([trackId]);
  await fixture.cluster.applyFault("heal");
  await view.waitForText("#detail-version:visible", /^[1-9]/);
  assert.match(await view.getText("#detail-position"), /^54\.001/);
  assert.equal(await view.getText("#detail-name"), "MOVING");
});

test("a report that its owner refuses stays listed with the reason", async () => {
  const { cluster } = fixture;
  const view = await fixture.openConsole("merlin", "");
  const { expiry_ms: expiryMillis } = await cluster.getClient("merlin").getStatus();
  await cluster.cutOffPosts("merlin");
  // The report becomes too old while it waits.
  const tooOldAtMillis = Date.now() + 3000;
  const body = {
    lat: 54,
    lon: 19,
    valid_s: 60,
    label: "LATE",
    observed_at: tooOldAtMillis - expiryMillis,
  };
  await cluster.getClient("merlin").addToOutbox({
    trackId: "manual/LATE",
    change: { method: "PUT", body },
    idempotencyKey: "late",
    decidedAtMillis: Date.now(),
    decidedAfterMillis: 0,
  });
  await waitUntil(
    () => cluster.getClient("osprey").getStatus(),
    ({ time }) => time > tooOldAtMillis + 2000,
  );
  await cluster.applyFault("heal");
  await view.getBanner("outbox_refused").getByRole("button").click();
  await view.waitForText("#outbox li", /^LATE.*Refused: it is older than/);
  await view.page.click("#outbox li >> text=Dismiss");
  await view.getBanner("outbox_refused").waitFor({ state: "detached" });
});

test("a report that the outbox cannot take stays in its form", async () => {
  const view = await fixture.openConsole("merlin", "search=UNSTORED");
  await fixture.cluster.cutOffPosts("merlin");
  await view.page.route("**/v1/outbox/*", (route) =>
    route.fulfill({ status: 507, json: { detail: "the outbox is full" } }),
  );
  await view.sendVoiceReport("UNSTORED");
  await view.waitForText(".action-text", /^Refused: .*the outbox is full/);
  await view.waitForText("#list-rows", /UNSTORED/);
  await view.page.click("#manual-cancel");
  await view.waitForText("#list-count", /^0 tracks/);
});

test("a move keeps the local contacts, and the new post saves the waiting report", async () => {
  const { cluster } = fixture;
  const view = await fixture.openConsole("merlin", "cluster=1&search=CARRIED&sort=name");
  await cluster.cutOffPosts("merlin");
  await cluster.submitReports("merlin", [
    { track_id: "kestrel/carried", observed_at: Date.now(), lat: 54, lon: 19.1, valid_s: 600 },
  ]);
  const trackId = await queueVoiceReport(view, "CARRIED");
  await view.waitForListedIds([trackId, "kestrel/carried"]);
  await view.moveToPost("osprey");
  await view.waitForText(".action-text", /^Saved as version/);
  await view.waitForText(
    '[data-condition="local_contacts"]',
    /^\d local contacts? \d kept from Merlin/,
  );
  await view.waitForListedIds([trackId, "kestrel/carried"]);
  await view.page.click('[data-track-id="kestrel/carried"]');
  await view.waitForText("#detail-notes", /Kept from Merlin/);
  await view.page.click("#contact-drop");
  await view.page.click("#drop-confirm");
  await view.waitForText("#list-count", /^1 track/);
});

test("a restart of a cut-off post loses neither a local contact nor a waiting report", async () => {
  const { cluster } = fixture;
  const view = await fixture.openConsole("merlin", "search=RESTART&sort=-name");
  // Like its post, the console reaches no other post.
  await view.page.route(
    ({ origin }) => origin !== cluster.getClient("merlin").url,
    (route) => route.abort(),
  );
  await cluster.cutOffPosts("merlin");
  await cluster.submitReports("merlin", [
    { track_id: "kestrel/restart", observed_at: Date.now(), lat: 54, lon: 19.1, valid_s: 600 },
  ]);
  const trackId = await queueVoiceReport(view, "RESTART");
  await view.waitForListedIds([trackId, "kestrel/restart"]);
  await cluster.applyFault("kill", "merlin");
  await cluster.applyFault("restart", "merlin");
  await view.waitForText("#post-state", /Recovering/);
  await view.waitForText('[data-condition="local_contacts"]', /Reported to Merlin/);
  await view.waitForListedIds([trackId, "kestrel/restart"]);
  await cluster.applyFault("heal");
  await waitUntil(() => cluster.getClient("osprey").findTrack(trackId), Boolean);
});

test("the second click of a double click does not cancel the next report", async () => {
  const view = await fixture.openConsole("merlin", "search=DOUBLE");
  await fixture.cluster.cutOffPosts("merlin");
  const keptId = await queueVoiceReport(view, "DOUBLE-KEPT");
  await queueVoiceReport(view, "DOUBLE-CANCELLED");
  await view.page.click("#detail-close");
  await view.getBanner("outbox").getByRole("button").click();
  await view.waitForText("#outbox-entries", /^DOUBLE-CANCELLED.*DOUBLE-KEPT/);
  await view.clickAgainAfterRowChange("#outbox-entries");
  await view.waitForScenes();
  await fixture.cluster.applyFault("heal");
  await waitUntil(() => fixture.cluster.getClient("osprey").findTrack(keptId), Boolean);
});

test("a report that is too old is refused at once, and one that is saved elsewhere is not waiting", async () => {
  const view = await fixture.openConsole("merlin", "cluster=1&search=ELSEWHERE");
  await fixture.cluster.cutOffPosts("merlin");
  await view.sendVoiceReport("OLD", 120);
  await view.waitForText(".action-text", /^Refused: it is older than/);
  await view.page.click("#manual-cancel");

  await queueVoiceReport(view, "ELSEWHERE");
  await view.moveToPost("osprey");
  await view.waitForText("#detail-version:visible", /^[1-9]/);
  await view.moveToPost("merlin");
  await view.getBanner("outbox").getByRole("button").click();
  await view.waitForText("#outbox li", /^ELSEWHERE.*already saved/);
  assert.equal(await view.page.isVisible("#outbox li button"), false);
});

for (const isAnswering of [true, false]) {
  test(`a missed cancellation holds after a move, while its post ${isAnswering ? "answers" : "is silent"}`, async () => {
    const { cluster } = fixture;
    const label = `MISSED-${String(isAnswering)}`;
    const view = await fixture.openConsole("merlin", `cluster=1&search=${label}`);
    const otherView = await fixture.openConsole("merlin", "");
    await cluster.cutOffPosts("merlin");
    const trackId = await queueVoiceReport(view, label);
    await view.page.route(isAnswering ? "**/v1/outbox" : "**/v1/outbox{,/*}", (route) =>
      route.abort(),
    );
    await cancelInOutbox(otherView, label);
    await view.moveToPost("osprey");
    if (isAnswering) await view.waitForText("#actions", /^$/);
    else {
      await view.waitForText(".action-text", /^Saved/);
      await cluster.applyFault("heal");
    }
    await view.waitForText("#list-count", /^0 tracks/);
    assert.equal(await cluster.getClient("osprey").findTrack(trackId), null);
  });
}
