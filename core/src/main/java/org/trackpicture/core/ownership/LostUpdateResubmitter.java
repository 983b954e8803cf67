package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.GenerationMerge;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Submits again the positions and decisions that a new generation lacks and this post's log of an
 * earlier one holds. That happens when a pair returns with its disks after a forced recovery. The
 * log can hold unsaved updates, so they are never shown from here: they become ordinary requests.
 */
final class LostUpdateResubmitter {
  private static final long RESUBMIT_INTERVAL_MILLIS = 5_000;

  /**
   * A starting post waits this long for its positions to be saved again before it answers reads.
   */
  private static final long MAX_START_DELAY_MILLIS = 10_000;

  private static final class Resubmission {
    private final int generation;
    private final List<TrackState> states;
    private final Interval resubmitInterval = new Interval();
    private long startDeadlineMillis = Long.MAX_VALUE;

    private Resubmission(int generation, List<TrackState> states) {
      this.generation = generation;
      this.states = states;
    }
  }

  private final Clock clock;
  private final ClusterSettings settings;
  private final Membership membership;
  private final Dissemination dissemination;
  private final Consumer<Request> resubmitter;
  private final Map<Integer, Resubmission> resubmissionsByShard = new TreeMap<>();

  LostUpdateResubmitter(
      Clock clock,
      ClusterSettings settings,
      Membership membership,
      Dissemination dissemination,
      Consumer<Request> resubmitter) {
    this.clock = clock;
    this.settings = settings;
    this.membership = membership;
    this.dissemination = dissemination;
    this.resubmitter = resubmitter;
  }

  /** Call it before {@code grant} can delete or replace {@code log}. */
  void onGrant(Grant grant, ShardLog log) {
    if (Generations.getGeneration(log.getIndex()) < grant.generation()
        && !log.getTracks().isEmpty()) {
      resubmissionsByShard.put(
          grant.shard(), new Resubmission(grant.generation(), new ArrayList<>(log.getTracks())));
    }
  }

  void runDueTasks(long nowMillis) {
    resubmissionsByShard.forEach(
        (shard, resubmission) -> {
          if (hasNewGeneration(shard, resubmission)) {
            resubmission.startDeadlineMillis =
                Math.min(resubmission.startDeadlineMillis, nowMillis + MAX_START_DELAY_MILLIS);
            boolean isDue =
                resubmission.resubmitInterval.isDue(nowMillis, RESUBMIT_INTERVAL_MILLIS);
            if (isDue || nowMillis < resubmission.startDeadlineMillis) {
              removeSavedStates(shard, resubmission);
            }
            if (isDue) {
              resubmission.states.forEach(
                  state -> resubmitter.accept(new Request.Restoration(state)));
            }
          }
        });
    resubmissionsByShard.values().removeIf(resubmission -> resubmission.states.isEmpty());
  }

  /** Returns whether the replica can lack positions that an earlier run of this post has shown. */
  boolean delaysStart() {
    return resubmissionsByShard.entrySet().stream()
        .anyMatch(
            entry ->
                hasNewGeneration(entry.getKey(), entry.getValue())
                    && clock.getMonotonicMillis() < entry.getValue().startDeadlineMillis);
  }

  private boolean hasNewGeneration(int shard, Resubmission resubmission) {
    return Generations.getGeneration(dissemination.getWatermark(shard)) >= resubmission.generation;
  }

  private void removeSavedStates(int shard, Resubmission resubmission) {
    Map<String, TrackState> savedById = new HashMap<>();
    dissemination.getTracks(shard).forEach(state -> savedById.put(state.id(), state));
    long clusterTimeMillis = membership.getClusterTimeMillis();
    resubmission.states.removeIf(
        state ->
            GenerationMerge.mergeStates(
                    state, savedById.get(state.id()), settings, clusterTimeMillis)
                == null);
  }
}
