// Decides which banners the operator sees. No DOM access.

import type { PostSession } from "../api/post-session";
import {
  LAG_LIMIT_MILLIS,
  type Alarm,
  type OutboxEntry,
  type PostStatus,
  type ShardEntry,
} from "../api/types";
import type { Scene, Subset } from "../picture/messages";
import type { LostPost } from "./cluster-log";
import { isOnBackupBearer } from "./cluster-text";
import {
  capitalizeText,
  formatCount,
  formatLag,
  formatName,
  formatPostNames,
  formatRate,
} from "./format";
import { getAlertCondition, getContactCondition, getOutboxCondition } from "./track-conditions";

/** A status comes once a second, so an older one means that the stream is silent or delayed. */
const STATUS_AGE_LIMIT_MILLIS = 3000;
/** Alarms that have a banner of their own. */
const DEDICATED_ALARMS = ["recovering", "cut_off", "lagging"];
const CRITICAL_ALARMS = ["pair_unreachable", "history_mismatch"];
/** The alarm of a post's state names the command that the post waits for. */
const REQUIRED_COMMAND = /(?<=`)admin [^`]+/;
const HISTORY_BANNER_MILLIS = 5 * 60_000;

export type BannerAction = "show_cluster" | "show_outbox" | "acknowledge" | Subset;

export interface Condition {
  key: string;
  severity: "alert" | "critical" | "warning" | "exercise" | "notice";
  title: string;
  detail: string;
  /** When the condition began, if that was before the console first saw it. */
  sinceMillis?: number;
  action?: BannerAction;
  /** The track that the action selects. */
  trackId?: string;
}

export interface ConditionInputs {
  timeMillis: number;
  session: Pick<PostSession, "status" | "isAnswering" | "isRevoked">;
  lostPosts: LostPost[];
  outboxEntries: OutboxEntry[];
  hasBaseMapFailed: boolean;
  isMapContextLost: boolean;
  scene: Scene;
}

export function getOwnerlessShards(status: PostStatus): ShardEntry[] {
  return status.shards.filter((shard) => shard.owner !== null && !shard.owner_alive);
}

/** Returns every banner, most urgent first. */
export function getConditions(inputs: ConditionInputs): Condition[] {
  const { session, scene, lostPosts, hasBaseMapFailed } = inputs;
  const { status, isAnswering } = session;
  const detail = "Parts of the base map did not load. The tracks are not affected.";
  return [
    getAlertCondition(scene.realAlerts, false),
    getMapCondition(inputs),
    getPostCondition(inputs),
    getHistoryCondition(inputs),
    getContactCondition(scene, status),
    getOutboxCondition(inputs.outboxEntries, status),
    ...(isAnswering
      ? [
          getOwnerlessCondition(scene, status),
          getBearerCondition(status),
          getLostPostCondition(lostPosts, status),
          ...getAlarmConditions(status),
        ]
      : []),
    getAlertCondition(scene.exerciseAlerts, true),
    hasBaseMapFailed
      ? ({ key: "base_map", severity: "warning", title: "Base map", detail } as const)
      : null,
  ].filter((condition) => condition !== null);
}

export function getMapCondition({ isMapContextLost }: ConditionInputs): Condition | null {
  if (!isMapContextLost) return null;
  const detail =
    "The browser has lost its graphics context, so the map shows no tracks. The list is not affected. Reload the page if this lasts.";
  return { key: "map_failed", severity: "critical", title: "Map failed", detail };
}

/** Returns the one condition that limits the whole picture, or null while it is live. */
export function getPostCondition(inputs: ConditionInputs): Condition | null {
  const { timeMillis, scene } = inputs;
  const statusAgeMillis = timeMillis - (scene.health.status?.time ?? timeMillis);
  return getOutageCondition(inputs, statusAgeMillis) ?? getDelayCondition(inputs, statusAgeMillis);
}

function getHistoryCondition({ scene, timeMillis }: ConditionInputs): Condition | null {
  const sinceMillis = scene.health.historyChangeMillis;
  if (sinceMillis === undefined || timeMillis - sinceMillis > HISTORY_BANNER_MILLIS) return null;
  const detail =
    "The cluster was restored or started again, so the console has replaced its picture. Tracks can be older or missing, and recent decisions can be undone.";
  return { key: "new_history", severity: "warning", title: "New picture", detail, sinceMillis };
}

function getOutageCondition(
  { session: { status, isAnswering, isRevoked }, scene: { health } }: ConditionInputs,
  statusAgeMillis: number,
): Condition | null {
  const post = capitalizeText(status.post);
  if (isRevoked) {
    const detail = `${post} is no longer a member of the cluster. Trying the other posts.`;
    return { key: "revoked", severity: "critical", title: "Revoked", detail };
  }
  if (!isAnswering && (health.phase === "closed" || statusAgeMillis > STATUS_AGE_LIMIT_MILLIS)) {
    const detail = `${post} does not answer. This is the last picture, and it is ageing. Trying the other posts.`;
    return {
      key: "no_contact",
      severity: "critical",
      title: "No contact",
      detail,
      sinceMillis: status.time,
    };
  }
  const command = status.alarms
    .filter(({ alarm }) => alarm === status.state)
    .flatMap(({ detail }) => REQUIRED_COMMAND.exec(detail) ?? [])
    .at(0);
  if (command) {
    const detail = `${post} cannot join a cluster, so this picture is not live. Tell the administrator, who may need to run “trackpicture ${command}”.`;
    return {
      key: "awaiting_command",
      severity: "critical",
      title: "Waiting",
      detail,
      sinceMillis: status.state_since,
    };
  }
  if (status.state === "recovering") {
    const isStored = health.phase === "unconfirmed";
    const detail = `${post} is catching up after a start. ${isStored ? "This is its stored picture: unconfirmed, and possibly out of date." : "This picture is not live."}`;
    return {
      key: "recovering",
      severity: "critical",
      title: "Recovering",
      detail,
      sinceMillis: status.state_since,
    };
  }
  if (status.state === "cut_off") {
    const detail = `${post} has no contact with a quorum of the posts, or gets no updates from them. Its picture is ageing.`;
    return {
      key: "cut_off",
      severity: "critical",
      title: "Cut off",
      detail,
      sinceMillis: status.state_since,
      action: "show_cluster",
    };
  }
  return null;
}

function getDelayCondition(
  { session: { status }, scene: { health } }: ConditionInputs,
  statusAgeMillis: number,
): Condition | null {
  const post = capitalizeText(status.post);
  if (health.phase !== "live") {
    const detail = `Loading the picture from ${post}. ${health.hasFailed ? "Its last stream could not be read." : ""}`;
    return { key: "loading", severity: "warning", title: "Loading", detail };
  }
  if (statusAgeMillis > STATUS_AGE_LIMIT_MILLIS) {
    const detail = `The stream from ${post} is ${formatLag(statusAgeMillis)} behind.`;
    return { key: "lagging", severity: "warning", title: "Lagging", detail };
  }
  if (status.lag_ms > LAG_LIMIT_MILLIS) {
    const detail = `${post}'s picture is ${formatLag(status.lag_ms)} behind; watched tracks ${formatLag(status.watched_lag_ms)}.`;
    return {
      key: "lagging",
      severity: "warning",
      title: "Lagging",
      detail,
      action: "show_cluster",
    };
  }
  if (status.unreachable_shards.length > 0) {
    return {
      key: "partly_current",
      severity: "warning",
      title: "Partly current",
      detail: `${post} reaches neither the owner nor a standby of some tracks. Those can be old or missing.`,
      sinceMillis: findGroupLossMillis(status),
      action: "show_cluster",
    };
  }
  return null;
}

/** Returns when the first of the `groups` of posts was wholly lost, if the post has observed that. */
function findLossMillis(status: PostStatus, groups: (string | null)[][]): number | undefined {
  const getLostAt = (name: string | null) =>
    status.posts.find((post) => post.name === name)?.lost_at ?? NaN;
  const lossMillis = Math.min(...groups.map((names) => Math.max(...names.map(getLostAt))));
  return Number.isFinite(lossMillis) ? lossMillis : undefined;
}

function findGroupLossMillis(status: PostStatus): number | undefined {
  const shards = getOwnerlessShards(status).filter((shard) => !shard.standby_alive);
  return findLossMillis(
    status,
    shards.map(({ owner, standbys }) => [owner, ...standbys]),
  );
}

function getOwnerlessCondition(scene: Scene, status: PostStatus): Condition | null {
  const shards = getOwnerlessShards(status).filter((shard) => shard.track_count > 0);
  if (shards.length === 0) return null;
  const trackCount = shards.reduce((sum, shard) => sum + shard.track_count, 0);
  const owners = formatPostNames([...new Set(shards.map((shard) => shard.owner ?? ""))].sort());
  const ellipsis = scene.ownerlessCount > scene.ownerlessSampleIds.length ? ", …" : "";
  const sample =
    scene.ownerlessCount > 0 ? `: ${scene.ownerlessSampleIds.join(", ")}${ellipsis}` : ".";
  return {
    key: "ownerless",
    severity: "critical",
    title: "No reachable owner",
    detail: `No updates for ${formatCount(trackCount, "track")} owned by ${owners}${sample}`,
    sinceMillis: findLossMillis(
      status,
      shards.map(({ owner }) => [owner]),
    ),
    action: "ownerless",
  };
}

function getBearerCondition(status: PostStatus): Condition | null {
  const self = status.posts.find((post) => post.self);
  // Without contact, every bearer is down, which another banner says.
  if (!self || status.state !== "connected") return null;
  const post = capitalizeText(status.post);
  if (isOnBackupBearer(self)) {
    const detail = `${post} uses its bearer “${self.bearer}”, at ${formatRate(self.link_kbps)}. Updates can be slower.`;
    return {
      key: "backup_bearer",
      severity: "warning",
      title: "Backup link",
      detail,
      action: "show_cluster",
    };
  }
  const downNames = self.bearers
    .slice(1)
    .filter(({ up }) => up === false)
    .map(({ name }) => `“${name}”`);
  if (downNames.length === 0) return null;
  const detail = `${post} hears no post on its bearer ${downNames.join(" or ")}. The picture is not affected.`;
  return { key: "backup_down", severity: "warning", title: "Backup link down", detail };
}

function getLostPostCondition(lostPosts: LostPost[], status: PostStatus): Condition | null {
  const posts = lostPosts.filter((post) => !post.isAcknowledged);
  if (posts.length === 0 || status.state !== "connected") return null;
  const descriptions = posts.map(({ name, successors }) => {
    const tracks = status.shards.some(({ owner }) => owner === name)
      ? "some of its tracks"
      : "its tracks";
    const takeover =
      successors.length > 0 ? ` ${formatPostNames(successors)} took over ${tracks}.` : "";
    return `${capitalizeText(name)} is unreachable.${takeover}`;
  });
  return {
    key: "post_lost",
    severity: "warning",
    title: posts.length === 1 ? "Post lost" : `${posts.length} posts lost`,
    detail: descriptions.join(" "),
    sinceMillis: Math.min(...posts.map((post) => post.sinceMillis)),
    action: "acknowledge",
  };
}

function getAlarmConditions(status: PostStatus): Condition[] {
  // At a cut-off post every remote pair is unreachable, which its banner already says.
  const alarms = status.alarms.filter(
    ({ alarm }) =>
      !DEDICATED_ALARMS.includes(alarm) &&
      (alarm !== "pair_unreachable" || status.state === "connected"),
  );
  return [...new Set(alarms.map(({ alarm }) => alarm))].map((name) => ({
    key: name,
    severity: CRITICAL_ALARMS.includes(name) ? "critical" : "warning",
    sinceMillis: name === "pair_unreachable" ? findGroupLossMillis(status) : undefined,
    ...describeAlarms(
      name,
      alarms.filter(({ alarm }) => alarm === name),
      status,
    ),
  }));
}

/** Replaces the texts that the post writes for an administrator, in terms of shards. */
function describeAlarms(
  name: string,
  alarms: Alarm[],
  status: PostStatus,
): Pick<Condition, "title" | "detail"> {
  if (name === "pair_unreachable") {
    const posts = formatPostNames([...new Set(alarms.flatMap((alarm) => alarm.posts))]);
    const trackCount = alarms.reduce((sum, alarm) => sum + alarm.track_count, 0);
    return {
      title: "No takeover",
      detail: `No post can take over ${formatCount(trackCount, "track")} from ${posts}. Tell the administrator.`,
    };
  }
  if (name === "history_mismatch") {
    return {
      title: "Different pictures",
      detail: `${capitalizeText(status.post)} and some other posts belong to different histories of the cluster, and share no tracks. Tell the administrator.`,
    };
  }
  if (name === "shards_withheld") {
    return {
      title: "Incomplete picture",
      detail: `Some tracks are missing: ${capitalizeText(status.post)} has not reached their owners since it started.`,
    };
  }
  return {
    title: capitalizeText(formatName(name)),
    detail: alarms.map((alarm) => `${capitalizeText(alarm.detail)}.`).join(" "),
  };
}
