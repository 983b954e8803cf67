package org.trackpicture.server.feed;

import java.util.Map;
import org.trackpicture.server.collection.LruMap;

/**
 * Dates the AIS positions without a log time that have waited in a socket while the post was
 * paused. A message states only its second. If its sender heard the vessel shortly before the
 * pause, it gets the earliest minute that follows the vessel's previous message.
 */
final class AisBacklog {
  /** After a shorter wait, a message's second gives its minute. */
  private static final long MIN_WAIT_MILLIS = 52_000;

  /** A backlog is read within this time. */
  private static final long MAX_DRAIN_MILLIS = 5_000;

  /** The variation of a sender's delay between two messages. */
  private static final long TOLERANCE_MILLIS = 5_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final int MAX_VESSEL_COUNT = 100_000;

  private record SourceVessel(String source, String trackId) {}

  private final Map<SourceVessel, Long> observedMillisByVessel = new LruMap<>(MAX_VESSEL_COUNT);
  private long progressMillis;
  private long pauseStartMillis;
  private long pauseEndMillis;

  /** See {@link FeedDecoder#recordProgress}. */
  void recordProgress(long nowMillis) {
    if (progressMillis != 0 && nowMillis - progressMillis > MIN_WAIT_MILLIS) {
      pauseStartMillis = progressMillis;
      pauseEndMillis = nowMillis;
    }
    progressMillis = nowMillis;
  }

  /**
   * Returns the time of receipt that dates {@code position}, which is read at {@code nowMillis}.
   */
  long resolveReceiptMillis(String source, String trackId, AisPosition position, long nowMillis) {
    // Only a live feed records its progress.
    if (progressMillis == 0 || !position.hasSecond() || position.hasSlowInterval()) {
      return nowMillis;
    }
    recordProgress(nowMillis);
    SourceVessel vessel = new SourceVessel(source, trackId);
    long previousMillis = observedMillisByVessel.getOrDefault(vessel, 0L);
    boolean isBacklog =
        Math.abs(nowMillis - pauseEndMillis) <= MAX_DRAIN_MILLIS
            && previousMillis > pauseStartMillis - MINUTE_MILLIS;
    long receiptMillis =
        isBacklog
            ? Math.min(
                nowMillis,
                previousMillis - TOLERANCE_MILLIS + MINUTE_MILLIS - AisPosition.MAX_LEAD_MILLIS)
            : nowMillis;
    observedMillisByVessel.put(vessel, position.correctTime(receiptMillis));
    return receiptMillis;
  }
}
