// The contract between the page and the worker. The page has at most one scene request
// outstanding, so a slow page skips scenes and no queue grows.

import type { Alert, StreamStatus, TrackDetails, TrackQuality } from "../api/types";
import type { Point, Viewport } from "../map/viewport";
import type { Observation } from "./stream-decoder";
import type { TrackFilter } from "./track-filter";

export interface StreamSource {
  url: string;
  token: string;
  post: string;
}

export interface StreamHealth {
  phase: "closed" | "loading" | "unconfirmed" | "live";
  /** The last status of any stream. */
  status: StreamStatus | null;
  /** Whether the console closed the last stream because of its content, until the next `synced`. */
  hasFailed: boolean;
  /** Whether the stream is sending the tracks of a new connection or filter. */
  isTransferring: boolean;
  /** When the picture was last discarded because its history had changed. */
  historyChangeMillis?: number;
  recordCount: number;
  decodeMillis: number;
}

export const SORT_KEYS = ["type", "name", "altitude", "speed", "age"] as const;
export type SortKey = (typeof SORT_KEYS)[number];

/** The groups of tracks that a banner can restrict the list to. */
export const SUBSETS = ["ownerless", "local", "alerts"] as const;
export type Subset = (typeof SUBSETS)[number];

export interface ListQuery {
  search: string;
  sortKey: SortKey;
  descending: boolean;
  subset: Subset | null;
}

export interface SceneRequest {
  timeMillis: number;
  /** By domain code. */
  staleAfterMillis: number[];
  /** Shards whose owner is unreachable. */
  ownerlessShards: number[];
  viewport: Viewport;
  filter: TrackFilter;
  query: ListQuery;
  firstRowIndex: number;
  rowCount: number;
  /** While true, no row of the list changes its index, unless an alert is raised. */
  isOrderHeld: boolean;
  /** The ids that panels describe, besides the selected one. */
  watchedIds: string[];
  selectedId: string | null;
}

export interface TrackView extends Observation {
  id: string;
  label: string;
  owner: string;
  version: number;
  epoch: number;
  shard: number;
  domain: number;
  /** An index of `DIMENSIONS`. */
  dimension: number;
  affiliation: number;
  flags: number;
  details: TrackDetails;
  quality: TrackQuality;
  ageMillis: number;
  ageClass: number;
  staleAfterMillis: number;
  symbolCell: number;
  ownerless: boolean;
  /** Whether the view has unsaved values, and whether the id has a saved track. Both can hold. */
  isLocal: boolean;
  isSaved: boolean;
  /** The post that the local contact came from, if the console has lost that post's stream. */
  retainedFrom: string | null;
  /** The saved position that a local contact hides. */
  savedObservation: Observation | null;
  isActiveAlert: boolean;
  /** False for a row whose track has left the filtered picture since the list was sorted. */
  isIncluded: boolean;
  position: Point;
}

export const SYMBOL_FLOAT_COUNT = 3;
export const LEADER_VERTEX_FLOAT_COUNT = 5;

/** Drawing data, in pixels from the centre of `viewport`. */
export interface MapGeometry {
  viewport: Viewport;
  symbolPixels: number;
  /** Per symbol: x, y and atlas cell. */
  symbols: Float32Array<ArrayBuffer>;
  /** Per symbol: its slot in the worker's table. */
  slots: Uint32Array<ArrayBuffer>;
  /** Per line end: x, y, then x and y of an offset that does not scale, then the colour's index. */
  leaders: Float32Array<ArrayBuffer>;
  labels: MapLabel[];
  /** World coordinates of the real alerts in view that `Scene.alerts` omits. */
  untaggedAlertPositions: Point[];
}

export interface MapLabel {
  slot: number;
  position: Point;
  /** The label's left edge, in pixels from `position`. */
  offsetPixels: number;
  widthPixels: number;
  text: string;
  ageText: string;
  ageClass: number;
}

/** Why the selected track is not shown. */
export type Absence =
  /** `removed` is a drop that can still turn out to be a merge. */
  | { cause: "filtered" | "missing" | "removed" }
  | { cause: "merged"; primaryId: string }
  | { cause: "dropped" | "expired" | "unshared"; timeMillis: number; wasAlert: boolean };

export interface ListPage {
  /** Includes the rows of tracks that have left since the list was sorted. */
  rowCount: number;
  /** Tracks that the query selects. The list also has every alert. */
  matchCount: number;
  /** Whether the search text can be the whole id or label of a track that the list lacks. */
  canHideExactMatch: boolean;
  /** Tracks that were appended, unsorted, while the order was held. */
  appendedCount: number;
  /** -1 if the selected track has no row, or the rows are still arriving. */
  selectedRowIndex: number;
  firstRowIndex: number;
  rows: TrackView[];
}

export interface AlertSummary {
  /** A track can have several. */
  alertCount: number;
  newestTracks: TrackView[];
  sinceMillis: number;
}

export interface ContactSummary {
  count: number;
  hostileCount: number;
  retainedCount: number;
  retainedPosts: string[];
  /** Omits those that are marked as uncertain. */
  retainedAlerts: RetainedAlert[];
  /** Infinity if no contact states since when it is unsaved. */
  sinceMillis: number;
}

/** An unsaved alert that the console has kept from `post`. */
export interface RetainedAlert {
  trackId: string;
  kind: Alert["kind"];
  post: string;
}

/** A reported position, in world coordinates. */
export interface TrailPoint extends Point {
  observedAt: number;
  /** Whether positions are missing between the previous point and this one. */
  followsGap?: boolean;
}

export interface PlaybackRequest {
  url: string;
  token: string;
  timeMillis: number;
}

export interface PlaybackState {
  /** The time of the scene's tracks, also while another time is loading. */
  timeMillis: number;
  phase: "loading" | "shown" | "unrecorded" | "failed";
  detail: string;
  /** Whether the post was cut off at that time. */
  wasCutOff?: boolean;
}

export interface Scene {
  /** Present if the tracks are from the past. The summaries for banners are always live. */
  playback?: PlaybackState;
  geometry: MapGeometry;
  /** Saved tracks that pass the filter, by age class. */
  countByAgeClass: number[];
  ownerlessCount: number;
  ownerlessSampleIds: string[];
  /** The tracks whose alerts have a tag on the map. */
  alerts: TrackView[];
  realAlerts: AlertSummary;
  exerciseAlerts: AlertSummary;
  contacts: ContactSummary;
  list: ListPage;
  selectedId: string | null;
  /** Null if `selectedId` is not in the filtered picture. */
  selected: { track: TrackView; trail: TrailPoint[] } | null;
  absence: Absence | null;
  /** By each of `watchedIds`: the last state of its track or primary, or null if there is none. */
  watchedTracks: Map<string, TrackView | null>;
  health: StreamHealth;
  buildMillis: number;
}

/**
 * A number is an offset from the selected row. `best` prefers an exact match of the search text,
 * and `certain` is the same unless the list can lack that match.
 */
export type RowTarget = number | "best" | "certain";

/** The worker sends one `answer` per query, in order. */
export type WorkerQuery =
  | { type: "pick"; slot: number; isPast: boolean }
  | { type: "extent"; request: SceneRequest }
  | { type: "row"; request: SceneRequest; target: RowTarget };

export interface WorkerAnswers {
  /** The id of the track. */
  pick: string | null;
  extent: [Point, Point] | null;
  row: { rowIndex: number; trackId: string } | null;
}

export type WorkerCommand =
  | { type: "connect"; source: StreamSource | null; filter: TrackFilter }
  | { type: "playback"; request: PlaybackRequest | null }
  | { type: "drop_retained"; trackId: string; timeMillis: number }
  | { type: "end_retained_alert"; alert: RetainedAlert; isCertain: boolean }
  | { type: "scene"; request: SceneRequest };

export type WorkerRequest = WorkerCommand | WorkerQuery;

export type WorkerResponse =
  { type: "scene"; scene: Scene } | { type: "answer"; value: WorkerAnswers[keyof WorkerAnswers] };
