import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { launchChromium } from "../support/browser";
import { ConsolePage } from "../support/console-page";
import { LAUNCHER_PATH } from "../support/lab-cluster";

test("the demo's offer silences Kestrel and shows the takeover, and Kestrel returns by itself", async (context) => {
  const demo = spawn(LAUNCHER_PATH, ["demo", "--tracks", "200"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(demo, "exit");
  context.after(async () => {
    demo.kill();
    await exit;
  });
  const url = await new Promise<string>((resolve, reject) => {
    createInterface(demo.stdout)
      .on("line", (line) => {
        if (line.startsWith("Console: ")) resolve(line.slice("Console: ".length));
      })
      .on("close", () => reject(new Error("the demo printed no console URL")));
  });
  const browser = await launchChromium();
  context.after(() => browser.close());
  const view = await ConsolePage.open(browser, url);

  await view.waitForText("#list-count", /^\d{3} tracks/);
  await view.page.getByRole("button", { name: "Silence Kestrel" }).click();
  await view.waitForText("#takeovers", /Takeover Kestrel →/);
  await view.page.locator('.track-row[data-track-id^="kestrel/"]').first().click();
  await view.waitForText("#detail-owner", /^(?!kestrel)\w/);
  await view.waitForText("#takeovers", /Kestrel is back/);
  await view.waitForText("#demo-silence", /^Silence Kestrel$/);
  assert.deepEqual(view.problems, []);
});
