package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** Gives a time to the drops of data format 1 and the withdrawals of format 2, which store none. */
final class UndatedRemovals {
  /** The source of a removal's time that is only an upper bound, and so supersedes no alert. */
  static final String UPPER_BOUND_SOURCE = "(upgrade)";

  private UndatedRemovals() {}

  /** {@code log} has just entered a generation, so no other post has its versions yet. */
  static void assignTimes(ShardLog log, ClusterSettings settings, long clusterTimeMillis) {
    long lastObservedMillis =
        settings
            .precision()
            .toMillis(
                log.getTracks().stream()
                    .mapToLong(state -> state.observation().time())
                    .max()
                    .orElse(0));
    log.replaceTimes(
        state -> {
          Attributes attributes = state.attributes();
          if (!isUndatedRemoval(state) || settings.isExpired(state, clusterTimeMillis)) {
            return attributes.times();
          }
          // An alert from the time in which the posts were stopped must still be raised.
          Origin origin =
              Attributes.isAlertType(attributes.cotType())
                  ? new Origin(attributes.sources().cotType(), lastObservedMillis)
                  : new Origin(UPPER_BOUND_SOURCE, clusterTimeMillis);
          return attributes.isWithdrawn()
              ? RequestTimes.NONE.withWithdrawal(origin)
              : RequestTimes.NONE.withDrop(origin);
        });
  }

  private static boolean isUndatedRemoval(TrackState state) {
    Attributes attributes = state.attributes();
    return (state.dropped() || attributes.isWithdrawn())
        && attributes.expiredAtMillis() == 0
        && attributes.times().equals(RequestTimes.NONE)
        && attributes.decisions().dropOrigin().equals(Origin.NONE);
  }
}
