package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The number of a stream's records, and the last ones, which a subscriber or its mirror may lack.
 */
final class RecordHistory {
  /** Exceeds the window of a radio's link, and is 8 s of its rate. */
  private static final int MAX_BYTE_COUNT = 256 * 1024;

  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private long recordCount;
  private int byteCount;

  RecordHistory(long recordCount) {
    this.recordCount = recordCount;
  }

  long getRecordCount() {
    return recordCount;
  }

  void addRecord(byte[] record) {
    recordCount++;
    records.add(record);
    byteCount += record.length;
    while (byteCount > MAX_BYTE_COUNT) {
      byteCount -= records.removeFirst().length;
    }
  }

  /** Counts a seed. It has another form at each receiver, so neither can pass it on. */
  void addSeed() {
    recordCount++;
    records.clear();
    byteCount = 0;
  }

  /** Returns the records that follow the first {@code count}, or null if they are not all kept. */
  @Nullable List<byte[]> findRecordsAfter(long count) {
    long skippedCount = count - (recordCount - records.size());
    return skippedCount < 0 || count > recordCount
        ? null
        : records.stream().skip(skippedCount).toList();
  }

  /**
   * Returns those of {@code lastRecords}, the last of {@code otherCount} records, that follow this
   * history, or null if they do not continue it.
   */
  @Nullable List<byte[]> selectMissingRecords(long otherCount, List<byte[]> lastRecords) {
    long missingCount = otherCount - recordCount;
    return missingCount < 0 || missingCount > lastRecords.size()
        ? null
        : lastRecords.subList(lastRecords.size() - (int) missingCount, lastRecords.size());
  }
}
