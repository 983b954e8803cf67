import { test } from "node:test";
import { launchFirefox } from "../support/browser";
import { ClusterFixture } from "../support/cluster-fixture";
import { waitUntil } from "../support/console-page";

const fixture = new ClusterFixture({ launchBrowser: launchFirefox });

test("Firefox draws, selects and amends a track, fails over and reloads", async () => {
  await fixture.saveTracks({ track_id: "firefox:1", domain: "land", affiliation: "friend" });
  const view = await fixture.openConsole("osprey", "map=11/54/19");
  await waitUntil(
    () => view.findFriendlySymbolRow(),
    (row) => row > 0,
  );
  await view.page.click("#map-surface");
  await view.waitForText("#detail-id", /^firefox:1$/);
  await view.amendLabel("AMENDED");
  await view.waitForText("#detail-name", /^AMENDED$/);
  await view.page.keyboard.type("/viper");
  await view.page.keyboard.press("Enter");
  await view.waitForText("#detail-name", /^VIPER1$/);

  await view.waitForFileCopy();
  await fixture.cluster.applyFault("kill", "osprey");
  await view.waitForText("#post-name", /Kestrel|Merlin/);
  await view.page.reload();
  await view.waitForText("#detail-name", /^VIPER1$/);
  await view.waitForNewVersions(3);
});
