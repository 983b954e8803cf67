package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.facts.ShardRecord.Floors;
import org.trackpicture.core.facts.ShardRecord.Restatement;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/** Operations on lists of {@link ShardRecord}s, and their disk and wire form. */
public final class ShardRecords {
  /** An urgent copy carries this many of each table's newest entries, in about 1 KB. */
  public static final int MAX_URGENT_ENTRY_COUNT = 32;

  static final int ID_HASH_BYTES = 3;

  /**
   * Marks the first byte of a restatement with the hash of its id. Nearly every report of a second
   * source causes one, so it has a shorter form than {@link PackedCodec}'s.
   */
  private static final int IS_HASHED_RESTATEMENT = 0x80;

  private ShardRecords() {}

  public static List<ShardRecord> removeTables(List<ShardRecord> snapshot) {
    return removeTables(snapshot, MAX_URGENT_ENTRY_COUNT);
  }

  /** Replaces all but the newest keys and collected ids of {@code snapshot} by their floors. */
  public static List<ShardRecord> removeTables(List<ShardRecord> snapshot, int maxKeyCount) {
    List<ShardRecord> records = new ArrayList<>(snapshot);
    records.removeIf(
        record ->
            record instanceof StoredKey
                || record instanceof CollectedId
                || record instanceof Floors);
    long keyMillis =
        addNewest(snapshot, StoredKey.class, StoredKey::decidedAtMillis, maxKeyCount, records);
    long collectedMillis =
        addNewest(
            snapshot, CollectedId.class, CollectedId::timeMillis, MAX_URGENT_ENTRY_COUNT, records);
    Floors floors = findFloors(snapshot).raiseTo(keyMillis, collectedMillis);
    if (!floors.equals(MemberState.NO_FLOORS)) {
      records.add(floors);
    }
    return records;
  }

  /** Returns the time of the newest entry that it does not add to {@code output}, or 0. */
  private static <T extends ShardRecord> long addNewest(
      List<ShardRecord> records,
      Class<T> type,
      ToLongFunction<T> getTimeMillis,
      int maxCount,
      List<ShardRecord> output) {
    PriorityQueue<T> newest = new PriorityQueue<>(Comparator.comparingLong(getTimeMillis));
    long floorMillis = 0;
    for (ShardRecord record : records) {
      if (type.isInstance(record) && newest.add(type.cast(record)) && newest.size() > maxCount) {
        floorMillis = Math.max(floorMillis, getTimeMillis.applyAsLong(newest.remove()));
      }
    }
    while (!newest.isEmpty()) {
      output.add(newest.remove());
    }
    return floorMillis;
  }

  static Floors findFloors(List<ShardRecord> snapshot) {
    return snapshot.stream()
        .filter(Floors.class::isInstance)
        .map(Floors.class::cast)
        .findAny()
        .orElse(MemberState.NO_FLOORS);
  }

  public static ByteWriter writeRecords(List<ShardRecord> records, ByteWriter writer) {
    PackedCodec codec = new PackedCodec();
    return writer.writeList(records, (record, output) -> writeRecord(record, codec, output));
  }

  public static List<ShardRecord> readRecords(ByteReader reader) {
    PackedCodec codec = new PackedCodec();
    return reader.readList(input -> readRecord(codec, input));
  }

  private static void writeRecord(ShardRecord record, PackedCodec codec, ByteWriter writer) {
    if (!(record instanceof Restatement change && change.trackId().isEmpty())) {
      codec.writeValue(record, ShardRecord.class, writer);
      return;
    }
    writer.writeByte(
        IS_HASHED_RESTATEMENT | change.sourceIndex() << 1 | (change.isReport() ? 1 : 0));
    for (int index = 0; index < ID_HASH_BYTES; index++) {
      writer.writeByte(change.idHash() >> (Byte.SIZE * index));
    }
    codec.writeTime(change.timeMillis(), writer.writeUnsigned(change.fieldMask()));
  }

  private static ShardRecord readRecord(PackedCodec codec, ByteReader reader) {
    if (reader.peekByte() < IS_HASHED_RESTATEMENT) {
      return codec.readValue(reader, ShardRecord.class);
    }
    int header = reader.readByte() - IS_HASHED_RESTATEMENT;
    int idHash = 0;
    for (int index = 0; index < ID_HASH_BYTES; index++) {
      idHash |= reader.readByte() << (Byte.SIZE * index);
    }
    return new Restatement(
        "", idHash, header >> 1, reader.readUnsignedInt(), codec.readTime(reader), header % 2 != 0);
  }
}
