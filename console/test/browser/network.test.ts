// Posts with TLS in network namespaces, which needs root. The last test revokes a post for good.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";

const fixture = new ClusterFixture({ postCount: 4, network: "tls" });

beforeEach(() => fixture.cluster.waitUntilHealthy());

test("a partitioned post marks its picture, and shows its own sensor's contact until it is saved", async () => {
  const view = await fixture.openConsole("merlin", `track=${MOVING_TRACK_ID}&cluster=1`);
  await fixture.cluster.applyFault("partition", "merlin", "others");
  await view.getBanner("cut_off").waitFor();
  await view.waitForText('[data-post="merlin"] td:nth-child(2)', /^cut off$/);
  assert.equal(await view.page.locator('[data-state="up"]').count(), 0);

  const report = {
    track_id: "kestrel/radar-7",
    observed_at: Date.now(),
    lat: 55,
    lon: 20,
    domain: "air",
    affiliation: "hostile",
  };
  await view.waitForText('[data-post="kestrel"]', /unreachable/);
  assert.deepEqual(await fixture.cluster.submitReports("merlin", [report]), ["refused"]);
  await view.waitForText('[data-condition="local_contacts"]', /1 local contact 1 hostile/);
  await view.getBanner("local_contacts").getByRole("button").click();
  await view.waitForText("#detail-notes", /Local contact.*not saved/);
  await view.waitForText(".track-row", /UNSAVED/);
  await view.waitForVisiblePosition(55, 20);
  assert.equal(await view.page.locator("#amend-form:visible, #detail-version:visible").count(), 0);

  await fixture.cluster.applyFault("heal");
  await view.waitForText("#post-state", /Live/);
  await fixture.saveTracks(report);
  await view.getBanner("local_contacts").waitFor({ state: "detached" });
  await view.page.locator("#detail-version").waitFor();
  assert.deepEqual(
    [await view.getText("#post-name"), await view.getText("#detail-id")],
    ["Merlin", report.track_id],
  );
  assert.match(await view.getText("#takeovers"), /Merlin reconnected.*Merlin cut off/);
});

test("after a failover over TLS, a reload and a sign-out work without the first post", async () => {
  const view = await fixture.openConsole("kestrel", `track=${MOVING_TRACK_ID}&cluster=1`);
  await view.waitForFileCopy();
  await fixture.cluster.applyFault("pause", "kestrel");
  await view.waitForText("#post-name", /^(?!Kestrel)/);
  await view.waitForText('[data-condition="post_lost"]', /Kestrel is unreachable\. \w.* took over/);

  await view.page.reload();
  await view.waitForText("#post-state", /Live/);
  assert.match(await view.getText("#takeovers"), /Takeover Kestrel →/);
  await view.waitForNewVersions(3);
  await view.getBanner("post_lost").getByRole("button", { name: "Acknowledge" }).click();
  await view.getBanner("post_lost").waitFor({ state: "detached" });

  await fixture.cluster.applyFault("kill", "kestrel");
  await view.page.click("#sign-out");
  await view.signIn(fixture.cluster.token);
  await view.waitForText("#post-state", /Live/);
  assert.ok(view.page.url().startsWith(fixture.cluster.getClient("kestrel").url));
  assert.match(view.page.url(), /^https:/);
  await fixture.cluster.applyFault("restart", "kestrel");
});

test("once the post that served the page is revoked, the page leaves it and asks it nothing", async () => {
  const [revokedUrl, ospreyUrl] = ["merlin", "osprey"].map(
    (name) => fixture.cluster.getClient(name).url,
  );
  const view = await fixture.openConsole("merlin", "cluster=1");
  await view.page.click('[data-post="osprey"] button');
  await view.waitForText("#post-name", /Osprey/);
  await fixture.cluster.revokePost("merlin");
  await view.page.waitForURL((url) => url.origin === ospreyUrl);
  await view.waitForText("#post-state", /Live/);

  const contactedOrigins = new Set<string>();
  view.page.on("request", (request) => contactedOrigins.add(new URL(request.url()).origin));
  await fixture.cluster.applyFault("pause", "osprey");
  await view.waitForText("#post-name", /Kestrel|Harrier/);
  assert.ok(contactedOrigins.size > 1 && !contactedOrigins.has(revokedUrl));
});
