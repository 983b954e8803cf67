package org.trackpicture.core.replication.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.channel.MessageTable;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.Signed;

/** The messages of log replication, except the records that {@link RecordFormat} codes. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface LogMessage extends PictureMessage.OfShard {
  /** The base index of a snapshot that holds every track. */
  long NO_BASE = -1;

  /** The type of a message of {@link RecordFormat}. */
  int RECORDS_TYPE = 36;

  MessageTable<LogMessage> TABLE =
      new MessageTable<LogMessage>()
          .add(37, Subscribe.class)
          .add(38, Unsubscribe.class)
          .add(39, Fetch.class)
          .add(40, Forward.class)
          .add(42, SnapshotStates.class)
          .add(41, SnapshotHeader.class);

  @Override
  default byte[] toByteArray() {
    return TABLE.encodeMessage(this);
  }

  /**
   * Starts or restarts a subscription.
   *
   * @param baseIndex the follower's watermark, from which a snapshot can be a difference
   * @param lacksEntries whether the follower has probably missed the last entries
   * @param cutIds the members that the follower does not hear, whose entries the source passes on
   * @param receivedPosition with {@code cutIds}, the end of the entries that the follower has,
   *     saved or not
   */
  record Subscribe(
      int shard,
      LogPosition position,
      @Signed long baseIndex,
      boolean lacksEntries,
      List<Integer> cutIds,
      @Nullable LogPosition receivedPosition)
      implements LogMessage {}

  record Unsubscribe(int shard) implements LogMessage {}

  /** Requests the entries of {@code range}, or else a snapshot from {@code baseIndex}. */
  record Fetch(int shard, EntryStore.Range range, @Signed long baseIndex) implements LogMessage {}

  /** Asks a forwarder to send {@code entries} and {@code commit}, if any, to every follower. */
  record Forward(int shard, LogPosition commit, List<LogEntry> entries) implements LogMessage {}

  /**
   * Absolute states of a snapshot.
   *
   * @param isOfDecoder false for tombstones, and for states that are later than the snapshot
   * @param indexBound at least the index of each state
   */
  record SnapshotStates(int shard, boolean isOfDecoder, long indexBound, byte[] frame)
      implements LogMessage {}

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
      @Signed long baseIndex,
      long versionFloor,
      long collectedIndexBound,
      long digest,
      int partCount,
      byte[] decoderState)
      implements LogMessage {}
}
