package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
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

  ReplicaResponder(Background background, ClusterSettings settings, Dissemination dissemination) {
    this.background = background;
    this.settings = settings;
    this.dissemination = dissemination;
  }

  void answerQuery(ShardMember member, ReplicaQuery query, Consumer<ReplicaAnswer> onAnswer) {
    int shard = query.shard();

    // A deposed owner's log can end in updates that were never saved; disk recovery has a better
    // one.
    ShardLog ownLog =
        query.knownIndex() < 0 || query.grant().isFence()
            ? member.getStoredLog().getLog()
            : new ShardLog();
    if (Math.max(dissemination.getWatermark(shard), ownLog.getIndex()) <= query.knownIndex()) {

      onAnswer.accept(new ReplicaAnswer(shard, query.epoch(), new byte[0]));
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

    new TaskQueue(background)
        .addTask(
            () -> new ReplicaAnswer(shard, query.epoch(), mergeAndCompress(replica, ownSnapshot)),
            onAnswer);
  }

  private byte[] mergeAndCompress(LogBatch replica, LogBatch ownSnapshot) {
    ShardLog merged = ShardLog.fromSnapshot(replica);
    // An expired state must reach the receiver too, which can hold an older one of that track.
    merged.mergeSnapshot(ownSnapshot, state -> false);
    return merged
        .createSnapshot()
        .withoutTables()
        .compressBatch(new TrackEncoder(settings.precision()));
  }
}
