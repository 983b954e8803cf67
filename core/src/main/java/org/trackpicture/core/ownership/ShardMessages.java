package org.trackpicture.core.ownership;

import java.util.List;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.Signed;

/** The messages of package {@code ownership}. */
final class ShardMessages {
  private ShardMessages() {}

  interface ShardMessage extends Message {
    int shard();
  }

  /** A message that is valid only in {@link #epoch}. */
  interface EpochMessage extends ShardMessage {
    int epoch();
  }

  /** A message that carries its grant, because it can overtake the decision. */
  interface GrantMessage extends EpochMessage {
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

  /** The sender has sealed the epoch of {@code grant}. */
  @SentAs(MessageType.SEAL_NOTICE)
  record SealNotice(Grant grant) implements GrantMessage {}

  /** Requests a {@link LogSummary}. */
  @SentAs(MessageType.LOG_QUERY)
  record LogQuery(Grant grant) implements GrantMessage {}

  /**
   * The sender has proposed a grant that names the receiver.
   *
   * @param isDelegated whether the receiver is asked to run the vote
   */
  @SentAs(MessageType.PROPOSAL_NOTICE)
  record ProposalNotice(Grant proposal, boolean isDelegated) implements ShardMessage {
    @Override
    public int shard() {
      return proposal.shard();
    }
  }

  /** Asks the receiver to run the prepare phase of the epoch after {@code grant}. */
  @SentAs(MessageType.PREPARE_REQUEST)
  record PrepareRequest(Grant grant) implements GrantMessage {}

  /**
   * The owner's next batch: the entries that every follower gets, and what only the members need.
   *
   * @param tags the {@link ShardRequests#tag}s of its updates
   * @param gateIds the candidates that must sync it before the first standby gives notice
   * @param commitIndex the last index that the owner knows to be saved in this epoch, or -1
   */
  @SentAs(MessageType.APPEND)
  record Append(
      int shard,
      List<LogEntry> entries,
      List<ShardRecord> records,
      List<String> collectedIds,
      List<Integer> tags,
      List<Integer> gateIds,
      long commitIndex)
      implements ShardMessage {
    LogEntry getLastEntry() {
      return entries.get(entries.size() - 1);
    }

    int epoch() {
      return getLastEntry().end().epoch();
    }

    /** Returns the size of the frames and the records. */
    int countBytes() {
      int byteCount =
          records.isEmpty()
              ? 0
              : ByteWriter.encode(writer -> ShardRecords.writeRecords(records, writer)).length;
      for (LogEntry entry : entries) {
        byteCount += entry.frame().length;
      }
      return byteCount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      ShardRecords.writeRecords(
              records, writer.writeUnsigned(shard).writeList(entries, LogEntry::writeTo))
          .writeList(collectedIds, (id, output) -> output.writeString(id))
          .writeList(tags, (tag, output) -> output.writeUnsigned(tag))
          .writeList(gateIds, (postId, output) -> output.writeUnsigned(postId))
          .writeUnsigned(commitIndex < 0 ? 0 : getLastEntry().end().index() - commitIndex);
    }

    static Append readFrom(ByteReader reader) {
      int shard = reader.readUnsignedInt();
      List<LogEntry> entries = reader.readList(LogEntry::readFrom);
      if (entries.isEmpty()) {
        throw new MalformedDataException("append to shard " + shard + " has no entries");
      }
      List<ShardRecord> records = ShardRecords.readRecords(reader);
      List<String> collectedIds = reader.readList(ByteReader::readString);
      List<Integer> tags = reader.readList(ByteReader::readUnsignedInt);
      List<Integer> gateIds = reader.readList(ByteReader::readUnsignedInt);
      long unsavedCount = reader.readUnsigned();
      long endIndex = entries.get(entries.size() - 1).end().index();
      return new Append(
          shard,
          entries,
          records,
          collectedIds,
          tags,
          gateIds,
          unsavedCount == 0 ? -1 : endIndex - unsavedCount);
    }
  }

  /** A standby has synced the log of {@code epoch} up to {@code index}, at that cluster time. */
  @SentAs(MessageType.NOTICE)
  record Notice(int shard, int epoch, long index, long syncedAtMillis) implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(shard)
          .writeUnsigned(epoch)
          .writeUnsigned(index)
          .writeSigned(syncedAtMillis);
    }

    static Notice readFrom(ByteReader reader) {
      return new Notice(
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          reader.readUnsigned(),
          reader.readSigned());
    }
  }

  /**
   * What a post holds of a shard.
   *
   * @param firstIncarnationNumber see {@link DiskIdentity}
   * @param hasStoppedCleanly whether its disk has the last record of the member at that post
   */
  @SentAs(MessageType.LOG_SUMMARY)
  record LogSummary(
      int shard,
      int epoch,
      long incarnationNumber,
      long firstIncarnationNumber,
      LogPosition position,
      boolean hasStoppedCleanly)
      implements EpochMessage {}

  /** Requests the receiver's state of a shard, if its index is above {@code knownIndex}. */
  @SentAs(MessageType.REPLICA_QUERY)
  record ReplicaQuery(Grant grant, @Signed long knownIndex) implements GrantMessage {}

  /**
   * The answer to a {@link ReplicaQuery}.
   *
   * @param snapshot empty if there is nothing newer
   */
  @SentAs(MessageType.REPLICA_ANSWER)
  record ReplicaAnswer(int shard, int epoch, byte[] snapshot) implements EpochMessage {}

  /** A standby's request for a {@link RoleAnswer}, with its own monotonic time. */
  @SentAs(MessageType.ROLE_QUERY)
  record RoleQuery(@Signed long sentMillis) implements Message {}

  /** The {@code shards} in which the sender is a member and is not replacing the receiver. */
  @SentAs(MessageType.ROLE_ANSWER)
  record RoleAnswer(@Signed long sentMillis, long excessDelayMillis, List<Integer> shards)
      implements Message {}
}
