import type { PostClient } from "../api/post-client";
import { toWorldX, toWorldY } from "../map/viewport";
import type { Scene, TrailPoint } from "../picture/messages";
import { getElement } from "./dom";

const TRAIL_MILLIS = 15 * 60_000;
const POINT_INTERVAL_MILLIS = 2000;
/** The picture's own trail can omit this much between two points. */
const MIN_GAP_MILLIS = 10_000;
const RETRY_DELAY_MILLIS = 3000;

/** Gives the selected track the trail from its post's history, and continues that trail. */
export class RecordedTrail {
  /** Whether the last request for the selected track's history failed. */
  private hasFailed = false;
  private points: TrailPoint[] = [];
  /** The points up to this time are those of an earlier object with the track's id. */
  private earlierObjectMillis = 0;
  private trackKey = "";
  private requestKey = "";
  private isLoading = false;
  private retryAtMillis = 0;

  /** Returns `scene` with this trail joined to its own. */
  extendScene(scene: Scene, client: PostClient, timeMillis: number): Scene {
    const { selected, playback } = scene;
    const trackKey = selected
      ? JSON.stringify([selected.track.id, selected.track.details.dropped_at, !playback])
      : "";
    if (trackKey !== this.trackKey) {
      this.trackKey = trackKey;
      this.requestKey = "";
      this.points = [];
      this.earlierObjectMillis = 0;
      this.hasFailed = false;
    }
    getElement("detail-trail", HTMLElement).hidden = !this.hasFailed;
    if (!selected) return scene;
    const { id, observedAt, position, details, staleAfterMillis } = selected.track;
    if (selected.track.isSaved) void this.loadPoints(client, id, playback?.timeMillis, timeMillis);
    this.points = this.points.filter((point) => point.observedAt > observedAt - TRAIL_MILLIS);
    if (!playback) appendPoint(this.points, { ...position, observedAt });
    const startMillis = Math.max(this.earlierObjectMillis, details.dropped_at ?? 0);
    const earlierPoints = joinPoints(this.points, selected.trail).filter(
      (point) => point.observedAt > startMillis && point.observedAt < observedAt,
    );
    const followsGap = this.points.find((point) => point.observedAt === observedAt)?.followsGap;
    const gapMillis = Math.max(staleAfterMillis, MIN_GAP_MILLIS);
    const trail = [...earlierPoints, { ...position, observedAt, followsGap }].map(
      (point, index, points) =>
        index > 0 && point.observedAt - points[index - 1].observedAt > gapMillis
          ? { ...point, followsGap: true }
          : point,
    );
    return { ...scene, selected: { ...selected, trail } };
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
    const isRetryDue = this.hasFailed && performance.now() >= this.retryAtMillis;
    if (this.isLoading || (requestKey === this.requestKey && !isRetryDue)) return;
    this.requestKey = requestKey;
    this.isLoading = true;
    const sinceMillis = Math.floor((untilMillis ?? nowMillis) - TRAIL_MILLIS);
    const versions = await client.getVersions(trackId, sinceMillis, untilMillis).catch(() => null);
    this.isLoading = false;
    if (trackKey !== this.trackKey) return;
    this.hasFailed = versions === null;
    this.retryAtMillis = performance.now() + RETRY_DELAY_MILLIS;
    if (!versions) return;
    const lastDropIndex = versions.findLastIndex((version) => version.dropped);
    this.earlierObjectMillis = lastDropIndex < 0 ? 0 : versions[lastDropIndex].observed_at;
    const points = versions
      .slice(lastDropIndex + 1)
      .map(({ lon, lat, observed_at: observedAt, after_gap: followsGap }) => ({
        x: toWorldX(lon),
        y: toWorldY(lat),
        observedAt,
        followsGap,
      }));
    const lastMillis = points.at(-1)?.observedAt ?? -Infinity;
    const laterPoints = this.points.filter((point) => point.observedAt > lastMillis);
    this.points = joinPoints(points, untilMillis === undefined ? laterPoints : []);
  }
}

function joinPoints(first: TrailPoint[], second: TrailPoint[]): TrailPoint[] {
  const points: TrailPoint[] = [];
  for (const point of [...first, ...second].sort(
    (left, right) => left.observedAt - right.observedAt,
  ))
    appendPoint(points, point);
  return points;
}

function appendPoint(points: TrailPoint[], point: TrailPoint): void {
  const intervalMillis = point.observedAt - (points.at(-1)?.observedAt ?? -Infinity);
  if (intervalMillis >= POINT_INTERVAL_MILLIS || point.followsGap) points.push(point);
}
