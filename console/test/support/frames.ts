// Builds frames of the binary stream from the description in docs/api.md.

import type { StreamMessage, StreamStatus } from "../../src/api/types";
import { FilteredTracks } from "../../src/picture/filtered-tracks";
import type { Scene, SceneRequest } from "../../src/picture/messages";
import { Picture } from "../../src/picture/picture";
import {
  COMPACTED_FLAG,
  StreamDecoder,
  type Drop,
  type TrackHeader,
} from "../../src/picture/stream-decoder";
import { buildScene } from "../../src/picture/scene";
import { TrackList } from "../../src/picture/track-list";
import { parseViewState } from "../../src/ui/view-state";

const DEFAULT_FIELDS = {
  handle: 0,
  id: "kestrel/1",
  version: 1,
  previousVersion: 0,
  observedAt: 0,
  latitude: 0,
  longitude: 0,
  altitude: NaN,
  speed: NaN,
  course: NaN,
  epoch: 1,
  shard: 0,
  domain: 1,
  affiliation: 1,
  label: "",
  owner: "kestrel",
};
export type TrackFields = Partial<typeof DEFAULT_FIELDS & Pick<TrackHeader, "flags" | "details">>;

export const CURRENT_STATUS: StreamStatus = {
  type: "status",
  time: 0,
  state: "connected",
  lag_ms: 0,
  withheld_shards: [],
  unreachable_shards: [],
  backlog: 0,
};

export function encodeMove(fields: TrackFields): Buffer {
  const track = { ...DEFAULT_FIELDS, ...fields };
  const record = Buffer.alloc(33, 2);
  record.writeUInt32LE(track.handle, 1);
  record.writeDoubleLE(track.observedAt, 5);
  record.writeInt32LE(Math.round(track.latitude * 1e7), 13);
  record.writeInt32LE(Math.round(track.longitude * 1e7), 17);
  [track.altitude, track.speed, track.course].forEach((value, index) =>
    record.writeFloatLE(value, 21 + 4 * index),
  );
  return record;
}

export function encodeTrack(fields: TrackFields): Buffer {
  const track = { ...DEFAULT_FIELDS, ...fields };
  const header = Buffer.alloc(25);
  header.writeDoubleLE(track.version, 0);
  header.writeDoubleLE(track.previousVersion, 8);
  header.writeUInt32LE(track.epoch, 16);
  header.writeUInt16LE(track.shard, 20);
  const flags = fields.flags ?? (track.version === track.previousVersion + 1 ? 0 : COMPACTED_FLAG);
  header.set([track.domain, track.affiliation, flags], 22);
  const texts = [track.id, track.label, track.owner].flatMap((text) => [
    Buffer.of(Buffer.byteLength(text)),
    Buffer.from(text),
  ]);
  const details = Buffer.from(fields.details ? JSON.stringify(fields.details) : "");
  texts.push(Buffer.of(details.length % 256, details.length >> 8), details);
  return Buffer.concat([Buffer.of(1), encodeMove(fields).subarray(1), header, ...texts]);
}

export function encodeRemoval(
  type: "leave" | "drop",
  version: number,
  handle = 0,
  { droppedAtMillis = 0, isExpired = false, isUnshared = false }: Partial<Drop> = {},
): Buffer {
  const record = Buffer.alloc(22, type === "leave" ? 3 : 4);
  record.writeUInt32LE(handle, 1);
  record.writeDoubleLE(version, 5);
  record.writeDoubleLE(droppedAtMillis, 13);
  record.writeUInt8(Number(isExpired) + 2 * Number(isUnshared), 21);
  return type === "leave" ? record.subarray(0, 13) : record;
}

export function encodeMessage(message: StreamMessage): Buffer {
  const text = Buffer.from(JSON.stringify(message));
  const header = Buffer.alloc(5, 5);
  header.writeUInt32LE(text.length, 1);
  return Buffer.concat([header, text]);
}

export function applyRecords(picture: Picture, ...records: Buffer[]): Picture {
  new StreamDecoder(picture, () => undefined).decodeFrame(
    Uint8Array.from(Buffer.concat(records)).buffer,
  );
  return picture;
}

/** Returns a picture in which the track at index N has the id tN and the handle N. */
export function createPicture(tracks: TrackFields[]): Picture {
  return applyRecords(
    new Picture(),
    ...tracks.map((fields, handle) => encodeTrack({ handle, id: `t${handle}`, ...fields })),
  );
}

/** Filters `picture` with the view that the URL fragment `fragment` describes. */
export function filterTracks(
  picture: Picture,
  fragment = "",
  request: Partial<SceneRequest> = {},
): FilteredTracks {
  return new FilteredTracks(picture, {
    ...parseViewState(fragment),
    timeMillis: 0,
    staleAfterMillis: [60_000, 15_000, 60_000, 180_000],
    isOrderHeld: false,
    watchedIds: [],
    ownerlessShards: [],
    viewport: { x: 0.5, y: 0.5, zoom: 8, width: 1000, height: 800 },
    firstRowIndex: 0,
    rowCount: 100,
    ...request,
  });
}

/** Returns the scene of a live stream, with the parameters of `filterTracks`. */
export function createScene(...parameters: Parameters<typeof filterTracks>): Scene {
  return buildScene(parameters[0], new TrackList(), filterTracks(...parameters).request, {
    phase: "live",
    status: CURRENT_STATUS,
    hasFailed: false,
    isTransferring: false,
    recordCount: 0,
    decodeMillis: 0,
  });
}
