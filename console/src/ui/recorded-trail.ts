import type { PostClient } from "../api/post-client";
import { toWorldX, toWorldY, type Point } from "../map/viewport";
import type { Scene } from "../picture/messages";

const TRAIL_MILLIS = 15 * 60_000;
const POINT_INTERVAL_MILLIS = 2000;

interface TrailPoint extends Point {
  observedAt: number;
}

/** Gives the selected track the trail from its post's history, and continues that trail. */
export class RecordedTrail {
  private points: TrailPoint[] = [];
  private trackKey = "";
  private requestKey = "";
  private isLoading = false;

  /** Returns `scene` with the longer of its own trail and this one. */
  extendScene(scene: Scene, client: PostClient, timeMillis: number): Scene {
    const { selected, playback } = scene;
    const trackKey = selected ? JSON.stringify([selected.track.id, !playback]) : "";
    if (trackKey !== this.trackKey) {
      this.trackKey = trackKey;
      this.requestKey = "";
      this.points = [];
    }
    if (!selected || selected.track.isLocal) return scene;
    const { id, observedAt, position } = selected.track;
    void this.loadPoints(client, id, playback?.timeMillis, timeMillis);
    this.points = this.points.filter((point) => point.observedAt > observedAt - TRAIL_MILLIS);
    if (!playback) appendPoint(this.points, { ...position, observedAt });
    const trail = [...this.points.filter((point) => point.observedAt < observedAt), position];
    return trail.length > selected.trail.length
      ? { ...scene, selected: { ...selected, trail } }
      : scene;
  }

  /** Without the history, the trail starts when the console first saw the track. */
  private async loadPoints(
    client: PostClient,
    trackId: string,
    untilMillis: number | undefined,
    nowMillis: number,
  ): Promise<void> {
    const { trackKey } = this;
    const requestKey = JSON.stringify([client.url, untilMillis]);
    if (this.isLoading || requestKey === this.requestKey) return;
    this.requestKey = requestKey;
    this.isLoading = true;
    const sinceMillis = Math.floor((untilMillis ?? nowMillis) - TRAIL_MILLIS);
    const versions = await client.getVersions(trackId, sinceMillis, untilMillis).catch(() => []);
    this.isLoading = false;
    if (trackKey !== this.trackKey) return;
    const points: TrailPoint[] = [];
    const lastDropIndex = versions.findLastIndex((version) => version.dropped);
    for (const { lon, lat, observed_at: observedAt } of versions.slice(lastDropIndex + 1))
      appendPoint(points, { x: toWorldX(lon), y: toWorldY(lat), observedAt });
    if (untilMillis === undefined) for (const point of this.points) appendPoint(points, point);
    this.points = points;
  }
}

function appendPoint(points: TrailPoint[], point: TrailPoint): void {
  if (point.observedAt >= (points.at(-1)?.observedAt ?? -Infinity) + POINT_INTERVAL_MILLIS)
    points.push(point);
}
