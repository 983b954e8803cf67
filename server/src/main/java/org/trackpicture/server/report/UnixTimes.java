package org.trackpicture.server.report;

import java.time.Instant;
import java.util.OptionalLong;

/** Finds the unit of a Unix time from its magnitude. */
public final class UnixTimes {
  /**
   * The ends differ by a factor far below 1,000, so at most one unit puts a number between them.
   */
  private static final long MIN_MILLIS = Instant.parse("1980-01-01T00:00:00Z").toEpochMilli();

  private static final long MAX_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();
  private static final Unit[] UNITS = {
    Unit.UNIX_MILLISECOND, Unit.UNIX_SECOND, Unit.UNIX_MICROSECOND, Unit.UNIX_NANOSECOND
  };

  private UnixTimes() {}

  /** Returns Unix milliseconds if {@code value} is a time from 1980 to 2199 in s, ms, µs or ns. */
  public static OptionalLong findMillis(double value) {
    for (Unit unit : UNITS) {
      long millis = Math.round(value * unit.factor);
      if (millis >= MIN_MILLIS && millis < MAX_MILLIS) {
        return OptionalLong.of(millis);
      }
    }
    return OptionalLong.empty();
  }
}
