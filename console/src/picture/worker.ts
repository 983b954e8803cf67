// The worker's entry point. It owns the stream and the picture; the page only draws scenes.

import { FilteredTracks } from "./filtered-tracks";
import type { SceneRequest, WorkerRequest, WorkerResponse } from "./messages";
import { PastPicture } from "./past-picture";
import { Picture } from "./picture";
import { buildScene } from "./scene";
import { isLoading, StreamConnection } from "./stream-connection";
import { TrackList } from "./track-list";
import type { TrackTable } from "./track-table";

const picture = new Picture();
const list = new TrackList();
const connection = new StreamConnection(picture);
let past: PastPicture | null = null;
/** The table of the last past scene, whose slots the page can hold after the playback. */
let pastTable: TrackTable | null = null;
let isLastScenePast = false;

function filterShownTracks(request: SceneRequest): FilteredTracks {
  return new FilteredTracks(past?.picture ?? picture, past?.adaptRequest(request) ?? request);
}

function sendResponse(response: WorkerResponse, transfer: Transferable[] = []): void {
  postMessage(response, { transfer });
}

onmessage = ({ data: message }: MessageEvent<WorkerRequest>) => {
  if (message.type === "connect") {
    connection.setFilter(message.filter);
    connection.setSource(message.source);
  } else if (message.type === "playback") {
    if (past && message.request) past.request = message.request;
    else past = message.request && new PastPicture(message.request);
  } else if (message.type === "drop_retained") {
    picture.localLayer.dropRetainedContact(message.trackId, message.timeMillis);
  } else if (message.type === "end_retained_alert") {
    picture.localLayer.endRetainedAlert(message.alert, message.isCertain);
  } else if (message.type === "scene") {
    connection.setFilter(message.request.filter);
    const live = buildScene(picture, list, message.request, connection.health);
    const scene = past?.replaceTracks(live, message.request) ?? live;
    pastTable = past?.picture.table ?? (isLastScenePast ? pastTable : null);
    isLastScenePast = past !== null;
    const { symbols, slots, leaders } = scene.geometry;
    sendResponse({ type: "scene", scene }, [symbols.buffer, slots.buffer, leaders.buffer]);
  } else if (message.type === "pick") {
    const table = message.isPast ? pastTable : picture.table;
    sendResponse({ type: "answer", value: table?.id[message.slot] ?? null });
  } else if (message.type === "extent") {
    sendResponse({
      type: "answer",
      value: filterShownTracks(message.request).getExtent(),
    });
  } else {
    connection.setFilter(message.request.filter);
    const tracks = filterShownTracks(message.request);
    const value = (past?.list ?? list).findRow(
      tracks,
      message.target,
      isLoading(connection.health),
    );
    sendResponse({ type: "answer", value });
  }
};
