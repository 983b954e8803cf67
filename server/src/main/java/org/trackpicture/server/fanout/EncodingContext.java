package org.trackpicture.server.fanout;

import java.util.concurrent.TimeUnit;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.TrackState;

/**
 * The values that all messages of one fan-out cycle share.
 *
 * @param nowMillis cluster time
 * @param unconfirmed whether the tracks come from the stored picture
 */
public record EncodingContext(
    ClusterSettings settings, PostStatus status, long nowMillis, boolean unconfirmed) {
  /** Returns the age above which a track of {@code domain} is stale. */
  public static long getStaleAfterMillis(Domain domain) {
    return switch (domain) {
      case AIR -> 15_000;
      case LAND, UNKNOWN -> 60_000;
      // A vessel at anchor reports every 180 s, and one lost report is common.
      case SEA -> 400_000;
    };
  }

  /** Returns the age above which a track is stale: its stated validity, or its domain's default. */
  public static long getStaleAfterMillis(Attributes attributes) {
    int validitySeconds = attributes.quality().validitySeconds();
    return validitySeconds > 0
        ? TimeUnit.SECONDS.toMillis(validitySeconds)
        : getStaleAfterMillis(attributes.domain());
  }

  public boolean isStale(TrackState track) {
    return track.attributes().isWithdrawn()
        || getAgeMillis(track) > getStaleAfterMillis(track.attributes());
  }

  public long getObservedAtMillis(TrackState track) {
    return settings.precision().toMillis(track.observation().time());
  }

  public long getAgeMillis(TrackState track) {
    return Math.max(0, nowMillis - getObservedAtMillis(track));
  }
}
