package org.trackpicture.core.ownership;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ChangeTimes;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** What a version records about its predecessors, which an absent post can still submit again. */
final class TrackLineage {
  private TrackLineage() {}

  /** Returns the attributes of {@code next} as the version that follows {@code held}. */
  @SuppressWarnings("ReferenceEquality")
  static Attributes recordPredecessor(
      @Nullable TrackState held, TrackState next, ClusterSettings settings) {
    Attributes attributes = next.attributes();
    if (held == null
        || (attributes == held.attributes() && attributes.earlierExpiryMillis() == 0)) {
      return attributes;
    }
    RequestTimes times = attributes.times();
    ChangeTimes changes =
        held.attributes()
            .times()
            .changes()
            .withChanges(held.attributes(), attributes, getLastRequestMillis(next, settings));
    if (!changes.equals(times.changes())) {
      attributes = attributes.withTimes(times.withChanges(changes));
    }
    long earlierMillis =
        Math.max(settings.getLastExpiryMillis(held), attributes.earlierExpiryMillis());
    return attributes.withEarlierExpiry(
        earlierMillis > settings.getExpiresAtMillis(next) ? earlierMillis : 0);
  }

  private static long getLastRequestMillis(TrackState state, ClusterSettings settings) {
    RequestTimes times = state.attributes().times();
    return LongStream.concat(
            LongStream.of(
                settings.precision().toMillis(state.observation().time()),
                times.namedAtMillis(),
                times.withdrawal().decidedAtMillis()),
            times.descriptions().stream().mapToLong(Origin::decidedAtMillis))
        .max()
        .orElseThrow();
  }
}
