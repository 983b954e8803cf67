import { StoredValue } from "../api/stored-value";
import type { PostStatus, ShardEntry } from "../api/types";

const MAX_EVENT_COUNT = 100;
/** Shards that move between the same posts within this time are one event. */
const GROUPING_MILLIS = 5000;
const OWNER_CHANGE_REASONS = ["takeover", "disk_recovery", "forced_recovery"];

export interface OwnershipEvent {
  type: "ownership";
  timeMillis: number;
  reason: string;
  /** Null if the change happened before the console opened and before its post started. */
  previousOwner: string | null;
  owner: string;
  trackCount: number;
}

export type ClusterEvent =
  | OwnershipEvent
  | { type: "lost" | "returned" | "cut_off" | "reconnected"; timeMillis: number; post: string };

export interface LostPost {
  name: string;
  sinceMillis: number;
  isAcknowledged: boolean;
  /** The posts that have taken over its tracks. */
  successors: string[];
}

interface LogState {
  /** Newest first. */
  events: ClusterEvent[];
  grantByShard: Partial<Record<number, { epoch: number; owner: string }>>;
  lostPosts: LostPost[];
  cutOffPost: string | null;
  historyId?: string;
  /** The credential of the officer who has acknowledged the lost posts. */
  credential?: string;
}

/** Derives the cluster's history from successive statuses, and keeps it across a reload. */
export class ClusterLog {
  private readonly storedState = new StoredValue<LogState>("cluster-log");
  readonly state: LogState = this.storedState.readValue() ?? {
    events: [],
    grantByShard: {},
    lostPosts: [],
    cutOffPost: null,
  };

  constructor(credential: string) {
    if (this.state.credential === credential) return;
    this.state.credential = credential;
    this.setLostPostsAcknowledged(false);
  }

  addStatus(status: PostStatus): void {
    const { state } = this;
    // The epochs of another history say nothing about those of this one.
    if (status.history_id && status.history_id !== state.historyId) {
      if (state.historyId) state.grantByShard = {};
      state.historyId = status.history_id;
    }
    this.addOwnState(status);
    for (const shard of status.shards) this.addShard(shard);
    // A post without a quorum cannot tell a lost post from its own lost link.
    if (status.state === "connected") this.addReachability(status);
    state.events = state.events
      .sort((first, second) => second.timeMillis - first.timeMillis)
      .slice(0, MAX_EVENT_COUNT);
    this.storedState.writeValue(state);
  }

  setLostPostsAcknowledged(isAcknowledged: boolean): void {
    for (const post of this.state.lostPosts) post.isAcknowledged = isAcknowledged;
    this.storedState.writeValue(this.state);
  }

  private addOwnState({ post, state: postState, state_since: timeMillis }: PostStatus): void {
    const { state } = this;
    if (postState === "cut_off" && state.cutOffPost !== post) {
      state.events.unshift({ type: "cut_off", timeMillis, post });
      state.cutOffPost = post;
    } else if (postState === "connected" && state.cutOffPost !== null) {
      if (state.cutOffPost === post)
        state.events.unshift({ type: "reconnected", timeMillis, post });
      state.cutOffPost = null;
    }
  }

  private addReachability(status: PostStatus): void {
    const { state } = this;
    state.lostPosts = status.posts.flatMap(({ name, reachable, self, lost_at: lostAt }) => {
      const timeMillis = lostAt ?? status.time;
      const known = state.lostPosts.find((post) => post.name === name);
      const isLost = !reachable && !self;
      if (isLost !== (known !== undefined))
        state.events.unshift({ type: isLost ? "lost" : "returned", timeMillis, post: name });
      if (!isLost) return [];
      const post = known ?? { name, sinceMillis: timeMillis, isAcknowledged: false };
      return { ...post, successors: this.findSuccessors(name, post.sinceMillis, status) };
    });
  }

  private findSuccessors(postName: string, sinceMillis: number, status: PostStatus): string[] {
    const observedOwners = this.state.events.flatMap((event) =>
      event.type === "ownership" &&
      event.previousOwner === postName &&
      event.timeMillis > sinceMillis - GROUPING_MILLIS
        ? event.owner
        : [],
    );
    const homeOwners = status.shards.flatMap(({ home, owner }) =>
      home === postName ? (owner ?? []) : [],
    );
    return [...new Set([...observedOwners, ...homeOwners])]
      .filter((owner) => owner !== postName)
      .sort();
  }

  private addShard(shard: ShardEntry): void {
    const { events, grantByShard } = this.state;
    const { epoch, owner, owner_change: change, track_count: trackCount } = shard;
    const reason = change?.reason ?? shard.reason;
    const timeMillis = change?.time ?? shard.granted_at;
    const previous = grantByShard[shard.shard];
    if (!owner || !reason || (previous && epoch <= previous.epoch)) return;
    grantByShard[shard.shard] = { epoch, owner };
    if (previous ? previous.owner === owner : !change && !OWNER_CHANGE_REASONS.includes(reason))
      return;
    const previousOwner = change?.previous_owner ?? previous?.owner ?? null;
    const event = events
      .filter((other) => other.type === "ownership")
      .find(
        (other) =>
          other.reason === reason &&
          other.owner === owner &&
          other.previousOwner === previousOwner &&
          Math.abs(other.timeMillis - timeMillis) < GROUPING_MILLIS,
      );
    if (event) event.trackCount += trackCount;
    else
      events.unshift({ type: "ownership", timeMillis, reason, previousOwner, owner, trackCount });
  }
}
