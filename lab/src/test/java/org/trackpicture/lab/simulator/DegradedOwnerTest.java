package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** The waits for a standby's takeover from an owner with a degraded link end if it never comes. */
final class DegradedOwnerTest {
  @Test
  void ownerReplacesLostStandbyAfterDeferringToIt() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    degradeOwnerLink(script);
    script.standby.crashProcess();

    // It defers while other posts still count the standby as alive.
    script.runForMillis(3_000);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
    script.runForMillis(3_000);

    assertThat(script.getGrant().epoch()).isGreaterThan(script.initialEpoch);
    script.saveReport(script.others.get(0));
    script.healAndConverge(script.standby);
  }

  @Test
  void discardedRequestIsSentAgainToOwnerThatKeepsItsShard() {
    // After a reset, the owner's announcement reaches an ingress on a LAN before its retry is due.
    ScriptedCluster script =
        ScriptedCluster.createPairs(
            List.of(LinkClass.SATELLITE, LinkClass.SATELLITE, LinkClass.LAN),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    Machine ingress = script.others.get(0);
    // A draining post takes no shard, and an owner with one fast peer keeps its sessions.
    Administrator administrator = new Administrator(script.cluster);
    administrator.setDraining(ingress, true);
    script.runForMillis(10_000);
    administrator.setDraining(script.standby, true);
    script.runForMillis(10_000);
    Cut isolation = script.isolateMachines(ingress);
    script.runForMillis(5_000);
    degradeOwnerLink(script);
    script.runForMillis(10_000);
    script.cluster.network.removeCut(isolation);
    script.runForMillis(20_000);

    Submission submission = script.workload.submitReport(ingress, script.trackId);
    // The first copy is sent after one second, and is lost with the session.
    script.runForMillis(900);
    Cut loss = script.addCut(Cut.oneWay(ingress.postId, script.owner.postId));
    script.runForMillis(300);
    ingress.getProcess().getPost().resetSession(script.owner.postId);
    script.cluster.network.removeCut(loss);
    assertThat(script.getShownVersion(script.standby)).isZero();

    assertThat(script.awaitResult(submission))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.epoch()).isEqualTo(script.initialEpoch));
  }

  /** Returns as soon as the owner has measured its link as slow. */
  private static void degradeOwnerLink(ScriptedCluster script) {
    Machine owner = script.owner;
    script.workload.setBulkTrackCount(2_000);
    script.workload.startLoad(50);
    script.runForMillis(3_000);
    owner.setLinkClass(LinkClass.RADIO);
    script.runUntil(
        "the owner measures a slow link",
        () -> ScriptedCluster.getStatus(owner).peers().get(owner.postId).linkKbps() < 1_000);
    script.workload.stopLoad();
  }
}
