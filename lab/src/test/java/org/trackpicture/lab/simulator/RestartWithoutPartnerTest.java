package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** One member of a pair restarts, and the other does not return. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class RestartWithoutPartnerTest {
  private final ScriptedCluster script;

  RestartWithoutPartnerTest(int standbyCount) {
    script = ScriptedCluster.createGroups(standbyCount, 2 * standbyCount + 1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskOfCleanStopResumesShard(boolean isOwner) {
    script.saveReport(script.owner);
    script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().stopCleanly());
    script.runForMillis(1_000);
    script.cluster.getMachines().forEach(Machine::crashProcess);

    script.healAndConverge(script.getMembersExcept(isOwner ? script.owner : script.standby));

    assertThat(script.getGrant().generation()).isPositive();
  }

  @Test
  void copyFromBeforeCleanStopDoesNotResumeShard() {
    List<byte[]> oldRecords = script.standby.disk.copyDurableRecords();
    script.saveReport(script.owner);
    script.crashMembersExcept(script.standby);
    script.standby.getProcess().getPost().stopCleanly();
    script.runForMillis(1_000);
    script.standby.crashProcess();
    script.standby.disk.restoreRecords(oldRecords);
    script.standby.startProcess();
    script.runForMillis(20_000);

    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
    script.healAndConverge();
  }

  /** Such a disk equals a copy of a running post's, so only an administrator can vouch for it. */
  @Test
  void diskOfEarlierReleaseResumesShardOnCommandWithoutLoss() {
    Result.Saved saved = script.saveReport(script.owner);
    // Version 0.2.0 stores its picture and syncs when it stops, but writes no record of the stop.
    script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().storePicture());
    script.runForMillis(1_000);
    TrackState shown = script.owner.getProcess().getPicture().get(script.trackId);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.owner.startProcess();
    script.others.forEach(Machine::startProcess);
    script.runForMillis(30_000);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    script.cluster.executeAdminCommand(
        script.owner, new AdminCommand.ForceRecover(List.of(ScriptedCluster.SHARD)));
    script.runForMillis(10_000);

    TrackState recovered = script.owner.getProcess().getPicture().get(script.trackId);
    assertThat(shown.version()).isEqualTo(saved.version());
    assertThat(recovered.version()).isGreaterThan(shown.version());
    assertThat(recovered.observation()).isEqualTo(shown.observation());
  }

  @Test
  void secondStandbyResumesShardWhenTheFirstCrashesWithItsOwner() {
    ScriptedCluster group = ScriptedCluster.createSatellites(5, 1);
    group.saveReport(group.owner);
    group.owner.crashProcess();
    group.standby.crashProcess();
    group.standby.startProcess();
    group.runForMillis(20_000);

    assertThat(group.getGrant().epoch())
        .as("epoch after the crash")
        .isGreaterThan(group.initialEpoch);
  }
}
