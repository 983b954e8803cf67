import { beforeEach } from "node:test";
import type { PostEntry, PostStatus, ShardEntry } from "../../src/api/types";

export const SHARD: ShardEntry = {
  shard: 0,
  epoch: 1,
  home: null,
  owner: "kestrel",
  standbys: ["osprey"],
  track_count: 1000,
  reason: "bootstrap",
  granted_at: 0,
  owner_alive: true,
  standby_alive: true,
};

export function createPost(name: string, change: Partial<PostEntry> = {}): PostEntry {
  return {
    name,
    self: false,
    url: `http://${name}.invalid`,
    reachable: true,
    lost_at: null,
    ready: true,
    draining: false,
    build: null,
    link_class: "satellite",
    link_kbps: 10_000,
    bearer: "primary",
    bearers: [{ name: "primary", link_kbps: 10_000 }],
    relay: null,
    round_trip_ms: 0,
    lag_ms: 0,
    owned_track_count: 0,
    owned_shard_count: 0,
    standby_shard_count: 0,
    ...change,
  };
}

/** Returns the status of a healthy post, by default Merlin, in a cluster of three. */
export function createStatus(change: Partial<PostStatus> = {}): PostStatus {
  const post = change.post ?? "merlin";
  return {
    post,
    state: "connected",
    state_since: 7,
    history_id: null,
    time: 0,
    track_count: 0,
    lag_ms: 0,
    watched_lag_ms: 0,
    unreachable_shards: [],
    stale_after_ms: { unknown: 1, air: 1, land: 1, sea: 1 },
    expiry_ms: 1_800_000,
    local_contact_count: 0,
    outbox_count: 0,
    outbox_refused_count: 0,
    base_map_url: null,
    demo: false,
    credential: "",
    role: "viewer",
    posts: ["kestrel", "osprey", "merlin"].map((name) => createPost(name, { self: name === post })),
    revoked_posts: [],
    shards: [],
    alarms: [],
    feeds: [],
    federates: [],
    ...change,
  };
}

/** Gives each test of the file an empty `sessionStorage` and `localStorage`, which Node.js 20 lacks. */
export function provideSessionStorage(): void {
  beforeEach(() => {
    for (const name of ["sessionStorage", "localStorage"] as const) {
      const values = new Map<string, string>();
      globalThis[name] = {
        getItem: (key: string) => values.get(key) ?? null,
        setItem: (key: string, value: string) => void values.set(key, value),
      } as unknown as Storage;
    }
  });
}
