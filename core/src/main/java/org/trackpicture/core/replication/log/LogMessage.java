package org.trackpicture.core.replication.log;

import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The messages of log replication, except the records that {@link RecordFormat} codes. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface LogMessage extends PictureMessage {
  /** The base index of a snapshot that holds every track. */
  long NO_BASE = -1;

  int shard();

  /**
   * Starts or restarts a subscription.
   *
   * @param baseIndex the follower's watermark, from which a snapshot can be a difference
   * @param ownedEpoch the epoch whose entries the follower has written itself, or 0
   */
  record Subscribe(int shard, LogPosition position, long baseIndex, int ownedEpoch)
      implements LogMessage {
    @Override
    public byte[] toByteArray() {
      return position
          .writeTo(startMessage(Type.LOG_SUBSCRIBE, shard))
          .writeSigned(baseIndex)
          .writeUnsigned(ownedEpoch)
          .toByteArray();
    }
  }

  record Unsubscribe(int shard) implements LogMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.LOG_UNSUBSCRIBE, shard).toByteArray();
    }
  }

  /** Requests the entries of {@code range} that the subscription omits. */
  record Fetch(int shard, EntryStore.Range range) implements LogMessage {
    @Override
    public byte[] toByteArray() {
      return range
          .end()
          .writeTo(range.start().writeTo(startMessage(Type.LOG_FETCH, shard)))
          .toByteArray();
    }
  }

  /** Asks a forwarder to send {@code entries} and {@code commit}, if any, to every follower. */
  record Forward(int shard, LogPosition commit, List<LogEntry> entries) implements LogMessage {
    @Override
    public byte[] toByteArray() {
      return commit
          .writeTo(startMessage(Type.LOG_FORWARD, shard))
          .writeList(entries, LogEntry::writeTo)
          .toByteArray();
    }
  }

  /**
   * Absolute states of a snapshot.
   *
   * @param isOfDecoder false for tombstones, and for states that are later than the snapshot
   * @param indexBound at least the index of each state
   */
  record SnapshotStates(int shard, boolean isOfDecoder, long indexBound, byte[] frame)
      implements LogMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.SNAPSHOT_STATES, shard)
          .writeBoolean(isOfDecoder)
          .writeUnsigned(indexBound)
          .writeBytes(frame)
          .toByteArray();
    }
  }

  /**
   * Starts a snapshot, and abandons the sender's previous one. {@code partCount} {@link
   * SnapshotStates} follow.
   *
   * @param baseIndex the tracks that have not changed since this index are omitted
   * @param digest that of all live tracks at {@code position}, which verifies the base
   */
  record SnapshotHeader(
      int shard,
      LogPosition position,
      long baseIndex,
      long versionFloor,
      long collectedIndexBound,
      long digest,
      int partCount,
      byte[] decoderState)
      implements LogMessage {
    @Override
    public byte[] toByteArray() {
      ByteWriter writer = position.writeTo(startMessage(Type.SNAPSHOT_HEADER, shard));
      writer.writeSigned(baseIndex).writeUnsigned(versionFloor).writeUnsigned(collectedIndexBound);
      return writer
          .writeUnsigned(digest)
          .writeUnsigned(partCount)
          .writeBytes(decoderState)
          .toByteArray();
    }
  }

  private static ByteWriter startMessage(Type type, int shard) {
    return PictureMessage.startMessage(type).writeUnsigned(shard);
  }

  /** Reads the rest of a message of {@code type}. */
  static LogMessage readMessage(Type type, ByteReader reader, int shardCount) {
    int shard = PictureMessage.readShard(reader, shardCount);
    return switch (type) {
      case LOG_SUBSCRIBE ->
          new Subscribe(
              shard, LogPosition.readFrom(reader), reader.readSigned(), reader.readUnsignedInt());
      case LOG_UNSUBSCRIBE -> new Unsubscribe(shard);
      case LOG_FETCH ->
          new Fetch(
              shard,
              new EntryStore.Range(LogPosition.readFrom(reader), LogPosition.readFrom(reader)));
      case LOG_FORWARD ->
          new Forward(shard, LogPosition.readFrom(reader), reader.readList(LogEntry::readFrom));
      case SNAPSHOT_STATES ->
          new SnapshotStates(
              shard, reader.readBoolean(), reader.readUnsigned(), reader.readBytes());
      case SNAPSHOT_HEADER ->
          new SnapshotHeader(
              shard,
              LogPosition.readFrom(reader),
              reader.readSigned(),
              reader.readUnsigned(),
              reader.readUnsigned(),
              reader.readUnsigned(),
              reader.readUnsignedInt(),
              reader.readBytes());
      default -> throw new IllegalArgumentException("type " + type + " is not a log message");
    };
  }
}
