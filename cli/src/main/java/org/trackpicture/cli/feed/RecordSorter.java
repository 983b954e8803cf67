package org.trackpicture.cli.feed;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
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

  /** The indexes in the file of a track's first and last released record. */
  private record ReleasedRows(long firstIndex, long lastIndex) {}

  private final int capacity;
  private final Output output;
  private final Runnable onLateRecord;
  private final PriorityQueue<Entry> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::recordedAtMillis).thenComparingLong(Entry::index));
  private long recordCount;
  private final Map<String, ReleasedRows> releasedByTrack = new HashMap<>();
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

  /**
   * {@code onWrongDate} gets the records that are far later than three quarters of all, although
   * their track's rows rise in time and continue after them. At the end they would move their
   * tracks back.
   */
  void releaseAll(Consumer<SensorReport> onWrongDate) {
    releaseRecords((int) Math.min(capacity, recordCount / 4));
    while (!queue.isEmpty()) {
      Entry next = queue.element();
      ReleasedRows rows = releasedByTrack.get(next.report().trackId());
      if (rows != null
          && rows.lastIndex() > Math.max(rows.firstIndex(), next.index())
          && next.recordedAtMillis() - releasedUntilMillis > ReplayClock.MAX_GAP_MILLIS) {
        onWrongDate.accept(queue.remove().report());
      } else {
        releaseRecords(queue.size() - 1);
      }
    }
  }

  private void releaseRecords(int retainedCount) {
    while (queue.size() > retainedCount) {
      Entry entry = queue.remove();
      releasedUntilMillis = Math.max(releasedUntilMillis, entry.recordedAtMillis());
      releasedByTrack.compute(
          entry.report().trackId(),
          (unused, rows) ->
              new ReleasedRows(rows == null ? entry.index() : rows.firstIndex(), entry.index()));
      output.addReport(entry.report(), entry.recordedAtMillis());
    }
  }
}
