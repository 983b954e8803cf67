// The worker's entry point. It owns the stream and the picture; the page only draws scenes.

import { FilteredTracks } from "./filtered-tracks";
import type { WorkerRequest, WorkerResponse } from "./messages";
import { Picture } from "./picture";
import { buildScene } from "./scene";
import { isLoading, StreamConnection } from "./stream-connection";
import { TrackList } from "./track-list";

const picture = new Picture();
const { table } = picture;
const list = new TrackList();
const connection = new StreamConnection(picture);

function sendResponse(response: WorkerResponse, transfer: Transferable[] = []): void {
  postMessage(response, { transfer });
}

onmessage = ({ data: message }: MessageEvent<WorkerRequest>) => {
  if (message.type === "connect") {
    connection.setFilter(message.filter);
    connection.setSource(message.source);
  } else if (message.type === "drop_retained") {
    picture.localLayer.dropRetainedContact(message.trackId, message.timeMillis);
  } else if (message.type === "scene") {
    connection.setFilter(message.request.filter);
    const scene = buildScene(picture, list, message.request, connection.health);
    const { symbols, slots, leaders } = scene.geometry;
    sendResponse({ type: "scene", scene }, [symbols.buffer, slots.buffer, leaders.buffer]);
  } else if (message.type === "pick") {
    sendResponse({ type: "answer", value: table.id[message.slot] });
  } else if (message.type === "extent") {
    sendResponse({
      type: "answer",
      value: new FilteredTracks(picture, message.request).getExtent(),
    });
  } else {
    connection.setFilter(message.request.filter);
    const tracks = new FilteredTracks(picture, message.request);
    const value = list.findRow(tracks, message.target, isLoading(connection.health));
    sendResponse({ type: "answer", value });
  }
};
