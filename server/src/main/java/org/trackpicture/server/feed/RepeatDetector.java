package org.trackpicture.server.feed;

import org.agrona.collections.Long2LongHashMap;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.UndatedObservations;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;
import org.trackpicture.server.report.SensorReport;

/**
 * Detects the copies of position messages within one feed, from their exact content. A moving
 * object never sends the same message twice; a stationary one does, at its {@link Cadence}. The
 * owner detects copies from different feeds, with {@link UndatedObservations}.
 */
final class RepeatDetector {
  /** One or two times this many messages are remembered, in at most 16 MiB. */
  private static final int GENERATION_SIZE = 250_000;

  private static final long ABSENT = Long.MIN_VALUE;
  private static final long MINUTE_MILLIS = 60_000;

  /** Half a knot. At this speed, the finest coordinates change within seconds. */
  private static final double MIN_MOVING_METRES_PER_SECOND = 0.25;

  /** The variation of a feed's delay between two messages. */
  private static final long TOLERANCE_MILLIS = 5_000;

  /** When a transponder that states no motion can send a message that equals an earlier one. */
  enum Cadence {
    /** An aircraft in flight. */
    NEVER,

    /** ADS-B, which reports up to twice a second. */
    ANY_TIME,

    /** AIS with the UTC second in its message. */
    WHOLE_MINUTES,

    /** AIS without it. */
    SLOW;

    /** Consecutive AIS reports are only equal at the slow rate; faster ones differ in between. */
    private boolean allowsInterval(long intervalMillis, boolean isConsecutive) {
      long maxMillis = intervalMillis + TOLERANCE_MILLIS;
      return switch (this) {
        case NEVER -> false;
        case ANY_TIME -> true;
        case WHOLE_MINUTES ->
            maxMillis >= (isConsecutive ? AisPosition.SLOW_INTERVAL_MILLIS : MINUTE_MILLIS)
                && maxMillis % MINUTE_MILLIS <= 2 * TOLERANCE_MILLIS;
        // A transponder chooses each slot within a tenth of the interval from the nominal one.
        case SLOW -> maxMillis >= AisPosition.SLOW_INTERVAL_MILLIS * 4 / 5;
      };
    }
  }

  private Long2LongHashMap timesByHash = new Long2LongHashMap(ABSENT);
  private Long2LongHashMap olderTimesByHash = new Long2LongHashMap(ABSENT);

  /** Returns false for a copy. Otherwise {@code report} becomes the latest of {@code track}. */
  boolean acceptMessage(
      SensedTrack track, SensorReport report, String content, Cadence cadence, long nowMillis) {
    long hash = Hashes.combineHashes(Hashes.hashText(report.trackId()), Hashes.hashText(content));
    long previousMillis = Math.max(timesByHash.put(hash, nowMillis), olderTimesByHash.get(hash));
    if (timesByHash.size() >= GENERATION_SIZE) {
      olderTimesByHash = timesByHash;
      timesByHash = new Long2LongHashMap(ABSENT);
    }
    if (previousMillis != ABSENT) {
      // The complement of a repeated message's hash maps to the time of its last acceptance.
      long storedMillis = Math.max(timesByHash.get(~hash), olderTimesByHash.get(~hash));
      long acceptedAtMillis = storedMillis == ABSENT ? previousMillis : storedMillis;
      boolean isCopy =
          nowMillis - acceptedAtMillis <= UndatedObservations.MAX_COPY_DELAY_MILLIS
              && (report.speedMetresPerSecond() >= MIN_MOVING_METRES_PER_SECOND
                  || !cadence.allowsInterval(nowMillis - previousMillis, hash == track.positionHash)
                  || !isAtLatestPosition(track, report));
      timesByHash.put(~hash, isCopy ? acceptedAtMillis : nowMillis);
      if (isCopy) {
        return false;
      }
    }
    track.positionHash = hash;
    track.latitudeDegrees = report.latitudeDegrees();
    track.longitudeDegrees = report.longitudeDegrees();
    return true;
  }

  private static boolean isAtLatestPosition(SensedTrack track, SensorReport report) {
    return Displacement.between(
                track.latitudeDegrees,
                track.longitudeDegrees,
                report.latitudeDegrees(),
                report.longitudeDegrees())
            .getLengthMetres()
        <= UndatedObservations.MAX_JITTER_METRES;
  }
}
