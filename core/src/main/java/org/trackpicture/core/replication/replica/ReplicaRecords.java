package org.trackpicture.core.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.StateCopies;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The disk format of the replica: copies of shards, and the {@link UnstoredChanges} after them. The
 * log has every change, so an earlier copy remains usable if a later checkpoint fails.
 */
public final class ReplicaRecords {
  private static final int FORMAT_VERSION = 2;

  /** The version of the records whose states are of data formats 1 to 3. */
  private static final int LEGACY_FORMAT_VERSION = 1;

  /** Ordinals are part of the format: append only. */
  private enum RecordType {
    /** A shard whose serial numbers are the indexes of its entries. It is only read. */
    UNNUMBERED_SHARD,
    RETAINED_STATES,
    SHARD,
    CHANGES,
    COVERAGE
  }

  private record StoredEntry(TrackState state, long indexBound) {}

  private ReplicaRecords() {}

  public static byte[] encodeRetainedStates(List<TrackState> states) {
    return startRecord(RecordType.RETAINED_STATES)
        .writeList(states, TrackState::writeTo)
        .toByteArray();
  }

  public static byte[] encodeCoverage(StoredCoverage coverage) {
    return startRecord(RecordType.COVERAGE)
        .writeSigned(coverage.asOfMillis())
        .writeBoolean(coverage.coversShownPicture())
        .toByteArray();
  }

  /** Returns the last coverage in {@code records}. */
  public static StoredCoverage readCoverage(List<byte[]> records) {
    StoredCoverage coverage = StoredCoverage.UNKNOWN;
    for (byte[] record : records) {
      ByteReader reader = new ByteReader(record);
      if (readRecordType(reader) == RecordType.COVERAGE) {
        coverage = new StoredCoverage(reader.readSigned(), reader.readBoolean());
      }
    }
    return coverage;
  }

  /**
   * Returns a supplier that reads only copies, so that another thread can call it. The call must
   * directly follow {@link #takeChanges}.
   */
  public static Supplier<byte[]> copyShard(int shard, ShardReplica replica) {
    List<TrackState> states = new StateCopies(replica.getStates());
    long[] serialNumbers =
        replica.entries.stream().mapToLong(entry -> entry.serialNumber).toArray();
    long[] indexBounds = replica.entries.stream().mapToLong(entry -> entry.indexBound).toArray();
    byte[] header = startShardRecord(RecordType.SHARD, shard, replica).toByteArray();
    return () -> {
      ByteWriter writer = new ByteWriter().writeRemainingBytes(header);
      writer.writeUnsigned(states.size());
      for (int index = 0; index < states.size(); index++) {
        writer.writeUnsigned(serialNumbers[index] - (index == 0 ? 0 : serialNumbers[index - 1]));
        states.get(index).writeTo(writer);
        writeIndexBound(indexBounds[index], writer);
      }
      return writer.toByteArray();
    };
  }

  /** Returns the changes of {@code replica} since the previous call, or null if it has none. */
  public static byte @Nullable [] takeChanges(int shard, ShardReplica replica) {
    if (!replica.hasUnstoredWatermark && replica.unstoredChanges.getByteCount() == 0) {
      return null;
    }
    replica.hasUnstoredWatermark = false;
    ByteWriter writer = startShardRecord(RecordType.CHANGES, shard, replica);
    writeIndexBound(replica.unstoredChanges.getIndexBound(), writer);
    return writer.writeRemainingBytes(replica.unstoredChanges.takeBytes()).toByteArray();
  }

  /** Fills the empty {@code replica} from {@code records}, and returns the retained states. */
  public static List<TrackState> restoreReplica(List<byte[]> records, Replica replica) {
    List<TrackState> retainedStates = List.of();
    Map<Integer, Map<Long, StoredEntry>> entriesByShard = new TreeMap<>();
    for (byte[] record : records) {
      ByteReader reader = new ByteReader(record);
      Function<ByteReader, TrackState> stateReader =
          reader.peekByte() == LEGACY_FORMAT_VERSION
              ? input -> LegacyTracks.readState(input, replica.getSettings())
              : TrackState::readFrom;
      RecordType type = readRecordType(reader);
      if (type == RecordType.COVERAGE) {
        continue;
      }
      if (type == RecordType.RETAINED_STATES) {
        retainedStates = reader.readList(stateReader);
        continue;
      }
      int shard = ShardMap.checkShard(reader.readUnsignedInt(), replica.getShardCount());
      ShardReplica shardReplica = replica.getShard(shard);
      shardReplica.watermark = reader.readUnsigned();
      shardReplica.versionFloor = reader.readUnsigned();
      shardReplica.collectedIndexBound = reader.readUnsigned();
      Map<Long, StoredEntry> entries =
          entriesByShard.computeIfAbsent(shard, unused -> new HashMap<>());
      if (type == RecordType.CHANGES) {
        readChanges(reader, stateReader, entries);
      } else {
        long serialNumber = 0;
        for (int count = reader.readUnsignedInt(); count > 0; count--) {
          serialNumber += type == RecordType.SHARD ? reader.readUnsigned() : 1;
          entries.put(
              serialNumber, new StoredEntry(stateReader.apply(reader), readIndexBound(reader)));
        }
      }
    }
    entriesByShard.forEach((shard, entries) -> restoreEntries(shard, entries, replica));
    return retainedStates;
  }

  private static void readChanges(
      ByteReader reader,
      Function<ByteReader, TrackState> stateReader,
      Map<Long, StoredEntry> entries) {
    long indexBound = readIndexBound(reader);
    while (reader.hasRemaining()) {
      long header = reader.readUnsigned();
      long serialNumber = header >>> 1;
      StoredEntry stored = entries.get(serialNumber);
      TrackState state;
      if ((header & 1) != 0) {
        state = stateReader.apply(reader);
      } else if (stored == null) {
        throw new MalformedDataException("no stored entry has serialNumber " + serialNumber);
      } else {
        state = stored.state().readMove(reader, 1);
      }

      entries.put(serialNumber, new StoredEntry(state, indexBound));
    }
  }

  /**
   * Removals are not recorded. A collected tombstone is collected again unless its track has a
   * later entry, and the watermark excludes the tracks of earlier generations.
   */
  private static void restoreEntries(int shard, Map<Long, StoredEntry> entries, Replica replica) {
    int generation = Generations.getGeneration(replica.getShard(shard).watermark);
    Map<Long, StoredEntry> sortedEntries = new TreeMap<>(entries);
    Map<String, Long> serialNumbersById = new HashMap<>();
    sortedEntries.forEach((number, entry) -> serialNumbersById.put(entry.state().id(), number));
    sortedEntries.forEach(
        (number, entry) -> {
          replica.getShard(shard).lastSerialNumber = number - 1;
          if (number.equals(serialNumbersById.get(entry.state().id()))
              && Generations.getGeneration(entry.state().version()) >= generation) {
            replica.addEntry(shard, entry.state(), entry.indexBound());
          }
          replica.getShard(shard).lastSerialNumber = number;
        });
  }

  private static void writeIndexBound(long indexBound, ByteWriter writer) {
    writer.writeUnsigned(indexBound == ReplicaEntry.UNBOUNDED ? 0 : indexBound + 1);
  }

  private static long readIndexBound(ByteReader reader) {
    long storedBound = reader.readUnsigned();
    return storedBound == 0 ? ReplicaEntry.UNBOUNDED : storedBound - 1;
  }

  private static ByteWriter startShardRecord(RecordType type, int shard, ShardReplica replica) {
    return startRecord(type)
        .writeUnsigned(shard)
        .writeUnsigned(replica.watermark)
        .writeUnsigned(replica.versionFloor)
        .writeUnsigned(replica.collectedIndexBound);
  }

  private static ByteWriter startRecord(RecordType type) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeEnum(type);
  }

  private static RecordType readRecordType(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION && formatVersion != LEGACY_FORMAT_VERSION) {
      throw new MalformedDataException(
          "replica record has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return reader.readEnum(RecordType.values());
  }
}
