package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Two ids in the shards of different owners, at four satellite posts and a radio. */
class MergeTest {
  private static final long EXPIRY_MILLIS = 30_000;
  private static final int LATITUDE = 500_000;
  private static final Description AIRCRAFT = new Description(Domain.AIR, null, null, null);
  private static final Description ADDRESSED = AIRCRAFT.withValue(Field.ICAO_ADDRESS, "4B1908");

  private final ScriptedCluster script =
      new ScriptedCluster(
          Stream.concat(
                  Collections.nCopies(4, LinkClass.SATELLITE).stream(), Stream.of(LinkClass.RADIO))
              .toList(),
          EXPIRY_MILLIS,
          1);
  private final SimulatedCluster cluster = script.cluster;
  private final Machine radio = cluster.getMachine(4);
  private final String primaryId = script.workload.getTrackId(1, 100);
  private final String aliasId = script.workload.getTrackId(2, 100);
  private final List<Machine> machines = new ArrayList<>(cluster.getMachines());

  MergeTest() {
    for (String id : List.of(primaryId, aliasId)) {
      cluster.history.mergeableIds.add(id);
      cluster.history.addPossibleDrop(id, Long.MAX_VALUE);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void eachPostReplacesTheAliasInTheStepThatListsIt(int repetitionCount) {
    reportBoth(AIRCRAFT);
    submitRequest(createAmendment(aliasId));
    submitRequest(createDecision(primaryId, aliasId));
    for (int delayMillis = 0; delayMillis < repetitionCount * 300; delayMillis += 300) {
      cluster.scheduler.scheduleAfterMillis(
          delayMillis,
          () ->
              radio
                  .getProcess()
                  .submitRequests(List.of(createDecision(primaryId, aliasId)), results -> {}));
    }

    script.runUntil(
        "every post lists the alias",
        () -> {
          machines.forEach(
              machine ->
                  assertThat(getTrack(machine, aliasId).dropped()).isEqualTo(isListed(machine)));
          return machines.stream().allMatch(this::isListed);
        });
    assertThat(getTrack(radio, primaryId).attributes().getShownAffiliation())
        .isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void separatedAliasTakesWhatItsSensorStatedDuringTheMerge() {
    mergeTracks();
    Result result =
        submitRequest(
            createReport(aliasId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE));
    assertThat(result).isInstanceOf(Result.Saved.class);
    assertThat(result.primaryId()).isEqualTo(primaryId);
    waitForTrack(primaryId, track -> track.attributes().isAlert());

    assertThat(submitRequest(createDecision(aliasId, ""))).isInstanceOf(Result.Saved.class);

    waitForTrack(aliasId, track -> !track.dropped() && track.attributes().isAlert());
    waitForTrack(primaryId, track -> !track.dropped() && !track.attributes().isAlert());
    assertThat(submitRequest(createReport(aliasId, AIRCRAFT, LATITUDE)).primaryId()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earlierRemovalOfThePrimaryEndsNoAlertOfTheAlias(boolean isDrop) {
    reportBoth(AIRCRAFT);
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE));
    submitRequest(
        isDrop
            ? new Request.Drop(
                primaryId, 0, script.workload.createOrigin(), 0, Set.of(AlertKind.EMERGENCY))
            : new Request.Withdrawal(
                primaryId, "device", cluster.scheduler.getTrueWallMillis(), false));

    mergeTracks();

    assertThat(getTrack(radio, primaryId).attributes().alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  @Test
  void sourceDropEndsTheSourcesMergedTrack() {
    for (String id : List.of(primaryId, aliasId)) {
      submitRequest(
          new Request.Report(id, createObservation(LATITUDE), "faulty", ADDRESSED, Quality.NONE));
    }
    waitForTrack(aliasId, track -> true);
    waitForMerge();
    assertThat(getTrack(radio, primaryId).attributes().belongsOnlyTo("faulty")).isTrue();

    submitRequest(
        Request.Withdrawal.createSourceDrop(
            primaryId, "faulty", cluster.scheduler.getTrueWallMillis()));

    waitForTrack(primaryId, TrackState::dropped);
    for (int seconds = 0; seconds < 90; seconds++) {
      script.runForMillis(1_000);
      assertThat(getTrack(radio, aliasId).dropped()).isTrue();
    }
  }

  @Test
  void eachIdKeepsItsOwnAlertOfOneKind() {
    mergeTracks();
    for (String id : List.of(aliasId, primaryId)) {
      submitRequest(createReport(id, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE));
    }

    separateTracks();

    assertThat(List.of(aliasId, primaryId))
        .allMatch(id -> getTrack(radio, id).attributes().isAlert());
  }

  @Test
  void separationReturnsEachIdToItsOwnPositionAndKeepsAClearedAmendmentCleared() {
    reportBoth(AIRCRAFT);
    submitRequest(createAmendment(aliasId));
    mergeTracks();
    Request.Report own = createReport(primaryId, AIRCRAFT, LATITUDE);
    submitRequest(own);
    submitRequest(
        new Request.Amendment(
            primaryId,
            Request.NO_OPERATION_ID,
            script.workload.createOrigin(),
            true,
            null,
            false,
            null));
    while (getTrack(radio, primaryId).observation().latitude() == LATITUDE) {
      submitRequest(createReport(aliasId, AIRCRAFT, LATITUDE + 400));
    }

    separateTracks();

    assertThat(getTrack(radio, primaryId).observation()).isEqualTo(own.observation());
    assertThat(getTrack(radio, aliasId).observation().latitude()).isEqualTo(LATITUDE + 400);
    assertThat(getTrack(radio, aliasId).attributes().operatorAffiliation()).isNull();
  }

  @Test
  void exerciseIsNotMergedWithARealTrack() {
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.EXERCISE, true), LATITUDE));
    reportBoth(AIRCRAFT);

    assertThat(submitRequest(createDecision(aliasId, primaryId)).toString())
        .contains("is an exercise");
  }

  @Test
  void alertThatWasCancelledOnTheMergedTrackStaysEndedAfterASeparation() {
    reportBoth(AIRCRAFT);
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE));
    mergeTracks();
    submitRequest(
        Request.Withdrawal.createCancellation(
            primaryId, "device", cluster.scheduler.getTrueWallMillis(), AlertKind.EMERGENCY));
    waitForTrack(primaryId, track -> !track.attributes().isAlert());

    submitRequest(createDecision(aliasId, ""));

    waitForTrack(aliasId, track -> !track.dropped());
    assertThat(getTrack(radio, aliasId).attributes().isAlert()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void savedMergeCompletesAfterTheLossOfEitherOwner(int shard) {
    reportBoth(AIRCRAFT);
    assertThat(submitRequest(createDecision(aliasId, primaryId))).isInstanceOf(Result.Saved.class);
    Machine owner = cluster.getMachine(cluster.getGrant(shard).owner().postId());
    owner.crashProcess();
    machines.remove(owner);

    waitForMerge();
  }

  @Test
  void mergeOutlastsTombstonesAndEndsWhenTheAliasWouldExpire() {
    mergeTracks();
    reportForMillis(4 * EXPIRY_MILLIS, primaryId, aliasId);
    assertThat(machines).allMatch(this::isListed);
    assertThat(submitRequest(createDecision(aliasId, primaryId))).isInstanceOf(Result.Saved.class);

    reportForMillis(EXPIRY_MILLIS + 10_000, primaryId);

    assertThat(machines)
        .noneMatch(this::isListed)
        .allMatch(machine -> getTrack(machine, aliasId).dropped());
    Result result = submitRequest(createReport(aliasId, AIRCRAFT, 0));
    assertThat(result).isInstanceOf(Result.Saved.class);
    assertThat(result.primaryId()).isEmpty();
  }

  @Test
  void idsWithOneAddressMergeUntilAnOperatorSeparatesThem() {
    reportBoth(ADDRESSED);
    waitForMerge();

    submitRequest(createDecision(aliasId, ""));
    for (int count = 0; count < 30; count++) reportBoth(ADDRESSED);

    assertThat(machines).noneMatch(this::isListed);
    assertThat(submitRequest(createAutomaticMerge())).isInstanceOf(Result.Superseded.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idsThatContradictEachOtherStayApart(boolean isDistant) {
    submitRequest(
        createReport(
            primaryId, ADDRESSED.withValue(Field.AFFILIATION, Affiliation.FRIEND), LATITUDE));
    submitRequest(
        isDistant
            ? createReport(aliasId, ADDRESSED, LATITUDE + 50_000)
            : createReport(
                aliasId, ADDRESSED.withValue(Field.AFFILIATION, Affiliation.HOSTILE), LATITUDE));
    script.runForMillis(10_000);

    assertThat(getTrack(radio, aliasId).attributes().getMerges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endedTrackThatGainsAnAddressIsMergedOnlyToKeepItsAmendment(boolean isAmended) {
    submitRequest(createReport(primaryId, ADDRESSED, LATITUDE));
    if (isAmended) submitRequest(createAmendment(primaryId));
    submitRequest(
        new Request.Withdrawal(
            primaryId, "sensor of " + primaryId, cluster.scheduler.getTrueWallMillis(), false));

    submitRequest(createReport(aliasId, ADDRESSED, LATITUDE));
    reportForMillis(10_000, aliasId);

    assertThat(isListed(radio)).isEqualTo(isAmended);
    assertThat(getTrack(radio, primaryId).attributes().isWithdrawn()).isEqualTo(!isAmended);
  }

  @Test
  void implausibleReportEndsAnAutomaticMerge() {
    reportBoth(ADDRESSED);
    waitForMerge();
    reportBoth(ADDRESSED);

    submitRequest(createReport(aliasId, ADDRESSED, LATITUDE + 50_000));

    waitForTrack(aliasId, track -> !track.dropped());
    assertThat(machines).noneMatch(this::isListed);
  }

  @Test
  void twoIdsOfOneSensorAreNotMergedByMotion() {
    for (String id : List.of(primaryId, aliasId)) {
      submitRequest(
          new Request.Report(id, createObservation(LATITUDE), "radar", AIRCRAFT, Quality.NONE));
    }
    waitForTrack(primaryId, track -> true);

    assertThat(submitRequest(createAutomaticMerge())).isInstanceOf(Result.Saved.class);
    script.runForMillis(10_000);

    assertThat(getTrack(radio, aliasId).dropped()).isFalse();
    assertThat(getTrack(radio, aliasId).attributes().getMerges())
        .noneMatch(merge -> merge.isActive());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reusedIdStartsWithoutTheMergeAndTheOtherKeepsTheAmendment(boolean isPrimaryReused) {
    mergeTracks();
    submitRequest(createAmendment(aliasId));
    String reusedId = isPrimaryReused ? primaryId : aliasId;
    String otherId = isPrimaryReused ? aliasId : primaryId;

    submitRequest(
        createReport(reusedId, AIRCRAFT, LATITUDE + 50_000)
            .withQuality(Quality.NONE.withNewTrack()));

    waitForTrack(
        otherId, track -> !track.dropped() && track.attributes().operatorAffiliation() != null);
    waitForTrack(
        reusedId, track -> !track.dropped() && track.attributes().operatorAffiliation() == null);
    script.runUntil("no post lists the alias", () -> machines.stream().noneMatch(this::isListed));
  }

  @Test
  void decisionsAboutUnknownOrUnmergedTracksAreRefused() {
    submitRequest(createReport(aliasId, AIRCRAFT, LATITUDE));
    for (String otherId : List.of(primaryId, "")) {
      assertThat(submitRequest(createDecision(aliasId, otherId)))
          .isInstanceOfSatisfying(
              Result.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.INVALID));
    }
  }

  @Test
  void amendmentJustAfterASeparationChangesOnlyTheFormerAlias() {
    mergeTracks();
    assertThat(submitRequest(cluster.getMachine(1).getProcess(), createDecision(aliasId, "")))
        .isInstanceOf(Result.Saved.class);
    assertThat(isListed(radio)).as("the picture still has the merge").isTrue();
    Result result = submitRequest(createAmendment(aliasId));

    assertThat(result).isInstanceOf(Result.Saved.class);
    waitForTrack(aliasId, track -> track.attributes().getShownAffiliation() == Affiliation.HOSTILE);
    assertThat(getTrack(radio, primaryId).attributes().operatorAffiliation()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "400, false", "800, false", "0, true", "400, true", "800, true"})
  void alertOfAnAliasSurvivesItsSeparationTogetherWithItsPrimary(
      long delayMillis, boolean isMergedAgain) {
    String leafId = script.workload.getTrackId(0, 100);
    cluster.history.mergeableIds.add(leafId);
    cluster.history.addPossibleDrop(leafId, Long.MAX_VALUE);
    reportBoth(AIRCRAFT);
    submitRequest(createReport(leafId, AIRCRAFT, LATITUDE));
    submitRequest(createDecision(leafId, aliasId));
    waitForTrack(leafId, TrackState::dropped);
    submitRequest(createDecision(aliasId, primaryId));
    waitForTrack(primaryId, track -> track.attributes().getMergedIds().size() == 2);
    SimulatedProcess process = cluster.getMachine(1).getProcess();
    process.submitRequests(List.of(createDecision(leafId, "")), results -> {});
    script.runForMillis(delayMillis);
    assertThat(submitRequest(process, createDecision(aliasId, "")))
        .isInstanceOf(Result.Saved.class);
    if (isMergedAgain) {
      process.submitRequests(List.of(createDecision(aliasId, primaryId)), results -> {});
    }

    Result result =
        submitRequest(
            process,
            createReport(leafId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE));

    assertThat(result).isInstanceOf(Result.Saved.class);
    script.runForMillis(10_000);
    assertThat(machines).allMatch(machine -> getTrack(machine, leafId).attributes().isAlert());
  }

  /** Otherwise only the tombstone has the alert for as long as the primary is unreachable. */
  @ParameterizedTest
  @ValueSource(ints = {400, 700, 1000})
  void aliasIsDroppedOnlyAfterItsPrimaryShowsItsAlert(long delayMillis) {
    reportBoth(AIRCRAFT);
    Machine owner = cluster.getMachine(cluster.getGrant(2).owner().postId());
    owner.getProcess().submitRequests(List.of(createDecision(aliasId, primaryId)), results -> {});
    script.runForMillis(delayMillis);

    assertThat(
            submitRequest(
                owner.getProcess(),
                createReport(aliasId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE)))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.primaryId()).isEmpty());

    script.runUntil(
        "the primary shows the alert", () -> getTrack(owner, primaryId).attributes().isAlert());
    assertThat(isListed(owner)).as("the merge is complete").isFalse();
    waitForMerge();
  }

  @Test
  void aliasThatChangesItsPrimaryTakesItsAlertAlong() {
    String leafId = script.workload.getTrackId(0, 100);
    cluster.history.mergeableIds.add(leafId);
    cluster.history.addPossibleDrop(leafId, Long.MAX_VALUE);
    reportBoth(AIRCRAFT);
    submitRequest(createReport(leafId, AIRCRAFT, LATITUDE));
    submitRequest(createDecision(leafId, aliasId));
    waitForTrack(leafId, TrackState::dropped);
    SimulatedProcess process = cluster.getMachine(1).getProcess();

    process.submitRequests(
        List.of(createReport(leafId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl"), LATITUDE)),
        results -> assertThat(results.get(0)).isInstanceOf(Result.Saved.class));
    process.submitRequests(List.of(createDecision(leafId, "")), results -> {});
    script.runForMillis(10);
    assertThat(submitRequest(process, createDecision(leafId, primaryId)))
        .isInstanceOf(Result.Saved.class);

    waitForTrack(primaryId, track -> track.attributes().getMergedIds().contains(leafId));
    script.runForMillis(10_000);
    assertThat(machines).allMatch(machine -> getTrack(machine, primaryId).attributes().isAlert());
  }

  private void mergeTracks() {
    reportBoth(AIRCRAFT);
    assertThat(submitRequest(createDecision(aliasId, primaryId))).isInstanceOf(Result.Saved.class);
    waitForMerge();
  }

  private void separateTracks() {
    assertThat(submitRequest(createDecision(aliasId, ""))).isInstanceOf(Result.Saved.class);
    for (String id : List.of(aliasId, primaryId)) {
      waitForTrack(
          id,
          track ->
              !track.dropped()
                  && track.attributes().getMerges().get(0).phase() == MergeState.Phase.SEPARATED);
    }
  }

  private void waitForMerge() {
    waitForTrack(aliasId, TrackState::dropped);
    script.runUntil("every post lists the alias", () -> machines.stream().allMatch(this::isListed));
  }

  private void reportBoth(Description description) {
    submitRequest(createReport(primaryId, description, LATITUDE));
    submitRequest(createReport(aliasId, description, LATITUDE));
    waitForTrack(aliasId, track -> true);
  }

  private void reportForMillis(long durationMillis, String... trackIds) {
    long endMillis = cluster.scheduler.getMillis() + durationMillis;
    while (cluster.scheduler.getMillis() < endMillis) {
      for (String id : trackIds) {
        assertThat(submitRequest(createReport(id, AIRCRAFT, LATITUDE)))
            .isNotInstanceOf(Result.Refused.class);
      }
    }
  }

  private void waitForTrack(String trackId, Predicate<TrackState> condition) {
    script.runUntil(
        "every post shows the expected state of " + trackId,
        () ->
            machines.stream()
                .map(machine -> getTrack(machine, trackId))
                .allMatch(track -> track != null && condition.test(track)));
  }

  private boolean isListed(Machine machine) {
    return getTrack(machine, primaryId).attributes().getMergedIds().equals(List.of(aliasId));
  }

  private static TrackState getTrack(Machine machine, String trackId) {
    return machine.getProcess().getPicture().get(trackId);
  }

  private Result submitRequest(Request request) {
    return submitRequest(radio.getProcess(), request);
  }

  private Result submitRequest(SimulatedProcess process, Request request) {
    Submission submission = new Submission(process, request, 0);
    process.submitRequests(List.of(request), results -> submission.result = results.get(0));
    return script.awaitResult(submission);
  }

  private Request createDecision(String trackId, String otherId) {
    return new Request.Merge(
        trackId, Request.NO_OPERATION_ID, script.workload.createOrigin(), 0, otherId);
  }

  private Request createAutomaticMerge() {
    return Request.Merge.createAutomatic(primaryId, aliasId, cluster.scheduler.getTrueWallMillis());
  }

  private Request createAmendment(String trackId) {
    return new Request.Amendment(
        trackId,
        Request.NO_OPERATION_ID,
        script.workload.createOrigin(),
        true,
        Affiliation.HOSTILE,
        false,
        null);
  }

  private Request.Report createReport(String trackId, Description description, int latitude) {
    return new Request.Report(
        trackId, createObservation(latitude), "sensor of " + trackId, description, Quality.NONE);
  }

  private Observation createObservation(int latitude) {
    long time = cluster.settings.precision().toTime(cluster.scheduler.getTrueWallMillis());
    return new Observation(time, latitude, 100_000, 100, 0, 0);
  }
}
