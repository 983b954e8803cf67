package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Estimates which states of a shard the compacted replica of another post holds. A wrong estimate
 * fails the digest of the {@link ReplicaChanges}, and costs only time.
 */
final class ReplicaCoverage {
  /** Covers the difference between two posts' estimates of cluster time. */
  private static final long CLOCK_MARGIN_MILLIS = 100;

  record Estimate(List<TrackState> heldStates, boolean lacksTombstones) {}

  private record Query(int shard, long id) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.COVERAGE_QUERY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(shard).writeUnsigned(id);
    }

    static Query readFrom(ByteReader reader) {
      return new Query(reader.readUnsignedInt(), reader.readUnsigned());
    }
  }

  /**
   * A stream announces watermarks only every few seconds, so {@code asOfClusterMillis} is usually
   * later.
   */
  private record Answer(
      long queryId, long watermark, long asOfClusterMillis, boolean lacksTombstones)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.COVERAGE_ANSWER;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(queryId)
          .writeUnsigned(watermark)
          .writeSigned(asOfClusterMillis)
          .writeBoolean(lacksTombstones);
    }

    static Answer readFrom(ByteReader reader) {
      return new Answer(
          reader.readUnsigned(), reader.readUnsigned(), reader.readSigned(), reader.readBoolean());
    }
  }

  private final Clock clock;
  private final Messenger messenger;
  private final ClusterView view;
  private final Dissemination dissemination;

  /** By peer and query id. A session reset passes each handler no answer. */
  private final Map<Integer, Map<Long, Consumer<Optional<Answer>>>> answerHandlers =
      new HashMap<>();

  private long queryCount;

  ReplicaCoverage(
      Clock clock,
      ClusterSettings settings,
      Messenger messenger,
      ClusterView view,
      Dissemination dissemination) {
    this.clock = clock;
    this.messenger = messenger;
    this.view = view;
    this.dissemination = dissemination;
    messenger.registerHandler(
        MessageType.COVERAGE_QUERY,
        Query::readFrom,
        (senderId, query) ->
            messenger.sendToMember(
                senderId, createAnswer(settings.checkShard(query.shard()), query.id())));
    messenger.registerHandler(MessageType.COVERAGE_ANSWER, Answer::readFrom, this::onAnswer);
    messenger.subscribeToSessionResets(this::onSessionReset);
  }

  List<TrackState> getLocalStates(int shard) {
    return dissemination.getTracks(shard);
  }

  /**
   * {@code recentUpdates} are this post's of {@code shard}, and tell what was saved at which time.
   */
  void requestEstimate(
      int shard, int peerId, RecentUpdates recentUpdates, Consumer<Estimate> onEstimate) {
    answerHandlers
        .computeIfAbsent(peerId, unused -> new HashMap<>())
        .put(
            ++queryCount,
            answer ->
                onEstimate.accept(
                    answer
                        .map(present -> createEstimate(shard, present, recentUpdates))
                        .orElse(new Estimate(List.of(), true))));
    messenger.sendToMember(peerId, new Query(shard, queryCount));
  }

  private Answer createAnswer(int shard, long queryId) {
    ShardReplica replica = dissemination.getShardReplica(shard);
    return new Answer(
        queryId,
        replica.getWatermark(),
        replica.getAsOfMillis() + AsOfTimes.getClusterOffsetMillis(view, clock),
        replica.lacksRetainedTombstones());
  }

  private Estimate createEstimate(int shard, Answer answer, RecentUpdates recentUpdates) {
    long index =
        Math.max(
            answer.watermark(),
            recentUpdates.getSavedIndex(answer.asOfClusterMillis() - CLOCK_MARGIN_MILLIS));
    return new Estimate(
        dissemination.getShardReplica(shard).getEntries().stream()
            .filter(entry -> entry.indexBound <= index)
            .map(ReplicaEntry::getState)
            .toList(),
        answer.lacksTombstones());
  }

  private void onAnswer(int senderId, Answer answer) {
    Optional.ofNullable(answerHandlers.get(senderId))
        .map(handlers -> handlers.remove(answer.queryId()))
        .ifPresent(handler -> handler.accept(Optional.of(answer)));
  }

  private void onSessionReset(int peerId) {
    Optional.ofNullable(answerHandlers.remove(peerId))
        .ifPresent(
            handlers -> handlers.values().forEach(handler -> handler.accept(Optional.empty())));
  }
}
