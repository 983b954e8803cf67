import { HttpError, PostClient } from "../api/post-client";
import type { RecordedTrack } from "../api/types";
import { getJsonAttributes, getJsonObservation } from "./json-track";
import type { PlaybackRequest, PlaybackState, Scene, SceneRequest } from "./messages";
import { Picture } from "./picture";
import { buildScene } from "./scene";
import { UNCONFIRMED_FLAG } from "./stream-decoder";
import { formatFilter } from "./track-filter";
import { TrackList } from "./track-list";

const RETRY_DELAY_MILLIS = 3000;
const SLOT_RETENTION_MILLIS = 60_000;

/**
 * The picture that a post showed at an earlier time. It shares nothing with the live picture. An id
 * keeps its slot from one time to the next, because the page and the list hold slots.
 */
export class PastPicture {
  readonly picture = new Picture();
  readonly list = new TrackList();
  private state: PlaybackState;
  private requestKey = "";
  private isLoading = false;
  private retryAtMillis = Infinity;
  /** By slot: the monotonic time until which its track was last shown. */
  private readonly shownUntilMillis: number[] = [];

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
    const isRetryDue = performance.now() >= this.retryAtMillis;
    if (this.isLoading || (requestKey === this.requestKey && !isRetryDue)) return;
    this.requestKey = requestKey;
    this.isLoading = true;
    let tracks: RecordedTrack[] = [];
    try {
      const answer = await new PostClient(url, token).getPictureAt(timeMillis, filter);
      tracks = answer.tracks;
      this.state = { timeMillis, phase: "shown", detail: "", wasCutOff: answer.wasCutOff };
    } catch (error) {
      const isGap = error instanceof HttpError && error.statusCode === 404;
      const detail = error instanceof Error ? error.message : String(error);
      this.state = { timeMillis, phase: isGap ? "unrecorded" : "failed", detail };
    }
    this.isLoading = false;
    this.retryAtMillis =
      this.state.phase === "failed" ? performance.now() + RETRY_DELAY_MILLIS : Infinity;
    this.setTracks(tracks);
  }

  private setTracks(tracks: RecordedTrack[]): void {
    const { table, aliases } = this.picture;
    const nowMillis = performance.now();
    for (let slot = 0; slot < table.slotCount; slot++) {
      if (table.id[slot] === "") continue;
      aliases.forgetTrack(slot);
      if (table.present[slot]) this.shownUntilMillis[slot] = nowMillis;
      else if (nowMillis - this.shownUntilMillis[slot] > SLOT_RETENTION_MILLIS)
        table.freeSlot(slot);
      table.present[slot] = 0;
    }
    for (const track of tracks) {
      const slot = table.findSlot(track.track_id) ?? table.allocateSlot(track.track_id);
      const attributes = getJsonAttributes(track);
      const flags = attributes.flags | (track.unconfirmed ? UNCONFIRMED_FLAG : 0);
      table.resetSlot(slot);
      table.setAttributes(slot, { ...attributes, flags, owner: track.owner, epoch: track.epoch });
      table.setQuality(slot, track);
      table.setObservation(slot, getJsonObservation(track));
      table.version[slot] = track.version;
      table.present[slot] = 1;
      aliases.recordTrack(slot);
    }
    this.list.invalidateRows();
  }
}
