import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture();

test("a track moves on the map and in the detail panel", async () => {
  const view = await fixture.openConsole(
    fixture.getPostName(1),
    `map=11/54.5/18.6&track=${MOVING_TRACK_ID}`,
  );
  assert.doesNotMatch(view.page.url(), /token/);
  await view.waitForText("#detail-mgrs", /^34U CF \d{5} \d{5}$/);
  await view.waitForText("#detail-owner", /^kestrel$/);
  await view.waitForText("#detail-standbys", /osprey|merlin/);
  await view.waitForText("#detail-age-class", /^fresh$/);
  const firstLatitude = parseFloat(await view.getText("#detail-position"));
  await view.waitForNewVersions(3);
  assert.ok(parseFloat(await view.getText("#detail-position")) > firstLatitude);

  // Without a selection, only WebGL draws in the friendly colour.
  await view.page.keyboard.press("Escape");
  const findSymbolRow = () => view.findFriendlySymbolRow();
  await view.page.locator("#details").waitFor({ state: "hidden" });
  const firstRow = await waitUntil(findSymbolRow, (row) => row > 0);
  await waitUntil(findSymbolRow, (row) => row > 0 && row < firstRow);
});

test("filters, search and sorting select tracks, and the URL restores the view", async () => {
  await fixture.saveTracks(
    { track_id: "filter:1", domain: "sea", affiliation: "hostile", speed_mps: 5, lat: 10, lon: 10 },
    {
      track_id: "filter:2",
      domain: "land",
      affiliation: "hostile",
      speed_mps: 20,
      lat: 10,
      lon: 10.5,
    },
    {
      track_id: "filter:3",
      domain: "sea",
      affiliation: "neutral",
      speed_mps: 9,
      lat: 10,
      lon: 9.5,
    },
  );
  const view = await fixture.openConsole(fixture.getPostName(2), "map=8/10/10");
  const { page } = view;
  await page.fill("#search", "FILTER:");
  await page.click("#sort-speed");
  await view.waitForListedIds(["filter:1", "filter:3", "filter:2"]);
  await page.click("#affiliation-filter >> text=Hostile");
  await view.waitForListedIds(["filter:1", "filter:2"]);
  await page.click("#domain-filter >> text=Land");
  await view.waitForListedIds(["filter:2"]);
  await page.click("#filter-reset");
  await view.waitForListedIds(["filter:1", "filter:3", "filter:2"]);

  const box = await view.getBox("#map-surface");
  const [centreX, centreY] = [box.x + box.width / 2, box.y + box.height / 2];
  await page.click("#area-draw");
  await page.mouse.move(centreX - 250, centreY - 50);
  await page.mouse.down();
  await page.mouse.move(centreX + 50, centreY + 50);
  await page.mouse.up();
  await view.waitForListedIds(["filter:1", "filter:3"]);
  await page.mouse.click(centreX, centreY);
  await page.waitForURL(/track=filter/);
  await page.reload();
  await view.waitForListedIds(["filter:1", "filter:3"]);
  await view.waitForText("#detail-id", /^filter:1$/);
});

test("an amendment and a drop show their results and reach another post's console", async () => {
  await fixture.saveTracks({ track_id: "amend:1", affiliation: "unknown", label: "SENSOR" });
  const operator = await fixture.openConsole(fixture.getPostName(1), "search=amend");
  const observer = await fixture.openConsole(fixture.getPostName(2), "track=amend:1");
  await operator.page.click('[data-track-id="amend:1"]');
  await operator.waitForText("#detail-id", /amend:1/);
  await operator.page.selectOption("#amend-affiliation", "hostile");
  await operator.amendLabel("BANDIT");
  await observer.waitForText("#detail-name", /^BANDIT$/);
  assert.match(await observer.getText("#detail-type"), /^Hostile/);
  await operator.waitForText(
    ".action-text",
    new RegExp(`^Saved as version ${await observer.getVersion()}\\.$`),
  );
  assert.match(
    await observer.getText("#detail-notes"),
    /^Affiliation and label amended by \S+ at \d\d:\d\d:\d\dZ, \d+s ago/,
  );
  await operator.page.click("#amend-clear");
  await observer.waitForText("#detail-name", /^SENSOR$/);

  for (const label of ["x".repeat(1000), " ", "\u200b"]) {
    await operator.amendLabel(label);
    assert.match(
      await operator.page
        .locator("#amend-label")
        .evaluate((input: HTMLInputElement) => input.validationMessage),
      /label/,
    );
    assert.equal(await operator.getText(".action-title"), "Revert amend:1");
  }
  await operator.page.click("#drop");
  await operator.page.click("#drop-confirm");
  await operator.waitForText(".action-text", /^Saved/);
  await observer.waitForText("#detail-type", /^Dropped at/);
  await operator.waitForListedIds([]);
});

test("a lost response shows as unknown, and sending again applies the amendment once", async () => {
  await fixture.saveTracks({ track_id: "retry:1" });
  const view = await fixture.openConsole(fixture.getPostName(1), "track=retry:1");
  await view.waitForText("#detail-id", /retry:1/);
  const firstVersion = await view.getVersion();
  await view.page.route(
    "**/v1/tracks/*",
    async (route) => {
      await route.fetch();
      await route.abort();
    },
    { times: 1 },
  );
  await view.amendLabel("ONCE");
  await view.waitForText(".action-text", /^Unknown/);
  await view.waitForText("#detail-name", /^ONCE$/);
  await view.page.click(".action-retry");
  await view.waitForText(".action-text", new RegExp(`version ${firstVersion + 1}\\b`, "i"));
  assert.equal(await view.getVersion(), firstVersion + 1);
});

test("markup in a label or an id is shown as text", async () => {
  const label = "<img src=x onerror=alert(1)>";
  const trackId = "<b>&amp;#?</b>";
  await fixture.saveTracks({ track_id: trackId, label });
  const view = await fixture.openConsole(fixture.getPostName(1), "search=onerror");
  await view.page.click(".track-row");
  await view.waitForText("#detail-id", /amp/);
  assert.deepEqual(
    await Promise.all(
      [".track-row .name", "#detail-name", "#detail-id"].map((selector) => view.getText(selector)),
    ),
    [label, label, trackId],
  );
  assert.equal(await view.page.locator('img[src="x"]').count(), 0);
  await view.page.click("#drop");
  assert.equal(await view.getText("#drop-name"), trackId);
  await view.page.click("#drop-confirm");
  await view.waitForText(".action-text", /^Saved/);
});

test("an unknown amendment stays after a refusal and a reload, and loses to a later decision", async () => {
  await fixture.saveTracks({ track_id: "late:1" });
  const view = await fixture.openConsole("osprey", "track=late:1");
  await view.page.route("**/v1/tracks/*", (route) =>
    route.fulfill({ json: { status: "refused", reason: "owner_unreachable", detail: "shard 7" } }),
  );
  await view.page.route("**/v1/tracks/*", (route) => route.abort(), { times: 1 });
  await view.amendLabel("EARLIER");
  await view.waitForText(".action-text", /^Unknown/);
  await view.amendLabel("EARLIER");
  await view.waitForText("#actions", /Refused.*still unknown.*Unknown/);

  const other = await fixture.openConsole("merlin", "track=late:1");
  await other.amendLabel("LATER");
  await view.waitForText("#detail-name", /^LATER$/);
  await view.page.reload();
  await view.waitForText(".action-title", /^Amend late:1 to “EARLIER”$/);
  await view.page.unrouteAll();
  await view.waitForText(".action-text", /later decision/);
  assert.equal(await view.getText("#detail-name"), "LATER");
});

test("the panel shows a suspect submarine, a conflict, accuracy, validity and pressure altitude", async () => {
  await fixture.saveTracks(
    {
      track_id: "rich:1",
      domain: "sea",
      affiliation: "suspect",
      cot_type: "a-s-U",
      accuracy_m: 450,
      valid_s: 7200,
      observed_at: Date.now() - 900_000,
    },
    {
      track_id: "rich:2",
      domain: "air",
      affiliation: "hostile",
      alt_m: 3048,
      alt_reference: "pressure",
    },
  );
  const view = await fixture.openConsole("osprey", "affiliation=hostile&search=rich&track=rich:1");
  await view.waitForText("#detail-type", /^Suspect · subsurface$/);
  assert.match(await view.getText(".age-box"), /15m\d\ds\s+fresh\s+reported .* valid for 2h00m/);
  assert.match(await view.getText("#detail-accuracy"), /^±4\d0 m$/);
  await view.page.click('[data-track-id="rich:2"]');
  await view.waitForText("#detail-altitude", /10,000 ft \(pressure altitude\)/);
  const token = await fixture.cluster.issueToken("second-radar", "sensor");
  const report = {
    track_id: "rich:2",
    observed_at: Date.now(),
    lat: 54,
    lon: 19,
    affiliation: "friend",
  };
  await fixture.cluster.submitReports("osprey", [report], token);
  await view.waitForText("#detail-notes", /^Conflict: second-radar reports friend/);
  assert.match(await view.getText('[data-track-id="rich:2"]'), /CONFLICT · Hostile/);
});

test("alerts have a banner and lead the list whatever the filter, until they are dropped", async () => {
  const view = await fixture.openConsole("osprey", "map=8/0/0&affiliation=neutral&bbox=-1,-1,1,1");
  await fixture.saveTracks({ track_id: "alert:1", cot_type: "b-a-o-tbl", label: "RAVEN" });
  await view.waitForListedIds(["alert:1"]);
  await fixture.saveTracks({ track_id: "alert:2", cot_type: "b-r-f-h-c", label: "DUSTOFF" });
  await view.waitForText(
    '[data-condition="alerts"]',
    /CASEVAC: DUSTOFF at 34U.*Emergency: RAVEN at 34U/,
  );
  assert.match(await view.page.title(), /^ALERT/);
  for (const trackId of ["alert:2", "alert:1"]) {
    await view.getBanner("alerts").getByRole("button").click();
    await view.waitForText("#detail-id", new RegExp(trackId));
    await view.waitForVisiblePosition(54, 19);
    await view.page.click("#drop");
    await view.page.click("#drop-confirm");
    await view.waitForText("#detail-type", /^The alert ended/);
  }
  assert.equal(await view.getBanner("alerts").count(), 0);
});

test("a track entered by MGRS reaches another post, and a click gives it a new position", async () => {
  const view = await fixture.openConsole("osprey", "map=10/54.5/18.6");
  const observer = await fixture.openConsole("merlin", "search=2 BMP");
  const { page } = view;
  await page.keyboard.type("n34U CF 456 412");
  await page.selectOption("#manual-affiliation", "suspect");
  await page.fill("#manual-label", "2 BMP");
  await page.fill("#manual-age", "3");
  await page.fill("#manual-validity", "45");
  await page.click("#manual-form .primary");
  await observer.page.click(".track-row");
  await observer.waitForText("#detail-mgrs", /^34U CF 456\d\d 412\d\d$/);
  assert.equal(await observer.getText("#detail-type"), "Suspect · land");
  assert.match(await observer.getText(".age-box"), /3m\d\ds\s+fresh\s.*valid for 45m00s/);

  await page.click("#reposition");
  const { x, y } = await view.getPagePosition(54.515, 18.565);
  await page.mouse.click(x, y);
  await page.click("#manual-form .primary");
  await observer.waitForText("#detail-position", /^54\.51\d+°N 18\.56\d+°E$/);
  assert.deepEqual(
    [await observer.getText("#detail-name"), await observer.getText("#list-count")],
    ["2 BMP", "1 track"],
  );
});

test("the sign-in form names the cause of each failure, and a sign-out resets the view", async () => {
  const view = await fixture.openUrl(`${fixture.cluster.posts[1].url}/#domain=sea&search=x`);
  await view.signIn("wrong");
  await view.waitForText("#sign-in-message", /rejected the token/);
  await view.signIn(await fixture.cluster.issueToken("radar", "sensor"));
  await view.waitForText("#sign-in-message", /sensor's token/);
  await view.page.route("**/v1/status", (route) => route.abort(), { times: 1 });
  await view.page.route(
    "**/v1/status",
    (route) => route.fulfill({ status: 503, json: { detail: "too many connections" } }),
    { times: 1 },
  );
  await view.signIn(fixture.cluster.token);
  await view.waitForText("#sign-in-message", /^The post is not available: too many connections/);
  await view.waitForText("#sign-in-message", /^No post answers/);
  await view.waitForText("#post-state", /Live/);
  assert.equal(await view.page.inputValue("#search"), "x");

  await view.page.click("#sign-out");
  await view.page.locator("#sign-in").waitFor();
  assert.equal(await view.page.locator(".track-row").count(), 0);
  await view.signIn(fixture.cluster.token);
  await view.waitForText("#post-state", /Live/);
  assert.doesNotMatch(view.page.url(), /domain|search/);
});
