package org.trackpicture.cli.feed;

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

  /** Receives the records in time order. */
  interface Output {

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
  private long releasedUntilMillis = Long.MIN_VALUE;

  /** {@code onLateRecord} is called for a record that is earlier than one that was released. */
  RecordSorter(int capacity, Output output, Runnable onLateRecord) {
    this.capacity = capacity;
    this.output = output;
    this.onLateRecord = onLateRecord;
  }

  void addRecord(SensorReport report, long recordedAtMillis) {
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
      Entry entry = queue.remove();
      releasedUntilMillis = Math.max(releasedUntilMillis, entry.recordedAtMillis());
      output.addReport(entry.report(), entry.recordedAtMillis());
    }
  }
}
