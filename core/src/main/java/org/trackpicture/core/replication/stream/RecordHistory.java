package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Hashes;

/** A stream's last records, which its subscriber or a mirror may lack. */
final class RecordHistory {
  /** Exceeds the window of a radio's link, and is 8 s of its rate. */
  static final int USUAL_BYTE_COUNT = 256 * 1024;

  /**
   * The end of a sequence of records. A replaced relay can have sent other records than its
   * successor, so the count alone does not identify it.
   */
  record Position(long recordCount, long digest) {
    static final Position START = new Position(0, 0);

    Position addRecord(byte[] record) {
      return new Position(
          recordCount + 1, Hashes.combineHashes(digest, Hashes.computeCrc32c(record)));
    }
  }

  private final List<StreamRecord> records = new ArrayList<>();

  /** The position before each record, and that after the last. */
  private final List<Position> positions = new ArrayList<>();

  private int byteCount;

  RecordHistory(Position start) {
    positions.add(start);
  }

  Position getEnd() {
    return positions.get(records.size());
  }

  /** Returns the position after the first {@code count} records, or null if it is not kept. */
  @Nullable Position findPosition(long count) {
    long index = count - positions.get(0).recordCount();
    return index < 0 || index > records.size() ? null : positions.get((int) index);
  }

  boolean containsPosition(Position position) {
    return position.equals(findPosition(position.recordCount()));
  }

  /** Returns a view of the records after the first {@code count}, whose position must be kept. */
  List<StreamRecord> getRecordsAfter(long count) {
    return records.subList((int) (count - positions.get(0).recordCount()), records.size());
  }

  void addRecord(StreamRecord record) {
    positions.add(getEnd().addRecord(record.bytes()));
    records.add(record);
    byteCount += record.getByteCount();
  }

  void removeOldRecords(int maxByteCount) {
    int count = 0;
    for (; byteCount > maxByteCount; count++) {
      byteCount -= records.get(count).getByteCount();
    }
    records.subList(0, count).clear();
    positions.subList(0, count).clear();
  }

  void removeRecordsAfter(long count) {
    while (getEnd().recordCount() > count) {
      positions.remove(records.size());
      byteCount -= records.remove(records.size() - 1).getByteCount();
    }
  }

  /**
   * Returns what a subscriber and a mirror exchange after the first {@code count} records. It is
   * null if that is not all kept or has a seed, whose states each of them gets in another way.
   */
  @Nullable List<byte[]> findBytesAfter(long count) {
    return findPosition(count) == null
            || getRecordsAfter(count).stream().anyMatch(StreamRecord::isSeed)
        ? null
        : getRecordsAfter(count).stream().map(StreamRecord::bytes).toList();
  }

  /**
   * Returns those of {@code lastRecords}, which lead up to {@code otherEnd}, that follow this
   * history, or null if they do not continue it.
   */
  @Nullable List<byte[]> selectMissingRecords(Position otherEnd, List<byte[]> lastRecords) {
    Position position = getEnd();
    long knownCount = lastRecords.size() - (otherEnd.recordCount() - position.recordCount());
    List<byte[]> missing = lastRecords.stream().skip(Math.max(0, knownCount)).toList();
    for (byte[] record : missing) {
      position = position.addRecord(record);
    }
    return position.equals(otherEnd) ? missing : null;
  }
}
