import { execFile } from "node:child_process";
import { once } from "node:events";
import { appendFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { connect, createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Agent, setGlobalDispatcher } from "undici";
import { createRandomText, type TrackChange } from "../../src/api/operation";
import { PostClient } from "../../src/api/post-client";
import type { LocalContact } from "../../src/api/types";
import { waitUntil } from "./console-page";

export const LAUNCHER_PATH = fileURLToPath(new URL("../../../trackpicture", import.meta.url));

async function runLabCommand(
  directory: string,
  command: string,
  ...parameters: string[]
): Promise<void> {
  await promisify(execFile)(LAUNCHER_PATH, ["lab", command, "--dir", directory, ...parameters]);
}

export interface LabOptions {
  postCount?: number;
  /** Gives each post a network namespace and this kind of HTTP. The default is loopback. */
  network?: "tls" | "plain";
  /** Gives each post of a `network` a second bearer with this rate. */
  backupLinkKbps?: number;
  /** Adds the post "radio" with this rate to a `network`. */
  radioLinkKbps?: number;
  /** The `standby_count` of a `network`. */
  standbyCount?: number;
}

/** Real posts, each in its own process. */
export class LabCluster {
  private constructor(
    readonly directory: string,
    readonly token: string,
    readonly caFile: string | null,
    readonly posts: { name: string; url: string; data_dir: string }[],
  ) {}

  static async start(options: LabOptions): Promise<LabCluster> {
    const { postCount = 3, network, backupLinkKbps, radioLinkKbps, standbyCount = 2 } = options;
    const directory = await mkdtemp(join(tmpdir(), "trackpicture-console-"));
    if (network) {
      const scenarioPath = `${directory}.toml`;
      await writeFile(
        scenarioPath,
        `format_version = 1\nstandby_count = ${standbyCount}\ntls = ${String(network === "tls")}\n[[posts]]\ncount = ${postCount}\nlink_kbps = 10000\n${backupLinkKbps ? `backup_link_kbps = ${backupLinkKbps}\n` : ""}`,
      );
      if (radioLinkKbps) {
        const table = `[[posts]]\nnames = ["radio"]\nlink_kbps = ${radioLinkKbps}\ndelay_ms = 150\n`;
        await appendFile(scenarioPath, table);
      }
      await runLabCommand(directory, "up", "--scenario", scenarioPath).finally(() =>
        rm(scenarioPath),
      );
    } else {
      await runLabCommand(directory, "up", "--posts", String(postCount));
    }
    const { token, ca_file, posts } = JSON.parse(
      await readFile(join(directory, "cluster.json"), "utf8"),
    ) as LabCluster & { ca_file: string };
    // Each test file has its own process and one cluster.
    if (network === "tls")
      setGlobalDispatcher(new Agent({ connect: { ca: await readFile(ca_file) } }));
    return new LabCluster(directory, token, network === "tls" ? ca_file : null, posts);
  }

  async waitUntilHealthy(): Promise<void> {
    for (const { name } of this.posts) {
      await waitUntil(
        () =>
          this.getClient(name)
            .getStatus()
            .catch(() => null),
        (status) =>
          status?.state === "connected" &&
          status.posts.every((post) => post.ready) &&
          status.shards.every((shard) => shard.owner_alive && shard.standby_alive),
      );
    }
  }

  /** Drops each post's contacts of unknown ids, which otherwise remain for minutes. */
  async dropLocalContacts(): Promise<void> {
    for (const { name, url } of this.posts) {
      const headers = { Authorization: `Bearer ${this.token}` };
      await waitUntil(
        async () => {
          const response = await fetch(`${url}/v1/local-contacts`, { headers });
          const { contacts } = (await response.json()) as { contacts: LocalContact[] };
          for (const contact of contacts) {
            const id = encodeURIComponent(contact.track_id);
            await fetch(`${url}/v1/tracks/${id}`, { method: "DELETE", headers });
          }
          return this.getClient(name).getStatus();
        },
        (status) => status.local_contact_count === 0,
      );
    }
  }

  /** Separates `postNames` from the other posts. It needs a `network`. */
  async cutOffPosts(...postNames: string[]): Promise<void> {
    await this.applyFault("partition", postNames.join(), "others");
    await waitUntil(
      () => this.getClient(postNames[0]).getStatus(),
      ({ state, posts }) =>
        state === "cut_off" &&
        posts.every(({ name, reachable }) => !reachable || postNames.includes(name)),
    );
  }

  /** Restarts `postName` with a TCP feed, and returns a function that sends one message to it. */
  async addFeed(
    postName: string,
    protocol: "cot" | "asterix",
  ): Promise<(message: string | Uint8Array) => Promise<void>> {
    const host = new URL(this.getClient(postName).url).hostname;
    const server = createServer().listen(0, "127.0.0.1");
    await once(server, "listening");
    const { port } = server.address() as AddressInfo;
    await this.applyFault("kill", postName);
    await appendFile(
      join(this.directory, "config", "posts", postName, "post.toml"),
      `\n[[feeds]]\nname = "${protocol}-feed"\nprotocol = "${protocol}"\nlisten_tcp = "${host}:${port}"\nsource = "host"\n`,
    );
    server.close();
    await this.applyFault("restart", postName);
    await this.waitUntilHealthy();
    const sendMessage = (message: string | Uint8Array) =>
      once(connect(port, host).end(message).resume(), "close").then(
        () => true,
        () => false,
      );
    return async (message) => {
      await waitUntil(() => sendMessage(message), Boolean);
    };
  }

  async runAdminCommand(...parameters: string[]): Promise<void> {
    const clusterDirectory = join(this.directory, "config");
    await promisify(execFile)(LAUNCHER_PATH, [
      "admin",
      ...parameters,
      "--cluster",
      clusterDirectory,
    ]);
  }

  async issueToken(name: string, role: string): Promise<string> {
    await this.runAdminCommand("issue-token", name, "--role", role);
    return (
      await readFile(join(this.directory, "config", "clients", `${name}.token`), "utf8")
    ).trim();
  }

  async revokePost(postName: string): Promise<void> {
    const response = await this.postJson(this.posts[0].name, "/v1/admin/revoke", {
      post: postName,
    });
    if (!response.ok) throw new Error(`revoking ${postName} failed: ${await response.text()}`);
  }

  async stop(): Promise<void> {
    await runLabCommand(this.directory, "down");
    await rm(this.directory, { recursive: true, force: true });
  }

  applyFault(action: string, ...postNames: string[]): Promise<void> {
    return runLabCommand(this.directory, "fault", action, ...postNames);
  }

  getClient(postName: string): PostClient {
    const post = this.posts.find(({ name }) => name === postName);
    if (!post) throw new Error(`the cluster has no post ${postName}`);
    return new PostClient(post.url, this.token);
  }

  /** Repeats an operator's `change` at `postName` until it is applied. */
  async saveChange(
    postName: string,
    trackId: string,
    change: TrackChange,
    token = this.token,
  ): Promise<void> {
    const client = new PostClient(this.getClient(postName).url, token);
    const operation = {
      trackId,
      change,
      idempotencyKey: createRandomText(26),
      decidedAtMillis: Date.now(),
      decidedAfterMillis: (await client.findTrack(trackId))?.amended_at ?? 0,
    };
    await waitUntil(
      () => client.submitOperation(operation),
      (result) => "version" in result,
    );
  }

  /** Returns the status of each report. */
  async submitReports(postName: string, reports: object[], token = this.token): Promise<string[]> {
    const response = await this.postJson(postName, "/v1/reports", reports, token);
    return (await response.text())
      .trim()
      .split("\n")
      .map((line) => (JSON.parse(line) as { status: string }).status);
  }

  private postJson(
    postName: string,
    path: string,
    body: object,
    token = this.token,
  ): Promise<Response> {
    return fetch(this.getClient(postName).url + path, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(10_000),
    });
  }
}
