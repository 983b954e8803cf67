package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.HOSTILE;
import static org.trackpicture.core.track.Affiliation.NEUTRAL;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A late or repeated request does not reverse a later one, also at the next owner. */
class RequestOrderTest extends SequencedTrack {
  @Test
  void redatedRepetitionOfAManualEntryGetsItsFirstResult() {
    Request.ManualEntry entry =
        new Request.ManualEntry(100, createOrigin(1), 1, createEntry(1).report());
    Result.Saved result = (Result.Saved) submitRequest(entry);
    assertSaved(createDrop(2));
    assertThat(
            submitRequest(
                new Request.ManualEntry(
                    entry.operationId(), createOrigin(3), 0, createEntry(3).report())))
        .isEqualTo(new Result.Saved(result.version(), 1, 1, 0, false, toMillis(1), ""));
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void repetitionOfADecisionWithoutAKeyIsSavedWhileItIsInForce() {
    assertSaved(createEntry(1));
    Request amendment =
        new Request.Amendment(
            ID, Request.NO_OPERATION_ID, createOrigin(2), false, null, true, "BANDIT");
    assertSaved(amendment);
    long version = getState().version();

    assertThat(submitRequest(amendment)).isInstanceOf(Result.Saved.class);
    assertThat(getState().version()).isEqualTo(version);

    assertSaved(createAmendment(3, "VIPER"));
    assertSuperseded(amendment);
  }

  @Test
  void manualEntriesAndDropsAreOrderedByTheMillisecond() {
    assertSaved(createEntry(1.01), createEntry(1.03));
    assertSuperseded(createDrop(1.02), createEntry(1.02));
    assertSaved(createDrop(1.05));
    assertSuperseded(createEntry(1.04));
    assertSaved(createEntry(1.06));
    assertThat(getState().dropped()).isFalse();
  }

  @Test
  void secondDropOutranksAnEntryBetweenTheTwo() {
    assertSaved(createEntry(1), createDrop(2), createDrop(4));
    assertSuperseded(createEntry(3), createReport(3));
  }

  @Test
  void reportBeforeADropOrAWithdrawalLeavesItAndALaterOneEndsIt() {
    assertSaved(createReport(1), createDrop(3));
    assertSuperseded(createReport(2));
    assertSaved(createReport(4), createWithdrawal(6, SENSOR, false));
    assertSaved(createReport(5));
    assertThat(getAttributes().isWithdrawn()).isTrue();
    assertSaved(createReport(7));
    assertThat(getAttributes().isWithdrawn()).isFalse();
  }

  @Test
  void alertBeforeItsCancellationIsSuperseded() {
    assertSaved(createAlert(1, SENSOR), createWithdrawal(3, SENSOR, false));
    assertThat(getState().dropped()).isTrue();
    assertSuperseded(createAlert(1, SENSOR), createAlert(2, SENSOR));
  }

  @Test
  void alertFromASlowClockIsRaisedAfterAnOperatorsDrop() {
    assertSaved(createAlert(1, SENSOR), createDrop(20), receiveAt(21, createAlert(17, SENSOR)));
  }

  @Test
  void alertStaysBeforeItsOwnSourcesRemovalAfterThatOfAnotherClock() {
    assertSaved(createReport(1), createWithdrawal(10, SENSOR, true), createDrop(11));
    assertSuperseded(createAlert(9, SENSOR));
  }

  @Test
  void repeatedCancellationLeavesTheNextAlertThroughAnyFeed() {
    assertSaved(
        createAlert(1, SENSOR), createWithdrawal(2, SENSOR, false), createAlert(2.2, SENSOR));
    assertSuperseded(
        createWithdrawal(2, SENSOR, false),
        createWithdrawal(2, "other", false),
        createWithdrawal(2.1, SENSOR, false));
    assertThat(getAttributes().isAlert()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalLeavesItsSourcesLaterAlertThatAnotherSourceHasAlsoRaised(boolean drops) {
    assertSaved(createAlert(0, SENSOR), createAlert(6, SENSOR), createAlert(6.5, "other"));
    assertSaved(createAlert(7, "third"));
    List<Alert> alerts = getAttributes().alerts();
    submitRequest(createRemoval(3, SENSOR, drops));
    assertSaved(createRemoval(6.4, "other", drops));
    assertThat(getAttributes().alerts()).isEqualTo(alerts);
    assertSaved(createRemoval(7.1, SENSOR, drops));
  }

  @Test
  void cancellationLeavesItsSourcesLaterAlertThatAnotherSourcesHasOvertaken() {
    assertSaved(createAlert(0, SENSOR), createAlert(6.5, "other"), createAlert(6, SENSOR));
    assertSuperseded(createWithdrawal(3, SENSOR, false));
    assertSaved(createWithdrawal(7, "other", false));
    assertThat(getAttributes().alerts())
        .singleElement()
        .matches(alert -> alert.source().equals(SENSOR));
  }

  @Test
  void repetitionOfAnEarlierWithdrawalLeavesAnotherClocksNewAlert() {
    assertSaved(createAlert(0, SENSOR), createWithdrawal(10, SENSOR, false));
    assertSuperseded(createWithdrawal(11, SENSOR, false));
    assertSaved(receiveAt(12, createAlert(9, "other")));
    assertSuperseded(createWithdrawal(10, SENSOR, false));
    assertSaved(receiveAt(13, createWithdrawal(10, "other", false)));
  }

  @Test
  void delayedCancellationEndsItsAlertAfterALaterOneOfItsSource() {
    assertSaved(createReport(0));
    submitRequest(createCancellation(14, "other"));
    submitRequest(receiveAt(30, createAlert(10, SENSOR)));
    assertThat(hasAlert(getState())).isTrue();
    submitRequest(receiveAt(31, createCancellation(12, "other")));
    assertThat(hasAlert(getState())).isFalse();

    submitRequest(receiveAt(32, createAlert(11, "slow")));
    assertSuperseded(createCancellation(12, "other"));
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void ownerThatSavedBothWithdrawalsRecognizesTheRepetitionOfTheFirst() {
    assertSaved(createAlert(0, SENSOR));
    submitRequest(createWithdrawal(10, SENSOR, false));
    submitRequest(createWithdrawal(11, SENSOR, false));
    submitRequest(receiveAt(12, createAlert(9, "other")));
    assertSuperseded(createWithdrawal(10, SENSOR, false));
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void delayedCancellationEndsItsAlertAtANewOwner() {
    assertSaved(createReport(0));
    submitRequest(createCancellation(14, "other"));
    assertSaved(receiveAt(30, createAlert(10, SENSOR)));
    submitRequest(receiveAt(31, createCancellation(12, "other")));

    assertThat(hasAlert(getState())).as("has an alert").isFalse();
  }

  @Test
  void delayedCancellationEndsItsAlertAfterTwoLaterOnesOfItsSource() {
    assertSaved(createReport(0));
    submitRequest(createCancellation(13, "other"));
    submitRequest(createCancellation(14, "other"));
    submitRequest(receiveAt(30, createAlert(10, SENSOR)));
    assertThat(hasAlert(getState())).isTrue();
    submitRequest(receiveAt(31, createCancellation(12, "other")));

    assertThat(hasAlert(getState())).as("has an alert").isFalse();
  }

  @Test
  void trackOutlastsItsAlertForItsOwnValidity() {
    assertSaved(createLongValidReport(), createShortBreach(1));
    expireTracksAt(1_900);
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().isAlert()).isFalse();
    expireTracksAt(86_402);
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void anotherSourcesAlertDoesNotShortenAnEmergency() {
    assertSaved(createReport(0), createAlert(1, SENSOR), createShortBreach(10));
    assertSaved(createShortBreach(11));
    expireTracksAt(86_000);
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void emergencyOutlastsAnotherSourcesCancelledBreach() {
    assertSaved(createReport(0), createAlert(1, SENSOR), createShortBreach(10));
    assertSaved(createWithdrawal(11, "geofence", false));

    assertThat(getAttributes().getShownCotType())
        .as("type after the breach")
        .isEqualTo("b-a-o-tbl");
  }

  private Request createShortBreach(double seconds) {
    return createReport(
        seconds,
        "geofence",
        new Description(null, null, null, "b-a-g"),
        new Quality(Accuracy.NONE, 20, false));
  }

  @Test
  void withdrawalDoesNotDropATrackThatWasAmendedLater() {
    assertSaved(createReport(1), createAmendment(3, "BANDIT"));
    assertSuperseded(createWithdrawal(2, "tak", true));
  }

  /** Both drops also cover the report, so they end at the same time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondDropDoesNotEndTheAlertOfATrackThatWasAmendedLater(boolean isByOperator) {
    assertSaved(createReport(1), createAlert(4.5, SENSOR), createReport(5.2));
    assertSaved(createAmendment(5.4, "BANDIT"));
    assertSaved(new Request.Drop(ID, 9, createOrigin(2.3)));
    assertSuperseded(
        isByOperator ? createDrop(4.7) : receiveAt(4.7, createWithdrawal(4.7, "tak", true)));
    assertThat(hasAlert(getState())).isTrue();

    assertSaved(createReport(6));
    assertThat(hasAlert(getState())).as("a superseded drop has no later effect").isTrue();
  }

  @Test
  void lateNameReplacesNeitherALaterNameNorALaterReportsLabel() {
    assertSaved(createReport(1), createName(2, "A"));
    assertSuperseded(createName(4, "A"), createName(3, "B"));
    assertSaved(createReport(3, null, "C"));
    assertThat(getAttributes().label()).isEqualTo("A");
    assertSaved(createReport(30), createName(10, "D"), createReport(40, null, "E"));
    assertSuperseded(createName(20, "F"));
  }

  @Test
  void reportBeforeACoarseOneDoesNotRevertTheAffiliation() {
    assertSaved(createReport(1), createCoarseReport(2, NEUTRAL), createCoarseReport(4, HOSTILE));
    assertSuperseded(createCoarseReport(2, NEUTRAL));
    Request.Report goodReport = createReport(3, NEUTRAL, "AURORA");
    assertSaved(goodReport);
    assertThat(getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(getAttributes().label()).isEqualTo("AURORA");
  }

  private static Request.Amendment createUncertainAmendment(double seconds) {
    return new Request.Amendment(
        ID, toMillis(seconds), createOrigin(seconds), 1, false, null, true, "X");
  }

  @Test
  void alertThatTheOperatorsPostDidNotShowSurvivesTheDropAsUncertain() {
    assertSaved(createReport(1), new Request.Drop(ID, 1, createOrigin(20)));
    assertSaved(receiveAt(10, createAlert(10, SENSOR)));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().alerts()).singleElement().matches(Alert::isOrderUncertain);

    assertSaved(new Request.Drop(ID, 2, createOrigin(30)).addShownAlerts(getAttributes().alerts()));
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void dropBeforeAnAmendmentEndsTheClaimsOfATrackThatStaysLive() {
    submitRequest(
        createReport(
            7, "first", new Description(null, Affiliation.FRIEND, null, null), Quality.NONE));
    submitRequest(
        createReport(42, "second", new Description(null, HOSTILE, null, null), Quality.NONE));
    assertSaved(createAmendment(49, "X"), createDrop(35));
    assertThat(getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(getAttributes().getShownConflicts()).isEmpty();
  }

  @Test
  void dropOfAManualIdCoversAnEntryThatArrivesAfterIt() {
    Request.Report report = createEntry(1).report();
    Request.ManualEntry entry =
        new Request.ManualEntry(
            1,
            createOrigin(1),
            0,
            new Request.Report(
                "manual/a",
                report.observation(),
                report.source(),
                report.description(),
                report.quality()));
    assertSaved(new Request.Drop("manual/a", 2, createOrigin(2)));
    assertSuperseded(entry);
  }

  @Test
  void declaredNewTrackInheritsNoClaimAlertOrAmendment() {
    assertSaved(
        createReport(1, HOSTILE, "FIRST"), createAmendment(2, "AMENDED"), createAlert(3, SENSOR));
    assertSaved(createReport(20, SENSOR, Description.NONE, Quality.NONE.withNewTrack()));
    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.UNKNOWN);
    assertThat(getAttributes().label()).isEmpty();
    assertThat(getAttributes().operatorLabel()).isNull();
    assertThat(getAttributes().alerts()).isEmpty();
  }

  @Test
  void burstOfDecisionsIsRefusedBeforeAKeyIsForgotten() {
    assertSaved(createReport(1));
    Request.Drop drop = new Request.Drop(ID, -1, createOrigin(2), 1);
    assertSaved(drop);
    assertSaved(createReport(3));
    for (int count = 1; count < 32_768; count++) {
      assertThat(submitRequest(createUncertainAmendment(4 + count / 1000.0)))
          .isInstanceOf(Result.Saved.class);
    }
    assertRefused(createUncertainAmendment(50), RefusalReason.OVERLOADED);
    assertSaved(createAmendment(51, "EXACT"));
    replaceOwner();
    assertThat(submitRequest(new Request.Drop(ID, drop.operationId(), createOrigin(60))))
        .isEqualTo(new Result.Saved(2, 1, 1, 0, false, toMillis(2), ""));
    expireTracksAt(2_401);
    assertSaved(createEntry(2_401));
  }

  @Test
  void tombstoneOfADroppedSourceDoesNotLastForItsValidity() {
    assertSaved(createAlert(1, SENSOR), createDrop(2));
    expireTracksAt(3_700);
    assertSaved(createAlert(3_700, SENSOR), createWithdrawal(3_701, "", true));
    expireTracksAt(7_300);
    assertThat(getState()).isNotNull();
    expireTracksAt(7_310);
    assertThat(getState()).isNull();
  }

  @Test
  void requestFromAClockThatIsFarAheadIsRefused() {
    assertSaved(createReport(1));
    assertRefused(createAmendment(3_600, "X"), RefusalReason.FUTURE_TIMESTAMP);
    assertRefused(createWithdrawal(3_600, SENSOR, false), RefusalReason.FUTURE_TIMESTAMP);
  }

  @Test
  void decisionThatMayBeTheLaterOneIsRefusedAndCanBeRepeated() {
    assertSaved(createReport(1), createAmendment(4, "X"));
    assertRefused(
        new Request.Amendment(ID, -1, createOrigin(2), 3_000, false, null, true, "Y"),
        RefusalReason.AMBIGUOUS_ORDER);
    assertRefused(new Request.Drop(ID, -2, createOrigin(2), 3_000), RefusalReason.AMBIGUOUS_ORDER);
    assertSuperseded(new Request.Drop(ID, -3, createOrigin(2), 1_000));
    assertSaved(new Request.Amendment(ID, -1, createOrigin(6), 20, false, null, true, "Y"));
  }

  @Test
  void cancellationRestoresATrackThatDidNotBeginAsTheAlert() {
    assertSaved(createReport(1), createAmendment(2, "BANDIT"));
    TrackState before = getState();
    assertSaved(createAlert(3, "other"), createWithdrawal(4, "other", false));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().view()).isEqualTo(before.attributes().view());
    assertThat(getAttributes().quality()).isEqualTo(before.attributes().quality());
  }

  @Test
  void cancellationKeepsAnAlertsTrackThatAnotherSourceHasReported() {
    assertSaved(createAlert(1, "other"), createReport(2), createWithdrawal(3, "other", false));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().cotType()).isEqualTo("a-u-S");
  }

  @Test
  void alertOutlastsPositionsUntilItsLateCancellation() {
    assertSaved(createReport(1), createAlert(2, SENSOR), createReport(60));
    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(getAttributes().alerts().get(0).detail()).isEqualTo(ALERT_DETAIL);
    assertSaved(createWithdrawal(10, SENSOR, false));
    assertThat(getAttributes().isAlert()).isFalse();
    assertThat(getAttributes().isWithdrawn()).isFalse();
  }

  @Test
  void alertThatAPositionOvertookIsRaisedAndLastsForItsValidity() {
    assertSaved(createReport(30), createAlert(2, SENSOR));
    expireTracksAt(86_000);
    assertThat(getState().dropped()).isFalse();
    assertSaved(createReport(86_000));
    assertThat(getAttributes().isAlert()).isTrue();
    expireTracksAt(86_403);
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().isAlert()).isFalse();
  }

  @Test
  void alertWithoutAValidityLastsForADayAlsoAfterAManualMove() {
    assertSaved(
        createReport(1, SENSOR, createAlert(1, SENSOR).description(), Quality.NONE),
        createEntry(2));
    expireTracksAt(86_400);
    assertThat(hasAlert(getState())).isTrue();
    expireTracksAt(86_402);
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void withdrawalHasAToleranceOnlyAgainstThePositionsOfOtherSources() {
    assertSaved(createReport(1));
    submitRequest(createReport(20, "other", Description.NONE, Quality.NONE));
    submitRequest(createWithdrawal(16, "other", true));
    assertThat(getState().dropped()).isFalse();
    assertSaved(createWithdrawal(17, SENSOR, true));
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void lateAlertLeavesALaterAffiliationAndName() {
    assertSaved(
        createReport(1, NEUTRAL, "OLD"),
        createCoarseReport(20, HOSTILE),
        createName(21, "NEW"),
        createReport(10, SENSOR, new Description(null, NEUTRAL, "OLD", "b-a-o-tbl"), Quality.NONE));
    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void delayedUndatedCopyOfAnActiveAlertDoesNotMoveTheTrackBack() {
    assertSaved(
        createUndatedAlert(1, 54.000),
        createUndatedAlert(2, 54.002),
        createUndatedAlert(3, 54.004));
    assertSuperseded(createUndatedAlert(4, 54.002));
  }

  @Test
  void cancellationKeepsAnAlertsTrackThatItsOwnSourceHasReportedSince() {
    assertSaved(
        createAlert(1, SENSOR),
        createReport(20, SENSOR, Description.NONE, Quality.NONE),
        createWithdrawal(2, SENSOR, false));
    assertThat(getState().dropped()).isFalse();
  }

  @Test
  void cachedLabelNamesANewTrackButReplacesNoName() {
    assertSaved(createCachedLabelReport(1, "OLD", 0));
    assertThat(getAttributes().label()).isEqualTo("OLD");
    assertSaved(new Request.Naming(ID, SENSOR, "NEW", toMillis(2)));
    assertSaved(createCachedLabelReport(3, "NEW", 2), createCachedLabelReport(4, "OLD", 0));
    assertSaved(createReport(20, "faster", Description.NONE, Quality.NONE));
    assertSuperseded(createCachedLabelReport(5, "OLD", 0));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void cachedLabelReplacesNoNameFromTheFirstPosition() {
    assertSaved(createCachedLabelReport(1, "NEW", 1), createCachedLabelReport(2, "OLD", 0));

    assertThat(getAttributes().label()).as("label after the return").isEqualTo("NEW");
  }

  @Test
  void laterCachedLabelReplacesAnEarlierOneIfItsNameWasRefused() {
    assertSaved(createCachedLabelReport(1, "OLD", 0), createDrop(2));
    assertRefused(createName(3, "NEW"), RefusalReason.INVALID);
    assertSaved(createCachedLabelReport(4, "OLD", 0), createCachedLabelReport(5, "NEW", 3));
    assertSaved(createCachedLabelReport(6, "OLD", 0));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void cachedLabelRevivesATrackUnderItsLatestName() {
    assertSaved(createCachedLabelReport(1, "OLD", 0), createName(2, "NEW"));
    for (int seconds : new int[] {3, 5}) {
      Request.Report report = createCachedLabelReport(seconds + 1, "OLD", 0);
      assertSaved(createDrop(seconds), report);
      assertThat(getAttributes().label()).isEqualTo("NEW");
    }
    assertSaved(createDrop(7), createCachedLabelReport(9, "NEXT", 8));
    assertSaved(createCachedLabelReport(10, "NEW", 2));
    assertThat(getAttributes().label()).isEqualTo("NEXT");
  }

  @Test
  void cachedLabelReplacesNoNameThatAnotherSensorHasRestated() {
    assertSaved(createCachedLabelReport(1, "OLD", 0), createName(2, "NEW"));
    assertSaved(createReport(3, "other", Description.ofLabel("NEW"), Quality.NONE));
    assertSaved(createCachedLabelReport(4, "OLD", 0));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void cachedLabelRenamesATrackIfAnotherReceiversNameHasOvertakenItsOwn() {
    assertSaved(createCachedLabelReport(1, "OLD", 0));
    assertSaved(new Request.Naming(ID, "other", "NEW", toMillis(2.01)));
    assertSaved(createName(2, "NEW"));
    assertSaved(createCachedLabelReport(3, "NEW", 2));

    assertThat(getAttributes().label()).isEqualTo("NEW");
    assertThat(getAttributes().view().conflicts()).isEmpty();
  }

  @Test
  void nameWithTheTimeOfACachedLabelReplacesIt() {
    assertSaved(createCachedLabelReport(1, "OLD", 1), createName(1, "NEW"));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void repeatedNameInACachedLabelChangesNoAttribute() {
    assertSaved(createCachedLabelReport(1, "NEW", 0));
    TrackState before = getState();
    assertSaved(createCachedLabelReport(61, "NEW", 60));

    assertThat(getAttributes()).isEqualTo(before.attributes());
  }

  @Test
  void alertOverADelayedPathEndsWithItsCancellation() {
    assertSaved(createReport(0), createAlert(1, "relay"), createCancellation(30, SENSOR));
    submitRequest(createLaggingAlert(12, "relay", 20_000));
    submitRequest(receiveAt(50, createCancellation(30, "relay")));

    assertThat(getAttributes().isAlert()).as("alert after both cancellations").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfARemovalEndsOnlyTheEarlierAlertsOfItsOwnPath(boolean drops) {
    assertSaved(createAlert(1, "relay"), createRemoval(30, SENSOR, drops));
    assertSaved(createLaggingAlert(12, "relay", 20_000));
    assertSuperseded(createRemoval(30, SENSOR, drops));
    assertSaved(receiveAt(50, createRemoval(30, "relay", drops)));
    assertThat(getState().dropped()).isTrue();
    assertSuperseded(createLaggingAlert(22, "relay", 20_000));
    assertSaved(createLaggingAlert(31, "relay", 20_000));
    submitRequest(receiveAt(52, createRemoval(30, "relay", drops)));
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void copyOfADropLeavesATrackThatALaterPositionHasRevived() {
    assertSaved(createAlert(1, "relay"), createWithdrawal(30, SENSOR, true), createReport(32));
    assertSaved(createLaggingAlert(12, "relay", 20_000));
    assertSuperseded(createWithdrawal(30, "relay", true));
  }

  @Test
  void slowClockDropsItsOwnAlertAfterAnOperatorsDrop() {
    assertSaved(createAlert(0, SENSOR), createDrop(140), createLaggingAlert(30, SENSOR, 120_000));
    assertSaved(receiveAt(160, createWithdrawal(40, SENSOR, true)));
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void alertOfASlowClockIsRaisedAfterAnotherDevicesCancellation() {
    assertSaved(createAlert(1, "relay"), createCancellation(30, SENSOR));
    assertSaved(createLaggingAlert(12, "relay", 20_000));
  }

  @Test
  void alertOverADelayedPathIsUncertainUntilItsCancellationFollows() {
    assertSaved(createAlert(1, "relay"), createCancellation(30, SENSOR));
    submitRequest(createLaggingAlert(12, "relay", 20_000));

    assertThat(getAttributes().alerts()).singleElement().matches(Alert::isOrderUncertain);
  }

  private Request createRemoval(double seconds, String source, boolean drops) {
    return drops ? createWithdrawal(seconds, source, true) : createCancellation(seconds, source);
  }

  private Request createLaggingAlert(double seconds, String source, long lagMillis) {
    return receiveAt(seconds + lagMillis / 1000.0, createAlert(seconds, source));
  }

  private Request.Report createCachedLabelReport(int seconds, String label, int namedAtSeconds) {
    return createReport(seconds, null, label)
        .withQuality(Quality.NONE.withCachedLabel(toMillis(namedAtSeconds)));
  }

  @Test
  void alertOfASlowClockIsOrderedAgainstAnotherClocksDropWithItsLag() {
    assertSaved(createAlert(0, SENSOR), createDrop(140));
    assertSuperseded(createLaggingAlert(0, SENSOR, 120_000));
    assertSaved(
        createLaggingAlert(30, SENSOR, 120_000),
        receiveAt(160, createWithdrawal(40, SENSOR, false)));
    assertThat(getState().dropped()).isTrue();
    assertSuperseded(createLaggingAlert(30, SENSOR, 120_000));
  }

  @Test
  void alertOfASlowClockFollowsADropAtAFeedThatHasNotMeasuredItsLag() {
    setClusterTime(150);
    assertSaved(createAlert(0, SENSOR), createDrop(140));

    assertThat(submitRequest(createLaggingAlert(30, SENSOR, 120_000)))
        .as("result of the new alert")
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  void dropOfAnExpiredTrackOutlastsTheReportsBeforeIt() {
    assertSaved(createReport(1));
    expireTracksAt(3_500);
    assertSaved(createDrop(3_500));
    expireTracksAt(3_700);
    assertSuperseded(createReport(3_400));
    expireTracksAt(5_301);
    assertThat(getState()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectedIdOutlastsTheValidityOfASupersededReport(boolean isDropped) {
    assertSaved(createReport(3));
    assertSuperseded(createLongValidReport());
    if (isDropped) {
      assertSaved(createDrop(4));
    }
    expireTracksAt(2_000);
    replaceOwner();
    expireTracksAt(86_000);
    assertRefused(createLongValidReport(), RefusalReason.TOO_OLD);
    expireTracksAt(90_000);
    assertThat(getState()).isNull();
  }

  @Test
  void reportThatArrivesAfterTheTombstonesCollectionStaysDropped() {
    assertSaved(createReport(3), createDrop(4));
    expireTracksAt(4_000);
    submitRequest(createLongValidReport());

    assertThat(getState() == null || getState().dropped())
        .as("track after the late report")
        .isTrue();
  }

  private Request createLongValidReport() {
    return createReport(0, SENSOR, Description.NONE, new Quality(Accuracy.NONE, 86_400, false));
  }

  @Test
  void retryIsRecognizedWhileItsChangeWithoutAPositionIsPending() {
    assertSaved(createReport(10));
    for (Request.Report report : List.of(createCoarseReport(20, HOSTILE), createAlert(5, SENSOR))) {
      assertThat(submitRequest(report)).isInstanceOf(Result.Saved.class);
      assertThat(getSequencer().repeatsChange(report)).isTrue();
    }
  }

  @Test
  void alertWithoutAFixKeepsItsOwnTimeAtATombstone() {
    assertSaved(createReport(1));
    expireTracksAt(2_000);
    assertSaved(createAlertWithoutFix(2_000));
    expireTracksAt(2_100);
    assertThat(hasAlert(getState())).isTrue();
    assertSuperseded(createWithdrawal(1_970, SENSOR, false));
  }

  @Test
  void earlierDropLeavesAnAlertWithoutAFix() {
    assertSaved(createReport(1));
    TrackState common = getState();
    assertSaved(createDrop(50));
    Request restoration = new Request.Restoration(getState());
    recoverFromReplica(common);
    assertSaved(createAlertWithoutFix(60));
    assertSaved(createDrop(50), createWithdrawal(59, SENSOR, true));
    submitRequest(restoration);
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void restoredAlertStaysCancelled() {
    assertSaved(createReport(1), createAlert(2, SENSOR));
    restoreAfter(createAlert(10, SENSOR), createWithdrawal(17, SENSOR, false));
    assertThat(getAttributes().cotType()).isEqualTo("a-u-S");
    assertSaved(createAlert(30, SENSOR));
    restoreAfter(createAlert(40, SENSOR), createDrop(47), createReport(48));
    assertThat(getAttributes().cotType()).isEqualTo("a-u-S");
  }

  @Test
  void restoredStandaloneAlertStaysDropped() {
    assertSaved(createAlert(2, SENSOR));
    restoreAfter(createAlert(10, SENSOR), createWithdrawal(17, SENSOR, false));
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void restoredPositionStaysWithdrawn() {
    assertSaved(createReport(1));
    restoreAfter(createReport(10), createWithdrawal(17, SENSOR, false));
    assertThat(getAttributes().isWithdrawn()).isTrue();
  }

  @Test
  void unchangedNameOfAFeedMakesNoVersionButOutranksAnEarlierOne() {
    assertSaved(createReport(1), createName(2, "A"));
    assertSuperseded(
        new Request.Naming(ID, SENSOR, "A", toMillis(4)),
        new Request.Naming(ID, 7, new Origin(SENSOR, toMillis(3)), 0, "B"));
  }

  private static Request.Report createUndatedAlert(double seconds, double latitude) {
    return new Request.Report(
        ID,
        Precision.STANDARD.roundObservation(toMillis(seconds), latitude, 18, 900, 220, 0),
        SENSOR,
        new Description(null, null, null, "b-a-o-tbl"),
        new Quality(Accuracy.NONE, 0, false, true, ""));
  }

  private Request.Report createAlertWithoutFix(double seconds) {
    return new Request.Report(
        ID,
        Precision.STANDARD.roundObservation(
            toMillis(seconds), 0, 0, Double.NaN, Double.NaN, Double.NaN),
        SENSOR,
        createAlert(seconds, SENSOR).description(),
        new Quality(Accuracy.NONE, 600, false));
  }

  /** Restores the state after {@code lost} into a log that has {@code laterRequests} instead. */
  private void restoreAfter(Request lost, Request... laterRequests) {
    TrackState common = getState();
    assertSaved(lost);
    Request restoration = new Request.Restoration(getState());
    recoverFromReplica(common);
    assertSaved(laterRequests);
    submitRequest(restoration);
    assertSuperseded(restoration);
  }

  private void assertSaved(Request... requests) {
    for (Request request : requests) {
      assertThat(submitRequest(request)).as("%s", request).isInstanceOf(Result.Saved.class);
      replaceOwner();
    }
  }

  private void assertSuperseded(Request... requests) {
    TrackState before = getState();
    for (Request request : requests) {
      assertThat(submitRequest(request)).as("%s", request).isInstanceOf(Result.Superseded.class);
      assertThat(getState()).isEqualTo(before);
    }
  }

  private void assertRefused(Request request, RefusalReason expectedReason) {
    assertThat(submitRequest(request))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(expectedReason));
  }
}
