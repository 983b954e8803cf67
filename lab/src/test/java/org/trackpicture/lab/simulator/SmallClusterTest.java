package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.track.Result;

/** Three posts, so that a fault leaves only one post to choose. */
class SmallClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainedPostReplacesAMemberWhoseDiskStalls(boolean isOwnerStalled) {
    ScriptedCluster script = ScriptedCluster.createPairs(3, 1);
    Post drained = script.others.get(0).getProcess().getPost();
    drained.setDraining(true);
    script.runUntil("the drain completes", () -> !drained.holdsRole());
    script.runForMillis(3_000);
    Machine stalled = isOwnerStalled ? script.owner : script.standby;

    stalled.disk.setStalled(true);

    assertThat(script.saveReport(script.others.get(0)).epoch()).isGreaterThan(script.initialEpoch);
    stalled.disk.setStalled(false);
    script.runUntil("the drain resumes", () -> !drained.holdsRole());
  }

  @Test
  void cutPathIsBypassedThroughAPostThatBecameARadio() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    Machine radio = script.cluster.getMachine(2);
    radio.configuredLinkClass = LinkClass.RADIO;
    radio.setLinkClass(LinkClass.RADIO);
    radio.crashProcess();
    radio.startProcess();
    script.runForMillis(40_000);
    assertCutPathIsBypassed(script);
  }

  @Test
  void cutPathIsBypassedThroughARadioWhileTheThirdFastPostIsStopped() {
    ScriptedCluster script =
        new ScriptedCluster(
            LoadedClusters.createLinks(LinkClass.SATELLITE, 3, 1),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    script.cluster.getMachine(2).crashProcess();
    script.runForMillis(10_000);
    assertCutPathIsBypassed(script);
  }

  private static void assertCutPathIsBypassed(ScriptedCluster script) {
    script.addCut((senderId, receiverId) -> senderId + receiverId == 1);
    script.runForMillis(15_000);

    for (int postId = 0; postId < 2; postId++) {
      Machine ingress = script.cluster.getMachine(postId);
      for (int shard = 0; shard < script.cluster.getShardCount(); shard++) {
        String trackId = script.workload.getTrackId(shard, 200 + postId);
        assertThat(script.awaitResult(script.workload.submitReport(ingress, trackId)))
            .isInstanceOf(Result.Saved.class);
        script.runForMillis(2_000);
        assertThat(script.cluster.getMachines())
            .filteredOn(Machine::isUp)
            .allMatch(machine -> machine.getProcess().getPicture().containsKey(trackId));
      }
    }
  }
}
