package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.facts.ShardRecord.Effect;
import org.trackpicture.core.facts.ShardRecord.Floors;
import org.trackpicture.core.facts.ShardRecord.HiddenFacts;
import org.trackpicture.core.facts.ShardRecord.Relocation;
import org.trackpicture.core.facts.ShardRecord.Restatement;
import org.trackpicture.core.facts.ShardRecord.Restatements;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** Operations on lists of {@link ShardRecord}s, and their disk and wire form. */
public final class ShardRecords {
  /** An urgent copy carries this many of each table's newest entries, in about 1 KB. */
  static final int MAX_URGENT_ENTRY_COUNT = 32;

  static final int ID_HASH_BYTES = 3;

  /** Ordinals are part of the format. */
  private enum Type {
    HIDDEN_FACTS,
    RESTATEMENTS,
    RELOCATION,
    KEY,
    COLLECTED_ID,
    FLOORS,
    EFFECT,
    /**
     * One restatement with the hash of its id, which nearly every report of a second source causes.
     */
    HASHED_RESTATEMENT,
    HASHED_RESTATEMENTS
  }

  private ShardRecords() {}

  /** Replaces all but the newest keys and collected ids of {@code snapshot} by their floors. */
  public static List<ShardRecord> removeTables(List<ShardRecord> snapshot) {
    List<ShardRecord> records = new ArrayList<>(snapshot);
    records.removeIf(
        record ->
            record instanceof StoredKey
                || record instanceof CollectedId
                || record instanceof Floors);
    Floors held = findFloors(snapshot);
    Floors floors =
        new Floors(
            Math.max(
                held.keyMillis(),
                addNewest(snapshot, StoredKey.class, StoredKey::decidedAtMillis, records)),
            Math.max(
                held.collectedMillis(),
                addNewest(snapshot, CollectedId.class, CollectedId::timeMillis, records)));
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
      List<ShardRecord> output) {
    PriorityQueue<T> newest = new PriorityQueue<>(Comparator.comparingLong(getTimeMillis));
    long floorMillis = 0;
    for (ShardRecord record : records) {
      if (type.isInstance(record)
          && newest.add(type.cast(record))
          && newest.size() > MAX_URGENT_ENTRY_COUNT) {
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
    FactsFormat format = new FactsFormat();
    return writer.writeList(records, (record, output) -> writeRecord(record, format, output));
  }

  public static List<ShardRecord> readRecords(ByteReader reader) {
    FactsFormat format = new FactsFormat();
    return reader.readList(input -> readRecord(format, input));
  }

  private static void writeRecord(ShardRecord record, FactsFormat format, ByteWriter writer) {
    if (record instanceof HiddenFacts hidden) {
      writer.writeEnum(Type.HIDDEN_FACTS).writeString(hidden.trackId());
      writer.writeNullable(
          hidden.facts(),
          (stored, output) ->
              format.writeFacts(stored.facts(), output.writeSigned(stored.observationTime())));
    } else if (record instanceof Restatements change) {
      writeRestatements(change, format, writer);
    } else if (record instanceof Relocation relocation) {
      writer
          .writeEnum(Type.RELOCATION)
          .writeString(relocation.trackId())
          .writeSigned(relocation.heldTime());
      relocation.observation().writeTo(writer);
      relocation.quality().writeTo(writer);
      writer.writeUnsigned(relocation.reportCount());
    } else if (record instanceof StoredKey key) {
      format.writeTime(key.decidedAtMillis(), writer.writeEnum(Type.KEY).writeUnsigned(key.id()));
      writer
          .writeUnsigned(key.version())
          .writeUnsigned(key.epoch())
          .writeUnsigned(key.ownerId())
          .writeBoolean(key.isSuperseded())
          .writeBoolean(key.omitsPosition());
    } else if (record instanceof CollectedId collected) {
      format.writeTime(
          collected.timeMillis(),
          writer.writeEnum(Type.COLLECTED_ID).writeUnsigned(collected.idHash()));
    } else if (record instanceof Floors floors) {
      writer
          .writeEnum(Type.FLOORS)
          .writeSigned(floors.keyMillis())
          .writeSigned(floors.collectedMillis());
    } else {
      Effect effect = (Effect) record;
      writer
          .writeEnum(Type.EFFECT)
          .writeUnsigned(effect.requestHash())
          .writeUnsigned(effect.version());
    }
  }

  private static ShardRecord readRecord(FactsFormat format, ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case HIDDEN_FACTS ->
          new HiddenFacts(
              reader.readString(), reader.readNullable(input -> readStoredFacts(format, input)));
      case RESTATEMENTS ->
          new Restatements(
              reader.readString(), 0, reader.readList(input -> readRestatement(format, input)));
      case HASHED_RESTATEMENT ->
          new Restatements("", readIdHash(reader), List.of(readRestatement(format, reader)));
      case HASHED_RESTATEMENTS ->
          new Restatements(
              "", readIdHash(reader), reader.readList(input -> readRestatement(format, input)));
      case RELOCATION ->
          new Relocation(
              reader.readString(),
              reader.readSigned(),
              Observation.readFrom(reader),
              Quality.readFrom(reader),
              reader.readUnsignedInt());
      case KEY ->
          new StoredKey(
              reader.readUnsigned(),
              format.readTime(reader),
              reader.readUnsigned(),
              reader.readUnsignedInt(),
              reader.readUnsignedInt(),
              reader.readBoolean(),
              reader.readBoolean());
      case COLLECTED_ID -> new CollectedId(reader.readUnsigned(), format.readTime(reader));
      case FLOORS -> new Floors(reader.readSigned(), reader.readSigned());
      case EFFECT -> new Effect(reader.readUnsigned(), reader.readUnsigned());
    };
  }

  private static StoredFacts readStoredFacts(FactsFormat format, ByteReader reader) {
    long observationTime = reader.readSigned();
    return new StoredFacts(format.readFacts(reader), observationTime);
  }

  private static void writeRestatements(
      Restatements change, FactsFormat format, ByteWriter writer) {
    boolean isSingle = change.trackId().isEmpty() && change.restatements().size() == 1;
    if (change.trackId().isEmpty()) {
      writer.writeEnum(isSingle ? Type.HASHED_RESTATEMENT : Type.HASHED_RESTATEMENTS);
      for (int index = 0; index < ID_HASH_BYTES; index++) {
        writer.writeByte((change.idHash() >> (Byte.SIZE * index)) & 0xFF);
      }
    } else {
      writer.writeEnum(Type.RESTATEMENTS).writeString(change.trackId());
    }
    if (!isSingle) {
      writer.writeUnsigned(change.restatements().size());
    }
    for (Restatement part : change.restatements()) {
      writer
          .writeByte(part.sourceIndex() << 1 | (part.isReport() ? 1 : 0))
          .writeUnsigned(part.fieldMask());
      format.writeTime(part.timeMillis(), writer);
    }
  }

  private static int readIdHash(ByteReader reader) {
    int idHash = 0;
    for (int index = 0; index < ID_HASH_BYTES; index++) {
      idHash |= reader.readByte() << (Byte.SIZE * index);
    }
    return idHash;
  }

  private static Restatement readRestatement(FactsFormat format, ByteReader reader) {
    int header = reader.readByte();
    return new Restatement(
        header >> 1, reader.readUnsignedInt(), format.readTime(reader), (header & 1) != 0);
  }
}
