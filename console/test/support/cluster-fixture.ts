import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import type { Browser } from "playwright-core";
import { importAuthority, launchChromium } from "./browser";
import { ConsolePage, waitUntil } from "./console-page";
import { LabCluster, type LabOptions } from "./lab-cluster";

export const MOVING_TRACK_ID = "kestrel/1";
const REPORT_INTERVAL_MILLIS = 200;

/**
 * Gives a test file a cluster, a browser, and a sensor that flies `MOVING_TRACK_ID` due north.
 * The sensor reports to the cluster's last post.
 */
export class ClusterFixture {
  cluster!: LabCluster;
  private browser!: Browser;
  private pages: ConsolePage[] = [];
  /** One for each resource whose start succeeded. */
  private cleanups: (() => Promise<void>)[] = [];
  private sensorTimer: NodeJS.Timeout | undefined;

  constructor({
    launchBrowser = launchChromium,
    ...labOptions
  }: LabOptions & { launchBrowser?: typeof launchChromium } = {}) {
    before(async () => {
      this.cluster = await LabCluster.start(labOptions);
      this.cleanups.push(() => this.cluster.stop());
      const homeDirectory = join(this.cluster.directory, "browser");
      if (this.cluster.caFile) importAuthority(homeDirectory, this.cluster.caFile);
      this.browser = await launchBrowser(homeDirectory);
      this.cleanups.push(() => this.browser.close());
      let latitude = 54.5;
      this.sensorTimer = setInterval(() => {
        const report = {
          track_id: MOVING_TRACK_ID,
          observed_at: Date.now(),
          lat: (latitude += 0.0005),
          lon: 18.6,
          alt_m: 3000,
          speed_mps: 280,
          course_deg: 0,
          domain: "air",
          affiliation: "friend",
          label: "VIPER1",
        };
        // A real sensor also keeps sending while its post is down.
        this.cluster.submitReports(this.getPostName(-1), [report]).catch(() => undefined);
      }, REPORT_INTERVAL_MILLIS);
    });
    afterEach(async () => {
      const pages = this.pages.splice(0);
      await Promise.all(pages.map(({ page }) => page.close()));
      assert.deepEqual(
        pages.flatMap(({ problems }) => problems),
        [],
      );
    });
    after(async () => {
      clearInterval(this.sensorTimer);
      for (const runCleanup of this.cleanups.reverse()) await runCleanup();
    });
  }

  getPostName(index: number): string {
    return this.cluster.posts.at(index)?.name ?? assert.fail(`no post at index ${index}`);
  }

  /** Saves stationary tracks. Each element overrides the fields of a default report. */
  async saveTracks(...tracks: object[]): Promise<void> {
    const reports = tracks.map((fields) => ({
      observed_at: Date.now(),
      lat: 54,
      lon: 19,
      ...fields,
    }));
    await waitUntil(
      () => this.cluster.submitReports(this.getPostName(-1), reports),
      (statuses) => statuses.every((status) => ["saved", "superseded"].includes(status)),
    );
  }

  /** Waits for the next whole second of cluster time, and returns it. */
  async waitForNextSecond(): Promise<number> {
    const client = this.cluster.getClient("osprey");
    const timeMillis = (Math.floor((await client.getStatus()).time / 1000) + 1) * 1000;
    await waitUntil(
      () => client.getStatus(),
      ({ time }) => time > timeMillis + 100,
    );
    return timeMillis;
  }

  /** Saves a track, and returns once `postName` has recorded it. */
  async recordTrack(
    fields: { track_id: string; lat: number } & Record<string, unknown>,
    postName = "osprey",
  ): Promise<void> {
    await this.saveTracks(fields);
    await waitUntil(
      () => this.cluster.getClient(postName).getVersions(fields.track_id, 0),
      (versions) => Math.abs((versions.at(-1)?.lat ?? NaN) - fields.lat) < 1e-6,
    );
  }

  async openUrl(url: string): Promise<ConsolePage> {
    const page = await ConsolePage.open(this.browser, url);
    this.pages.push(page);
    return page;
  }

  /** Opens the console of `postName` at the URL fragment `view`, and waits until it is live. */
  async openConsole(postName: string, view: string): Promise<ConsolePage> {
    const page = await this.openUrl(
      `${this.cluster.getClient(postName).url}/#token=${this.cluster.token}&${view}`,
    );
    await page.waitForText(
      "#post-state",
      new URLSearchParams(view).has("at") ? /Playback/ : /Live/,
    );
    return page;
  }
}
