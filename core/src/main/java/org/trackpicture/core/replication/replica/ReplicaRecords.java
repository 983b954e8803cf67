package org.trackpicture.core.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The disk format of the replica. A change names its entry by a serial number and holds absolute
 * values, so it applies to any earlier copy of the shard, also if a later checkpoint has failed.
 */
public final class ReplicaRecords {
  private static final int FORMAT_VERSION = 1;

  /** Ordinals are part of the format: append only. */
  private enum RecordType {
    /** A shard whose serial numbers are the indexes of its entries. It is only read. */
    UNNUMBERED_SHARD,
    RETAINED_STATES,
    SHARD,
    CHANGES
  }

  private record StoredEntry(TrackState state, long indexBound) {}

  private ReplicaRecords() {}

  public static byte[] encodeRetainedStates(List<TrackState> states) {
    return startRecord(RecordType.RETAINED_STATES)
        .writeList(states, TrackState::writeTo)
        .toByteArray();
  }

  /** Returns a supplier that reads only copies, so that another thread can call it. */
  public static Supplier<byte[]> copyShard(int shard, ShardReplica replica) {
    EntryCopies copies = new EntryCopies(replica.entries);
    byte[] header = startShardRecord(RecordType.SHARD, shard, replica).toByteArray();
    return () -> {
      ByteWriter writer = new ByteWriter().writeRemainingBytes(header);
      writer.writeUnsigned(copies.getCount());
      long serialNumber = 0;
      for (int index = 0; index < copies.getCount(); index++) {
        writer.writeUnsigned(copies.getSerialNumber(index) - serialNumber);
        serialNumber = copies.getSerialNumber(index);
        copies.getState(index).writeTo(writer);
        writeIndexBound(copies.getIndexBound(index), writer);
      }
      return writer.toByteArray();
    };
  }

  /** Returns the changes of {@code replica} since the previous call, or null if it has none. */
  public static byte @Nullable [] takeChanges(int shard, ShardReplica replica) {
    if (!replica.hasUnstoredChanges) {
      return null;
    }
    replica.hasUnstoredChanges = false;
    ByteWriter changes = new ByteWriter();
    long serialNumber = 0;
    long indexBound = 0;
    long time = 0;
    // In this short loop, the cache misses of several entries overlap.
    ReplicaEntry[] changedEntries = new ReplicaEntry[replica.entries.size()];
    int changedCount = 0;
    for (ReplicaEntry entry : replica.entries) {
      boolean isChanged = entry.unstoredChange != ReplicaEntry.Change.NONE;
      changedEntries[changedCount] = entry;
      changedCount += isChanged ? 1 : 0;
      indexBound = Math.max(indexBound, entry.indexBound & (isChanged ? -1 : 0));
    }
    for (int index = 0; index < changedCount; index++) {
      ReplicaEntry entry = changedEntries[index];
      boolean isWhole = entry.unstoredChange == ReplicaEntry.Change.WHOLE_STATE;
      changes.writeUnsigned((entry.serialNumber - serialNumber) << 1 | (isWhole ? 1 : 0));
      TrackState state = entry.getState();
      if (isWhole) {
        state.writeTo(changes);
      } else {
        changes.writeSigned(state.version() - replica.versionFloor);
        addTime(state.observation(), -time).writeTo(changes);
      }
      time = state.observation().time();
      serialNumber = entry.serialNumber;
      entry.unstoredChange = ReplicaEntry.Change.NONE;
    }
    ByteWriter writer = startShardRecord(RecordType.CHANGES, shard, replica);
    writeIndexBound(indexBound, writer);
    return writer.writeRemainingBytes(changes.toByteArray()).toByteArray();
  }

  /** Fills the empty {@code replica} from {@code records}, and returns the retained states. */
  public static List<TrackState> restoreReplica(List<byte[]> records, Replica replica) {
    List<TrackState> retainedStates = List.of();
    Map<Integer, Map<Long, StoredEntry>> entriesByShard = new TreeMap<>();
    for (byte[] record : records) {
      ByteReader reader = new ByteReader(record);
      RecordType type = readRecordType(reader);
      if (type == RecordType.RETAINED_STATES) {
        retainedStates = reader.readList(TrackState::readFrom);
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
        readChanges(reader, shardReplica.versionFloor, entries);
      } else {
        long serialNumber = 0;
        for (int count = reader.readUnsignedInt(); count > 0; count--) {
          serialNumber += type == RecordType.SHARD ? reader.readUnsigned() : 1;
          entries.put(
              serialNumber, new StoredEntry(TrackState.readFrom(reader), readIndexBound(reader)));
        }
      }
    }
    entriesByShard.forEach((shard, entries) -> restoreEntries(shard, entries, replica));
    return retainedStates;
  }

  private static void readChanges(
      ByteReader reader, long versionFloor, Map<Long, StoredEntry> entries) {
    long indexBound = readIndexBound(reader);
    long serialNumber = 0;
    long time = 0;
    while (reader.hasRemaining()) {
      long header = reader.readUnsigned();
      serialNumber += header >>> 1;
      StoredEntry stored = entries.get(serialNumber);
      TrackState state;
      if ((header & 1) != 0) {
        state = TrackState.readFrom(reader);
      } else if (stored == null) {
        throw new MalformedDataException("no stored entry has serialNumber " + serialNumber);
      } else {
        TrackState previous = stored.state();
        state =
            new TrackState(
                previous.id(),
                versionFloor + reader.readSigned(),
                previous.epoch(),
                previous.ownerId(),
                addTime(Observation.readFrom(reader), time),
                previous.attributes(),
                previous.dropped());
      }
      time = state.observation().time();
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
            replica.addEntry(shard, entry.state(), entry.indexBound()).unstoredChange =
                ReplicaEntry.Change.NONE;
          }
          replica.getShard(shard).lastSerialNumber = number;
        });
  }

  private static Observation addTime(Observation observation, long time) {
    return new Observation(
        observation.time() + time,
        observation.latitude(),
        observation.longitude(),
        observation.altitude(),
        observation.speed(),
        observation.course());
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
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "replica record has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return reader.readEnum(RecordType.values());
  }
}
