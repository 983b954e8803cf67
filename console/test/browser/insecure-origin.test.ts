// Plain HTTP off loopback, where a browser allows no service worker. The namespaces need root.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterFixture, MOVING_TRACK_ID } from "../support/cluster-fixture";

const fixture = new ClusterFixture({ network: "plain" });

test("a page whose policy lacks a post's URL loads itself again, and can then move there", async () => {
  const [ospreyUrl, merlinUrl] = ["osprey", "merlin"].map(
    (name) => fixture.cluster.getClient(name).url,
  );
  const view = await fixture.openConsole("osprey", "cluster=1");
  const loadOutdatedPage = async () => {
    await view.page.route(
      `${ospreyUrl}/`,
      async (route) => {
        const response = await fetch(ospreyUrl);
        const policy =
          response.headers.get("Content-Security-Policy")?.replace(merlinUrl, "") ?? "";
        await route.fulfill({
          body: await response.text(),
          contentType: "text/html",
          headers: { "Content-Security-Policy": policy },
        });
      },
      { times: 2 },
    );
    await view.page.reload();
  };
  await loadOutdatedPage();
  await view.page.waitForEvent("load");

  await view.page.click(".track-row");
  await view.page.waitForURL(/track=/);
  await loadOutdatedPage();
  await view.page.fill("#amend-label", "An open input delays the reload");
  await view.page.click('[data-post="merlin"] button');
  await view.waitForText("#post-name", /Merlin/);
});

test("the page follows its session to another post, so that a reload works", async () => {
  const view = await fixture.openConsole("osprey", `track=${MOVING_TRACK_ID}`);
  await fixture.cluster.applyFault("kill", "osprey");
  await view.page.waitForURL((url) => url.origin !== fixture.cluster.getClient("osprey").url);
  await view.waitForText("#post-state", /Live/);
  await view.page.reload();
  await view.waitForText("#detail-name", /^VIPER1$/);
  await view.waitForNewVersions(3);
  assert.doesNotMatch(view.page.url(), /token/);
});
