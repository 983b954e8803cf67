package org.trackpicture.cli.feed;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Quality;

/**
 * Maps the times of one recording, which can be in several files, to the present. A gap that only a
 * wrong date explains is skipped: the times beyond it form another segment.
 */
final class ReplayClock {
  /** Only a gap that would take longer than this to replay is skipped, or announced. */
  static final long LONG_WAIT_MILLIS = 60_000;

  static final long MAX_GAP_MILLIS = Duration.ofHours(12).toMillis();

  /** A logger often writes one record before its clock is set. */
  private static final long MAX_INITIAL_GAP_MILLIS = Duration.ofMinutes(30).toMillis();

  private static final long POLL_INTERVAL_MILLIS = 100;

  private final double speed;
  private final NavigableMap<Long, Segment> segmentsByFirstMillis = new TreeMap<>();

  /** The first times of the files that wait for the others to reach them. */
  private final PriorityQueue<Long> waitingMillis = new PriorityQueue<>();

  private int openInputCount;
  private long recordCount;
  private @Nullable Long firstRowMillis;

  /** Recorded times without a skipped gap. The first of them was the present at its creation. */
  final class Segment {
    private final long startMillis = System.currentTimeMillis();
    private final long firstRecordedMillis;
    private long lastRecordedMillis;

    private Segment(long recordedAtMillis) {
      firstRecordedMillis = recordedAtMillis;
      lastRecordedMillis = recordedAtMillis;
    }

    long shiftTime(long recordedAtMillis) {
      return startMillis + (long) ((recordedAtMillis - firstRecordedMillis) / speed);
    }

    private long getDistanceMillis(long recordedAtMillis) {
      return Math.max(
          firstRecordedMillis - recordedAtMillis, recordedAtMillis - lastRecordedMillis);
    }
  }

  ReplayClock(double speed, int inputCount) {
    this.speed = speed;
    openInputCount = inputCount;
  }

  /** Returns a report's {@code replay_speed}. An object can move any distance in a skipped gap. */
  synchronized double getReportSpeed(long trackGapMillis) {
    return segmentsByFirstMillis.size() > 1 && Math.abs(trackGapMillis) > MAX_INITIAL_GAP_MILLIS
        ? Quality.MAX_REPLAY_SPEED
        : speed;
  }

  /** A table's rows from long before its first row can be from a logger with a slow clock. */
  synchronized void recordFirstRow(long recordedAtMillis) {
    firstRowMillis =
        Math.min(recordedAtMillis, Objects.requireNonNullElse(firstRowMillis, Long.MAX_VALUE));
  }

  /**
   * Blocks a file at its first record, or the first after a gap, until the replay is near it or no
   * other file is earlier.
   */
  synchronized Segment waitForFirstSegment(long recordedAtMillis) {
    waitingMillis.add(recordedAtMillis);
    try {
      while (findSegment(recordedAtMillis) == null
          && (waitingMillis.size() < openInputCount
              || waitingMillis.element() < recordedAtMillis)) {
        wait(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException("interrupted while a file waited for the replay", exception);
    }
    waitingMillis.remove(recordedAtMillis);
    return addRecord(recordedAtMillis);
  }

  synchronized Segment addRecord(long recordedAtMillis) {
    Segment segment = findSegment(recordedAtMillis);
    if (segment == null) {
      if (recordCount > 0) {
        FeedRun.printNotice(
            "The replay skips a gap, and continues at " + Instant.ofEpochMilli(recordedAtMillis));
      }
      segment = new Segment(recordedAtMillis);
      segmentsByFirstMillis.put(recordedAtMillis, segment);
    }
    segment.lastRecordedMillis = Math.max(segment.lastRecordedMillis, recordedAtMillis);
    recordCount++;
    return segment;
  }

  /** Returns whether a gap precedes the record, and another file can still fill it. */
  synchronized boolean isAfterOpenGap(long recordedAtMillis) {
    return openInputCount > 1 && findSegment(recordedAtMillis) == null;
  }

  synchronized void finishInput() {
    openInputCount--;
  }

  private @Nullable Segment findSegment(long recordedAtMillis) {
    Segment nearest =
        Stream.of(
                segmentsByFirstMillis.floorEntry(recordedAtMillis),
                segmentsByFirstMillis.higherEntry(recordedAtMillis))
            .filter(Objects::nonNull)
            .map(Map.Entry::getValue)
            .min(Comparator.comparingLong(segment -> segment.getDistanceMillis(recordedAtMillis)))
            .orElse(null);
    if (nearest == null) {
      return null;
    }
    long gapMillis = nearest.getDistanceMillis(recordedAtMillis);
    long waitMillis = nearest.shiftTime(recordedAtMillis) - System.currentTimeMillis();
    boolean isInitial =
        recordCount == 1 || (firstRowMillis != null && recordedAtMillis <= firstRowMillis);
    boolean isSkipped =
        gapMillis > (isInitial ? MAX_INITIAL_GAP_MILLIS : MAX_GAP_MILLIS)
            && waitMillis > LONG_WAIT_MILLIS;
    // Otherwise a first record with a future date would make all others too old.
    boolean correctsFirstRecord =
        recordCount == 1
            && gapMillis > MAX_GAP_MILLIS
            && recordedAtMillis < nearest.firstRecordedMillis;
    return isSkipped || correctsFirstRecord ? null : nearest;
  }
}
