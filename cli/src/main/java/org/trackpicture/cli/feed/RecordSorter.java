package org.trackpicture.cli.feed;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.trackpicture.server.report.SensorReport;

/**
 * Puts the records of a file in time order for a replay, since an export can be sorted by track,
 * newest first or not at all. A full queue releases its earliest record.
 */
final class RecordSorter {
  /** About 100 MB, and about a second of reading before the replay starts. */
  static final int DEFAULT_CAPACITY = 400_000;

  /**
   * A record from a wrong clock, long before all others, must not delay the replay by that long.
   */
  private static final long MAX_INITIAL_GAP_MILLIS = Duration.ofMinutes(30).toMillis();

  /** Receives the records in time order. */
  interface Output {
    void startAt(long recordedAtMillis);

    void addReport(SensorReport report, long recordedAtMillis);
  }

  private record Entry(SensorReport report, long recordedAtMillis, long index) {}

  private final int capacity;
  private final Output output;
  private final Runnable onLateRecord;
  private final PriorityQueue<Entry> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::recordedAtMillis).thenComparingLong(Entry::index));
  private long recordCount;
  private long firstRecordMillis;
  private long releasedUntilMillis = Long.MIN_VALUE;

  /** {@code onLateRecord} is called for a record that is earlier than one that was released. */
  RecordSorter(int capacity, Output output, Runnable onLateRecord) {
    this.capacity = capacity;
    this.output = output;
    this.onLateRecord = onLateRecord;
  }

  void addRecord(SensorReport report, long recordedAtMillis) {
    if (recordCount == 0) {
      firstRecordMillis = recordedAtMillis;
    }
    if (recordedAtMillis < releasedUntilMillis) {
      onLateRecord.run();
    }
    queue.add(new Entry(report, recordedAtMillis, recordCount++));
    releaseRecords(capacity);
  }

  void releaseAll() {
    releaseRecords(0);
  }

  private void releaseRecords(int retainedCount) {
    while (queue.size() > retainedCount) {
      if (releasedUntilMillis == Long.MIN_VALUE) {
        output.startAt(findStartMillis());
      }
      Entry entry = queue.remove();
      releasedUntilMillis = Math.max(releasedUntilMillis, entry.recordedAtMillis());
      output.addReport(entry.report(), entry.recordedAtMillis());
    }
  }

  /** Returns the earliest time that no long gap separates from the file's first record. */
  private long findStartMillis() {
    long[] times =
        queue.stream()
            .mapToLong(Entry::recordedAtMillis)
            .filter(time -> time <= firstRecordMillis)
            .sorted()
            .toArray();
    int index = times.length - 1;
    while (index > 0 && times[index] - times[index - 1] <= MAX_INITIAL_GAP_MILLIS) {
      index--;
    }
    return times[index];
  }
}
