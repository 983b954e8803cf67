package org.trackpicture.server.fanout;

import java.util.concurrent.TimeUnit;
import org.trackpicture.core.post.PostStatus;

/**
 * The time between two live writes to a subscriber. Every cycle costs one socket write per
 * subscriber, so the interval grows with the delay that the network has already added to an update.
 * journal/fan-out.md has the measurements.
 */
final class CycleInterval {
  private static final long MIN_MILLIS = 10;
  private static final long MAX_MILLIS = 50;
  private static final int CYCLES_PER_ROUND_TRIP = 12;

  private CycleInterval() {}

  /** Returns a fixed fraction of the median round trip to the reachable peers, within limits. */
  static long computeNanos(PostStatus status) {
    long[] roundTripsMillis =
        status.peers().stream()
            .filter(peer -> peer.reachable() && peer.postId() != status.postId())
            .mapToLong(PostStatus.Peer::roundTripMillis)
            .sorted()
            .toArray();
    long medianMillis =
        roundTripsMillis.length == 0 ? 0 : roundTripsMillis[roundTripsMillis.length / 2];
    return TimeUnit.MILLISECONDS.toNanos(
        Math.max(MIN_MILLIS, Math.min(MAX_MILLIS, medianMillis / CYCLES_PER_ROUND_TRIP)));
  }
}
