package org.trackpicture.core.ownership;

import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.Dissemination;

/** Answers the query of another post's {@link ReplicaMerge}. */
final class ReplicaResponder {
  private final ClusterSettings settings;
  private final Dissemination dissemination;
  private final OperationWitness witness;

  ReplicaResponder(
      ClusterSettings settings, Dissemination dissemination, OperationWitness witness) {
    this.settings = settings;
    this.dissemination = dissemination;
    this.witness = witness;
  }

  ReplicaAnswer answerQuery(ShardMember member, ReplicaQuery query) {
    int shard = query.shard();
    // A deposed owner's log can end in updates that were never saved; disk recovery has a better
    // one.
    ShardLog ownLog =
        query.knownIndex() < 0 || query.grant().isFence()
            ? member.getStoredLog().getLog()
            : new ShardLog();
    if (Math.max(dissemination.getWatermark(shard), ownLog.getIndex()) <= query.knownIndex()) {
      return new ReplicaAnswer(shard, query.epoch(), new byte[0], List.of());
    }
    ShardLog merged =
        ShardLog.fromSnapshot(
            new LogBatch(
                dissemination.getWatermark(shard),
                dissemination.getVersionFloor(shard),
                dissemination.getTracks(shard),
                List.of(),
                List.of()));
    // An expired state must reach the receiver too, which can hold an older one of that track.
    merged.mergeSnapshot(ownLog.createSnapshot(), state -> false);
    return new ReplicaAnswer(
        shard,
        query.epoch(),
        merged.createSnapshot().compressBatch(new TrackEncoder(settings.precision())),
        witness.getOperations(shard));
  }
}
