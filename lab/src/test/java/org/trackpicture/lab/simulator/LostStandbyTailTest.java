package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Result;

/** An owner publishes what its lost standby has saved. All times are simulated. */
class LostStandbyTailTest {
  /** Saves the first version of {@code trackId}, which only the standby then shows. */
  private static List<Machine> saveUnpublishedUpdate(
      ScriptedCluster script, Machine owner, Machine standby, String trackId) {
    List<Machine> others =
        script.cluster.getMachines().stream()
            .filter(machine -> machine != owner && machine != standby)
            .toList();
    // No vote can complete, so no new standby publishes.
    others.forEach(other -> other.disk.setStalled(true));
    others.forEach(
        other -> script.addCut(SimulatedNetwork.Cut.oneWay(standby.postId, other.postId)));
    assertThat(script.awaitResult(script.workload.submitReport(owner, trackId)))
        .isInstanceOf(Result.Saved.class);
    assertThat(others).noneMatch(other -> showsTrack(other, trackId));
    return others;
  }

  private static boolean showsTrack(Machine machine, String trackId) {
    return machine.getProcess().getPicture().containsKey(trackId);
  }

  @Test
  void updateThatLostStandbyDidNotPublishIsShownBeforeItsReplacement() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    saveUnpublishedUpdate(script, script.owner, script.standby, script.trackId);

    script.standby.crashProcess();
    script.runForMillis(1600);

    assertThat(script.others).map(script::getShownVersion).containsOnly(1L);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
  }

  @Test
  void publicationDoesNotWaitForTheLongerTimeoutOfStandbyThatHasStalled() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    // The short silence doubles the timeouts of the owner and its partners.
    script.isolateForMillis(script.owner, 1_000);
    script.runForMillis(10_000);
    Grant grant = script.getGrant();
    Machine owner = script.cluster.getMachine(grant.owner().postId());
    Machine standby = script.cluster.getMachine(grant.standby().postId());
    List<Machine> others = saveUnpublishedUpdate(script, owner, standby, script.trackId);

    standby.crashProcess();
    script.runForMillis(1_200);

    assertThat(others).allMatch(other -> showsTrack(other, script.trackId));
  }

  @Test
  void updateIsPublishedDuringTheVoteOnAPlannedChange() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    script.cluster.executeAdminCommand(
        script.standby, new AdminCommand.DrainPost(script.standby.toString(), true));
    script.runForMillis(200);
    saveUnpublishedUpdate(script, script.owner, script.standby, script.trackId);

    script.standby.crashProcess();
    script.runForMillis(1_600);

    assertThat(script.others).map(script::getShownVersion).containsOnly(1L);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
  }

  @Test
  void radioOwnerPublishesThroughItsNextRelay() {
    ScriptedCluster script =
        ScriptedCluster.createPairs(
            LoadedClusters.createLinks(LinkClass.SATELLITE, 4, 1),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    script.runForMillis(10_000);
    Machine radio = script.cluster.getMachine(4);
    int shard = script.cluster.settings.shardMap().getShard(radio + "/1");
    Grant grant = script.cluster.getGrant(shard);
    Machine relay = script.getRelay(radio);
    assertThat(grant.standby().postId()).isEqualTo(relay.postId);
    String trackId = script.workload.getTrackId(shard, 100);
    List<Machine> others = saveUnpublishedUpdate(script, radio, relay, trackId);

    relay.crashProcess();
    script.runForMillis(1_400);

    assertThat(others).allMatch(other -> showsTrack(other, trackId));
    assertThat(script.cluster.getGrant(shard)).isEqualTo(grant);
  }
}
