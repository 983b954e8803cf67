package org.trackpicture.core.replication.log;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Codes the entries, notices and commits, of any shards, that one post sends to another. Numbers
 * are differences from the session's earlier records, so each end keeps one instance.
 */
final class RecordFormat {
  /** The as-of time of a commit that names none. */
  static final long NO_TIME = Long.MIN_VALUE;

  /** What a record states of a position. The ordinals are in its flags. */
  enum Kind {
    /** It is saved, and the sender has sent or omitted every entry up to it. */
    COMMIT,
    /** It is saved, and the sender has yet to send entries up to it. */
    EARLY_COMMIT,
    // One of two standbys has synced it.
    FIRST_NOTICE,
    SECOND_NOTICE
  }

  /** Receives the records of a message. */
  interface Handler {
    void onEntry(int shard, LogEntry entry);

    /** Nothing after {@code position} was saved before the cluster time {@code asOfMillis}. */
    void onPosition(Kind kind, int shard, LogPosition position, long asOfMillis);
  }

  // The flags in the first byte of a record.
  private static final int HAS_SHARD = 1;
  private static final int HAS_POSITION = 2;
  private static final int HAS_AS_OF = 4;
  private static final int IS_ENTRY = 8;
  private static final int STARTS_EPOCH = 16;
  private static final int HAS_FLOOR = 32;
  private static final int HAS_DIGEST = 64;
  private static final int IS_FORWARDED = 128;

  // A commit or notice has its kind in place of the flags of entries.
  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_SHIFT = 4;

  /** A position of the same epoch has another index, so this difference announces an epoch. */
  private static final int EPOCH_ESCAPE = 0;

  /** Times are rounded down to this unit, which makes the usual difference one byte. */
  private static final int MILLIS_PER_TIME_UNIT = 20;

  private static final class ShardState {
    /** The end of the last entry, or a later notice or commit. */
    LogPosition position = LogPosition.NONE;

    long versionFloor;
  }

  private final @Nullable ShardState[] statesByShard;
  private int lastShard;
  private long lastAsOfUnits;

  RecordFormat(int shardCount) {
    statesByShard = new ShardState[shardCount];
  }

  private ShardState getState(int shard) {
    ShardState state = statesByShard[shard];
    if (state == null) {
      state = new ShardState();
      statesByShard[shard] = state;
    }
    return state;
  }

  void writeEntry(int shard, LogEntry entry, ByteWriter writer) {
    ShardState state = getState(shard);
    int flags =
        IS_ENTRY
            | (entry.startsEpoch() ? STARTS_EPOCH : 0)
            | (entry.versionFloor() != state.versionFloor ? HAS_FLOOR : 0)
            | (entry.digest() != LogEntry.NO_DIGEST ? HAS_DIGEST : 0)
            | (entry.isForwarded() ? IS_FORWARDED : 0);
    startRecord(flags, shard, entry.previous(), writer);
    writer.writeUnsigned(entry.startsEpoch() ? entry.end().epoch() : entry.getUpdateCount());
    if ((flags & HAS_FLOOR) != 0) {
      writer.writeSigned(entry.versionFloor() - state.versionFloor);
    }
    if ((flags & HAS_DIGEST) != 0) {
      writer.writeUnsigned(entry.digest());
    }
    writer.writeBytes(entry.frame());
    state.position = entry.end();
    state.versionFloor = entry.versionFloor();
  }

  void writePosition(
      Kind kind, int shard, LogPosition position, long asOfMillis, ByteWriter writer) {
    int flags = kind.ordinal() << KIND_SHIFT | (asOfMillis == NO_TIME ? 0 : HAS_AS_OF);
    startRecord(flags, shard, position, writer);
    getState(shard).position = LogPosition.getLater(getState(shard).position, position);
    if (asOfMillis != NO_TIME) {
      long asOfUnits = Math.floorDiv(asOfMillis, MILLIS_PER_TIME_UNIT);
      writer.writeSigned(asOfUnits - lastAsOfUnits);
      lastAsOfUnits = asOfUnits;
    }
  }

  private void startRecord(int flags, int shard, LogPosition position, ByteWriter writer) {
    ShardState state = getState(shard);
    boolean hasPosition = !position.equals(state.position);
    writer.writeByte(
        flags | (shard != lastShard ? HAS_SHARD : 0) | (hasPosition ? HAS_POSITION : 0));
    if (shard != lastShard) {
      writer.writeUnsigned(shard);
    }
    if (position.epoch() != state.position.epoch()) {
      writer.writeSigned(EPOCH_ESCAPE).writeUnsigned(position.epoch());
    }
    if (hasPosition) {
      writer.writeSigned(position.index() - state.position.index());
    }
    lastShard = shard;
  }

  private static LogPosition readPosition(LogPosition base, ByteReader reader) {
    long difference = reader.readSigned();
    return difference == EPOCH_ESCAPE
        ? new LogPosition(reader.readUnsignedInt(), base.index() + reader.readSigned())
        : new LogPosition(base.epoch(), base.index() + difference);
  }

  void readRecords(ByteReader reader, Handler handler) {
    while (reader.hasRemaining()) {
      int flags = reader.readByte();
      if ((flags & HAS_SHARD) != 0) {
        lastShard = PictureMessage.readShard(reader, statesByShard.length);
      }
      ShardState state = getState(lastShard);
      LogPosition position =
          (flags & HAS_POSITION) != 0 ? readPosition(state.position, reader) : state.position;
      if ((flags & IS_ENTRY) != 0) {
        handler.onEntry(lastShard, readEntry(flags, position, state, reader));
        continue;
      }
      state.position = LogPosition.getLater(state.position, position);
      long asOfMillis = (flags & HAS_AS_OF) != 0 ? readAsOfMillis(reader) : NO_TIME;
      handler.onPosition(
          KINDS[(flags >> KIND_SHIFT) % KINDS.length], lastShard, position, asOfMillis);
    }
  }

  private long readAsOfMillis(ByteReader reader) {
    lastAsOfUnits += reader.readSigned();
    return lastAsOfUnits * MILLIS_PER_TIME_UNIT;
  }

  private static LogEntry readEntry(
      int flags, LogPosition previous, ShardState state, ByteReader reader) {
    state.position =
        (flags & STARTS_EPOCH) != 0
            ? new LogPosition(reader.readUnsignedInt(), previous.index())
            : new LogPosition(previous.epoch(), previous.index() + reader.readUnsigned());
    state.versionFloor += (flags & HAS_FLOOR) != 0 ? reader.readSigned() : 0;
    long digest = (flags & HAS_DIGEST) != 0 ? reader.readUnsigned() : LogEntry.NO_DIGEST;
    return new LogEntry(
            previous,
            state.position,
            state.versionFloor,
            digest,
            (flags & IS_FORWARDED) != 0,
            reader.readBytes())
        .requireAscending();
  }
}
