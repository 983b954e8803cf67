import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import type { Browser, Locator, Page, Route } from "playwright-core";
import { projectPoint, toWorldX, toWorldY, type Point } from "../../src/map/viewport";
import { parseViewState } from "../../src/ui/view-state";
import { createPage } from "./browser";

const TIMEOUT_MILLIS = 60_000;
const POLL_INTERVAL_MILLIS = 50;
const NETWORK_CHANGE_ERROR = "net::ERR_NETWORK_CHANGED";
const MAX_LOAD_ATTEMPT_COUNT = 5;
/** What Chromium and Firefox log by themselves when a post is down. */
const NETWORK_FAILURE =
  /^(Failed to load resource|WebSocket connection|Firefox can’t establish a connection|The connection to ws|Cross-Origin Request Blocked.*did not succeed)/;
/** Of `body {}`, which Playwright inserts before a screenshot in Firefox and the page rejects. */
const SCREENSHOT_STYLE_HASH = "sha256-YjaKGiklmzC6wjXA513HAMmzus8VE61XCOT+SmwNZWA=";

/** Polls `getValue` until `accepts` passes, and returns that value. */
export async function waitUntil<T>(
  getValue: () => Promise<T>,
  accepts: (value: T) => boolean,
): Promise<T> {
  const deadlineMillis = performance.now() + TIMEOUT_MILLIS;
  for (;;) {
    const value = await getValue();
    if (accepts(value)) return value;
    assert.ok(
      performance.now() < deadlineMillis,
      `timeout: ${inspect(value)} fails ${accepts.toString()}`,
    );
    await sleep(POLL_INTERVAL_MILLIS);
  }
}

/** One state of the detail panel. The version is NaN while the track is not in the picture. */
export interface ShownStep {
  version: number;
  latitude: number;
  isUnsaved: boolean;
}

/** A console in a browser whose wall clock is three years fast. */
export class ConsolePage {
  /** Uncaught errors, content security policy violations and dialogs. */
  readonly problems: string[] = [];

  private constructor(readonly page: Page) {
    page.setDefaultTimeout(TIMEOUT_MILLIS);
    const addError = (text: string) => {
      if (!NETWORK_FAILURE.test(text) && !text.includes(SCREENSHOT_STYLE_HASH))
        this.problems.push(text);
    };
    page.on("pageerror", (error) => addError(error.message));
    page.on("dialog", (dialog) => {
      this.problems.push(`dialog: ${dialog.message()}`);
      void dialog.dismiss();
    });
    page.on("console", (message) => {
      if (message.type() === "error") addError(message.text());
    });
  }

  /**
   * Chromium aborts its requests when another lab adds or removes a network interface. Each attempt
   * has a new tab, because the error page of an aborted navigation can interrupt the next one.
   */
  static async open(browser: Browser, url: string): Promise<ConsolePage> {
    for (let attemptCount = 1; ; attemptCount++) {
      const consolePage = new ConsolePage(await createPage(browser));
      const abortedUrls = await consolePage.loadPage(url);
      if (abortedUrls.length === 0) return consolePage;
      assert.ok(attemptCount < MAX_LOAD_ATTEMPT_COUNT, `aborted: ${abortedUrls.join()}`);
      await consolePage.page.close();
    }
  }

  /** Returns the URLs whose requests a change of the network has aborted. */
  private async loadPage(url: string): Promise<string[]> {
    await this.page.addInitScript(`{
      const RealDate = Date;
      globalThis.Date = class extends RealDate {
        constructor(...values) { super(...(values.length ? values : [Date.now()])); }
        static now() { return RealDate.now() + 3 * 365 * 86400000; }
      };
    }`);
    const abortedUrls: string[] = [];
    this.page.on("requestfailed", (request) => {
      if (request.failure()?.errorText === NETWORK_CHANGE_ERROR) abortedUrls.push(request.url());
    });
    await this.page.goto(url).catch((error: unknown) => {
      if (!String(error).includes(NETWORK_CHANGE_ERROR)) throw error;
      abortedUrls.push(url);
    });
    return abortedUrls;
  }

  async getText(selector: string): Promise<string> {
    assert.deepEqual(this.problems, []);
    return (await this.page.textContent(selector)) ?? "";
  }

  waitForText(selector: string, pattern: RegExp): Promise<string> {
    return waitUntil(
      () => this.getText(selector),
      (text) => pattern.test(text),
    );
  }

  async waitForListedIds(expectedIds: string[]): Promise<void> {
    const getIds = () =>
      this.page.locator(".track-row").evaluateAll((rows) => rows.map((row) => row.dataset.trackId));
    await waitUntil(getIds, (ids) => ids.join() === expectedIds.join());
  }

  /** Returns how long `condition` has applied according to its banner. */
  async getBannerSeconds(condition: string): Promise<number> {
    const text = await this.getText(`[data-condition="${condition}"] .since`);
    const match = /· (?:(\d+)m)?(\d+)s$/.exec(text) ?? assert.fail(text);
    return 60 * Number(match.at(1) ?? 0) + Number(match[2]);
  }

  /** Returns after the page has shown further scenes and has updated its URL. */
  async waitForScenes(): Promise<void> {
    for (let count = 0; count < 2; count++) {
      const time = await this.getText("#clock");
      await waitUntil(
        () => this.getText("#clock"),
        (text) => text !== time,
      );
    }
  }

  async signIn(token: string): Promise<void> {
    await this.page.fill("#token", token);
    await this.page.click("#sign-in button");
  }

  /** Needs the cluster view. */
  async moveToPost(postName: string): Promise<void> {
    await this.page.click(`[data-post="${postName}"] button`);
    await this.waitForText("#post-name", new RegExp(postName, "i"));
  }

  async amendLabel(label: string): Promise<void> {
    await this.page.fill("#amend-label", label);
    await this.page.click("#amend-form .primary");
  }

  async startPlayback(timeMillis: number): Promise<void> {
    await this.waitForScenes();
    await this.page.click("#playback-toggle");
    await this.page.fill("#playback-slider", String(timeMillis));
  }

  /** Whether the annotations have the trail's colour at a position. */
  async hasTrailAt(latitude: number, longitude: number): Promise<boolean> {
    const { x, y } = await this.getPagePosition(latitude, longitude);
    const map = await this.getBox("#map-surface");
    const fractions = [(x - map.x) / map.width, (y - map.y) / map.height] as const;
    return (await this.getPixel("annotation-canvas", ...fractions)) === "#ffffff";
  }

  async waitForTrailAt(latitude: number, longitude: number): Promise<void> {
    await waitUntil(() => this.hasTrailAt(latitude, longitude), Boolean);
  }

  /** Clicks the first button of the list, and its position again as soon as its row has changed. */
  async clickAgainAfterRowChange(listSelector: string): Promise<void> {
    const button = this.page.locator(`${listSelector} button`).first();
    await button.click({ trial: true });
    await button.evaluate(async (element: HTMLElement) => {
      const { x, y, width, height } = element.getBoundingClientRect();
      const list = element.closest("ul") as HTMLElement;
      const rowChange = new Promise((resolve) =>
        new MutationObserver(resolve).observe(list, { childList: true }),
      );
      element.click();
      await rowChange;
      (document.elementFromPoint(x + width / 2, y + height / 2) as HTMLElement).click();
    });
  }

  /** Opens the form for a new track, and sends a voice report at 54°N 19°E. */
  async sendVoiceReport(label: string, minutesAgo = 0): Promise<void> {
    await this.page.click("#manual-open");
    await this.page.fill("#manual-position", "54, 19");
    await this.page.fill("#manual-label", label);
    await this.page.fill("#manual-age", String(minutesAgo));
    await this.page.click("#manual-form .primary");
  }

  /** Holds the next request with `method` that matches `url`. Its route is the result. */
  async holdRequest(method: string, url: string): Promise<{ route: Promise<Route> }> {
    let resolveRoute: ((route: Route) => void) | null = null;
    const route = new Promise<Route>((resolve) => (resolveRoute = resolve));
    await this.page.route(url, async (candidate) => {
      if (!resolveRoute || candidate.request().method() !== method) return candidate.fallback();
      resolveRoute(candidate);
      resolveRoute = null;
    });
    return { route };
  }

  /** Waits until the service worker holds the console's files. */
  async waitForFileCopy(): Promise<void> {
    await waitUntil(
      () =>
        this.page.evaluate(
          async () => (await navigator.serviceWorker.getRegistration())?.active?.state,
        ),
      (state) => state === "activated",
    );
  }

  async getBox(selector: string): Promise<Point & { width: number; height: number }> {
    return (
      (await this.page.locator(selector).boundingBox()) ?? assert.fail(`${selector} is hidden`)
    );
  }

  /** Returns the page coordinates of a position, under the camera that the URL states. */
  async getPagePosition(latitude: number, longitude: number): Promise<Point> {
    await this.page.waitForURL(/map=/);
    const map = await this.getBox("#map-surface");
    const { camera } = parseViewState(new URL(this.page.url()).hash);
    const { x, y } = projectPoint(
      { ...map, ...camera, zoom: camera?.zoom ?? NaN },
      { x: toWorldX(longitude), y: toWorldY(latitude) },
    );
    return { x: map.x + x, y: map.y + y };
  }

  /** Waits until the position is on the map, with no panel or banner above it. */
  async waitForVisiblePosition(latitude: number, longitude: number): Promise<void> {
    const getElementId = async () =>
      this.page.evaluate(
        async ({ x, y }) => {
          await Promise.all(document.getAnimations().map(({ finished }) => finished));
          await new Promise(requestAnimationFrame);
          return document.elementFromPoint(x, y)?.id;
        },
        await this.getPagePosition(latitude, longitude),
      );
    await waitUntil(getElementId, (id) => id === "map-surface");
  }

  /** Returns the lowest pixel row of the map's central column that has the friendly colour, or -1. */
  async findFriendlySymbolRow(): Promise<number> {
    const screenshot = await this.page.locator("#map-surface").screenshot();
    return this.page.evaluate(async (bytes) => {
      const image = await createImageBitmap(
        new Blob([Uint8Array.from(atob(bytes), (character) => character.charCodeAt(0))]),
      );
      const context = new OffscreenCanvas(image.width, image.height).getContext("2d");
      context?.drawImage(image, 0, 0);
      const column = context?.getImageData(image.width / 2, 0, 1, image.height).data.buffer;
      return column ? new Uint32Array(column).lastIndexOf(0xffffe080) : -1;
    }, screenshot.toString("base64"));
  }

  getBanner(condition: string): Locator {
    return this.page.locator(`.banner[data-condition="${condition}"]`);
  }

  async getVersion(): Promise<number> {
    return Number(await this.getText("#detail-version"));
  }

  async waitForNewVersions(count: number): Promise<void> {
    const expectedVersion = (await this.getVersion()) + count;
    await waitUntil(
      () => this.getVersion(),
      (version) => version >= expectedVersion,
    );
  }

  /** Returns the colour at a fraction of the width and height of the canvas with `canvasId`. */
  getPixel(canvasId: string, x: number, y: number): Promise<string> {
    return this.page.locator(`#${canvasId}`).evaluate(
      (canvas: HTMLCanvasElement, [xFraction, yFraction]) => {
        const channels =
          canvas
            .getContext("2d")
            ?.getImageData(canvas.width * xFraction, canvas.height * yFraction, 1, 1).data ?? [];
        return `#${Array.from(channels, (channel) => channel.toString(16).padStart(2, "0"))
          .slice(0, 3)
          .join("")}`;
      },
      [x, y],
    );
  }

  /** Records every state of the detail panel, and returns a function that reads the record. */
  async recordSteps(): Promise<() => Promise<ShownStep[]>> {
    const record = await this.page.locator("#details").evaluateHandle((panel: HTMLElement) => {
      const steps: ShownStep[] = [];
      const readNumber = (id: string) => parseFloat(document.getElementById(id)?.textContent ?? "");
      new MutationObserver(() => {
        steps.push({
          version: panel.dataset.age === "absent" ? NaN : readNumber("detail-version"),
          latitude: readNumber("detail-position"),
          isUnsaved: panel.dataset.kind === "local",
        });
      }).observe(panel, { subtree: true, childList: true, attributes: true });
      return steps;
    });
    return () => record.jsonValue();
  }
}
