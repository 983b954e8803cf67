package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * The cases that {@link TrackModelTest} leaves open: contradictions, feeds, validities and races.
 */
class MergedIdsTest extends MergedIds {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropNeverEndsAnAlertThatItsPostShowedOnlyAfterwards(boolean isWithdrawal) {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitAhead(createReport(primaryId, EMERGENCY));
    assertThat(distantPost.getProcess().getPicture().get(primaryId).attributes().isAlert())
        .isFalse();
    Request drop =
        isWithdrawal
            ? new Request.Withdrawal(primaryId, "tak", getTimeMillis(), true).toOperatorRequest()
            : new Request.Drop(primaryId, 7, script.workload.createOrigin());
    script.runForMillis(2_000);

    for (Machine machine : List.of(distantPost, distantPost, cluster.getMachine(0))) {
      submitAt(machine, drop);
      script.runForMillis(1_000);
      assertThat(getAttributes(primaryId).alerts())
          .singleElement()
          .matches(Alert::isOrderUncertain);
    }
  }

  @Test
  void dropOfAnEarlierEmergencyLeavesANewOneUncertain() {
    submitRequest(createReport(primaryId, EMERGENCY));
    Request delayed =
        new Receipt(Receipt.Channel.COT, getTimeMillis())
            .stampRequest(createReport(primaryId, EMERGENCY));
    script.runForMillis(6_000);
    submitRequest(new Request.Drop(primaryId, 0, script.workload.createOrigin()));
    assertThat(getTrack(primaryId).dropped()).isTrue();

    submitRequest(delayed);

    assertThat(getAttributes(primaryId).alerts()).singleElement().matches(Alert::isOrderUncertain);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyIsRecognizedAfterAMergeOrASeparation(boolean isFirstMerged) {
    reportBoth(AIRCRAFT);
    if (isFirstMerged) mergeTracks();
    Origin first = script.workload.createOrigin();
    submitRequest(new Request.Amendment(aliasId, 7, first, 1, false, null, true, "OLD"));
    if (isFirstMerged) submitDecision(aliasId, "");
    amendLabel(aliasId, "NEW");
    if (!isFirstMerged) mergeTracks();

    Result result =
        submitRequest(
            new Request.Amendment(
                aliasId, 7, script.workload.createOrigin(), 1, false, null, true, "OLD"));

    assertThat(result.firstDecidedAtMillis()).isEqualTo(first.decidedAtMillis());
    assertThat(getAttributes(isFirstMerged ? aliasId : primaryId).operatorLabel()).isEqualTo("NEW");
  }

  @Test
  void repetitionForAnAliasInItsPrimarysShardGetsTheFirstResult() {
    aliasId = addId(script.workload.getTrackId(1, 101));
    reportBoth(AIRCRAFT);
    mergeTracks();
    Supplier<Request> createAttempt =
        () ->
            new Request.Amendment(
                aliasId, 7, script.workload.createOrigin(), 1, false, null, true, "X");
    Result.Saved first = (Result.Saved) submitRequest(createAttempt.get());

    assertThat(submitRequest(createAttempt.get()))
        .isInstanceOfSatisfying(
            Result.Saved.class,
            saved ->
                assertThat(List.of(saved.version(), saved.primaryId()))
                    .isEqualTo(List.of(first.version(), primaryId)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedOrAlertingSensorEndsAFalseAutomaticMerge(boolean isAlert) {
    reportBoth(ADDRESSED);
    waitForAliases(1);
    Request.Report delayed = createReport(aliasId, isAlert ? EMERGENCY : ADDRESSED, FAR_LATITUDE);
    script.runForMillis(8_000);
    submitRequest(createReport(primaryId, ADDRESSED));

    submitRequest(delayed);

    assertSeparated();
    assertThat(getAttributes(aliasId).isAlert()).isEqualTo(isAlert);
    assertThat(getAttributes(primaryId).isAlert()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 1000, 1", "false, 3000, 0", "true, 3000, 1"})
  void mergeByMotionEndsOnceNoBiasExplainsTheDistance(
      boolean hasAddress, int distanceMetres, int expectedAliasCount) {
    Description description = hasAddress ? ADDRESSED : AIRCRAFT;
    reportBoth(description);
    submitRequest(Request.Merge.createAutomatic(aliasId, primaryId, getTimeMillis()));
    waitForAliases(1);
    double metresPerUnit = cluster.settings.precision().toDegrees(1) * 111_195;

    submitAll(
        List.of(
            createReport(primaryId, description),
            createReport(aliasId, description, LATITUDE + (int) (distanceMetres / metresPerUnit))));

    assertThat(getAttributes(primaryId).getMergedIds()).hasSize(expectedAliasCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterExerciseMarkOrAffiliationEndsAnAutomaticMerge(boolean isExercise) {
    submitRequest(
        createReport(primaryId, ADDRESSED.withValue(Field.AFFILIATION, Affiliation.FRIEND)));
    submitRequest(createReport(aliasId, ADDRESSED));
    waitForAliases(1);

    submitRequest(
        createReport(
            aliasId,
            isExercise
                ? ADDRESSED.withValue(Field.EXERCISE, true)
                : ADDRESSED.withValue(Field.AFFILIATION, Affiliation.HOSTILE)));

    assertSeparated();
    assertThat(getAttributes(primaryId).isExercise()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoIdsThatContradictEachOtherNeverJoinOneThird(boolean isByAddress) {
    String thirdId = addId(script.workload.getTrackId(2, 101));
    Description base = isByAddress ? ADDRESSED : AIRCRAFT;
    Field field = isByAddress ? Field.AFFILIATION : Field.LABEL;
    submitRequest(createReport(primaryId, base));
    submitAll(
        List.of(
            createReport(
                aliasId, base.withValue(field, isByAddress ? Affiliation.FRIEND : "VIPER1")),
            createReport(
                thirdId, base.withValue(field, isByAddress ? Affiliation.HOSTILE : "VIPER2"))));
    submitAll(
        List.of(
            Request.Merge.createAutomatic(aliasId, primaryId, getTimeMillis()),
            Request.Merge.createAutomatic(thirdId, primaryId, getTimeMillis())));

    assertThat(getAttributes(primaryId).getMergedIds()).hasSize(1);
  }

  @Test
  void ownerRefusesAnExerciseThatTheOperatorsPostDoesNotShowYet() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitAhead(createReport(aliasId, AIRCRAFT.withValue(Field.EXERCISE, true)));
    assertThat(distantPost.getProcess().getPicture()).doesNotContainKey(aliasId);

    Result result = submitAt(distantPost, createDecision(aliasId, primaryId));

    assertThat(result).isInstanceOf(Result.Refused.class).asString().contains("is an exercise");
    assertSeparated();
  }

  @Test
  void seventeenIdsMergeByTheirAddressAndAnotherIsRefused() {
    List<Request> reports = new ArrayList<>(List.of(createReport(primaryId, ADDRESSED)));
    IntStream.range(0, 16)
        .forEach(
            index ->
                reports.add(
                    createReport(addId(script.workload.getTrackId(2, 200 + index)), ADDRESSED)));
    submitAll(reports);
    waitForAliases(16);
    submitRequest(createReport(aliasId, AIRCRAFT));

    assertThat(submitDecision(aliasId, primaryId))
        .isInstanceOf(Result.Refused.class)
        .asString()
        .contains("limit of 16");
  }

  @Test
  void mergeIsNotSavedIfItsPrimaryIsDroppedMeanwhile() {
    reportBoth(AIRCRAFT);
    submitAhead(new Request.Drop(primaryId, 0, script.workload.createOrigin()));
    assertThat(distantPost.getProcess().getPicture().get(primaryId).dropped()).isFalse();

    assertThat(submitAt(distantPost, createDecision(aliasId, primaryId)))
        .isInstanceOf(Result.Refused.class);
  }

  @Test
  void operatorsMergeOvertakesAutomaticOnes() {
    reportBoth(AIRCRAFT);
    List<Request> reports = new ArrayList<>();
    for (int index = 0; index < 8_000; index++) {
      String id = addId(script.workload.getTrackId(1 + index % 2, 1_000 + index));
      reports.add(
          createReport(id, AIRCRAFT.withValue(Field.ICAO_ADDRESS, "%06X".formatted(1 + index / 2)))
              .moveTo(id, "sensor" + index % 2));
    }
    cluster.getMachine(0).getProcess().submitRequests(reports, results -> {});
    script.runForMillis(1_500);

    assertThat(submitDecision(aliasId, primaryId)).isInstanceOf(Result.Saved.class);
    assertThat(getAttributes(primaryId).getMergedIds()).containsExactly(aliasId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void radarsEndOfTrackLeavesTheAircraftToTheOtherRadar(boolean endsAlias) {
    useTrackNumbers();
    mergeAmendedTracks();
    String endedId = endsAlias ? aliasId : primaryId;
    submitRequest(
        new Receipt(Receipt.Channel.FEED, getTimeMillis())
            .stampRequest(
                new Request.Withdrawal(endedId, "sensor of " + endedId, getTimeMillis(), false)));
    assertThat(getAttributes(primaryId).isWithdrawn()).isFalse();

    submitRequest(createReport(endsAlias ? primaryId : aliasId, AIRCRAFT));

    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(primaryId).getMergedIds()).containsExactly(aliasId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedsLateReuseLeavesTheAlertAndTheAmendmentToTheEarlierObject(boolean reusesAlias) {
    mergeAmendedTracks();
    String reusedId = reusesAlias ? aliasId : primaryId;
    String otherId = reusesAlias ? primaryId : aliasId;
    submitRequest(createReport(reusedId, EMERGENCY));
    Request.Report reuse =
        createReport(reusedId, AIRCRAFT, FAR_LATITUDE)
            .withQuality(Quality.NONE.withNewTrack())
            .withReceipt(new Receipt(Receipt.Channel.FEED, 0));
    script.runForMillis(1_000);
    submitRequest(createReport(otherId, EMERGENCY.withValue(Field.COT_TYPE, "b-a-g")));

    submitRequest(reuse);

    assertSeparated();
    assertThat(getTrack(reusedId).observation()).isEqualTo(reuse.observation());
    assertThat(getAttributes(reusedId).alerts()).isEmpty();
    assertThat(getAttributes(reusedId).operatorLabel()).isNull();
    assertThat(getAttributes(otherId).alerts()).hasSize(2);
    assertThat(getAttributes(otherId).operatorLabel()).isEqualTo("BANDIT");
  }

  @Test
  void amendmentOfAReusedAliasStaysIfTheNewObjectsSecondReportOvertakesItsFirst() {
    submitRequest(createReport(aliasId, ADDRESSED));
    amendLabel(aliasId, "BANDIT");
    submitRequest(createReport(primaryId, ADDRESSED));
    waitForAliases(1);
    submitRequest(createReport(primaryId, ADDRESSED));

    submitAhead(
        createReport(aliasId, AIRCRAFT, FAR_LATITUDE * 2).withQuality(Quality.NONE.withNewTrack()));
    submitRequest(createReport(aliasId, AIRCRAFT, FAR_LATITUDE * 2));

    assertSeparated();
    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(aliasId).operatorLabel()).isNull();
  }

  @Test
  void repeatedReportOfAnEarlierObjectRestoresNoLabel() {
    Request earlier = createReport(primaryId, AIRCRAFT.withValue(Field.LABEL, "EARLIER"));
    submitRequest(earlier);
    submitRequest(createReport(primaryId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack()));
    submitRequest(
        new Request.Amendment(
            primaryId, 0, script.workload.createOrigin(), true, Affiliation.FRIEND, true, null));
    submitRequest(new Request.Drop(primaryId, 0, script.workload.createOrigin()));
    submitRequest(earlier);

    submitRequest(createReport(primaryId, Description.NONE.withValue(Field.COT_TYPE, "b-a-g")));

    assertThat(getAttributes(primaryId).label()).isEmpty();
  }

  @Test
  void clearingFromBeforeAMergeUncoversTheEarlierLabelOfTheOtherId() {
    reportBoth(AIRCRAFT);
    amendLabel(primaryId, "EARLIER");
    amendLabel(aliasId, "LATER");
    Request delayed = createAmendment(aliasId, null);
    script.runForMillis(1_000);
    mergeTracks();
    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("LATER");

    submitRequest(delayed);

    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("EARLIER");
  }

  @Test
  void endedAlertOfAnAliasStaysEndedAfterManyOtherEvents() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitRequest(createReport(aliasId, AIRCRAFT));
    submitRequest(createReport(aliasId, EMERGENCY));
    mergeTracks();
    submitRequest(createCancellation(AlertKind.EMERGENCY, "medic"));
    submitManyCancellations();
    reportBoth(AIRCRAFT);

    submitDecision(aliasId, "");

    assertSeparated();
    assertThat(getAttributes(aliasId).alerts()).isEmpty();
  }

  @Test
  void primaryLeavesThePositionOfAReusedIdThatWasMergedAgain() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitRequest(createReport(aliasId, AIRCRAFT, LATITUDE + 100));
    mergeTracks();
    submitRequest(
        createReport(aliasId, AIRCRAFT, LATITUDE + 200).withQuality(Quality.NONE.withNewTrack()));
    assertSeparated();
    Observation kept = getTrack(primaryId).observation();
    mergeTracks();
    assertThat(getTrack(primaryId).observation()).isNotEqualTo(kept);

    submitDecision(aliasId, "");

    assertThat(getTrack(primaryId).observation()).isEqualTo(kept);
  }

  @Test
  void repeatedTransferOfATombstoneRestoresNoLabelOfAnEarlierObject() {
    String innerId = addId(script.workload.getTrackId(2, 101));
    reportBoth(AIRCRAFT);
    submitRequest(createReport(innerId, AIRCRAFT.withValue(Field.LABEL, "EARLIER")));
    submitDecision(innerId, aliasId);
    submitDecision(aliasId, primaryId);
    submitRequest(createReport(innerId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack()));
    submitRequest(
        new Request.Amendment(
            innerId, 0, script.workload.createOrigin(), true, Affiliation.FRIEND, true, null));
    submitRequest(new Request.Drop(innerId, 0, script.workload.createOrigin()));
    submitRequest(createReport(innerId, Description.NONE.withValue(Field.COT_TYPE, "b-a-g")));
    submitDecision(innerId, primaryId);
    submitDecision(aliasId, primaryId);

    submitDecision(innerId, "");

    assertThat(getAttributes(innerId).label()).isEmpty();
  }

  @Test
  void positionOfAReusedAliasKeepsItsMarkingInEveryVersion() {
    Description secret = AIRCRAFT.withValue(Field.MARKING, "SECRET");
    reportBoth(AIRCRAFT);
    mergeTracks();
    for (int count = 0; count < 8; count++)
      submitRequest(createReport(aliasId, secret, LATITUDE + 20));
    Set<TrackState> versions = new LinkedHashSet<>();

    submitAhead(createReport(aliasId, secret).withQuality(Quality.NONE.withNewTrack()));
    for (int millis = 0; millis < 5_000; millis++) {
      versions.add(cluster.getMachine(0).getProcess().getPicture().get(primaryId));
      script.runForMillis(1);
    }

    assertThat(versions)
        .hasSizeGreaterThan(1)
        .allSatisfy(
            version -> {
              assertThat(version.observation().latitude()).isEqualTo(LATITUDE + 20);
              assertThat(Markings.fromTrack(version, cluster.settings.precision()).markings())
                  .as(version.toString())
                  .contains("SECRET");
            });
  }

  @Test
  void separatedAliasNeverReturnsAtThePositionOfItsOwnFormerAlias() {
    String innerId = addId(script.workload.getTrackId(2, 101));
    reportBoth(AIRCRAFT);
    submitRequest(createReport(innerId, AIRCRAFT, LATITUDE + 100));
    submitDecision(innerId, aliasId);
    submitDecision(aliasId, primaryId);
    submitRequest(createReport(primaryId, AIRCRAFT, LATITUDE + 200));
    long droppedAtMillis =
        cluster.settings.precision().toMillis(getTrack(aliasId).observation().time());
    submitDecision(innerId, "");

    submitAhead(createDecision(aliasId, ""));
    script.runUntil("the alias returns", () -> !getTrack(aliasId).dropped());

    assertThat(getTrack(aliasId).observation().latitude()).isEqualTo(LATITUDE);
    assertThat(getAttributes(aliasId).revivedAtMillis())
        .as("the time by which a reader of another post accepts the return")
        .isGreaterThanOrEqualTo(droppedAtMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aliasKeepsAFederatesAmendmentOfTheMergedTrack(boolean isPrimaryReused) {
    reportBoth(AIRCRAFT);
    mergeTracks();
    amendAtFederate(primaryId);

    submitRequest(
        isPrimaryReused
            ? createReport(primaryId, AIRCRAFT, FAR_LATITUDE)
                .withQuality(Quality.NONE.withNewTrack())
            : createDecision(aliasId, ""));

    assertSeparated();
    assertThat(getAttributes(aliasId).operatorLabel()).isEqualTo("BANDIT");
  }

  @Test
  void earlierClearingOfThePrimaryLeavesAFederatesAmendmentOfTheAlias() {
    reportBoth(AIRCRAFT);
    amendAtFederate(aliasId);
    amendLabel(primaryId, null);

    mergeTracks();

    assertThat(getAttributes(primaryId).operatorLabel())
        .as("label of the merged track")
        .isEqualTo("BANDIT");
  }

  @Test
  void aliasThatReturnsFarAwayIsAnotherObjectThanTheDroppedTrack() {
    mergeAmendedTracks();
    submitRequest(new Request.Drop(primaryId, 0, script.workload.createOrigin()));

    submitRequest(createReport(aliasId, AIRCRAFT, FAR_LATITUDE));
    submitRequest(createReport(aliasId, AIRCRAFT, FAR_LATITUDE));

    assertThat(getTrack(primaryId).dropped()).isTrue();
    assertThat(getTrack(aliasId).observation().latitude()).isEqualTo(FAR_LATITUDE);
    assertThat(getAttributes(aliasId).operatorLabel()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aliasLastsForItsOwnValidity(boolean isPrimaryReported) {
    submitRequest(
        createReport(aliasId, AIRCRAFT).withQuality(new Quality(Accuracy.NONE, 3_600, false)));
    script.runForMillis(8_000);
    submitRequest(createReport(primaryId, AIRCRAFT));
    mergeTracks();

    runForExpiry(isPrimaryReported ? List.of(primaryId) : List.of());

    assertThat(getAttributes(isPrimaryReported ? primaryId : aliasId).getMergedIds())
        .hasSize(isPrimaryReported ? 1 : 0);
  }

  @Test
  void expiryOfAnAliasMovesNothing() {
    submitRequest(createReport(primaryId, EMERGENCY));
    Request.Report last = createReport(aliasId, AIRCRAFT, LATITUDE + 100);
    submitRequest(last);
    mergeTracks();

    runForExpiry(List.of());

    assertThat(getAttributes(primaryId).getMergedIds()).isEmpty();
    assertThat(getTrack(primaryId).observation()).isEqualTo(last.observation());
  }

  @Test
  void aliasThatNeverMovedItsTrackReturnsWithItsNameAtANewOwner() {
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.LABEL, "NAME")));
    submitRequest(createReport(primaryId, AIRCRAFT));
    mergeTracks();
    runForExpiry(List.of(primaryId, aliasId));
    cluster.getMachine(cluster.getGrant(1).owner().postId()).crashProcess();
    script.healAndConverge();

    submitDecision(aliasId, "");

    assertThat(getAttributes(aliasId).label()).isEqualTo("NAME");
  }

  @Test
  void aliasReturnsAtItsLastPositionAfterATakeover() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    Quality coarse = new Quality(new Accuracy(200, Double.NaN, Double.NaN, Double.NaN), 0, false);
    Request.Report last = null;
    for (int index = 0; index < 4; index++) {
      submitAhead(createReport(primaryId, AIRCRAFT));
      last = createReport(aliasId, AIRCRAFT, LATITUDE + index).withQuality(coarse);
      assertThat(submitRequest(last)).isNotInstanceOf(Result.Refused.class);
    }
    assertThat(getTrack(primaryId).observation()).isNotEqualTo(last.observation());
    cluster.getMachine(cluster.getGrant(1).owner().postId()).crashProcess();
    script.healAndConverge();

    submitDecision(aliasId, "");

    assertThat(getTrack(aliasId).observation()).isEqualTo(last.observation());
    assertThat(getAttributes(aliasId).getAccuracy().horizontalMetres()).isGreaterThan(100);
  }

  @Test
  void manualEntryStaysWithTheAliasThatItNames() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    Request.Report entered =
        createReport(aliasId, EMERGENCY.withValue(Field.LABEL, "NAME"), LATITUDE + 100)
            .withQuality(Quality.NONE.withUnlimitedReach())
            .moveTo(aliasId, TrackFacts.MANUAL_ENTRY);
    Request entry = new Request.ManualEntry(0, script.workload.createOrigin(), 0, entered);
    assertThat(submitRequest(entry)).isInstanceOf(Result.Saved.class);
    assertThat(submitRequest(entry)).isInstanceOf(Result.Saved.class);

    submitDecision(aliasId, "");

    assertSeparated();
    assertThat(getTrack(aliasId).observation()).isEqualTo(entered.observation());
    assertThat(getAttributes(aliasId).label()).isEqualTo("NAME");
    assertThat(getAttributes(aliasId).alerts()).hasSize(1);
    assertThat(getAttributes(primaryId).alerts()).isEmpty();
  }

  @Test
  void mergeTakesTheLaterManualPositionOfTheAlias() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitRequest(createReport(primaryId, AIRCRAFT));
    Request.Report entered =
        createReport(aliasId, AIRCRAFT, LATITUDE + 10)
            .withQuality(
                new Quality(new Accuracy(200, Double.NaN, Double.NaN, Double.NaN), 0, false)
                    .withUnlimitedReach())
            .moveTo(aliasId, TrackFacts.MANUAL_ENTRY);
    submitRequest(new Request.ManualEntry(0, script.workload.createOrigin(), 0, entered));

    mergeTracks();

    assertThat(getTrack(primaryId).observation()).isEqualTo(entered.observation());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void laterManualEntryWinsWhicheverIdItNames(boolean namesAlias, boolean arrivesFirst) {
    reportBoth(AIRCRAFT);
    mergeTracks();
    Request earlier = createEntry(namesAlias ? primaryId : aliasId, "ONE");
    script.runForMillis(2_000);
    Request later = createEntry(namesAlias ? aliasId : primaryId, "TWO");

    (arrivesFirst ? List.of(later, earlier) : List.of(earlier, later)).forEach(this::submitRequest);

    assertThat(getAttributes(primaryId).label()).isEqualTo("TWO");
    assertThat(getAttributes(primaryId).view().conflicts()).isEmpty();
    submitDecision(aliasId, "");
    assertSeparated();
    assertThat(List.of(primaryId, aliasId))
        .map(id -> getAttributes(id).values())
        .allMatch(values -> "TWO".equals(values.label()) && "TWO".equals(values.marking()));
  }
}
