import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { PostClient } from "../../src/api/post-client";
import { PostDirectory } from "../../src/api/post-directory";
import { connectToCluster, PostSession } from "../../src/api/post-session";
import type { PostStatus } from "../../src/api/types";
import { createStatus, provideSessionStorage } from "../support/statuses";

const STEP_MILLIS = 10;
const MERLIN_URL = "http://merlin.invalid";

provideSessionStorage();

/** A session at Merlin, with a simulated clock and a `fetch` that sends nothing. */
class SimulatedSession {
  timeMillis = 0;
  getLatencyMillis: (postName: string) => number;
  readonly statusChanges: Record<string, Partial<PostStatus>> = {};
  readonly contactedPosts = new Set<string>();
  readonly session: PostSession;

  constructor(
    private readonly context: TestContext,
    latencyMillis = STEP_MILLIS,
  ) {
    this.getLatencyMillis = () => latencyMillis;
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    context.mock.method(performance, "now", () => this.timeMillis);
    context.mock.method(globalThis, "fetch", async (url: URL) => {
      const [post] = url.hostname.split(".");
      this.contactedPosts.add(post);
      await new Promise((resolve) => setTimeout(resolve, this.getLatencyMillis(post)));
      return Response.json(createStatus({ post, ...this.statusChanges[post] }));
    });
    this.session = new PostSession(
      {
        client: new PostClient(MERLIN_URL, "token"),
        status: createStatus(),
        latencyMillis,
        requestedAtMillis: 0,
      },
      new PostDirectory(MERLIN_URL),
      {
        onStatus: () => undefined,
        onMoved: () => undefined,
        onUnauthorized: (detail) => assert.fail(detail),
      },
    );
    this.session.startPolling();
  }

  pausePosts(...postNames: string[]): void {
    this.getLatencyMillis = (post) => (postNames.includes(post) ? 1e9 : STEP_MILLIS);
  }

  /** Returns the posts that the session used during the time. */
  async advanceTime(millis: number): Promise<string[]> {
    const usedPosts = new Set([this.session.status.post]);
    for (let elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += STEP_MILLIS) {
      this.timeMillis += STEP_MILLIS;
      this.context.mock.timers.tick(STEP_MILLIS);
      await new Promise(setImmediate);
      usedPosts.add(this.session.status.post);
    }
    return [...usedPosts];
  }
}

for (const pauseMillis of [1000, 1020, 1300, 1540]) {
  test(`the session leaves a post within 2 s of its pause at ${pauseMillis} ms`, async (context) => {
    const simulation = new SimulatedSession(context);
    await simulation.advanceTime(pauseMillis);
    simulation.statusChanges.kestrel = { state: "cut_off" };
    simulation.pausePosts("merlin");
    assert.deepEqual(await simulation.advanceTime(2000), ["merlin", "osprey"]);
  });
}

test("the session stays at a distant post although the others answer sooner", async (context) => {
  const simulation = new SimulatedSession(context, 1500);
  simulation.getLatencyMillis = (post) =>
    post === "merlin" ? 1200 + (simulation.timeMillis % 1300) : STEP_MILLIS;
  assert.deepEqual(await simulation.advanceTime(60_000), ["merlin"]);
  assert.deepEqual([...simulation.contactedPosts], ["merlin"]);
});

test("the session stays when its own link stalls or becomes slow", async (context) => {
  const simulation = new SimulatedSession(context);
  simulation.getLatencyMillis = (post) =>
    Math.max(0, 4000 - simulation.timeMillis) + (post === "merlin" ? 200 : STEP_MILLIS);
  assert.deepEqual(await simulation.advanceTime(30_000), ["merlin"]);
  simulation.getLatencyMillis = () => 4000;
  assert.deepEqual(await simulation.advanceTime(30_000), ["merlin"]);
});

test("the session stays while its own stream delays the post's answers", async (context) => {
  const simulation = new SimulatedSession(context);
  simulation.session.isStreamTransferring = true;
  simulation.getLatencyMillis = (post) => (post === "merlin" ? 2500 : STEP_MILLIS);
  assert.deepEqual(await simulation.advanceTime(10_000), ["merlin"]);
});

test("a revoked post gets no request, even after a reload at a post that does not know it", async (context) => {
  const simulation = new SimulatedSession(context);
  simulation.statusChanges.merlin = {
    revoked_posts: [{ name: "kestrel", url: "http://kestrel.invalid" }],
  };
  await simulation.advanceTime(2000);
  simulation.pausePosts("merlin");
  assert.deepEqual(await simulation.advanceTime(3000), ["merlin", "osprey"]);
  simulation.pausePosts("merlin", "osprey");
  void connectToCluster(new PostDirectory(MERLIN_URL), "token");
  assert.deepEqual(await simulation.advanceTime(5000), ["osprey"]);
  assert.deepEqual([...simulation.contactedPosts], ["merlin", "osprey"]);
});

test("the session leaves a post that reports its own revocation", async (context) => {
  const simulation = new SimulatedSession(context);
  simulation.statusChanges.merlin = { revoked_posts: [{ name: "merlin", url: MERLIN_URL }] };
  assert.deepEqual(await simulation.advanceTime(3000), ["merlin", "kestrel"]);
});
