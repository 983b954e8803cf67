package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class RestorationTest {
  private final int standbyCount;

  RestorationTest(int standbyCount) {
    this.standbyCount = standbyCount;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningStandbyRestoresAmendmentsAndDropsAfterForcedRecovery(boolean standbyRestarts) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 2, 1);
    Machine survivor = script.others.get(0);
    script.saveReport(survivor);
    List<String> trackIds = script.saveTracks(survivor, 2);
    String droppedId = trackIds.get(0);
    String keptId = trackIds.get(1);
    script.runForMillis(1000);
    script.cluster.history.setLossPermitted(true);
    script.isolateGroup();
    Origin origin = script.workload.createOrigin();
    List<Request> decisions =
        List.of(
            new Request.Amendment(script.trackId, 1, origin, false, null, true, "MEDEVAC"),
            new Request.Drop(droppedId, 2, origin),
            new Request.Drop(keptId, 3, origin));
    assertThat(script.cluster.submitRequests(script.owner, decisions))
        .map(script::awaitResult)
        .allMatch(Result.Saved.class::isInstance);
    script.crashMembersExcept(script.standby);
    if (standbyRestarts) script.standby.crashProcess();
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.saveReport(survivor);
    assertThat(survivor.getProcess().getPicture().get(droppedId).dropped()).isFalse();
    Request laterDecision =
        new Request.Amendment(
            keptId,
            Request.NO_OPERATION_ID,
            script.workload.createOrigin(),
            false,
            null,
            true,
            "KEEP");
    script.awaitResult(script.cluster.submitRequests(survivor, List.of(laterDecision)).get(0));

    script.healAndConverge(script.getMembersExcept(script.standby));
    script.runForMillis(10_000);

    for (Machine machine : List.of(survivor, script.standby)) {
      Map<String, TrackState> picture = machine.getProcess().getPicture();
      assertThat(picture.get(script.trackId).attributes().getShownLabel()).isEqualTo("MEDEVAC");
      assertThat(picture.get(keptId)).matches(track -> !track.dropped());
      assertThat(picture.values())
          .noneMatch(track -> track.id().equals(droppedId) && !track.dropped());
    }
  }

  @Test
  void forcedRecoveryKeepsTheAmendmentOfAnExpiredTrack() {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 2, 1);
    Machine survivor = script.others.get(0);
    script.saveReport(survivor);
    Origin origin = script.workload.createOrigin();
    script.cluster.submitRequests(
        survivor,
        List.of(new Request.Amendment(script.trackId, 1, origin, false, null, true, "AMENDED")));
    script.runForMillis(script.cluster.settings.expiryMillis() + 3_000);
    Map<String, TrackState> picture = survivor.getProcess().getPicture();
    script.runUntil("the track expires", () -> picture.get(script.trackId).dropped());
    script.cluster.history.setLossPermitted(true);
    script.crashMembersExcept();
    script.runForMillis(6_000);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(6_000);

    script.saveReport(survivor);

    script.runUntil("the track returns", () -> !picture.get(script.trackId).dropped());
    assertThat(picture.get(script.trackId).attributes().operatorLabel()).isEqualTo("AMENDED");
  }

  @Test
  void forcedRecoveryWaitsForARadioThatHoldsTheOnlyCopy() {
    ScriptedCluster script =
        new ScriptedCluster(
            List.of(LinkClass.LAN, LinkClass.LAN, LinkClass.RADIO),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    Machine radio = script.others.get(0);
    List<String> trackIds = script.saveTracks(script.owner, 500);
    script.runForMillis(5_000);
    script.cluster.history.setLossPermitted(true);
    for (Machine member : List.of(script.owner, script.standby)) {
      member.crashProcess();
      member.disk.restoreRecords(List.of());
      member.startProcess();
    }
    script.runForMillis(15_000);

    // Heartbeats and votes pass, but the radio's replica is delayed as by a full link.
    radio.uplink.setMtuBytes(600);
    Histories.restoreCluster(script, radio);
    assertThat(script.getGrant().isFence()).isTrue();
    radio.clearFaults();

    Map<String, TrackState> picture = script.owner.getProcess().getPicture();
    script.runUntil("the shard is shown", () -> picture.keySet().containsAll(trackIds));
    assertThat(ScriptedCluster.getStatus(radio).counters())
        .doesNotContainKey("picture_states_resubmitted");
  }
}
