import { HttpError, PostClient } from "../api/post-client";
import type { RecordedTrack } from "../api/types";
import { getJsonAttributes, getJsonObservation } from "./json-track";
import type { PlaybackRequest, PlaybackState, Scene, SceneRequest } from "./messages";
import { Picture } from "./picture";
import { buildScene } from "./scene";
import { UNCONFIRMED_FLAG } from "./stream-decoder";
import { formatFilter } from "./track-filter";
import { TrackList } from "./track-list";

/** The picture that a post showed at an earlier time. It shares nothing with the live picture. */
export class PastPicture {
  picture = new Picture();
  list = new TrackList();
  private state: PlaybackState;
  private requestKey = "";
  private isLoading = false;

  constructor(public request: PlaybackRequest) {
    this.state = { timeMillis: request.timeMillis, phase: "loading", detail: "" };
  }

  /** Returns `request` at the time of the tracks that have been loaded. */
  adaptRequest(request: SceneRequest): SceneRequest {
    return { ...request, timeMillis: this.state.timeMillis, ownerlessShards: [] };
  }

  /** Replaces the tracks of `live`, and keeps what its banners say about the present. */
  replaceTracks(live: Scene, request: SceneRequest): Scene {
    void this.loadTracks(formatFilter(request.filter));
    const { realAlerts, exerciseAlerts, contacts, ownerlessCount, ownerlessSampleIds } = live;
    return {
      ...buildScene(this.picture, this.list, this.adaptRequest(request), live.health),
      ...{ realAlerts, exerciseAlerts, contacts, ownerlessCount, ownerlessSampleIds },
      playback: this.isLoading ? { ...this.state, phase: "loading" } : this.state,
    };
  }

  /** One request runs at a time, so a drag of the slider skips times and builds no queue. */
  private async loadTracks(filter: Record<string, string>): Promise<void> {
    const { url, token, timeMillis } = this.request;
    const requestKey = JSON.stringify([url, timeMillis, filter]);
    if (this.isLoading || requestKey === this.requestKey) return;
    this.requestKey = requestKey;
    this.isLoading = true;
    let tracks: RecordedTrack[] = [];
    try {
      tracks = await new PostClient(url, token).getTracksAt(timeMillis, filter);
      this.state = { timeMillis, phase: "shown", detail: "" };
    } catch (error) {
      const isGap = error instanceof HttpError && error.statusCode === 404;
      const detail = error instanceof Error ? error.message : String(error);
      this.state = { timeMillis, phase: isGap ? "unrecorded" : "failed", detail };
    }
    this.isLoading = false;
    this.picture = createPicture(tracks);
    this.list = new TrackList();
  }
}

function createPicture(tracks: RecordedTrack[]): Picture {
  const picture = new Picture();
  const { table } = picture;
  for (const track of tracks) {
    const slot = table.allocateSlot(track.track_id);
    const attributes = getJsonAttributes(track);
    const flags = attributes.flags | (track.unconfirmed ? UNCONFIRMED_FLAG : 0);
    table.setAttributes(slot, { ...attributes, flags, owner: track.owner, epoch: track.epoch });
    table.setQuality(slot, track);
    table.setObservation(slot, getJsonObservation(track));
    table.version[slot] = track.version;
    table.present[slot] = 1;
  }
  return picture;
}
