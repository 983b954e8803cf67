package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.GenerationMerge;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Submits again the positions and decisions that a new generation lacks and this post's log of an
 * earlier one holds. That happens when a pair returns with its disks after a forced recovery. The
 * log can hold unsaved updates, so they are never shown from here: they become ordinary requests.
 */
final class LogSalvage {
  private static final long RESUBMIT_INTERVAL_MILLIS = 5_000;

  /**
   * A starting post waits this long for its positions to be saved again before it answers reads.
   */
  private static final long MAX_START_DELAY_MILLIS = 10_000;

  private static final class Salvage {
    private final int generation;
    private final List<TrackState> states;
    private final Interval resubmitInterval = new Interval();
    private long startDeadlineMillis = Long.MAX_VALUE;

    private Salvage(int generation, List<TrackState> states) {
      this.generation = generation;
      this.states = states;
    }
  }

  private final ShardServices services;
  private final Consumer<Request> resubmitter;
  private final Map<Integer, Salvage> salvagesByShard = new TreeMap<>();

  LogSalvage(ShardServices services, Consumer<Request> resubmitter) {
    this.services = services;
    this.resubmitter = resubmitter;
  }

  /** Call it before {@code grant} can delete or replace {@code log}. */
  void onGrant(Grant grant, ShardLog log) {
    if (Generations.getGeneration(log.getIndex()) < grant.generation()
        && !log.getTracks().isEmpty()) {
      salvagesByShard.put(
          grant.shard(), new Salvage(grant.generation(), new ArrayList<>(log.getTracks())));
    }
  }

  void runDueTasks(long nowMillis) {
    salvagesByShard.forEach(
        (shard, salvage) -> {
          if (hasNewGeneration(shard, salvage)) {
            salvage.startDeadlineMillis =
                Math.min(salvage.startDeadlineMillis, nowMillis + MAX_START_DELAY_MILLIS);
            boolean isDue = salvage.resubmitInterval.isDue(nowMillis, RESUBMIT_INTERVAL_MILLIS);
            if (isDue || nowMillis < salvage.startDeadlineMillis) {
              removeSavedStates(shard, salvage);
            }
            if (isDue) {
              salvage.states.forEach(state -> resubmitter.accept(new Request.Restoration(state)));
            }
          }
        });
    salvagesByShard.values().removeIf(salvage -> salvage.states.isEmpty());
  }

  /** Returns whether the replica can lack positions that an earlier run of this post has shown. */
  boolean delaysStart() {
    return salvagesByShard.entrySet().stream()
        .anyMatch(
            entry ->
                hasNewGeneration(entry.getKey(), entry.getValue())
                    && services.getNowMillis() < entry.getValue().startDeadlineMillis);
  }

  private boolean hasNewGeneration(int shard, Salvage salvage) {
    return Generations.getGeneration(services.dissemination().getWatermark(shard))
        >= salvage.generation;
  }

  private void removeSavedStates(int shard, Salvage salvage) {
    Map<String, TrackState> savedById = new HashMap<>();
    services.dissemination().getTracks(shard).forEach(state -> savedById.put(state.id(), state));
    long clusterTimeMillis = services.membership().getClusterTimeMillis();
    salvage.states.removeIf(
        state ->
            GenerationMerge.mergeStates(
                    state,
                    savedById.get(state.id()),
                    services.context().settings(),
                    clusterTimeMillis)
                == null);
  }
}
