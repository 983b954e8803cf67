import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { chromium, firefox, type Browser, type Page } from "playwright-core";

function findExecutable(variableName: string, ...commands: string[]): string {
  const script = [
    ...commands.map((command) => `command -v ${command}`),
    `{ echo 'install ${commands[0]} or set ${variableName}' >&2; exit 1; }`,
  ].join(" || ");
  return process.env[variableName] ?? execFileSync("sh", ["-c", script]).toString().trim();
}

export function launchChromium(homeDirectory = process.env.HOME): Promise<Browser> {
  return chromium.launch({
    executablePath: findExecutable("CHROMIUM", "chromium", "chromium-browser"),
    // The first flag provides WebGL on a machine without a GPU.
    args: ["--enable-unsafe-swiftshader", "--disable-quic", "--no-proxy-server"],
    env: { ...process.env, HOME: homeDirectory },
  });
}

/** Makes a Chromium with `homeDirectory` trust the authority in `caFile`, as an operator would. */
export function importAuthority(homeDirectory: string, caFile: string): void {
  const databaseDirectory = join(homeDirectory, ".pki", "nssdb");
  mkdirSync(databaseDirectory, { recursive: true });
  const database = ["-d", `sql:${databaseDirectory}`];
  execFileSync("certutil", [...database, "-N", "--empty-password"]);
  execFileSync("certutil", [...database, "-A", "-t", "C,,", "-n", "cluster", "-i", caFile]);
}

/**
 * The channel selects WebDriver BiDi, which an unpatched Firefox speaks. Playwright 1.65 sends a
 * command that Firefox 153 lacks, so package.json names an earlier version.
 */
export function launchFirefox(): Promise<Browser> {
  return firefox.launch({
    channel: "moz-firefox",
    executablePath: findExecutable("FIREFOX", "firefox-esr", "firefox"),
  });
}

export async function createPage(browser: Browser): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1600, height: 900 } });
  // tsx wraps named functions in a call of __name, also those that are evaluated in the page.
  await page.addInitScript("globalThis.__name = (target) => target");
  return page;
}
