import type { RetainedAlert } from "../picture/messages";
import { PostClient } from "./post-client";
import type { PostSession } from "./post-session";
import type { PostStatus, Track } from "./types";

const CHECK_INTERVAL_MILLIS = 2000;

/**
 * Asks each post whether the unsaved alerts that the console has kept from it are still live. No
 * stream says so: an alert that is cancelled before it is saved never reaches another post.
 */
export class RetainedAlertCheck {
  private readonly startMillisByPost = new Map<string, number | undefined>();
  /** By alert: the start time of the last process of its post that had it. */
  private startMillisByKey = new Map<string, number | undefined>();
  private readonly nextCheckMillisByPost = new Map<string, number>();

  /** `onEnd` is told whether the alert has certainly ended, or can have been lost in a restart. */
  constructor(private readonly onEnd: (alert: RetainedAlert, isCertain: boolean) => void) {}

  addStatus(status: PostStatus): void {
    this.startMillisByPost.set(status.post, status.process_started_at);
  }

  /** Call it with each scene. */
  checkAlerts(alerts: RetainedAlert[], { directory, client }: PostSession): void {
    const earlier = this.startMillisByKey;
    this.startMillisByKey = new Map(
      alerts.map((alert) => {
        const key = JSON.stringify(alert);
        return [key, earlier.has(key) ? earlier.get(key) : this.startMillisByPost.get(alert.post)];
      }),
    );
    for (const post of new Set(alerts.map((alert) => alert.post))) {
      const url = directory.findUrl(post);
      if (!url || performance.now() < (this.nextCheckMillisByPost.get(post) ?? 0)) continue;
      this.nextCheckMillisByPost.set(post, Infinity);
      const ownAlerts = alerts.filter((alert) => alert.post === post);
      void this.askPost(new PostClient(url, client.token), ownAlerts)
        // The alerts stay while their post does not answer.
        .catch(() => undefined)
        .then(() =>
          this.nextCheckMillisByPost.set(post, performance.now() + CHECK_INTERVAL_MILLIS),
        );
    }
  }

  /** The order of the requests finds an alert that is saved meanwhile, and any restart. */
  private async askPost(client: PostClient, alerts: RetainedAlert[]): Promise<void> {
    const contacts = await client.getAlertContacts();
    const unsavedAlerts = alerts.filter((alert) => hasAlert(contacts, alert));
    const tracks = unsavedAlerts.length < alerts.length ? await client.getAlertTracks() : [];
    const { process_started_at: startMillis } = await client.getStatus();
    for (const alert of alerts) {
      const key = JSON.stringify(alert);
      if (!this.startMillisByKey.has(key)) continue;
      if (unsavedAlerts.includes(alert) || hasAlert(tracks, alert))
        this.startMillisByKey.set(key, startMillis);
      else
        this.onEnd(
          alert,
          startMillis !== undefined && startMillis === this.startMillisByKey.get(key),
        );
    }
  }
}

function hasAlert(tracks: Track[], { trackId, kind }: RetainedAlert): boolean {
  return tracks.some(
    ({ track_id: id, merged_ids: aliasIds, alerts }) =>
      (id === trackId || aliasIds?.includes(trackId)) &&
      alerts?.some((alert) => alert.kind === kind),
  );
}
