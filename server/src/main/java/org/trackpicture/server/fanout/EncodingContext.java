package org.trackpicture.server.fanout;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackState;

/**
 * The values that all messages of one fan-out cycle share.
 *
 * @param nowMillis cluster time
 * @param unconfirmed whether the tracks come from the stored picture
 */
public record EncodingContext(
    ClusterSettings settings, PostStatus status, long nowMillis, boolean unconfirmed) {
  public boolean isStale(TrackState track) {
    return track.attributes().isWithdrawn()
        || getAgeMillis(track) > track.attributes().getStaleAfterMillis();
  }

  public long getObservedAtMillis(TrackState track) {
    return settings.precision().toMillis(track.observation().time());
  }

  public long getAgeMillis(TrackState track) {
    return Math.max(0, nowMillis - getObservedAtMillis(track));
  }
}
