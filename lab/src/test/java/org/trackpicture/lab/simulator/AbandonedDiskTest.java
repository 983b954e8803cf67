package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/** One post keeps its data directory through a downgrade, and returns after the next upgrade. */
class AbandonedDiskTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
  private final List<Machine> machines = script.cluster.getMachines();
  private final Machine absent = script.others.get(0);
  private final List<Machine> downgraded =
      machines.stream().filter(machine -> machine != absent).toList();
  private Observation lastObservation;
  private String abandonedTrackId;

  @BeforeEach
  void downgradeCluster() {
    absent.getProcess().getPost().setDraining(true);
    script.saveReport(script.owner);
    script.runForMillis(10_000);
    List<List<byte[]>> copies =
        machines.stream()
            .map(machine -> Histories.removeHistory(machine.disk.copyDurableRecords()))
            .toList();
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      machines.forEach(Machine::crashProcess);
      script.healAndConverge();
    }
    script.saveReport(script.owner);
    abandonedTrackId = script.saveTracks(script.owner, 1).get(0);
    revokeCredential("abandoned");
    machines.forEach(Machine::crashProcess);
    script.cluster.invariants.clear();
    downgraded.forEach(machine -> machine.disk.restoreRecords(copies.get(machine.postId)));
    downgraded.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    script.saveReport(script.owner);
    revokeCredential("stolen");
    lastObservation = getShownObservation(script.owner);
    downgraded.forEach(Machine::crashProcess);
    downgraded.forEach(
        machine ->
            machine.disk.restoreRecords(
                Histories.removeHistory(machine.disk.copyDurableRecords())));
  }

  @Test
  void lateReturnStopsNoShardAndKeepsLaterUpdates() {
    downgraded.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    long version = script.saveReport(script.owner).version();

    absent.startProcess();
    script.runForMillis(30_000);
    Histories.setAsideData(script, absent);

    assertThat(ScriptedCluster.getStatus(script.owner).shards())
        .noneMatch(PostStatus.Shard::stopped);
    assertThat(machines).map(script::getShownVersion).containsOnly(version);
  }

  @Test
  void returningPostExchangesNoRosterAndAwaitsItsCommand() {
    downgraded.forEach(Machine::startProcess);
    script.runForMillis(20_000);

    absent.startProcess();
    script.runForMillis(10_000);

    assertThat(script.owner.getProcess().getRoster().revokedCredentials())
        .containsExactly("stolen");
    assertThat(ScriptedCluster.getStatus(script.owner).history().foreignPeerIds())
        .containsExactly(absent.postId);
    assertThat(ScriptedCluster.getStatus(absent).state()).isEqualTo(PostStatus.State.RECOVERING);
    assertThat(Histories.getAwaitedCommand(absent)).isEqualTo(HistoryStatus.Command.SET_ASIDE_DATA);
    assertThat(absent.getProcess().conflictingRevocations).containsExactly("stolen");
  }

  @Test
  void returnDuringTheUpgradeChangesNoTrack() {
    machines.forEach(Machine::startProcess);
    script.runForMillis(50_000);
    assertThat(absent.getProcess().getPicture()).isEmpty();
    Histories.setAsideData(script, absent);

    assertThat(machines)
        .as("tracks after the upgrade: last saved observation")
        .map(this::getShownObservation)
        .containsOnly(lastObservation);
    assertThat(machines)
        .as("tracks after the upgrade: posts that show the abandoned track")
        .noneMatch(machine -> machine.getProcess().getPicture().containsKey(abandonedTrackId));
  }

  /** A slow start makes the host send these empty datagrams, which name no history. */
  @Test
  void stallHeartbeatsGiveTheReturningPostNoQuorum() {
    List<Machine> earlyMachines = downgraded.subList(0, 3);
    earlyMachines.forEach(Machine::startProcess);
    absent.startProcess();
    for (int step = 0; step < 100; step++) {
      script.runForMillis(50);
      earlyMachines.forEach(
          peer ->
              absent
                  .getProcess()
                  .getPost()
                  .onDatagram(peer.postId, BearerPair.PRIMARY, new byte[0]));
    }

    assertThat(earlyMachines)
        .map(Histories::getHistory)
        .doesNotContain(Histories.getHistory(absent));
    assertThat(earlyMachines)
        .map(Histories::getAwaitedCommand)
        .containsOnly(HistoryStatus.Command.NONE);
  }

  private @Nullable Observation getShownObservation(Machine machine) {
    TrackState track = machine.getProcess().getPicture().get(script.trackId);
    return track == null ? null : track.observation();
  }

  private void revokeCredential(String credentialId) {
    AdminCommand command = new AdminCommand.RevokeCredential(credentialId);
    assertThat(ForcedRosterTest.executeCommand(script, script.owner, command).succeeded()).isTrue();
    script.runForMillis(3_000);
  }
}
