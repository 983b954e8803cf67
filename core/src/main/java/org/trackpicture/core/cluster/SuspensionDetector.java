package org.trackpicture.core.cluster;

import java.util.List;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.ClockReading;

/**
 * A forward jump of the wall clock is either a step, or a suspension in which the monotonic clock
 * stopped. It counts as a suspension until cluster time has followed all of it, or a peer has
 * confirmed the unchanged cluster time. The correction of a fast clock can hide a suspension, so
 * after a backward jump, all that the wall clock is still ahead counts as one.
 */
final class SuspensionDetector {
  private static final long MIN_JUMP_MILLIS = 1_000;

  /** The datagrams that have waited during a suspension are read within this time. */
  private static final long BACKLOG_MILLIS = 500;

  private static final long NO_JUMP = Long.MAX_VALUE;

  private final Clock clock;
  private long wallOffsetMillis;
  private long jumpedAtMillis = NO_JUMP;

  /** How far the wall clock was ahead of cluster time before the jump, or 0. */
  private long previousSkewMillis;

  SuspensionDetector(Clock clock) {
    this.clock = clock;
    wallOffsetMillis = readWallOffsetMillis();
  }

  /** Returns by how much the cluster time of {@code clusterOffsetMillis} can be behind. */
  long getSuspendedMillis(long clusterOffsetMillis) {
    long offsetMillis = readWallOffsetMillis();
    return jumpedAtMillis == NO_JUMP && !hasJumped(offsetMillis)
        ? 0
        : Math.max(0, offsetMillis - clusterOffsetMillis - getKeptSkewMillis(offsetMillis));
  }

  private boolean hasJumped(long offsetMillis) {
    return Math.abs(offsetMillis - wallOffsetMillis) >= MIN_JUMP_MILLIS;
  }

  private long getKeptSkewMillis(long offsetMillis) {
    return wallOffsetMillis - offsetMillis >= MIN_JUMP_MILLIS ? 0 : previousSkewMillis;
  }

  void refreshState(long clusterOffsetMillis, List<ClockReading> readings) {
    long offsetMillis = readWallOffsetMillis();
    if (hasJumped(offsetMillis)) {
      jumpedAtMillis = clock.getMonotonicMillis();
    }
    previousSkewMillis = getKeptSkewMillis(offsetMillis);
    wallOffsetMillis = offsetMillis;
    if (jumpedAtMillis == NO_JUMP
        || getSuspendedMillis(clusterOffsetMillis) == 0
        || readings.stream().anyMatch(reading -> confirmsTime(reading, clusterOffsetMillis))) {
      jumpedAtMillis = NO_JUMP;
      previousSkewMillis = Math.max(0, offsetMillis - clusterOffsetMillis);
    }
  }

  private boolean confirmsTime(ClockReading reading, long clusterOffsetMillis) {
    return reading.probedAtMillis() - BACKLOG_MILLIS >= jumpedAtMillis
        && reading.clusterOffsetMillis() - clusterOffsetMillis < MIN_JUMP_MILLIS;
  }

  private long readWallOffsetMillis() {
    return clock.getWallMillis() - clock.getMonotonicMillis();
  }
}
