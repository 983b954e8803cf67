package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Function;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The messages of package {@code ownership}. */
final class ShardMessages {
  private ShardMessages() {}

  /** A message that is valid only in {@link #epoch}. */
  interface ShardMessage extends Message {
    int shard();

    int epoch();
  }

  /** A message that carries its grant, because it can overtake the decision. */
  interface GrantMessage extends ShardMessage {
    Grant grant();

    @Override
    default int shard() {
      return grant().shard();
    }

    @Override
    default int epoch() {
      return grant().epoch();
    }
  }

  /** A message that consists of its type: a handoff acceptance, or the rejection of a reference. */
  record Notice(MessageType type, int shard, int epoch) implements ShardMessage {
    @Override
    public MessageType getType() {
      return type;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(shard).writeUnsigned(epoch);
    }

    static Function<ByteReader, Notice> createReader(MessageType type) {
      return reader -> new Notice(type, reader.readUnsignedInt(), reader.readUnsignedInt());
    }
  }

  /** A message of a type and a grant: a log query, a handoff offer or a seal notice. */
  record GrantOnlyMessage(MessageType type, Grant grant) implements GrantMessage {
    @Override
    public MessageType getType() {
      return type;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      grant.writeTo(writer);
    }

    static Function<ByteReader, GrantOnlyMessage> createReader(MessageType type) {
      return reader -> new GrantOnlyMessage(type, Grant.readFrom(reader));
    }
  }

  /** Part of the whole shard with which the owner of {@code pair} has proposed itself. */
  record ProposedLog(Grant proposal, SnapshotPart part) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.PROPOSED_LOG;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      proposal.writeTo(writer);
      part.writeTo(writer);
    }

    static ProposedLog readFrom(ByteReader reader) {
      return new ProposedLog(Grant.readFrom(reader), SnapshotPart.readFrom(reader));
    }
  }

  /** Part of the changes between the {@link ProposedLog} and the start of the decided epoch. */
  record Install(Grant grant, SnapshotPart part) implements GrantMessage {
    @Override
    public MessageType getType() {
      return MessageType.INSTALL;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      grant.writeTo(writer);
      part.writeTo(writer);
    }

    static Install readFrom(ByteReader reader) {
      return new Install(Grant.readFrom(reader), SnapshotPart.readFrom(reader));
    }
  }

  /**
   * The owner's next batch: the entries that every follower gets, and what only the pair needs.
   *
   * @param tags the {@link ShardRequests#tag}s of its updates
   */
  record Append(
      int shard,
      List<LogEntry> entries,
      List<ShardRecord> records,
      List<String> collectedIds,
      List<Integer> tags)
      implements ShardMessage {
    LogEntry getLastEntry() {
      return entries.get(entries.size() - 1);
    }

    @Override
    public int epoch() {
      return getLastEntry().end().epoch();
    }

    @Override
    public MessageType getType() {
      return MessageType.APPEND;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      ShardRecords.writeRecords(
              records, writer.writeUnsigned(shard).writeList(entries, LogEntry::writeTo))
          .writeList(collectedIds, (id, output) -> output.writeString(id))
          .writeList(tags, (tag, output) -> output.writeUnsigned(tag));
    }

    static Append readFrom(ByteReader reader) {
      Append append =
          new Append(
              reader.readUnsignedInt(),
              reader.readList(LogEntry::readFrom),
              ShardRecords.readRecords(reader),
              reader.readList(ByteReader::readString),
              reader.readList(ByteReader::readUnsignedInt));
      if (append.entries.isEmpty()) {
        throw new MalformedDataException("append to shard " + append.shard + " has no entries");
      }
      return append;
    }
  }

  /**
   * The last entries before an epoch or a handoff, which its standby serves once it is installed.
   */
  record LogTail(int shard, List<LogEntry> entries) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.LOG_TAIL;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(shard).writeList(entries, LogEntry::writeTo);
    }

    static LogTail readFrom(ByteReader reader) {
      return new LogTail(reader.readUnsignedInt(), reader.readList(LogEntry::readFrom));
    }
  }

  /** The standby has saved the log up to {@code index}. */
  record Acknowledgement(int shard, int epoch, long index, long savedAtMillis) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.ACKNOWLEDGEMENT;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .writeUnsigned(index)
          .writeSigned(savedAtMillis);
    }

    static Acknowledgement readFrom(ByteReader reader) {
      return new Acknowledgement(
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          reader.readUnsigned(),
          reader.readSigned());
    }
  }

  /** Part of the final log of an owner that has stopped sequencing for a handoff. */
  record HandoffLog(int shard, int epoch, boolean installed, SnapshotPart part)
      implements ShardMessage {
    @Override
    public MessageType getType() {
      return MessageType.HANDOFF_LOG;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      part.writeTo(writer.writeUnsigned(shard).writeUnsigned(epoch).writeBoolean(installed));
    }

    static HandoffLog readFrom(ByteReader reader) {
      return new HandoffLog(
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          reader.readBoolean(),
          SnapshotPart.readFrom(reader));
    }
  }

  /**
   * What a post holds of a shard.
   *
   * @param sealed false only while the sender is the standby of {@code epoch} and has not sealed
   * @param firstIncarnationNumber see {@link DiskIdentity}
   */
  record LogSummary(
      int shard,
      int epoch,
      long incarnationNumber,
      long firstIncarnationNumber,
      boolean sealed,
      int logEpoch,
      long logIndex,
      List<Integer> cleanlyStoppedEpochs)
      implements ShardMessage {
    @Override
    public MessageType getType() {
      return MessageType.LOG_SUMMARY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .writeUnsigned(incarnationNumber)
          .writeUnsigned(firstIncarnationNumber);
      writer.writeBoolean(sealed).writeUnsigned(logEpoch).writeUnsigned(logIndex);
      writer.writeList(cleanlyStoppedEpochs, (value, output) -> output.writeUnsigned(value));
    }

    static LogSummary readFrom(ByteReader reader) {
      return new LogSummary(
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.readBoolean(),
          reader.readUnsignedInt(),
          reader.readUnsigned(),
          reader.readList(ByteReader::readUnsignedInt));
    }
  }

  /** Requests the receiver's state of a shard, if its index is above {@code knownIndex}. */
  record ReplicaQuery(Grant grant, long knownIndex) implements GrantMessage {
    @Override
    public MessageType getType() {
      return MessageType.REPLICA_QUERY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      grant.writeTo(writer);
      writer.writeSigned(knownIndex);
    }

    static ReplicaQuery readFrom(ByteReader reader) {
      return new ReplicaQuery(Grant.readFrom(reader), reader.readSigned());
    }
  }

  /**
   * The answer to a {@link ReplicaQuery}.
   *
   * @param snapshot empty if there is nothing newer
   */
  record ReplicaAnswer(int shard, int epoch, byte[] snapshot) implements ShardMessage {
    @Override
    public MessageType getType() {
      return MessageType.REPLICA_ANSWER;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(shard).writeUnsigned(epoch).writeBytes(snapshot);
    }

    static ReplicaAnswer readFrom(ByteReader reader) {
      int shard = reader.readUnsignedInt();
      int epoch = reader.readUnsignedInt();
      byte[] snapshot = reader.readBytes();
      return new ReplicaAnswer(shard, epoch, snapshot);
    }
  }

  /** A standby's request for a {@link RoleAnswer}, with its own monotonic time. */
  record RoleQuery(long sentMillis) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.ROLE_QUERY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeSigned(sentMillis);
    }

    static RoleQuery readFrom(ByteReader reader) {
      return new RoleQuery(reader.readSigned());
    }
  }

  /** The {@code shards} in which the sender is the owner and is not replacing the receiver. */
  record RoleAnswer(long sentMillis, long excessDelayMillis, List<Integer> shards)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.ROLE_ANSWER;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeSigned(sentMillis)
          .writeUnsigned(excessDelayMillis)
          .writeList(shards, (shard, output) -> output.writeUnsigned(shard));
    }

    static RoleAnswer readFrom(ByteReader reader) {
      return new RoleAnswer(
          reader.readSigned(),
          reader.readUnsignedInt(),
          reader.readList(ByteReader::readUnsignedInt));
    }
  }
}
