package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;

/** A standby seals an epoch that its owner has proposed, but does not know to be decided. */
final class SealNoticeTest {
  @Test
  void ownerLearnsOfSealWhoseNoticeASessionResetDiscarded() {
    int testedCount = 0;
    for (int delayMillis = 1_000; delayMillis <= 3_000; delayMillis += 100) {
      ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
      if (tryDecideProposalOfIsolatedOwner(script, delayMillis)) {
        discardSealNoticeAndSave(script);
        testedCount++;
      }
    }
    assertThat(testedCount).isPositive();
  }

  /**
   * Isolates the owner {@code delayMillis} after its standby, which returns and proposes. Returns
   * whether that decided the owner's proposal, without the owner's knowledge.
   */
  private static boolean tryDecideProposalOfIsolatedOwner(ScriptedCluster script, int delayMillis) {
    script.isolateMachines(script.standby);
    script.runForMillis(delayMillis);
    script.cluster.network.removeAllCuts();
    script.isolateMachines(script.owner);
    script.runUntil("an epoch is decided", () -> script.getGrant().epoch() > script.initialEpoch);
    // Acceptances that were sent before the isolation still arrive.
    script.runForMillis(400);
    return script.getGrant().owner().postId() == script.owner.postId
        && getKnownEpoch(script.owner) == script.initialEpoch;
  }

  private static void discardSealNoticeAndSave(ScriptedCluster script) {
    int sealedEpoch = script.getGrant().epoch();
    Machine newStandby = script.cluster.getMachine(script.getGrant().standby().postId());
    script.runUntil("the new standby learns", () -> getKnownEpoch(newStandby) == sealedEpoch);
    // Otherwise the old standby would take over with its log.
    script.standby.crashProcess();
    script.runForMillis(5_000);
    assertThat(getKnownEpoch(script.owner)).isEqualTo(script.initialEpoch);

    newStandby.getProcess().getPost().resetSession(script.owner.postId);
    script.owner.getProcess().getPost().resetSession(newStandby.postId);
    script.cluster.network.removeAllCuts();

    Result.Saved saved = script.saveReport(script.owner);
    assertThat(saved.epoch()).isGreaterThan(sealedEpoch);
    script.healAndConverge(script.standby);
  }

  private static int getKnownEpoch(Machine machine) {
    return ScriptedCluster.getStatus(machine).shards().get(ScriptedCluster.SHARD).grant().epoch();
  }
}
