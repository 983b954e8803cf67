package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.Dissemination;

/** Answers the query of another post's {@link ReplicaMerge}. */
final class ReplicaResponder {
  private final Background background;
  private final ClusterSettings settings;
  private final Dissemination dissemination;
  private final OperationWitness witness;

  ReplicaResponder(
      Background background,
      ClusterSettings settings,
      Dissemination dissemination,
      OperationWitness witness) {
    this.background = background;
    this.settings = settings;
    this.dissemination = dissemination;
    this.witness = witness;
  }

  void answerQuery(ShardMember member, ReplicaQuery query, Consumer<ReplicaAnswer> onAnswer) {
    int shard = query.shard();
    Grant lastMemberGrant = member.getLastMemberGrant();
    // A deposed owner's log can end in updates that were never saved; disk recovery has a better
    // one.
    ShardLog ownLog =
        query.knownIndex() < 0 || query.grant().isFence()
            ? member.getStoredLog().getLog()
            : new ShardLog();
    if (Math.max(dissemination.getWatermark(shard), ownLog.getIndex()) <= query.knownIndex()) {
      // After a fence, the proposer can have every state without the ids of their operations.
      List<LogBatch.Operation> witnessed =
          query.grant().isFence() ? witness.getOperations(shard) : List.of();
      onAnswer.accept(
          new ReplicaAnswer(shard, query.epoch(), new byte[0], witnessed, lastMemberGrant));
      return;
    }
    LogBatch replica =
        new LogBatch(
            dissemination.getWatermark(shard),
            dissemination.getVersionFloor(shard),
            dissemination.getTracks(shard),
            List.of(),
            List.of());
    LogBatch ownSnapshot = ownLog.createSnapshot();
    List<LogBatch.Operation> operations = witness.getOperations(shard);
    new TaskQueue(background)
        .addTask(
            () ->
                new ReplicaAnswer(
                    shard,
                    query.epoch(),
                    mergeAndCompress(replica, ownSnapshot),
                    operations,
                    lastMemberGrant),
            onAnswer);
  }

  private byte[] mergeAndCompress(LogBatch replica, LogBatch ownSnapshot) {
    ShardLog merged = ShardLog.fromSnapshot(replica);
    // An expired state must reach the receiver too, which can hold an older one of that track.
    merged.mergeSnapshot(ownSnapshot, state -> false);
    return merged.createSnapshot().compressBatch(new TrackEncoder(settings.precision()));
  }
}
