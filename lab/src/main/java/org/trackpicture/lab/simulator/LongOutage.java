package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/**
 * One post is absent for several lifetimes of a tombstone. Meanwhile validities shrink, tracks end,
 * their ids return, and the other posts may restart together.
 */
final class LongOutage {
  private static final int TRACK_COUNT = 8;
  private static final int FIRST_TRACK_INDEX = 2_000;
  private static final int LONG_VALIDITY_SECONDS = 3_600;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<Machine> presentMachines;
  private final Machine absentMachine;
  private final List<String> trackIds;

  LongOutage(SimulatedCluster cluster, Workload workload, List<Machine> machines) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.splitRandom();
    presentMachines = new ArrayList<>(machines);
    absentMachine = presentMachines.remove(random.nextInt(machines.size()));
    int shard = random.nextInt(cluster.getShardCount());
    trackIds =
        IntStream.range(0, TRACK_COUNT)
            .mapToObj(index -> workload.getTrackId(shard, FIRST_TRACK_INDEX + index))
            .toList();
  }

  /** Returns a current report of {@code trackId} that stays valid for an hour. */
  static Request.Report createLongLivedReport(Workload workload, String trackId) {
    Request.Report report = workload.createReport(trackId, 0);
    return new Request.Report(
        trackId,
        report.observation(),
        report.source(),
        report.description(),
        new Quality(Accuracy.NONE, LONG_VALIDITY_SECONDS, false));
  }

  void injectFaults() {
    submitRequests(
        trackIds.stream()
            .<Request>map(
                id ->
                    random.nextBoolean()
                        ? createLongLivedReport(workload, id)
                        : workload.createReport(id, 0))
            .toList());
    cluster.scheduler.runForMillis(4_000);
    cluster.writeTrace("a long outage of %s begins", absentMachine);
    if (random.nextInt(3) == 0) absentMachine.crashProcess();
    else
      cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(absentMachine.postId)));
    cluster.scheduler.runForMillis(5_000);
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      reportTracks(selectTrackIds(), random.nextInt(1, 20), 500);
      cluster.scheduler.runForMillis(5 * cluster.settings.expiryMillis() / 2);
    }
    if (random.nextBoolean()) {
      presentMachines.forEach(Machine::crashProcess);
      presentMachines.forEach(Machine::startProcess);
      cluster.scheduler.runForMillis(random.nextInt(20_000));
    }
    List<String> liveIds = selectTrackIds();
    // The others end with high versions, which raises the version floor above the live tracks.
    reportTracks(trackIds, 1, 100);
    reportTracks(trackIds.stream().filter(id -> !liveIds.contains(id)).toList(), 20, 100);
    reportTracks(liveIds, 9, cluster.settings.expiryMillis() / 3);
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    absentMachine.startProcess();
    reportTracks(liveIds, 4, 1_500);
  }

  private List<String> selectTrackIds() {
    return trackIds.stream().filter(unused -> random.nextBoolean()).toList();
  }

  private void reportTracks(List<String> ids, int roundCount, long intervalMillis) {
    for (int round = 0; round < roundCount; round++) {
      submitRequests(ids.stream().<Request>map(id -> workload.createReport(id, 0)).toList());
      cluster.scheduler.runForMillis(intervalMillis);
    }
  }

  private void submitRequests(List<Request> requests) {
    Machine ingress = presentMachines.get(random.nextInt(presentMachines.size()));
    if (ingress.isRunning() && !requests.isEmpty()) cluster.submitRequests(ingress, requests);
  }
}
