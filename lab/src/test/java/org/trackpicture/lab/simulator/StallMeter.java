package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Result;

/** Measures the longest interval in which a shard saves no probe report. */
final class StallMeter {
  private static final int PROBE_INTERVAL_MILLIS = 200;

  private StallMeter() {}

  /** Runs {@code cluster} for {@code durationMillis}, and probes each shard at {@code ingress}. */
  static long measureMaxStallMillis(SimulatedCluster cluster, Machine ingress, int durationMillis) {
    return measureMaxStallMillis(cluster, ingress, durationMillis, shard -> true);
  }

  static long measureMaxStallMillis(
      SimulatedCluster cluster, Machine ingress, int durationMillis, IntPredicate isMeasuredShard) {
    Workload workload = new Workload(cluster);
    long startMillis = cluster.scheduler.getTrueWallMillis();
    long endMillis = startMillis + durationMillis;
    List<List<Submission>> probesByRound = new ArrayList<>();
    while (cluster.scheduler.getTrueWallMillis() < endMillis) {
      probesByRound.add(
          IntStream.range(0, cluster.getShardCount())
              .mapToObj(shard -> workload.submitReport(ingress, workload.getProbeTrackId(shard)))
              .toList());
      cluster.scheduler.runForMillis(PROBE_INTERVAL_MILLIS);
    }
    cluster.scheduler.runUntil(
        () -> probesByRound.stream().flatMap(List::stream).allMatch(probe -> probe.result != null),
        PROBE_INTERVAL_MILLIS,
        ResultWithinDeadline.DEADLINE_MILLIS);

    long maxStallMillis = 0;
    for (int shard :
        IntStream.range(0, cluster.getShardCount()).filter(isMeasuredShard).toArray()) {
      NavigableSet<Long> saveTimesMillis = new TreeSet<>(List.of(endMillis));
      for (List<Submission> probes : probesByRound) {
        if (probes.get(shard).result instanceof Result.Saved saved) {
          saveTimesMillis.add(saved.savedAtMillis());
        }
      }
      long previousMillis = startMillis;
      for (long saveMillis : saveTimesMillis.subSet(startMillis, true, endMillis, true)) {
        maxStallMillis = Math.max(maxStallMillis, saveMillis - previousMillis);
        previousMillis = saveMillis;
      }
    }
    return maxStallMillis;
  }
}
