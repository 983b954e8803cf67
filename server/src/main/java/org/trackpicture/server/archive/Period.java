package org.trackpicture.server.archive;

/** An interval of cluster time that includes both ends. */
public record Period(long sinceMillis, long untilMillis) {
  boolean containsTime(long timeMillis) {
    return timeMillis >= sinceMillis && timeMillis <= untilMillis;
  }

  boolean overlapsPeriod(Period other) {
    return other.sinceMillis <= untilMillis && other.untilMillis >= sinceMillis;
  }
}
