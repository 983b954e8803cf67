package org.trackpicture.core.replication.stream;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Finds the creations and drops of a sensor that makes more of them than a radio can carry. It
 * counts by the time of the observation, so the changes of a long outage are no burst when they
 * arrive at once.
 */
final class BurstDetector {
  /** This many new tracks with long ids take half of a radio. */
  private static final int MAX_COUNT_PER_SECOND = 500;

  /** More counters restart the counting, which lets one more allowance of a burst pass. */
  private static final int MAX_COUNTER_COUNT = 16_384;

  private record Key(String source, boolean isDrop, long second) {}

  private final Precision precision;
  private final Map<Key, Integer> counts = new HashMap<>();

  BurstDetector(Precision precision) {
    this.precision = precision;
  }

  /**
   * Counts the change from {@code previous} to {@code state}, and returns whether it is in a burst.
   */
  boolean countChange(TrackState state, @Nullable TrackState previous) {
    if (previous != null && !previous.dropped() && !state.dropped()) {
      return false;
    }
    if (counts.size() == MAX_COUNTER_COUNT) {
      counts.clear();
    }
    String source = state.attributes().source();
    long second = precision.toMillis(state.observation().time()) / 1000;
    int count = counts.merge(new Key(source, state.dropped(), second), 1, Integer::sum);
    int previousCount = counts.getOrDefault(new Key(source, state.dropped(), second - 1), 0);
    return Math.max(count, previousCount) > MAX_COUNT_PER_SECOND;
  }
}
