package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** What must happen, and what must not, when posts leave, return and join. Time is simulated. */
final class ClusterChangesTest {

  @Test
  void rolesSettleWhenEveryDiskIsSlow() {
    ScriptedCluster script = ScriptedCluster.createSatellites(6, 1);
    script.cluster.getMachines().forEach(machine -> machine.disk.setMaxLatencyMillis(1300));
    script.workload.startLoad(20);
    script.runForMillis(180_000);
    List<Grant> expectedGrants = getGrants(script);

    script.runForMillis(120_000);

    assertThat(getGrants(script)).isEqualTo(expectedGrants);
  }

  @Test
  void postWithSlowDiskHoldsNoRoleUntilItsDiskRecovers() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.owner.disk.setMaxLatencyMillis(1900);
    script.workload.startLoad(50);
    BooleanSupplier holdsRole =
        () ->
            getGrants(script).stream()
                .anyMatch(grant -> grant.getMemberIds().contains(script.owner.postId));

    script.runUntil("the roles move", () -> !holdsRole.getAsBoolean());
    assertThat(script.cluster.scheduler.runUntil(holdsRole, 500, 150_000)).isFalse();
    assertThat(ScriptedCluster.getStatus(script.owner).storageStalled()).isTrue();

    script.owner.clearFaults();
    script.runForMillis(30_000);
    int homeShard = script.cluster.settings.shardMap().getShard(script.owner + "/1");
    assertThat(script.cluster.getGrant(homeShard).owner().postId()).isEqualTo(script.owner.postId);
  }

  @Test
  void postWithSlowDiskHandsOffItsRolesBesideTwoDrainedPosts() {
    ScriptedCluster script = ScriptedCluster.createSatellites(6, 1);
    script
        .others
        .subList(0, 2)
        .forEach(machine -> machine.getProcess().getPost().setDraining(true));
    script.runForMillis(10_000);

    script.owner.disk.setMaxLatencyMillis(1900);
    script.workload.startLoad(50);

    script.runUntil("the roles move", () -> !script.owner.getProcess().getPost().holdsRole());
  }

  @Test
  void blackoutOfAllLinksChangesNoEpoch() {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    List<Grant> grants = getGrants(script);
    script.addCut((senderId, receiverId) -> true);
    script.runForMillis(30_000);
    assertThat(script.cluster.getMachines())
        .allMatch(
            machine -> ScriptedCluster.getStatus(machine).state() == PostStatus.State.CUT_OFF);

    script.healAndConverge();

    assertThat(getGrants(script)).isEqualTo(grants);
  }

  @Test
  void pairThatIsCutOffTogetherKeepsSavingWhileOthersRefuse() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    script.isolateMachines(script.owner, script.standby);
    script.runForMillis(10_000);

    assertThat(script.saveReport(script.owner).epoch()).isEqualTo(script.initialEpoch);
    assertThat(
            script.awaitResult(script.workload.submitReport(script.others.get(0), script.trackId)))
        .isInstanceOf(Result.Refused.class);
    script.healAndConverge();
  }

  @Test
  void homeShardReturnsToRestartedPost() {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    Machine home = script.cluster.getMachine(1);
    int shard = script.cluster.settings.shardMap().getShard(home + "/1");
    script.workload.startLoad(100);
    home.crashProcess();
    script.runUntil(
        "another post takes over",
        () -> script.cluster.getGrant(shard).owner().postId() != home.postId);

    home.startProcess();

    script.runUntil(
        "the shard returns", () -> script.cluster.getGrant(shard).owner().postId() == home.postId);
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"SATELLITE, 5", "LAN, 200"})
  void drainHandsOffEveryRoleWithoutRefusingReports(LinkClass linkClass, int standbySyncMillis) {
    ScriptedCluster script = ScriptedCluster.createUniform(linkClass, 5, 1);
    script.standby.disk.setMaxLatencyMillis(standbySyncMillis);
    Machine ingress = script.others.get(0);
    script.cluster.executeAdminCommand(
        ingress, new AdminCommand.DrainPost(script.owner.toString(), true));

    List<Submission> reports = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      for (int shard = 0; shard < script.cluster.getShardCount(); shard++)
        reports.add(script.workload.submitReport(ingress, script.workload.getProbeTrackId(shard)));
      script.runForMillis(100);
    }

    assertThat(script.owner.getProcess().getPost().holdsRole()).isFalse();
    assertThat(reports)
        .map(script::awaitResult)
        .allMatch(result -> result instanceof Result.Saved || result instanceof Result.Superseded);
  }

  @Test
  void retiringDestroyedPostsKeepsQuorumThroughAttrition() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    List<Machine> destroyed = script.cluster.getMachines().subList(0, 3);
    for (int count = 1; count <= destroyed.size(); count++) {
      Machine lost = destroyed.get(count - 1);
      lost.crashProcess();
      script.cluster.executeAdminCommand(
          script.cluster.getMachine(4), new AdminCommand.RetirePost(lost.toString()));
      script.runUntil(
          "the post is retired", () -> !script.cluster.getRoster().isMember(lost.postId));
      script.healAndConverge(destroyed.subList(0, count).toArray(Machine[]::new));
    }

    assertThat(script.cluster.getRoster().getVoterCount()).isEqualTo(2);
  }

  @Test
  void runningPostHaltsWhenAnotherPostRetiresIt() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine retired = script.others.get(0);
    script.cluster.executeAdminCommand(
        script.owner, new AdminCommand.RetirePost(retired.toString()));

    script.runUntil("the retired post halts", () -> !retired.isUp());
    script.healAndConverge(retired);
  }

  @Test
  void destroyedPairWaitsForForcedRecoveryWhichKeepsShownUpdates() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    Machine survivor = script.others.get(0);
    script.saveReport(survivor);
    script.runForMillis(1000);
    Observation observation = survivor.getProcess().getPicture().get(script.trackId).observation();
    script.owner.crashProcess();
    script.standby.crashProcess();
    script.runForMillis(30_000);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.healAndConverge(script.owner, script.standby);

    TrackState recovered = survivor.getProcess().getPicture().get(script.trackId);
    assertThat(recovered.observation()).isEqualTo(observation);
    assertThat(Generations.getGeneration(recovered.version())).isEqualTo(1);
  }

  @Test
  void amendmentThatSurvivesForcedRecoveryIsNotAppliedAgain() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    Machine survivor = script.others.get(0);
    script.saveReport(survivor);
    Request first =
        new Request.Amendment(
            script.trackId, 1, script.workload.createOrigin(), 1, false, null, true, "first");
    Request second =
        new Request.Amendment(
            script.trackId, 2, script.workload.createOrigin(), 1, false, null, true, "second");
    script.awaitResult(script.cluster.submitRequests(survivor, List.of(first, second)).get(0));
    script.owner.crashProcess();
    script.standby.crashProcess();
    script.runForMillis(5000);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.healAndConverge(script.owner, script.standby);

    Result repeated =
        script.awaitResult(script.cluster.submitRequests(survivor, List.of(first)).get(0));
    script.runForMillis(1000);
    assertThat(((Result.Refused) repeated).reason()).isEqualTo(RefusalReason.AMBIGUOUS_ORDER);
    assertThat(survivor.getProcess().getPicture().get(script.trackId).attributes().operatorLabel())
        .isEqualTo("second");
  }

  @Test
  void forcedRecoveryOutlastsUndecidedProposalOfDestroyedPosts() {
    ScriptedCluster replay = ScriptedCluster.createPairs(7, 1);
    long startMillis = replay.cluster.scheduler.getMillis();
    replay.standby.crashProcess();
    replay.runUntil("the owner wins", () -> replay.getGrant().epoch() > replay.initialEpoch);

    ScriptedCluster script = ScriptedCluster.createPairs(7, 1);
    Machine candidate = script.cluster.getMachine(replay.getGrant().standby().postId());
    Machine survivor =
        script.others.stream().filter(other -> other != candidate).findFirst().orElseThrow();
    script.standby.crashProcess();
    // The voters accept the owner's new standby, and neither of the two learns that.
    script.runForMillis(replay.cluster.scheduler.getMillis() - startMillis - 150);
    script.owner.crashProcess();
    candidate.crashProcess();
    script.runForMillis(15_000);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    List<AdminResult> results = new ArrayList<>();
    survivor
        .getProcess()
        .getPost()
        .executeAdminCommand(
            new AdminCommand.ForceRecover(List.of(ScriptedCluster.SHARD)), results::add);
    script.runUntil(
        "the owner's proposal is decided", () -> script.getGrant().epoch() > script.initialEpoch);
    assertThat(script.getGrant().owner().postId()).isEqualTo(script.owner.postId);
    script.runUntil("the command ends", () -> !results.isEmpty());

    assertThat(results.get(0).succeeded()).isTrue();
    assertThat(script.getGrant().owner().postId()).isEqualTo(survivor.postId);
    assertThat(script.saveReport(survivor).epoch()).isEqualTo(script.initialEpoch + 2);
  }

  @Test
  void pairThatReturnsWithItsDisksAfterForcedRecoveryResubmitsItsPositions() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    Machine survivor = script.others.get(0);
    script.cluster.history.setLossPermitted(true);
    script.isolateMachines(script.owner, script.standby);
    script.runForMillis(8000);
    script.saveReport(script.owner);
    Observation observation =
        script.standby.getProcess().getPicture().get(script.trackId).observation();
    script.owner.crashProcess();
    script.standby.crashProcess();
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of()));
    script.runUntil("a new generation starts", () -> script.getGrant().generation() == 1);
    assertThat(script.getShownVersion(survivor)).isZero();

    script.cluster.network.removeAllCuts();
    script.standby.startProcess();
    script.runUntil(
        "the standby answers reads",
        () -> ScriptedCluster.getStatus(script.standby).state() == PostStatus.State.CONNECTED);
    assertThat(script.getShownVersion(script.standby)).isPositive();
    script.healAndConverge();
    script.runUntil("the track is shown", () -> script.getShownVersion(survivor) > 0);

    assertThat(survivor.getProcess().getPicture().get(script.trackId).observation())
        .isEqualTo(observation);
  }

  @Test
  void secondProcessWithSameIdentityHaltsOneOfTheTwo() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    script.workload.startLoad(100);
    Machine second = script.owner.createSecondMachine();
    second.disk.restoreRecords(script.owner.disk.copyDurableRecords());

    second.startProcess();

    script.runUntil("one process halts", () -> !script.owner.isUp() || !second.isUp());
    second.crashProcess();
    script.healAndConverge();
  }

  @Test
  void commandsAboveThePendingLimitFailAtOnce() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    List<AdminResult> results = new ArrayList<>();
    for (int count = 0; count < 65; count++) {
      script
          .owner
          .getProcess()
          .getPost()
          .executeAdminCommand(new AdminCommand.RevokeCredential("tablet"), results::add);
    }

    assertThat(results).singleElement().matches(result -> result.detail().contains("limit of 64"));
    script.runUntil("every command ends", () -> results.size() == 65);
    assertThat(results).filteredOn(AdminResult::succeeded).hasSize(64);
  }

  private static List<Grant> getGrants(ScriptedCluster script) {
    return IntStream.range(0, script.cluster.getShardCount())
        .mapToObj(script.cluster::getGrant)
        .toList();
  }
}
