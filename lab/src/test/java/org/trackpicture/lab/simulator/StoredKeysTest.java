package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** The idempotency keys of decisions that state no time. */
class StoredKeysTest {
  private static final long FIRST_OPERATION_ID = 1_000_000;
  private static final int DECISION_COUNT = 100;

  private final ScriptedCluster script = ScriptedCluster.createUniform(LinkClass.LAN, 9, 1);
  private long firstDecidedAtMillis;

  @BeforeEach
  void amendTrackManyTimes() {
    // A repetition gets a new time, so that invariant would take it for a later request.
    script.cluster.invariants.removeIf(LaterRequestNeverReversed.class::isInstance);
    script.saveReport(script.owner);
    firstDecidedAtMillis = script.cluster.scheduler.getTrueWallMillis();
    for (int index = 0; index < DECISION_COUNT; index++) {
      assertThat(amendTrack(FIRST_OPERATION_ID + index, "label" + index))
          .isInstanceOf(Result.Saved.class);
      script.runForMillis(2);
    }
  }

  /** The later owners get more keys than an urgent copy carries. */
  @Test
  void repetitionGetsItsFirstResultAndTimeAfterThreeTakeovers() {
    for (int count = 0; count < 3; count++) {
      getOwner().crashProcess();
      script.runForMillis(10_000);
    }

    assertFirstResult();
    assertThat(amendTrack(1, "new")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void repetitionGetsItsFirstResultAndTimeAfterAllPostsRestart() {
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge();

    assertFirstResult();
  }

  /** An urgent copy on a satellite link carries the first number of keys, but not the second. */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 7_000})
  void homeShardThatReturnsAfterARestartKeepsItsKeys(int keyCount) {
    ScriptedCluster satellites = ScriptedCluster.createSatellites(3, 1);
    satellites.cluster.invariants.removeIf(OverloadTest::needsHistory);
    int shard = satellites.cluster.getShardCount() - 1;
    Machine home =
        satellites.cluster.getMachine(satellites.cluster.getGrant(shard).owner().postId());
    String trackId = satellites.workload.getTrackId(shard, 100);
    satellites.awaitResult(satellites.workload.submitReport(home, trackId));
    IntFunction<Request> createAmendment =
        key ->
            new Request.Amendment(
                trackId, key, satellites.workload.createOrigin(), 1, false, null, true, "A");
    for (int key = 1; key <= keyCount; key++) {
      satellites.cluster.submitRequests(home, List.of(createAmendment.apply(key)));
      satellites.runForMillis(3);
    }
    home.crashProcess();
    satellites.runForMillis(5_000);
    satellites.cluster.getMachines().stream()
        .filter(machine -> !machine.equals(home))
        .forEach(Machine::crashProcess);
    satellites.cluster.getMachines().forEach(Machine::clearFaults);
    satellites.runForMillis(90_000);

    assertThat(satellites.cluster.getGrant(shard).owner().postId()).isEqualTo(home.postId);
    assertThat(
            satellites.awaitResult(
                satellites
                    .cluster
                    .submitRequests(home, List.of(createAmendment.apply(keyCount + 1)))
                    .get(0)))
        .isInstanceOf(Result.Saved.class);
  }

  /** A new decision and a repetition of a lost one are the same request. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyWithoutATimeIsRefusedAfterAForcedRecovery(boolean forcesRoster) {
    List<Machine> survivors = script.others.stream().limit(forcesRoster ? 2 : 9).toList();
    script.runForMillis(1_000);
    script.cluster.getMachines().stream()
        .filter(machine -> !survivors.contains(machine))
        .forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    script.cluster.history.setLossPermitted(true);
    script.cluster.executeAdminCommand(
        survivors.get(0),
        forcesRoster
            ? new AdminCommand.ForceRoster(List.of(), false)
            : new AdminCommand.ForceRecover(List.of()));
    script.runForMillis(20_000);

    assertThat(amendTrack(FIRST_OPERATION_ID, "label0"))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.AMBIGUOUS_ORDER));
    assertThat(getShownLabel()).isEqualTo("label" + (DECISION_COUNT - 1));
    assertThat(amendTrack(Request.NO_OPERATION_ID, "new")).isInstanceOf(Result.Saved.class);
  }

  private void assertFirstResult() {
    assertThat(amendTrack(FIRST_OPERATION_ID, "label0"))
        .isInstanceOfSatisfying(
            Result.Saved.class,
            saved -> {
              assertThat(saved.version()).isEqualTo(2);
              assertThat(saved.firstDecidedAtMillis()).isEqualTo(firstDecidedAtMillis);
            });
    assertThat(getShownLabel()).isEqualTo("label" + (DECISION_COUNT - 1));
  }

  private String getShownLabel() {
    script.runForMillis(1_000);
    return getOwner().getProcess().getPicture().get(script.trackId).attributes().operatorLabel();
  }

  private Machine getOwner() {
    return script.cluster.getMachine(script.getGrant().owner().postId());
  }

  private Result amendTrack(long operationId, String label) {
    Request amendment =
        new Request.Amendment(
            script.trackId,
            operationId,
            script.workload.createOrigin(),
            1,
            false,
            null,
            true,
            label);
    return script.awaitResult(script.cluster.submitRequests(getOwner(), List.of(amendment)).get(0));
  }
}
