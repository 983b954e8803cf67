package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Submits again the positions and decisions that a new generation lacks and this post's log of an
 * earlier one holds. That happens when a pair returns with its disks after a forced recovery. The
 * log can hold unsaved updates, so they are never shown from here: they become ordinary requests.
 */
final class LostUpdateResubmitter {

  /** Checking this many states takes about 5 ms. */
  private static final int MAX_STATES_PER_CHECK = 10_000;

  private static final class Resubmission {
    private final int generation;
    private final ArrayDeque<Request.Restoration> states = new ArrayDeque<>();
    private final Interval resubmitInterval = new Interval();
    private long startDeadlineMillis = Long.MAX_VALUE;

    /** How many of the first {@code states} are yet to be submitted in this interval. */
    private int dueCount;

    private Resubmission(int generation) {
      this.generation = generation;
    }
  }

  private final Clock clock;
  private final Precision precision;
  private final Dissemination dissemination;
  private final Consumer<Request> resubmitter;
  private final Map<Integer, Resubmission> resubmissionsByShard = new TreeMap<>();

  LostUpdateResubmitter(
      Clock clock,
      Precision precision,
      Dissemination dissemination,
      Consumer<Request> resubmitter) {

    this.clock = clock;
    this.precision = precision;
    this.dissemination = dissemination;
    this.resubmitter = resubmitter;
  }

  /** Call it before {@code grant} can delete or replace {@code log}. */
  void onGrant(Grant grant, ShardLog log) {
    if (grant.canLackUpdatesOf(Generations.getGeneration(log.getIndex()))
        && !log.getTracks().isEmpty()) {
      Resubmission resubmission = new Resubmission(grant.generation());
      for (TrackState state : log.getTracks()) {
        TrackFacts facts = log.getMemberState().getFacts(state, precision);
        resubmission.states.add(new Request.Restoration(state, false, facts));
      }
      resubmissionsByShard.put(grant.shard(), resubmission);
    }
  }

  void runDueTasks(long nowMillis) {
    resubmissionsByShard.forEach(
        (shard, resubmission) -> {
          if (hasNewGeneration(shard, resubmission)) {
            // A starting post waits this long for its positions to be saved again before it answers
            // reads.
            resubmission.startDeadlineMillis =
                Math.min(
                    resubmission.startDeadlineMillis, nowMillis + 2 * TimeBase.RESULT_BOUND_MILLIS);
            if (resubmission.dueCount == 0
                && resubmission.resubmitInterval.isDue(nowMillis, TimeBase.RESULT_BOUND_MILLIS)) {
              resubmission.dueCount = resubmission.states.size();
            }
            if (resubmission.dueCount > 0 || nowMillis < resubmission.startDeadlineMillis) {
              checkNextStates(resubmission);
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

  /** Removes the states that are saved, and submits the others if they are due. */
  private void checkNextStates(Resubmission resubmission) {

    for (int count = Math.min(MAX_STATES_PER_CHECK, resubmission.states.size());
        count > 0;
        count--) {
      Request.Restoration state = resubmission.states.removeFirst();
      if (dissemination.getRestorationTracker().needsRestoration(state)) {
        resubmission.states.addLast(state);
        if (resubmission.dueCount > 0) {
          resubmitter.accept(state);
        }
      }
      resubmission.dueCount = Math.max(0, resubmission.dueCount - 1);
    }
  }
}
