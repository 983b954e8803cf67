// Describes posts, cluster events, federates and feeds. No DOM access.

import {
  LAG_LIMIT_MILLIS,
  type FederateEntry,
  type FeedEntry,
  type PostEntry,
  type PostStatus,
} from "../api/types";
import type { ClusterEvent } from "./cluster-log";
import {
  capitalizeText,
  formatCount,
  formatInteger,
  formatLag,
  formatName,
  formatRate,
  formatTime,
} from "./format";

const EVENT_TEXTS = {
  lost: "lost",
  returned: "is back",
  cut_off: "cut off",
  reconnected: "reconnected",
};

export type ListEntry = [heading: string, detail: string];

/** Only `up` means healthy. While the console's post does not answer, `status` is out of date. */
export function describePostState(
  post: PostEntry,
  status: PostStatus,
  isAnswering: boolean,
): string {
  if (!isAnswering) return post.self ? "no answer" : "unknown";
  if (post.self && status.state !== "connected") return formatName(status.state);
  if (!post.self && !post.reachable) return "unreachable";
  if (!post.ready) return "recovering";
  if ((post.self ? status.lag_ms : post.lag_ms) > LAG_LIMIT_MILLIS) return "lagging";
  if (post.draining) return "draining";
  // A post on the minority side of a partition does not know whether its peer has a quorum.
  return status.state === "connected" ? "up" : "in contact";
}

export function isOnBackupBearer({ bearer, bearers }: PostEntry): boolean {
  return bearers.length > 1 && bearer !== bearers[0].name;
}

export function describeLink(post: PostEntry): string {
  const bearer = post.bearers.length > 1 ? `${post.bearer}: ` : "";
  return `${bearer}${post.link_class} · ${formatRate(post.link_kbps)}`;
}

export function describeEvent(event: ClusterEvent): ListEntry {
  const time = formatTime(event.timeMillis);
  if (event.type !== "ownership")
    return [`${capitalizeText(event.post)} ${EVENT_TEXTS[event.type]}`, time];
  // The grant that changed the owner can be followed by a new standby's before the next status.
  const reason =
    event.reason === "standby_replacement" ? "change of owner" : formatName(event.reason);
  const source = event.previousOwner ? `${capitalizeText(event.previousOwner)} →` : "by";
  return [
    `${capitalizeText(reason)} ${source} ${capitalizeText(event.owner)}`,
    // Without a previous owner, the time is when the post learned of the grant, as after its start.
    `${time}${event.previousOwner ? "" : " or earlier"} · ${formatCount(event.trackCount, "track")}`,
  ];
}

export function describeFederate(federate: FederateEntry): ListEntry {
  const name = capitalizeText(federate.name);
  const lag = formatLag(federate.lag_ms);
  if (federate.gateway === null) return [`${name} LOST`, `${lag} behind`];
  const refusedCount = federate.refused_track_count;
  return [
    `${name} through ${capitalizeText(federate.gateway)}`,
    `${formatCount(federate.track_count, "track")} · ${lag} behind${refusedCount > 0 ? ` · ${formatInteger(refusedCount)} refused` : ""}`,
  ];
}

export function describeFeed(feed: FeedEntry): ListEntry {
  const refusals = Object.entries(feed.refused).map(
    ([reason, count]) => ` · ${formatInteger(count)} refused: ${formatName(reason)}`,
  );
  return [
    `${feed.name} (${feed.protocol.toUpperCase()}) ${feed.connected ? "connected" : "DISCONNECTED"}`,
    `${formatInteger(feed.counters.received ?? 0)} received · ${formatInteger(feed.counters.saved ?? 0)} saved${refusals.join("")}`,
  ];
}
