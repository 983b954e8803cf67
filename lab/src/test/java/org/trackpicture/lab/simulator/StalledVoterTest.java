package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;

/** One of three voters restarts while another has a full or a stalled disk. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class StalledVoterTest {
  private final ScriptedCluster script;
  private final Machine stalled;
  private final Machine restarted;

  StalledVoterTest(int standbyCount) {
    script = ScriptedCluster.createGroups(standbyCount, 2 - standbyCount, 1);
    stalled = script.outsidePair.get(0);
    restarted = script.standby;
  }

  private void restartVoter() {
    script.saveReport(script.owner);
    script.runForMillis(10_000);
    restarted.getProcess().getPost().stopCleanly();
    script.runForMillis(1_000);
    restarted.crashProcess();
    restarted.startProcess();
    script.runForMillis(10_000);
  }

  @Test
  void twoWritableDisksSaveAfterTheRestart() {
    stalled.disk.setFull(true);
    restartVoter();

    assertThat(script.saveReport(script.owner).version()).isGreaterThan(1);
  }

  @Test
  void postThatStartsWithAFullDiskCompletesAQuorum() {
    ScriptedCluster five = ScriptedCluster.createSatellites(5, 1);
    Machine full = five.others.get(0);
    full.crashProcess();
    full.disk.setFull(true);
    full.startProcess();
    five.runForMillis(15_000);
    five.others.get(1).crashProcess();
    five.runForMillis(10_000);

    five.owner.crashProcess();
    five.saveReport(five.standby);

    assertThat(five.getGrant().epoch()).isGreaterThan(five.initialEpoch);
    five.healAndConverge();
  }

  @Test
  void stateThatAFullDiskHasAnsweredWithOutlastsCrashes() {
    stalled.disk.setFull(true);
    AdminCommand revocation = new AdminCommand.RevokeCredential("tablet");
    assertThat(ForcedRosterTest.executeCommand(script, script.owner, revocation).succeeded())
        .isTrue();

    restartVoter();
    script.isolateMachines(stalled);

    for (int crashCount = 0; crashCount < 8; crashCount++) {
      stalled.crashProcess();
      stalled.startProcess();
      assertThat(stalled.getProcess().getRoster().revokedCredentials()).containsExactly("tablet");
      script.runForMillis(500);
    }
    script.healAndConverge();
  }

  @Test
  void startingPostReportsTheStalledDiskAndResumesWithIt() {
    stalled.disk.setStalled(true);
    restartVoter();

    assertThat(ScriptedCluster.getStatus(restarted).peers())
        .filteredOn(peer -> peer.reachable() && peer.storageStalled())
        .map(PostStatus.Peer::postId)
        .containsExactly(stalled.postId);

    stalled.disk.setStalled(false);

    assertThat(script.saveReport(restarted).version()).isGreaterThan(1);
    script.healAndConverge();
    assertThat(ScriptedCluster.getStatus(restarted).peers())
        .noneMatch(PostStatus.Peer::storageStalled);
  }
}
