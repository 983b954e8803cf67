import type { PostSession } from "../api/post-session";
import type { PostEntry } from "../api/types";
import type { ClusterEvent } from "./cluster-log";
import {
  describeEvent,
  describeFederate,
  describeFeed,
  describeLink,
  describePostState,
  isOnBackupBearer,
  type ListEntry,
} from "./cluster-text";
import { createElement, getElement, setChildCount, setText, setTextById } from "./dom";
import { capitalizeText, formatInteger, formatLag, formatTime } from "./format";

const POST_COLUMN_COUNT = 9;

type MoveHandler = (postName: string, url: string) => void;

/** Shows the cluster view: posts, recent events, federates and this post's feeds. */
export function showCluster(
  session: PostSession,
  events: ClusterEvent[],
  onMove: MoveHandler,
): void {
  const { status, isAnswering } = session;
  setTextById(
    "cluster-note",
    isAnswering ? "" : `No post has answered since ${formatTime(status.time)}.`,
  );
  setChildCount(getElement("post-rows", HTMLElement), status.posts.length, createPostRow).forEach(
    (row, index) => showPost(row, status.posts[index], session, onMove),
  );
  showEntries("takeovers", events.map(describeEvent));
  showEntries("federates", status.federates.map(describeFederate));
  getElement("federate-section", HTMLElement).hidden =
    status.federates.length === 0 || !isAnswering;
  showEntries("feeds", status.feeds.map(describeFeed));
  getElement("feed-section", HTMLElement).hidden = status.feeds.length === 0 || !isAnswering;
}

function showPost(
  row: HTMLElement,
  post: PostEntry,
  { status, isAnswering, directory }: PostSession,
  onMove: MoveHandler,
): void {
  const isHeard = isAnswering && (post.reachable || post.self);
  const state = describePostState(post, status, isAnswering);
  const texts = [
    capitalizeText(post.name),
    state,
    describeLink(post),
    capitalizeText(post.relay ?? "–"),
    isHeard && !post.self ? formatInteger(post.round_trip_ms, " ms") : "–",
    isHeard ? formatLag(post.self ? status.lag_ms : post.lag_ms) : "–",
    isAnswering ? formatInteger(post.owned_track_count) : "–",
    isAnswering ? `${post.owned_shard_count} / ${post.standby_shard_count}` : "–",
    post.build ?? "–",
  ];
  texts.forEach((text, index) => setText(row.children[index], text));
  row.dataset.post = post.name;
  row.dataset.state = state;
  row.classList.toggle("on-backup", isHeard && isOnBackupBearer(post));
  const url = directory.findUrl(post.name);
  const button = row.querySelector("button") as HTMLButtonElement;
  setText(
    button,
    post.self ? "This console" : directory.isRevoked(post.name) ? "Revoked" : "Move here",
  );
  button.disabled = post.self || !url;
  button.onclick = url ? () => onMove(post.name, url) : null;
}

function createPostRow(): HTMLElement {
  const cells = Array.from({ length: POST_COLUMN_COUNT }, () => createElement("td", ""));
  return createElement("tr", "", ...cells, createElement("td", "", createElement("button", "")));
}

function showEntries(listId: string, entries: ListEntry[]): void {
  const createEntry = () =>
    createElement("li", "", createElement("b", ""), createElement("span", ""));
  setChildCount(getElement(listId, HTMLElement), entries.length, createEntry).forEach(
    (item, index) => {
      entries[index].forEach((text, childIndex) => setText(item.children[childIndex], text));
    },
  );
}
