package org.trackpicture.cli.feed;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.report.SensorReport;

/**
 * The reports without a time stamp that wait for one. A log is read at an unknown multiple of its
 * pace, so only a track's last can count. Thread-safe.
 */
final class UndatedReports {
  private static final long UNIT_MILLIS = Precision.STANDARD.millisPerTimeUnit;

  private record Entry(SensorReport report, long readAtMillis) {}

  private record Key(String trackId, boolean isAlert) {}

  private final Map<Key, Entry> entriesByKey = new LinkedHashMap<>();
  private long lastReleasedMillis;

  /** Returns whether it replaces a waiting report of its track. */
  synchronized boolean addReport(SensorReport report) {
    return entriesByKey.put(
            new Key(report.trackId(), report.isAlert()),
            new Entry(report, System.currentTimeMillis()))
        != null;
  }

  /** Returns false if no report of the track waits. */
  synchronized boolean setLabel(String trackId, String label) {
    return entriesByKey.computeIfPresent(
            new Key(trackId, false),
            (unused, entry) -> new Entry(entry.report().withLabel(label), entry.readAtMillis()))
        != null;
  }

  /**
   * Returns whether an alert of the track was waiting, and no earlier one can have been released.
   */
  synchronized boolean removeAlert(String trackId) {
    return entriesByKey.remove(new Key(trackId, true)) != null && lastReleasedMillis == 0;
  }

  synchronized List<SensorReport> removeAll() {
    List<SensorReport> reports = entriesByKey.values().stream().map(Entry::report).toList();
    entriesByKey.clear();
    return reports;
  }

  /** Dates each report at its reading, but in a later time unit than those released before. */
  synchronized void releaseAtReadingTime(ReplayScheduler.Output output) {
    long minMillis = lastReleasedMillis + UNIT_MILLIS;
    for (Entry entry : entriesByKey.values()) {
      long millis = Math.max(entry.readAtMillis(), minMillis);
      output.submitReport(entry.report(), millis);
      lastReleasedMillis = Math.max(lastReleasedMillis, millis);
    }
    entriesByKey.clear();
  }
}
