package org.trackpicture.server.feed;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/** Converts the local times of consecutive SBS lines, which name no zone, to Unix time. */
final class SbsClock {
  private static final long LIVE_TOLERANCE_MILLIS = Duration.ofMinutes(30).toMillis();

  private final @Nullable ZoneId timeZone;
  private long previousMillis;

  /** Without {@code timeZone}, it is UTC or this machine's zone, whichever is nearer to receipt. */
  SbsClock(@Nullable ZoneId timeZone) {
    this.timeZone = timeZone;
  }

  long resolveMillis(LocalDateTime dateTime, long receivedAtMillis) {
    ZonedDateTime zoned = dateTime.atZone(timeZone != null ? timeZone : ZoneId.systemDefault());
    // The two differ in the repeated hour at the end of daylight saving time.
    long earlierMillis = zoned.withEarlierOffsetAtOverlap().toInstant().toEpochMilli();
    long laterMillis = zoned.withLaterOffsetAtOverlap().toInstant().toEpochMilli();
    long zonedMillis = selectNearer(earlierMillis, laterMillis, receivedAtMillis);
    if (Math.abs(zonedMillis - receivedAtMillis) > LIVE_TOLERANCE_MILLIS) {
      zonedMillis = selectNearer(earlierMillis, laterMillis, previousMillis);
    }
    previousMillis = zonedMillis;
    return timeZone != null
        ? zonedMillis
        : selectNearer(
            dateTime.toInstant(ZoneOffset.UTC).toEpochMilli(), zonedMillis, receivedAtMillis);
  }

  private static long selectNearer(long firstMillis, long secondMillis, long referenceMillis) {
    return Math.abs(secondMillis - referenceMillis) < Math.abs(firstMillis - referenceMillis)
        ? secondMillis
        : firstMillis;
  }
}
