package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Copies and echoes of a device's alerts and cancellations, each through another feed. */
class AlertCopiesTest extends SequencedTrack {
  private static final int YEAR_SECONDS = 31_536_000;
  private static final int DAY_SECONDS = 86_400;

  private int feedCount;

  @ParameterizedTest
  @ValueSource(ints = {60, YEAR_SECONDS, -YEAR_SECONDS})
  void copyFromAWrongClockReversesNoLaterEvent(int errorSeconds) {
    submitAlert(errorSeconds + 1, 1);
    assertThat(submitCancellation(errorSeconds + 2, 2)).isFalse();
    assertThat(submitAlert(errorSeconds + 3, 3)).isTrue();
    assertThat(submitCancellation(errorSeconds + 2, 20)).isTrue();
    assertThat(submitCancellation(errorSeconds + 30, 30)).isFalse();
    assertThat(submitAlert(errorSeconds + 3, 40)).isFalse();
  }

  @Test
  void copyThatArrivesAfterItsStatedTimeIsRecognized() {
    submitAlert(61, 1);
    submitCancellation(62, 2);
    submitAlert(63, 3);
    assertThat(submitCancellation(62, 62)).isTrue();
    assertUncertain(submitCancellation(30, 30));
    assertThat(submitCancellation(64, 64)).isFalse();
    assertThat(submitAlert(63, 65)).isFalse();
  }

  @Test
  void eventsOfAWrongClockAreOrderedByTheirStatedTimes() {
    submitAlert(70, 10);
    assertThat(submitCancellation(62, 20)).isTrue();
    assertThat(submitCancellation(80, 50)).isFalse();
    assertThat(submitAlert(90, 30)).isTrue();
  }

  /** A late copy of the first alert has the same stated time and receipt as a new alert. */
  @ParameterizedTest
  @ValueSource(ints = {1, -3_600, -YEAR_SECONDS})
  void laterAlertsOfAStoppedClockAreUncertainUntilAnOperatorEndsThem(int statedSeconds) {
    assertThat(submitAlert(statedSeconds, 1)).isTrue();
    assertThat(submitCancellation(statedSeconds, 2)).isFalse();
    assertThat(submitAlert(statedSeconds, 3)).as("alert after a prompt copy").isFalse();
    for (int seconds = 20; seconds < 300; seconds += 10) {
      assertUncertain(submitAlert(statedSeconds, seconds));
      assertUncertain(submitCancellation(statedSeconds, seconds + 1));
      assertThat(submitEvent(createDrop(seconds + 2))).isFalse();
    }
  }

  @Test
  void clockThatIsSetBackStillRaisesAndCancels() {
    submitAlert(7_201, 1);
    submitCancellation(7_202, 2);
    assertThat(submitAlert(3_610, 10)).isTrue();
    assertThat(submitCancellation(3_620, 20)).isFalse();
  }

  @Test
  void cancellationOfASlowClockEndsOnlyAnEarlierAlert() {
    submitAlert(20 - DAY_SECONDS, 20);
    assertThat(submitCancellation(10 - DAY_SECONDS, 25)).isTrue();
    assertThat(submitCancellation(30 - DAY_SECONDS, 30)).isFalse();
  }

  @Test
  void copyOfACorrectClocksAlertIsRecognizedAfterADay() {
    submitAlert(1, 1);
    submitCancellation(20, 20);
    expireTracksAt(DAY_SECONDS);
    assertThat(submitAlert(1, DAY_SECONDS)).isFalse();
  }

  @Test
  void echoOfAMovedAlertIsNotANewAlert() {
    submitRequest(createAlert(1, SENSOR));
    submitRequest(createReport(2));
    submitRequest(createReport(3));
    assertThat(submitRequest(receiveAt(3, createAlert(2, "relay"))))
        .isInstanceOf(Result.Superseded.class);
    submitRequest(createWithdrawal(4, SENSOR, false));
    submitRequest(createReport(5));
    assertThat(submitRequest(receiveAt(5, createAlert(3, "relay"))))
        .isInstanceOf(Result.Superseded.class);
    assertThat(submitRequest(receiveAt(6, createAlert(3.5, "relay"))))
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  void copiesOfYesterdayLeaveTodaysAlert() {
    submitAlert(1, 1);
    submitAlert(10 - DAY_SECONDS, 10);
    assertThat(submitCancellation(20 - DAY_SECONDS, 20)).isTrue();
    assertThat(getAttributes().alerts().get(0).statedAtMillis()).isEqualTo(toMillis(1));
  }

  @Test
  void eventsOfTwoWrongClocksNeverLoseAnAlert() {
    submitAlert(570, 550);
    assertThat(submitCancellation(860, 560)).isFalse();
    assertThat(submitAlert(590, 570)).isTrue();
    submitAlert(4_180, 580);
    assertUncertain(submitCancellation(890, 590));
  }

  /** A delayed cancellation of an earlier alert has the same stated times and receipts. */
  @Test
  void cancellationAfterAPartialCorrectionOfTheClockMakesItsAlertUncertain() {
    submitAlert(640, 580);

    assertUncertain(submitCancellation(608, 600));
    assertThat(submitCancellation(650, 642)).isFalse();
  }

  @Test
  void alertIsRaisedAfterItsClockIsCorrectedFromSixtyToEightSecondsAhead() {
    submitAlert(61, 1);
    submitCancellation(62, 2);

    assertUncertain(submitAlert(18, 10));
  }

  /** The second path's copy of the old cancellation makes both orders agree falsely. */
  @Test
  void copyOfACancellationLeavesTheAlertOfAClockThatWasSetBack() {
    submitAlert(3_601, 1);
    submitCancellation(3_602, 2);
    submitAlert(10, 10);

    assertUncertain(submitCancellation(3_602, 22));
  }

  @Test
  void repeatedAlertsAreBoundedAndEndTogether() {
    for (int seconds = 1; seconds < 100; seconds++) {
      submitEvent(receiveEvent(seconds, createAlert(seconds, "feed")));
    }

    assertThat(getFacts().events()).hasSize(32);
    assertThat(getAttributes().getEvents()).hasSize(1);
    assertThat(submitCancellation(100, 100)).isFalse();
  }

  @Test
  void cancellationEndsOnlyTheKindThatItNames() {
    submitAlert(1, 1);
    submitRequest(
        createReport(2, SENSOR, new Description(null, null, null, "b-a-g"), Quality.NONE));
    assertThat(getAttributes().alerts())
        .extracting(Alert::kind)
        .containsExactly(AlertKind.EMERGENCY, AlertKind.BREACH);

    submitRequest(
        Request.Withdrawal.createCancellation(ID, SENSOR, toMillis(3), AlertKind.EMERGENCY));
    assertThat(getAttributes().alerts()).extracting(Alert::kind).containsExactly(AlertKind.BREACH);
  }

  @Test
  void copyOfALongBeaconEndsWithItsCancellation() {
    for (int startSeconds : new int[] {500, 560}) {
      expireTracksAt(startSeconds);
      for (int index = 0; index < 30; index++) {
        submitAlert(3_600 + index * 30, startSeconds + index / 10.0);
      }
      assertThat(submitCancellation(4_500, startSeconds + 3)).isFalse();
    }
  }

  @Test
  void alertOfAStoppedClockAtAnotherPositionIsNoCopy() {
    submitAlert(-DAY_SECONDS, 1);
    submitEvent(createDrop(10));
    assertThat(submitEvent(receiveEvent(20, createAlertAt(-DAY_SECONDS, 20)))).isTrue();
  }

  @Test
  void echoOfAnotherSourcesPositionThroughTheAlertsOwnGatewayIsNotANewAlert() {
    submitRequest(createAlert(1, SENSOR));
    submitRequest(createReportWithCourse(5, "radar", Description.NONE));
    submitRequest(createWithdrawal(4, SENSOR, false));
    assertThat(submitRequest(receiveAt(6, createAlert(5, SENSOR))))
        .isInstanceOf(Result.Superseded.class);
  }

  @Test
  void alertAtTheTimeOfItsSourcesOwnPositionIsNoEchoOnASharedTrack() {
    submitRequest(createAlert(1, SENSOR));
    submitRequest(createReport(2));
    submitRequest(createEntry(3));
    assertThat(submitRequest(receiveAt(4, createAlert(2, SENSOR))))
        .isInstanceOf(Result.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale mark", "sensor's drop", "operator's drop"})
  void removalThatLeavesAnExpiredAlertDoesNotReviveIt(String removal) {
    submitRequest(
        createReport(
            500,
            SENSOR,
            new Description(null, null, null, "b-a-o-tbl"),
            Quality.NONE.withValidity(1)));
    expireTracksAt(2_301);
    assertThat(getState().isExpired()).isTrue();
    Request request =
        removal.equals("operator's drop")
            ? new Request.Drop(ID, 1, createOrigin(2_301), 0, Set.of())
            : createWithdrawal(499, SENSOR, removal.equals("sensor's drop"));

    assertThat(submitRequest(request)).isInstanceOf(Result.Superseded.class);
    assertThat(getState().dropped()).isTrue();
    assertThat(submitEvent(createAlert(2_302, SENSOR))).as("a later alert").isTrue();
  }

  @Test
  void manualEntryBeforeADropIsSupersededAtAnExpiredAlert() {
    submitRequest(createReport(490));
    submitRequest(new Request.Drop(ID, 100, createOrigin(590), 0, Set.of()));
    submitRequest(
        createReport(
            500,
            SENSOR,
            new Description(null, null, null, "b-a-o-tbl"),
            Quality.NONE.withValidity(1)));
    expireTracksAt(2_301);
    assertThat(getState().isExpired()).isTrue();

    TrackState tombstone = getState();

    assertThat(submitRequest(createEntry(580))).isInstanceOf(Result.Superseded.class);
    assertThat(getState()).isEqualTo(tombstone);
    submitRequest(createReport(2_300));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().alerts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 25})
  void lateAlertRevivesADroppedTrackAtItsLatestSavedPosition(int alertSeconds) {
    Request.Report saved = createReport(20);
    submitRequest(saved);
    submitRequest(new Request.Drop(ID, 1, createOrigin(40), 0, Set.of()));
    assertThat(submitRequest(createReport(30))).isInstanceOf(Result.Superseded.class);
    takeOverAtStandby();
    replaceOwner();
    Request.Report alert = createAlert(alertSeconds, SENSOR);

    assertUncertain(submitEvent(alert));

    assertThat(getState().observation())
        .as("position after the revival")
        .isEqualTo((alertSeconds > 20 ? alert : saved).observation());
  }

  @Test
  void alertThatHasEndedWithItsRepetitionAddsNoPosition() {
    Request.Report saved = createReport(10);
    submitRequest(saved);
    submitRequest(createAlertWithoutFix(30));
    submitRequest(
        new Request.Drop(ID, 1, createOrigin(40)).addShownAlerts(getAttributes().alerts()));
    Request late =
        new Receipt(Receipt.Channel.API, toMillis(50)).stampRequest(createAlert(20, SENSOR));
    assertThat(submitRequest(late)).isInstanceOf(Result.Superseded.class);

    submitRequest(createAlertWithoutFix(60));
    assertThat(hasAlert(getState())).isTrue();
    assertThat(getState().observation()).isEqualTo(saved.observation());

    assertThat(submitRequest(late)).isInstanceOf(Result.Superseded.class);
    assertThat(getState().observation()).isEqualTo(saved.observation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repetitionOfASupersededPositionLeavesTheRevivedTrack(boolean isManual) {
    submitRequest(createReport(10));
    submitRequest(new Request.Drop(ID, 100, createOrigin(40)));
    Request late = isManual ? createEntry(30) : createReport(30);
    assertThat(submitRequest(late)).isInstanceOf(Result.Superseded.class);
    Request.Report alert = createAlert(20, SENSOR);
    assertUncertain(submitEvent(alert));

    assertThat(submitRequest(late)).isInstanceOf(Result.Superseded.class);

    assertThat(getState().observation()).isEqualTo(alert.observation());
  }

  @Test
  void lateAlertRevivesAnExpiredTrackWithItsLatestLabel() {
    submitRequest(createReport(1, null, "OLD"));
    submitRequest(createDrop(40));
    submitRequest(createReport(50));
    expireTracksAt(2_000);
    assertThat(getState().isExpired()).isTrue();
    Quality longValidity = Quality.NONE.withValidity(86_400);
    assertThat(submitRequest(createReport(30, SENSOR, Description.ofLabel("NEW"), longValidity)))
        .isInstanceOf(Result.Superseded.class);
    takeOverAtStandby();

    submitRequest(createAlert(45, SENSOR));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  private Request.Report createAlertWithoutFix(double seconds) {
    Request.Report alert = createAlert(seconds, SENSOR);
    Observation unknown =
        Precision.STANDARD.roundObservation(
            toMillis(seconds), 0, 0, Double.NaN, Double.NaN, Double.NaN);
    return new Request.Report(ID, unknown, SENSOR, alert.description(), alert.quality());
  }

  private void assertUncertain(boolean hasAlert) {
    assertThat(hasAlert).isTrue();
    assertThat(getAttributes().alerts()).singleElement().matches(Alert::isOrderUncertain);
  }

  private boolean submitAlert(double statedSeconds, double receivedSeconds) {
    return submitEvent(receiveEvent(receivedSeconds, createAlertAt(statedSeconds, 1)));
  }

  private boolean submitCancellation(double statedSeconds, double receivedSeconds) {
    return submitEvent(
        receiveEvent(
            receivedSeconds,
            Request.Withdrawal.createCancellation(
                ID, "feed" + feedCount++, toMillis(statedSeconds), AlertKind.EMERGENCY)));
  }

  private Request receiveEvent(double seconds, Request event) {
    setClusterTime(seconds);
    return receiveAt(seconds, event);
  }

  private Request createAlertAt(double statedSeconds, double positionSeconds) {
    return createAlert(positionSeconds, "feed" + feedCount++)
        .withTime(toMillis(statedSeconds), Precision.STANDARD);
  }

  /** Returns whether the track has an alert after {@code request} and a takeover. */
  private boolean submitEvent(Request request) {
    submitRequest(request);
    replaceOwner();
    return hasAlert(getState());
  }
}
