package org.trackpicture.core.replication;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Decides whether a state of an earlier generation must still be submitted. A radio gets no
 * tombstone of a track that it does not hold, so only the owner's answer tells it that one exists.
 */
public final class RestorationTracker {
  /** An answer holds only for one generation, because the next can have lost its effect. */
  private record AnswerKey(TrackState state, int generation) {}

  private final ClusterSettings settings;
  private final ClusterView view;
  private final Replica replica;
  private final Map<AnswerKey, Long> answeredAtMillisByState = new LinkedHashMap<>();

  RestorationTracker(ClusterSettings settings, ClusterView view, Replica replica) {
    this.settings = settings;
    this.view = view;
    this.replica = replica;
  }

  /** Records that the restoration of {@code state} was answered as saved or superseded. */
  public void recordAnswer(TrackState state, long nowMillis) {
    answeredAtMillisByState.putIfAbsent(createKey(state), nowMillis);
  }

  public boolean needsRestoration(Request.Restoration restoration) {
    TrackState state = restoration.state();
    long timeMillis = view.getExpiryTime().getMillis(state);
    return !isReplicaPastAnswer(state)
        && Restorations.isMissing(restoration, replica.findState(state.id()), settings, timeMillis);
  }

  /** The margin covers the error of an as-of time. */
  private boolean isReplicaPastAnswer(TrackState state) {
    Long answeredAtMillis = answeredAtMillisByState.get(createKey(state));
    return answeredAtMillis != null
        && replica.getShard(replica.getShardOf(state, null)).getAsOfMillis()
            > answeredAtMillis + TimeBase.LAG_BOUND_MILLIS / 2;
  }

  private AnswerKey createKey(TrackState state) {
    long watermark = replica.getShard(replica.getShardOf(state, null)).getWatermark();
    return new AnswerKey(state, Generations.getGeneration(watermark));
  }

  void removeOldAnswers(long nowMillis) {
    Iterator<Long> times = answeredAtMillisByState.values().iterator();
    while (times.hasNext() && nowMillis - times.next() > TimeBase.CONVERGENCE_BOUND_MILLIS) {
      times.remove();
    }
  }
}
