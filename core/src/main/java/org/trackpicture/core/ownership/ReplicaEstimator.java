package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackState;

/**
 * Estimates from this post's replica of one shard which states another post's holds. A wrong
 * estimate fails the digest of a transfer, and costs only time.
 */
final class ReplicaEstimator {
  /** Covers the difference between two posts' estimates of cluster time. */
  private static final long CLOCK_MARGIN_MILLIS = 100;

  /** A follower lacks at most this much of the last updates before its source fell silent. */
  private static final long FOLLOWER_LAG_MILLIS = 500;

  private static final int MAX_SAMPLE_COUNT = 64;

  /** {@code index} was saved by the cluster time {@code timeMillis}. */
  private record Sample(long timeMillis, long index) {}

  private final ClusterView view;
  private final LogReplication logs;
  private final ShardReplica replica;
  private final LongFunction<List<TrackState>> getLiveStatesAt;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** {@code getLiveStatesAt} returns the probable live states of {@code replica} at a watermark. */
  ReplicaEstimator(
      ClusterView view,
      LogReplication logs,
      ShardReplica replica,
      LongFunction<List<TrackState>> getLiveStatesAt) {
    this.getLiveStatesAt = getLiveStatesAt;
    this.view = view;
    this.logs = logs;
    this.replica = replica;
  }

  void sampleWatermark() {
    if (samples.isEmpty() || samples.getLast().index() != replica.getWatermark()) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.add(new Sample(view.getClusterTimeMillis(), replica.getWatermark()));
    }
  }

  /** Returns an index that the replica of {@code postId} has reached, or 0 if it follows no log. */
  long estimateIndex(int postId, boolean wasStandby) {
    if (samples.isEmpty() || !(wasStandby || logs.isFollower(postId))) {
      return 0;
    }
    long minMillis = view.getClusterTimeMillis() - TimeBase.LAG_BOUND_MILLIS;
    return findSavedIndex(
        Math.max(samples.getLast().timeMillis(), minMillis) - FOLLOWER_LAG_MILLIS);
  }

  /** Returns an index that every follower had reached when this post's replica stopped, or 0. */
  long estimateIndexBeforeOutage() {
    return samples.isEmpty()
        ? 0
        : findSavedIndex(samples.getLast().timeMillis() - FOLLOWER_LAG_MILLIS);
  }

  /** Returns the live states at {@code index}, or none unless {@code snapshot} continues them. */
  List<TrackState> findLiveStates(long index, LogBatch snapshot) {
    List<TrackState> states = index == 0 ? List.of() : getLiveStatesAt.apply(index);
    Map<String, TrackState> statesById =
        states.stream().collect(Collectors.toMap(TrackState::id, state -> state));
    for (TrackState state : snapshot.states()) {
      TrackState earlier = statesById.get(state.id());
      if (earlier != null && earlier.version() >= state.version() && !earlier.equals(state)) {
        return List.of();
      }
    }
    return states;
  }

  /** Returns an index that was saved by {@code clusterTimeMillis} of another post, or 0. */
  long findSavedIndex(long clusterTimeMillis) {
    return samples.stream()
        .filter(sample -> sample.timeMillis() <= clusterTimeMillis - CLOCK_MARGIN_MILLIS)
        .mapToLong(Sample::index)
        .max()
        .orElse(0);
  }

  /** Returns the states that have not changed after {@code index}. */
  List<TrackState> getStatesUpTo(long index) {
    return replica.getEntries().stream()
        .filter(entry -> entry.indexBound <= index)
        .map(ReplicaEntry::getState)
        .toList();
  }
}
