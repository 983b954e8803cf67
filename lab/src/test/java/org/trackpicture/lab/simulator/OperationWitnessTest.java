package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.testing.ExpectedFailure;

class OperationWitnessTest {
  private static final long FIRST_OPERATION_ID = 1_000_000;

  private final ScriptedCluster script = ScriptedCluster.createUniform(LinkClass.LAN, 9, 1);

  @Test
  void keyThatItsTrackNoLongerListsOutlivesThePairAndItsTwoWitnesses() {
    script.saveReport(script.owner);
    for (int index = 0; index < 12; index++) {
      assertThat(amendTrack(script.owner, index)).isInstanceOf(Result.Saved.class);
    }
    script.runForMillis(1_000);
    int postId = script.standby.postId;
    script.owner.crashProcess();
    for (int lostCount = 0; lostCount < 3; postId++) {
      Machine machine = script.cluster.getMachine(postId % 9);
      lostCount += machine.isUp() ? 1 : 0;
      machine.crashProcess();
    }

    assertRepetitionIsRecognizedAfterForcedRecovery();
  }

  private void assertRepetitionIsRecognizedAfterForcedRecovery() {
    Machine survivor = script.others.stream().filter(Machine::isUp).findFirst().orElseThrow();
    script.runForMillis(10_000);
    script.cluster.history.setLossPermitted(true);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(10_000);

    // The repetition gets a new time, so that invariant would take it for a later request.
    script.cluster.invariants.removeIf(LaterRequestNeverReversed.class::isInstance);
    assertThat(amendTrack(survivor, 0))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.version()).isEqualTo(2));
    script.runForMillis(2_000);

    assertThat(script.getGrant().generation()).isPositive();
    assertThat(survivor.getProcess().getPicture().get(script.trackId).attributes().operatorLabel())
        .isEqualTo("label11");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keyThatItsTrackNoLongerListsOutlivesRestartsAndThePair(
      boolean restartsPair, boolean writesCheckpoints) {
    script.saveReport(script.owner);
    for (int index = 0; index < 12; index++) {
      assertThat(amendTrack(script.owner, index)).isInstanceOf(Result.Saved.class);
    }
    script.runForMillis(1_000);
    if (writesCheckpoints) {
      script.others.forEach(machine -> machine.disk.requestCheckpoint());
      script.runForMillis(5_000);
    }
    (restartsPair ? script.cluster.getMachines() : script.others).forEach(Machine::crashProcess);
    script.healAndConverge();
    script.runForMillis(3_000);
    Grant lostGrant = script.getGrant();
    script.cluster.getMachine(lostGrant.owner().postId()).crashProcess();
    script.cluster.getMachine(lostGrant.standby().postId()).crashProcess();

    assertRepetitionIsRecognizedAfterForcedRecovery();
    assertThat(script.getGrant().generation()).isGreaterThan(lostGrant.generation());
  }

  @Test
  void keyOutlivesAForcedRosterOfFormerMembersThatHaveDeletedTheirLogs() {
    script.saveReport(script.owner);
    for (int index = 0; index < 12; index++) {
      assertThat(amendTrack(script.owner, index)).isInstanceOf(Result.Saved.class);
    }
    List<Machine> formerMembers = List.of(script.owner, script.standby);
    for (Machine member : formerMembers) {
      member.getProcess().getPost().setDraining(true);
      script.runForMillis(10_000);
    }
    // The next epoch's lineage names neither former member.
    script.cluster.getMachine(script.getGrant().standby().postId()).crashProcess();
    script.runForMillis(10_000);
    script.cluster.getMachine(script.getGrant().owner().postId()).crashProcess();
    script.runForMillis(10_000);
    formerMembers.forEach(member -> member.getProcess().getPost().setDraining(false));

    assertRepetitionIsRecognizedAfterForcedRoster(formerMembers);
  }

  @Test
  void keyFromBeforeARecoveryFromDisksOutlivesAForcedRoster() {
    assertRepetitionIsRecognizedAfterForcedRoster(amendAndRecoverFromDisks());
  }

  @Test
  @ExpectedFailure(bug = "keys-after-forced-recovery", message = "label after the repetition")
  void keyFromBeforeARecoveryFromDisksOutlivesARestartAfterTheFence() {
    Machine survivor = amendAndRecoverFromDisks().get(0);
    forceRoster(List.of(survivor));
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(
        survivor,
        new AdminCommand.AddPost(
            ClusterLayout.createRosterPost(script.cluster.getPostCount(), LinkClass.LAN, true)));
    script.runForMillis(5_000);
    survivor.crashProcess();
    survivor.startProcess();
    script.runForMillis(6_000);
    script.cluster.addMachine(script.cluster.getRoster(), LinkClass.LAN).startProcess();

    assertRepetitionKeepsLastLabel(survivor);
  }

  /** Returns two posts outside the shard's lineage, which hold the ids only as witnesses. */
  private List<Machine> amendAndRecoverFromDisks() {
    script.saveReport(script.owner);
    for (int index = 0; index < 12; index++) {
      assertThat(amendTrack(script.owner, index)).isInstanceOf(Result.Saved.class);
    }
    script.runForMillis(1_000);
    List<Machine> machines = script.cluster.getMachines();
    machines.forEach(Machine::crashProcess);
    script.healAndConverge();
    script.runForMillis(3_000);
    BitSet lineageIds = script.getGrant().getLineagePostIds();
    return script.others.stream()
        .filter(machine -> !lineageIds.get(machine.postId))
        .limit(2)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keyOutlivesAForcedRosterIfOnlyOneSurvivorHasStoredIt(int emptiedIndex) {
    script.saveReport(script.owner);
    for (int index = 0; index < 12; index++) {
      assertThat(amendTrack(script.owner, index)).isInstanceOf(Result.Saved.class);
    }
    script.runForMillis(1_000);
    List<Machine> survivors = script.others.subList(0, 2);
    survivors.get(emptiedIndex).crashProcess();
    survivors.get(emptiedIndex).disk.clearAllFiles();
    script.healAndConverge();

    assertRepetitionIsRecognizedAfterForcedRoster(survivors);
  }

  private void assertRepetitionIsRecognizedAfterForcedRoster(List<Machine> survivors) {
    forceRoster(survivors);
    assertRepetitionKeepsLastLabel(survivors.get(0));
  }

  private void forceRoster(List<Machine> survivors) {
    script.cluster.getMachines().stream()
        .filter(machine -> !survivors.contains(machine))
        .forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    Machine survivor = survivors.get(0);
    script.cluster.history.setLossPermitted(true);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRoster(List.of(), false));
  }

  private void assertRepetitionKeepsLastLabel(Machine survivor) {
    script.runForMillis(20_000);

    // The repetition gets a new time, so that invariant would take it for a later request.
    script.cluster.invariants.removeIf(LaterRequestNeverReversed.class::isInstance);
    assertThat(amendTrack(survivor, 0)).isInstanceOf(Result.Saved.class);
    script.runForMillis(2_000);

    assertThat(survivor.getProcess().getPicture().get(script.trackId).attributes().operatorLabel())
        .as("label after the repetition")
        .isEqualTo("label11");
  }

  private Result amendTrack(Machine ingress, int index) {
    Request amendment =
        new Request.Amendment(
            script.trackId,
            FIRST_OPERATION_ID + index,
            script.workload.createOrigin(),
            false,
            null,
            true,
            "label" + index);
    return script.awaitResult(script.cluster.submitRequests(ingress, List.of(amendment)).get(0));
  }
}
