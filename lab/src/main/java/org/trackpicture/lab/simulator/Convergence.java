package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Liveness after the faults have ended: every post is connected, every shard saves again, and all
 * posts show the same picture, which holds every saved update.
 */
final class Convergence {
  static final long TIMEOUT_MILLIS = 60_000;
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** No simulated fault corrupts data, so these counts must stay 0. */
  private static final List<String> ALARM_COUNTER_NAMES =
      List.of(
          "picture_digest_mismatches",
          "picture_malformed_messages",
          "malformed_messages",
          "link_malformed_datagrams");

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final List<Machine> machines;
  private final Map<Integer, Submission> probesByShard = new HashMap<>();
  private int probeCount;
  private @Nullable String obstacle;

  /** Prepares one check of {@code machines}, which must all be able to run. */
  Convergence(SimulatedCluster cluster, Workload workload, List<Machine> machines) {
    this.cluster = cluster;
    this.workload = workload;
    this.machines = machines;
  }

  /** Runs the simulation until the cluster has converged; returns false at the timeout. */
  boolean runUntilConverged(long timeoutMillis) {
    return cluster.scheduler.runUntil(
        () -> {
          obstacle = findObstacle();
          return obstacle == null;
        },
        CHECK_INTERVAL_MILLIS,
        timeoutMillis);
  }

  void requireConvergence() {
    if (!runUntilConverged(TIMEOUT_MILLIS)) {
      machines.stream()
          .filter(Machine::isUp)
          .forEach(
              machine ->
                  cluster.writeTrace(
                      "%s has %s", machine, machine.getProcess().getPost().getStatus()));
      throw new Violation(
          "Convergence", "after " + TIMEOUT_MILLIS + " ms without faults, " + obstacle);
    }
    cluster.writeTrace("converged");
  }

  private @Nullable String findObstacle() {
    // Like a supervisor, restart a process that has halted as superseded.
    machines.forEach(Machine::startProcess);
    String unsavedShard = probeShards();
    if (unsavedShard != null) return unsavedShard;
    Map<String, SavedHistory.Entry> newestEntries = cluster.history.getNewestEntries();
    for (Machine machine : machines) {
      String difference = findDifference(machine, newestEntries);
      if (difference != null) return difference;
    }
    for (Machine machine : machines) {
      PostStatus status = machine.getProcess().getPost().getStatus();
      for (String counterName : ALARM_COUNTER_NAMES) {
        if (status.counters().getOrDefault(counterName, 0L) > 0)
          throw new Violation("NoFalseAlarm", machine + " has counted " + counterName);
      }
      for (PostStatus.Peer peer : status.peers()) {
        if (peer.reachable()
            && peer.postId() < cluster.getPostCount()
            && !cluster.getMachine(peer.postId()).isUp())
          return machine + " still reaches the stopped post " + peer.postId();
      }
      for (PostStatus.Shard shard : status.shards()) {
        if (!shard.ownerAlive()
            || !shard.standbyAlive()
            || !Objects.requireNonNull(shard.grant()).getMemberIds().stream()
                .allMatch(postId -> cluster.getMachine(postId).isUp()))
          return machine + " lacks a live member in " + shard;
      }
      if (status.state() != PostStatus.State.CONNECTED) return machine + " is " + status.state();
      if (status.roster().version() != cluster.getRoster().version())
        return machine + " has roster version " + status.roster().version();
    }
    return null;
  }

  /** Submits a report, at each post in turn, to every shard that has not saved one yet. */
  private @Nullable String probeShards() {
    String unsavedShard = null;
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      Submission probe = probesByShard.get(shard);
      if (probe != null && probe.result instanceof Result.Saved) continue;
      if (probe == null
          || probe.result != null
          || !probe.ingress.hasRunSince(probe.submittedAtMillis)) {
        probesByShard.put(
            shard,
            workload.submitReport(
                machines.get(probeCount++ % machines.size()), workload.getProbeTrackId(shard)));
      }
      unsavedShard = "shard " + shard + " does not save: " + probe;
    }
    return unsavedShard;
  }

  private @Nullable String findDifference(
      Machine machine, Map<String, SavedHistory.Entry> newestEntries) {
    for (Map.Entry<String, SavedHistory.Entry> newest : newestEntries.entrySet()) {
      String trackId = newest.getKey();
      // Their sensors keep reporting, and MergesConverge checks them.
      if (cluster.history.mergeableIds.contains(trackId)) continue;
      SavedHistory.Entry saved = newest.getValue();
      TrackState shown = getLiveTrack(machine, trackId);
      TrackState reference = getLiveTrack(machines.get(0), trackId);
      if (!Objects.equals(shown, reference))
        return machine + " shows " + shown + " and " + machines.get(0) + " shows " + reference;
      boolean isCurrent =
          shown == null
              ? cluster.history.canBeDropped(trackId, saved)
              : shown.version() == saved.version()
                  && !cluster.history.isCancelledAfter(trackId, shown.version());
      if (!isCurrent && cluster.history.isProtected(trackId, saved.version()))
        return machine + " shows " + shown + " but " + trackId + " was saved as " + saved;
    }
    return null;
  }

  private static @Nullable TrackState getLiveTrack(Machine machine, String trackId) {
    TrackState track = machine.getProcess().getPicture().get(trackId);
    return track == null || track.dropped() ? null : track;
  }
}
