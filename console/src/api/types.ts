// The parts of docs/api.md that the console reads.

/** Indexes are the codes of the binary stream. */
export const DOMAINS = ["unknown", "air", "land", "sea"] as const;
export const AFFILIATIONS = [
  "unknown",
  "friend",
  "hostile",
  "neutral",
  "suspect",
  "assumed_friend",
] as const;
/** By affiliation code: the code that it shares its frame and its filter with. */
export const BASE_AFFILIATIONS = [0, 1, 2, 3, 2, 1];
const HOSTILE = AFFILIATIONS.indexOf("hostile");
export type Domain = (typeof DOMAINS)[number];
export type Affiliation = (typeof AFFILIATIONS)[number];
export type PostState = "recovering" | "connected" | "cut_off";

export function isHostileOrSuspect(affiliation: number): boolean {
  return BASE_AFFILIATIONS[affiliation] === HOSTILE;
}

/** The promised bound on the delay from saving an update to showing it. */
export const LAG_LIMIT_MILLIS = 2000;

export interface Alarm {
  alarm: string;
  detail: string;
  posts: string[];
  track_count: number;
}

/** Optional members of a track that describe its observation. */
export interface TrackQuality {
  accuracy_m?: number;
  alt_accuracy_m?: number;
  speed_accuracy_mps?: number;
  course_accuracy_deg?: number;
  valid_s?: number;
  alt_reference?: "pressure";
}

/** Most severe first. */
export const ALERT_KINDS = ["emergency", "evacuation", "breach"] as const;

export interface Alert {
  kind: (typeof ALERT_KINDS)[number];
  alerted_at?: number;
  cot_type?: string;
  source?: string;
  /** Nothing can tell whether a cancellation came before or after the alert. */
  order_uncertain?: true;
  /** Of a local contact: the saved track lacks the alert. */
  unsaved?: true;
  /** Set by the console: the post that had the unsaved alert when the console lost its stream. */
  retainedFrom?: string;
}

/** The optional values that a source can state about a track. */
interface TrackClaims {
  cot_type?: string;
  exercise?: boolean;
  marking?: string;
  squawk?: string;
  icao_address?: string;
}

export interface Conflict extends TrackClaims {
  source?: string;
  affiliation?: Affiliation;
  label?: string;
  domain?: Domain;
}

/** The other optional members of a track. */
export interface TrackDetails extends TrackClaims {
  amended_by?: string;
  amended_at?: number;
  /** The author of the operator's value that the last amendment did not change. */
  earlier_amendment?: { field: keyof Amendment; amended_by: string; amended_at: number };
  /** The values under an amendment. */
  reported_affiliation?: Affiliation;
  reported_label?: string;
  /** Most severe first. */
  alerts?: Alert[];
  withdrawn?: true;
  conflicts?: Conflict[];
  /** Who states the other side of each conflict, and the disputed values under an amendment. */
  claims?: Conflict[];
  /** The conflicts and claims that did not fit into the stream's record. */
  omitted_statement_count?: number;
  /** The position has only its time of receipt. */
  undated?: true;
  source?: string;
  /** The federate from which the position is. */
  origin?: string;
  unshared_by?: string;
  /** The aliases, whose reports and decisions apply to this track. */
  merged_ids?: string[];
  merge_uncertain?: true;
  dropped_at?: number;
  revived_at?: number;
  /** When the origin of an import last returned it to an earlier position. */
  stepped_back_at?: number;
}

export interface Track extends TrackQuality, TrackDetails {
  track_id: string;
  observed_at: number;
  lat: number;
  lon: number;
  alt_m?: number;
  speed_mps?: number;
  course_deg?: number;
  domain: Domain;
  affiliation: Affiliation;
  label?: string;
  amended?: (keyof Amendment)[];
}

/** What the post could not save of an id. */
export interface LocalContact extends Track {
  unsaved_since?: number;
  /** The post's picture has a live track with this id, whose identity the contact includes. */
  known?: true;
}

/** Two tracks that are likely one object. */
export interface Duplicate {
  track_id: string;
  with: string;
  distance_m: number;
}

export interface DuplicateList {
  /** Includes the pairs that `duplicates` omits. */
  count: number;
  duplicates: Duplicate[];
}

export interface SavedTrack extends Track {
  version: number;
}

/** A track from a post's history. */
export interface RecordedTrack extends SavedTrack {
  epoch: number;
  owner: string;
  unconfirmed?: true;
  dropped?: true;
  /** The post did not record the time before this version. */
  after_gap?: true;
}

export interface StreamStatus {
  type: "status";
  time: number;
  state: PostState;
  lag_ms: number;
  withheld_shards: number[];
  unreachable_shards: number[];
  backlog: number;
  history_id?: string | null;
}

export type StreamMessage =
  | StreamStatus
  | { type: "synced"; unconfirmed?: boolean }
  | ({ type: "local" } & LocalContact)
  | { type: "local_end"; track_id: string }
  | { type: "local_synced" }
  | { type: "merge"; track_id: string; merged_into: string }
  | { type: "error"; detail: string };

export interface PostAddress {
  name: string;
  url: string | null;
}

export interface PostEntry extends PostAddress {
  self: boolean;
  reachable: boolean;
  lost_at: number | null;
  ready: boolean;
  draining: boolean;
  build: string | null;
  link_class: string;
  link_kbps: number;
  /** The bearer in use. */
  bearer: string;
  /** In order of preference. Only the post itself has `up`. */
  bearers: { name: string; link_kbps: number; up?: boolean }[];
  relay: string | null;
  round_trip_ms: number;
  lag_ms: number;
  owned_track_count: number;
  owned_shard_count: number;
  standby_shard_count: number;
}

export interface ShardEntry {
  shard: number;
  epoch: number;
  home: string | null;
  owner: string | null;
  standbys: string[];
  track_count: number;
  reason: string | null;
  granted_at: number;
  owner_change?: { previous_owner: string; reason: string; time: number };
  owner_alive: boolean;
  standby_alive: boolean;
}

export interface FeedEntry {
  name: string;
  protocol: string;
  connected: boolean;
  counters: Partial<Record<string, number>>;
  refused: Record<string, number>;
}

export interface PostStatus {
  post: string;
  state: PostState;
  state_since: number;
  /** Changes with each restart. A post before 0.5.0 omits it. */
  process_started_at?: number;
  /** Null until the post has joined a cluster. */
  history_id: string | null;
  time: number;
  track_count: number;
  lag_ms: number;
  watched_lag_ms: number;
  unreachable_shards: number[];
  stale_after_ms: Record<Domain, number>;
  expiry_ms: number;
  local_contact_count: number;
  outbox_count: number;
  outbox_refused_count: number;
  base_map_url: string | null;
  demo: boolean;
  credential: string;
  role: string;
  posts: PostEntry[];
  revoked_posts: PostAddress[];
  shards: ShardEntry[];
  alarms: Alarm[];
  feeds: FeedEntry[];
  federates: FederateEntry[];
}

export interface FederateEntry {
  name: string;
  /** The post that imports its tracks, or null if it is lost. */
  gateway: string | null;
  lag_ms: number;
  track_count: number;
  refused_track_count: number;
}

/** An omitted field is unchanged; null clears the operator's value. */
export interface Amendment {
  affiliation?: Affiliation | null;
  label?: string | null;
}

/** A position that an operator enters. An omitted domain, affiliation or label is unchanged. */
export interface ManualReport {
  lat: number;
  lon: number;
  valid_s: number;
  observed_at?: number;
  domain?: Domain;
  affiliation?: Affiliation;
  label?: string;
  exercise?: boolean;
  marking?: string;
}

export type UpdateResult = { decided_at?: number } & (
  | {
      status: "saved" | "superseded";
      version: number;
      /** Set by the console: the amended fields that another decision holds, or null if unknown. */
      overriddenFields?: (keyof Amendment)[] | null;
    }
  | { status: "refused"; reason: string; detail: string }
  | { status: "unknown" }
  /** A drop has removed only what was unsaved, and the post submits it later. */
  | { status: "local" }
  /** Set by the console: the report was refused for `reason`, and is in the outbox of `post`. */
  | { status: "queued"; reason: string; post: string }
);

/** A manual report that a post submits once it can. */
export type OutboxEntry = ManualReport & {
  track_id: string;
  entered_by: string;
  decided_at: number;
  observed_at: number;
  cot_type?: string;
} & (
    | { status: "waiting" | "unknown" | "cancelled" }
    | { status: "saved" | "superseded"; version: number }
    | { status: "refused"; reason: string; detail: string }
  );

export interface DemoStatus {
  post: string;
  silenced: boolean;
}
