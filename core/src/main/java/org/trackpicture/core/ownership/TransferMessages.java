package org.trackpicture.core.ownership;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.ownership.ShardMessages.GrantMessage;
import org.trackpicture.core.ownership.ShardMessages.ShardMessage;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.Signed;

/** The messages between a {@link ShardSender} and a {@link ShardReceiver}. */
final class TransferMessages {
  private TransferMessages() {}

  /** What the chunks of a transfer apply to. Ordinals are part of the wire format. */
  enum Base {
    /** No chunks follow, because the receiver's log is expected at the position already. */
    STORED_LOG,
    PRESENT_REPLICA,
    /** The replica as of the receiver's {@link TransferRejection}. */
    REPORTED_REPLICA,
    EMPTY_SHARD,
    /**
     * The replica as it was at an index of the log, from cluster version 8 on. Both ends know those
     * states, so the chunks code only their changes.
     */
    EARLIER_REPLICA
  }

  /**
   * Starts a transfer of the log that ends at {@code position}, and ends the sender's previous one.
   *
   * @param startsEpoch whether the owner of {@code grant} starts its epoch from that log. Otherwise
   *     the receiver is a candidate for the next grant.
   * @param retentionMillis a cluster time. Each post collects tombstones by itself, so those that
   *     are past retention by then come from the chunks alone.
   * @param hasAllTombstones whether every tombstone comes from the chunks
   * @param tail the last entries, which the first standby serves
   * @param baseIndex that of an {@link Base#EARLIER_REPLICA}, and else 0
   * @param baseDigest that of its live states
   */
  @SentAs(MessageType.TRANSFER_START)
  record TransferStart(
      Grant grant,
      long transferId,
      boolean startsEpoch,
      LogPosition position,
      Base base,
      long retentionMillis,
      boolean hasAllTombstones,
      List<LogEntry> tail,
      long baseIndex,
      long baseDigest)
      implements GrantMessage {
    static long computeBaseDigest(List<TrackState> liveStates) {
      return liveStates.stream().mapToLong(ShardDigests::hashState).sum();
    }

    /** Returns whether the receiver ignores {@code state} in its replica. */
    boolean replacesTombstone(TrackState state, ClusterSettings settings) {
      return state.dropped()
          && (hasAllTombstones || settings.isPastRetention(state, retentionMillis));
    }
  }

  /**
   * Part of the states that differ from the base.
   *
   * @param digest from the chunk with the last state on, that of every track and tombstone of the
   *     whole shard
   * @param hiddenFacts from that chunk on, a part of a {@code HiddenFactsCoder} for those states.
   *     It is empty before cluster version 8, in which the last batch has the hidden facts.
   */
  @SentAs(MessageType.TRANSFER_CHUNK)
  record TransferChunk(
      int shard, long transferId, byte[] batch, boolean isLast, long digest, byte[] hiddenFacts)
      implements ShardMessage {
    int getByteCount() {
      return batch.length + hiddenFacts.length;
    }

    static long computeDigest(Collection<TrackState> states) {
      long digest = 0;
      for (TrackState state : states) {
        ByteWriter writer = new ByteWriter();
        state.writeTo(writer);
        digest += Hashes.hashText(new String(writer.toByteArray(), StandardCharsets.ISO_8859_1));
      }
      return digest;
    }
  }

  /**
   * A batch that the sender's log has gained after {@code previous}, for a candidate.
   *
   * @param gateIds the candidates whose acknowledgements the first standby waits for
   */
  @SentAs(MessageType.TRANSFER_BATCH)
  record TransferBatch(
      int shard,
      long transferId,
      LogPosition previous,
      byte[] batch,
      List<Integer> tags,
      List<Integer> gateIds)
      implements ShardMessage {}

  /**
   * The base did not lead to the sender's log. The other components describe the receiver's
   * replica. A stream announces watermarks only every few seconds, so its as-of time can be later.
   */
  @SentAs(MessageType.TRANSFER_REJECTION)
  record TransferRejection(
      int shard,
      long transferId,
      long watermark,
      @Signed long asOfClusterMillis,
      boolean lacksTombstones)
      implements ShardMessage {}

  /**
   * A candidate has synced a log that ends at {@code position}. From the owner to the first standby
   * it means that no entry up to there waits for any candidate.
   */
  @SentAs(MessageType.COPY_ACKNOWLEDGEMENT)
  record CopyAcknowledgement(int shard, int epoch, long incarnationNumber, LogPosition position)
      implements ShardMessage {}
}
