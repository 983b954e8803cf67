package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A post returns with old states after the others have restarted, which starts a generation. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class ReturningPostTest {
  private final int standbyCount;
  private static final long EXPIRY_MILLIS = 30_000;

  private ScriptedCluster script;
  private Machine absent;
  private Machine present;

  ReturningPostTest(int standbyCount) {
    this.standbyCount = standbyCount;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateWithLongerValidityDoesNotReviveDroppedTrack(boolean isRadio) {
    startCluster(isRadio, EXPIRY_MILLIS);
    saveRequest(LongOutage.createLongLivedReport(script.workload, script.trackId));
    stopAbsentPost();
    script.saveReport(present);
    saveRequest(new Request.Drop(script.trackId, 1, script.workload.createOrigin()));
    script.runForMillis(3 * EXPIRY_MILLIS);

    restartOtherPosts();
    returnAbsentPost();

    assertThat(script.cluster.getMachines())
        .map(this::getTrack)
        .allMatch(track -> track == null || track.dropped());
  }

  @ParameterizedTest
  @CsvSource({
    "power loss, false",
    "power loss, true",
    "restore, false",
    "restore, true",
    "force-recover, false",
    "force-recover, true"
  })
  void alertOfADroppedSourceDoesNotReturnAfterItsTombstone(String recovery, boolean isMember) {
    script = ScriptedCluster.createGroups(standbyCount, 7, LinkClass.LAN, EXPIRY_MILLIS, 1);
    absent = isMember ? script.owner : script.others.get(6);
    present = script.others.get(5);
    saveRequest(
        new Request.Report(
            script.trackId,
            script.workload.createReport(script.trackId, 0).observation(),
            "radar",
            new Description(null, null, null, "b-a-o-tbl"),
            Quality.NONE));
    stopAbsentPost();
    saveRequest(
        Request.Withdrawal.createSourceDrop(
            script.trackId, "radar", script.cluster.scheduler.getTrueWallMillis()));
    script.runForMillis(4 * EXPIRY_MILLIS);
    List<Machine> destroyed = new ArrayList<>();
    script.cluster.history.setLossPermitted(!recovery.equals("power loss"));
    switch (recovery) {
      case "power loss" -> restartOtherPosts();
      case "restore" ->
          script.cluster.executeAdminCommand(
              present, new AdminCommand.Restore(List.of(absent.toString()), false));
      default -> {
        script
            .getGrant()
            .getMemberIds()
            .forEach(id -> destroyed.add(script.cluster.getMachine(id)));
        destroyed.forEach(Machine::crashProcess);
        script.runForMillis(10_000);
        script.cluster.executeAdminCommand(present, new AdminCommand.ForceRecover(List.of()));
      }
    }
    script.runForMillis(15_000);
    script.healAndConverge(destroyed.toArray(Machine[]::new));
    script.runForMillis(15_000);

    assertThat(script.cluster.getMachines())
        .filteredOn(Machine::isUp)
        .map(this::getTrack)
        .allMatch(track -> track == null || track.dropped());
  }

  @Test
  void forcedRecoveryKeepsTheTombstoneOfAStateThatIsStillValid() {
    script =
        ScriptedCluster.createGroups(
            standbyCount, standbyCount + 4, LinkClass.LAN, EXPIRY_MILLIS, 1);
    present = script.others.get(0);
    absent = script.others.get(1);
    saveRequest(LongOutage.createLongLivedReport(script.workload, script.trackId));
    stopAbsentPost();
    script.saveReport(present);
    script.runForMillis(3 * EXPIRY_MILLIS);
    script.cluster.history.setLossPermitted(true);
    script.crashMembersExcept();
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(present, new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(10_000);

    script.healAndConverge(script.getMembersExcept());
    script.runForMillis(10_000);

    assertThat(getTrack(present).dropped()).isTrue();
  }

  @Test
  void amendmentOfEndedTrackIsNotRestoredOntoAnotherObject() {
    startCluster(false, EXPIRY_MILLIS);
    saveRequest(LongOutage.createLongLivedReport(script.workload, script.trackId));
    saveRequest(
        new Request.Amendment(
            script.trackId,
            1,
            script.workload.createOrigin(),
            true,
            Affiliation.HOSTILE,
            true,
            "TARGET"));
    stopAbsentPost();
    script.saveReport(present);
    script.runForMillis(3 * EXPIRY_MILLIS);
    restartOtherPosts();
    long time = script.workload.createReport(script.trackId, 0).observation().time();
    saveRequest(
        new Request.Report(
            script.trackId,
            new Observation(time, 8_000_000, 0, 0, 100, 900),
            Domain.SEA,
            Affiliation.FRIEND,
            null));

    returnAbsentPost();

    assertThat(script.cluster.getMachines())
        .map(machine -> getTrack(machine).attributes().getShownAffiliation())
        .containsOnly(Affiliation.FRIEND);
  }

  @Test
  void unsavedPositionOfDeposedOwnerKeepsSavedIdentity() {
    startCluster(false, ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    absent = script.owner;
    saveRequest(createReport(0, Affiliation.FRIEND));
    script.isolateMachines(absent);
    Request earlierReport = createReport(200, Affiliation.HOSTILE);
    script.awaitResult(
        script.cluster.submitRequests(absent, List.of(createReport(500, null))).get(0));
    script.runForMillis(5_000);
    saveRequest(earlierReport);

    restartOtherPosts();
    returnAbsentPost();

    assertThat(script.cluster.getMachines())
        .map(machine -> getTrack(machine).attributes().affiliation())
        .containsOnly(Affiliation.HOSTILE);
  }

  @Test
  void radioStopsResubmittingTombstonesThatTheOwnerHolds() {
    startCluster(true, ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    for (int shard = 0; shard < script.cluster.getShardCount(); shard++) {
      String trackId = script.workload.getTrackId(shard, 200);
      saveRequest(script.workload.createReport(trackId, 0));
      saveRequest(new Request.Drop(trackId, shard + 1, script.workload.createOrigin()));
    }
    script.runForMillis(5_000);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    restartOtherPosts();
    returnAbsentPost();
    long resubmittedCount = getResubmittedCount();

    script.runForMillis(20_000);

    assertThat(getResubmittedCount()).isEqualTo(resubmittedCount);
  }

  private long getResubmittedCount() {
    return ScriptedCluster.getStatus(absent).counters().getOrDefault("resubmitted_requests", 0L);
  }

  private void startCluster(boolean isAbsentPostRadio, long expiryMillis) {
    List<LinkClass> linkClasses = new ArrayList<>(Collections.nCopies(4, LinkClass.LAN));
    linkClasses.add(isAbsentPostRadio ? LinkClass.RADIO : LinkClass.LAN);
    script =
        new ScriptedCluster(
            ClusterLayout.of(linkClasses, expiryMillis).withStandbyCount(standbyCount), 1);
    present = script.others.get(0);
    absent = script.outsidePair.get(2);
  }

  private Request createReport(long offsetMillis, Affiliation affiliation) {
    return new Request.Report(
        script.trackId,
        script.workload.createReport(script.trackId, offsetMillis).observation(),
        Domain.AIR,
        affiliation,
        null);
  }

  private void saveRequest(Request request) {
    assertThat(script.awaitResult(script.cluster.submitRequests(present, List.of(request)).get(0)))
        .isInstanceOf(Result.Saved.class);
  }

  private void stopAbsentPost() {
    script.runForMillis(5_000);
    absent.crashProcess();
    script.runForMillis(5_000);
  }

  private void restartOtherPosts() {
    for (Machine machine : script.cluster.getMachines()) {
      if (machine != absent) {
        machine.crashProcess();
        machine.startProcess();
      }
    }
    script.runForMillis(15_000);
  }

  private void returnAbsentPost() {
    script.healAndConverge();
    script.runForMillis(15_000);
  }

  private TrackState getTrack(Machine machine) {
    return machine.getProcess().getPicture().get(script.trackId);
  }
}
