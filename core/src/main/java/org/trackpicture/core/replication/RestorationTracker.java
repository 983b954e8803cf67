package org.trackpicture.core.replication;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Decides whether a state of an earlier generation must still be submitted. A radio gets no
 * tombstone of a track that it does not hold, so only the owner's answer tells it that one exists.
 */
public final class RestorationTracker {
  /** An answer holds only for one generation, because the next can have lost its effect. */
  private record AnswerKey(Request.Restoration restoration, int generation) {}

  private final ClusterSettings settings;
  private final ClusterView view;
  private final Replica replica;
  private final Map<AnswerKey, Long> answeredAtMillisByState = new LinkedHashMap<>();

  private int pendingCount;
  private long lastResultMillis;

  RestorationTracker(ClusterSettings settings, ClusterView view, Replica replica) {
    this.settings = settings;
    this.view = view;
    this.replica = replica;
  }

  /**
   * Returns whether {@code generation} of {@code shard} is known to continue this post's versions
   * up to {@code index}. Joining them again could only revive what the owner has removed since.
   */
  public boolean includesIndex(int shard, int generation, long index) {
    Grant grant = view.getGrant(shard);
    if (grant == null || grant.generation() != generation || !grant.includesIndex(index)) {
      return false;
    }
    // A restore also ends a split picture, in which its founders have used one index differently.
    Grant fence = Eras.createFenceGrant(shard, Eras.getEra(grant.epoch()));
    return Generations.getGeneration(index) >= fence.generation()
        || !view.getRoster().history().founderIds().contains(view.getLocalPostId());
  }

  /** Returns whether {@code state} is known to follow from {@code previous}. */
  boolean continuesState(int shard, TrackState state, TrackState previous, long indexBound) {
    int generation = Generations.getGeneration(state.version());
    return generation == Generations.getGeneration(previous.version())
        || includesIndex(shard, generation, indexBound)
        || isConvertedSuccessor(shard, state, previous);
  }

  /**
   * Each version of data formats 1 to 3 gets its own facts, which do not join in their order. The
   * generation of that upgrade records no index, so the numbers of the versions decide.
   */
  private boolean isConvertedSuccessor(int shard, TrackState state, TrackState previous) {
    Grant grant = view.getGrant(shard);
    int previousGeneration = Generations.getGeneration(previous.version());
    return view.getRoster().history().origin() == History.Origin.CONVERSION
        && grant != null
        && grant.generation() == Generations.getGeneration(state.version())
        && !grant.canLackUpdatesOf(previousGeneration)
        && (grant.resumedIndex() == 0 || previousGeneration < grant.generation() - 1)
        && Generations.moveToGeneration(previous.version(), grant.generation()) <= state.version();
  }

  public void recordSubmission() {
    pendingCount++;
  }

  /** Call it once for each {@link #recordSubmission}, whatever the result. */
  public void recordResult(long nowMillis) {
    pendingCount--;
    lastResultMillis = nowMillis;
  }

  /** Returns the number of submitted restorations that have no result yet. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Records that {@code restoration} was answered as saved or superseded. */
  public void recordAnswer(Request.Restoration restoration, long nowMillis) {
    answeredAtMillisByState.putIfAbsent(createKey(restoration), nowMillis);
  }

  public boolean needsRestoration(Request.Restoration restoration) {
    TrackState state = restoration.state();
    long timeMillis = view.getExpiryTime().getMillis(state);
    return !isReplicaPastAnswer(restoration)
        && Restorations.isMissing(restoration, replica.findState(state.id()), settings, timeMillis);
  }

  /** The margin covers the error of an as-of time. */
  private boolean isReplicaPastAnswer(Request.Restoration restoration) {
    Long answeredAtMillis = answeredAtMillisByState.get(createKey(restoration));
    return answeredAtMillis != null
        && getShard(restoration).getAsOfMillis() > answeredAtMillis + TimeBase.LAG_BOUND_MILLIS / 2;
  }

  private AnswerKey createKey(Request.Restoration restoration) {
    long watermark = getShard(restoration).getWatermark();
    return new AnswerKey(restoration, Generations.getGeneration(watermark));
  }

  private ShardReplica getShard(Request.Restoration restoration) {
    return replica.getShard(replica.getShardOf(restoration.state(), null));
  }

  /** A slow link can need minutes until it checks a state again, so answers outlast all results. */
  void removeOldAnswers(long nowMillis) {
    if (nowMillis - lastResultMillis <= TimeBase.CONVERGENCE_BOUND_MILLIS) {
      return;
    }
    Iterator<Long> times = answeredAtMillisByState.values().iterator();
    while (times.hasNext() && nowMillis - times.next() > TimeBase.CONVERGENCE_BOUND_MILLIS) {
      times.remove();
    }
  }
}
