package org.trackpicture.lab.simulator;

import static org.trackpicture.lab.simulator.LinkClass.LONG_SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.assertLagsWithinLimit;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;
import org.trackpicture.testing.ExpectedFailure;

/**
 * Counts the lag from a result's {@code savedAtMillis}, which is a hop before the first display
 * from which {@link LagMeter} counts. All times are simulated.
 */
class CutOwnerLagTest {
  private record PostTrack(int postId, String trackId) {}

  private record Probe(String trackId, Submission submission) {}

  @Test
  @ExpectedFailure(bug = "cut-path-delays-picture", message = "lag in ms")
  void ownerWithALongDelayIsCutFromBothStandbys() {
    assertLagsWithinLimit(10, CutOwnerLagTest::measureMaxLagMillis);
  }

  private static long measureMaxLagMillis(long seed) {
    LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 100, seed);
    SimulatedCluster cluster = loaded.cluster;
    Map<PostTrack, NavigableMap<Long, Long>> shownMillisByVersion = new HashMap<>();
    cluster.invariants.add(
        new Invariant() {
          @Override
          public void onShown(SimulatedProcess process, TrackState previous, TrackState track) {
            shownMillisByVersion
                .computeIfAbsent(
                    new PostTrack(process.machine.postId, track.id()), unused -> new TreeMap<>())
                .putIfAbsent(track.version(), cluster.scheduler.getTrueWallMillis());
          }
        });
    List<Integer> memberIds = cluster.getGrant(0).getMemberIds();
    List<Cut> cuts =
        memberIds.stream().skip(1).map(id -> Cut.createBetween(memberIds.get(0), id)).toList();
    cluster.scheduler.scheduleAfterMillis(2_000, () -> cuts.forEach(cluster.network::addCut));
    cluster.scheduler.scheduleAfterMillis(10_000, () -> cuts.forEach(cluster.network::removeCut));
    Workload workload = new Workload(cluster);
    List<Probe> probes = new ArrayList<>();
    for (int round = 0; round < 140; round++) {
      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        String trackId = workload.getTrackId(shard, round % 5);
        probes.add(
            new Probe(trackId, workload.submitReport(cluster.getMachine(round % 5), trackId)));
      }
      loaded.runForMillis(100);
    }
    loaded.runForMillis(8_000);

    long maxLagMillis = 0;
    for (Probe probe : probes) {
      if (probe.submission.result instanceof Result.Saved saved) {
        for (Machine machine : cluster.getMachines()) {
          long shownMillis =
              shownMillisByVersion
                  .get(new PostTrack(machine.postId, probe.trackId))
                  .ceilingEntry(saved.version())
                  .getValue();
          maxLagMillis = Math.max(maxLagMillis, shownMillis - saved.savedAtMillis());
        }
      }
    }
    return maxLagMillis;
  }
}
