// Posts in network namespaces, which needs root.

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { beforeEach, test } from "node:test";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil, type ConsolePage } from "../support/console-page";

const fixture = new ClusterFixture({ postCount: 5, network: "tls" });
const [POSITION, EMERGENCY, CANCELLATION] = ["a-f-G-U-C", "b-a-o-tbl", "b-a-o-can"];
let sendToFeed: ((message: string) => Promise<void>) | undefined;

beforeEach(async () => {
  await fixture.cluster.applyFault("heal");
  await fixture.cluster.waitUntilHealthy();
  sendToFeed ??= await fixture.cluster.addFeed("merlin", "cot");
});

/** Sends one CoT event to Merlin. */
async function sendEvent(uid: string, type: string, latitude = 54): Promise<void> {
  const [time, stale] = [0, 600_000].map((millis) => new Date(Date.now() + millis).toISOString());
  await sendToFeed?.(
    `<event version="2.0" uid="${uid}" type="${type}" how="m-g" time="${time}" start="${time}" stale="${stale}"><point lat="${latitude}" lon="19" hae="0" ce="10" le="10"/><detail/></event>`,
  );
}

/** Returns a console at Merlin, which is cut off and has an unsaved emergency of the track `uid`. */
async function raiseUnsavedEmergency(uid: string): Promise<ConsolePage> {
  const view = await fixture.openConsole("merlin", `cluster=1&track=${uid}`);
  await view.waitForText("#detail-version:visible", /^[1-9]/);
  await fixture.cluster.cutOffPosts("merlin");
  await sendEvent(uid, EMERGENCY);
  await view.waitForText("#banners", new RegExp(`Emergency: UNSAVED ${uid}`));
  return view;
}

/** Like its post, the console then reaches no other post. */
async function isolateConsole(view: ConsolePage): Promise<void> {
  const { url } = fixture.cluster.getClient("merlin");
  await view.page.route(
    ({ origin }) => origin !== url,
    (route) => route.abort(),
  );
}

async function cancelEmergency(view: ConsolePage, uid: string): Promise<void> {
  await sendEvent(uid, CANCELLATION);
  await view.waitForText("#banners", new RegExp(`^(?!.*Emergency.*${uid})`));
}

test("an emergency that is sent once outlasts a kill of its cut-off post, and is saved afterwards", async () => {
  const { cluster } = fixture;
  const uid = "kestrel/once";
  await sendEvent(uid, POSITION);
  const view = await raiseUnsavedEmergency(uid);
  const cutOffMillis = await fixture.waitForNextSecond();
  await isolateConsole(view);
  await fixture.waitForNextSecond();
  await fixture.waitForNextSecond();
  await cluster.applyFault("kill", "merlin");
  await cluster.applyFault("restart", "merlin");
  await view.waitForText("#post-state", /Recovering/);
  await sendEvent(uid, POSITION, 54.001);
  await view.waitForText("#detail-position", /^54\.001/);
  assert.match(await view.getText("#banners"), /Emergency: UNSAVED kestrel\/once/);

  await cluster.applyFault("heal");
  await view.waitForText("#banners", /Emergency: kestrel\/once/);
  await waitUntil(
    () => cluster.getClient("osprey").findTrack(uid),
    (track) => track?.alerts?.[0].kind === "emergency",
  );
  const laterView = await fixture.openConsole("merlin", `at=${cutOffMillis}`);
  await laterView.waitForText("#playback-note", /^Merlin was cut off/);
  await cancelEmergency(view, uid);
});

test("a console that has moved keeps an unsaved emergency until its device cancels it", async () => {
  const uid = "kestrel/moved";
  await fixture.saveTracks({ track_id: uid });
  const view = await raiseUnsavedEmergency(uid);
  await view.moveToPost("osprey");
  await fixture.saveTracks({ track_id: uid, lat: 54.001 });
  await view.waitForText("#detail-position", /^54\.001/);
  await view.page.waitForResponse(/local-contacts/);
  await view.waitForScenes();
  assert.match(await view.getText("#banners"), /Emergency: UNSAVED kestrel\/moved/);
  await cancelEmergency(view, uid);
});

test("the banner of local contacts starts with the present outage", async () => {
  const uid = "kestrel/twice";
  await sendEvent(uid, POSITION);
  const view = await fixture.openConsole("merlin", `track=${uid}`);
  await fixture.cluster.dropLocalContacts();
  for (const latitude of [54.001, 54.002]) {
    const startMillis = Date.now();
    await fixture.cluster.cutOffPosts("merlin");
    await sendEvent(uid, POSITION, latitude);
    await view.page.locator('#details[data-kind="local"]').waitFor();
    const seconds = await view.getBannerSeconds("local_contacts");
    assert.ok(seconds <= (Date.now() - startMillis) / 1000 + 1, `${seconds} s`);
    await fixture.cluster.applyFault("heal");
    await view.getBanner("local_contacts").waitFor({ state: "detached" });
  }
});

test("an emergency stays on the console if its post returns without its disk", async () => {
  const { cluster } = fixture;
  const uid = "kestrel/lost";
  await sendEvent(uid, POSITION);
  const view = await raiseUnsavedEmergency(uid);
  await isolateConsole(view);
  await cluster.applyFault("kill", "merlin");
  const post = cluster.posts.find(({ name }) => name === "merlin") ?? assert.fail();
  await rm(post.data_dir, { recursive: true });
  await cluster.applyFault("restart", "merlin");
  await cluster.applyFault("heal");
  await view.waitForText("#banners", /Emergency \(possibly cancelled\): UNSAVED kestrel\/lost/);
  await cluster.waitUntilHealthy();
  await cluster.cutOffPosts("merlin");
  await sendEvent(uid, POSITION, 54.001);
  await view.waitForText("#detail-position", /^54\.001/);
  assert.match(await view.getText("#banners"), /Emergency.*kestrel\/lost/);
});
