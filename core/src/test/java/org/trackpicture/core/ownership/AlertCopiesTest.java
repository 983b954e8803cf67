package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.testing.ExpectedFailure;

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
    assertThat(submitCancellation(30, 30)).as("after a correct clock's cancellation").isFalse();
    assertThat(submitAlert(63, 63)).isFalse();
  }

  @Test
  void eventsOfAWrongClockAreOrderedByTheirStatedTimes() {
    submitAlert(70, 10);
    assertThat(submitCancellation(62, 20)).isTrue();
    assertThat(submitCancellation(80, 50)).isFalse();
    assertThat(submitAlert(90, 30)).isTrue();
  }

  @Test
  void constantTimeMakesNoEventACopy() {
    for (int seconds = 10; seconds < 200; seconds += 10) {
      assertThat(submitAlert(-YEAR_SECONDS, seconds)).isTrue();
      assertThat(submitCancellation(-YEAR_SECONDS, seconds + 1)).isFalse();
    }
  }

  @Test
  void recentlyStoppedClockRaisesAndCancelsEachAlert() {
    assertThat(submitAlert(1, 1)).isTrue();
    assertThat(submitCancellation(1, 1)).isFalse();
    for (int seconds = 20; seconds < 300; seconds += 10) {
      assertThat(submitAlert(1, seconds)).as("alert at %d s", seconds).isTrue();
      assertThat(submitCancellation(1, seconds + 0.1)).isFalse();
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
  void uncorrectedCancellationOfASlowClockEndsOnlyAnEarlierAlert() {
    submitAlert(20 - DAY_SECONDS, 20);
    assertThat(submitCancellation(10 - DAY_SECONDS, 10 - DAY_SECONDS)).isTrue();
    assertThat(submitCancellation(30 - DAY_SECONDS, 30 - DAY_SECONDS)).isFalse();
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
    assertThat(submitRequest(createAlert(2, "relay"))).isInstanceOf(Result.Superseded.class);
    submitRequest(createWithdrawal(4, SENSOR, false));
    submitRequest(createReport(5));
    assertThat(submitRequest(createAlert(3, "relay"))).isInstanceOf(Result.Superseded.class);
    assertThat(submitRequest(createAlert(3.5, "relay"))).isInstanceOf(Result.Saved.class);
  }

  @Test
  void copiesOfYesterdayLeaveTodaysAlert() {
    submitAlert(1, 1);
    submitAlert(10 - DAY_SECONDS, 10);
    assertThat(submitCancellation(20 - DAY_SECONDS, 20)).isTrue();
    assertThat(getState().version()).isEqualTo(1);
  }

  @Test
  void eventsOfTwoWrongClocksAreOrderedByTheirReceipt() {
    submitAlert(570, 550);
    assertThat(submitCancellation(860, 560)).isFalse();
    assertThat(submitAlert(590, 570)).isTrue();
    submitAlert(4_180, 580);
    assertThat(submitCancellation(890, 590)).isFalse();
  }

  @Test
  @ExpectedFailure(
      bug = "cancellation-from-another-wrong-clock",
      message = "alert after its cancellation")
  void cancellationAppliesAfterAPartialCorrectionOfTheClock() {
    submitAlert(640, 580);
    assertThat(submitCancellation(608, 600)).as("alert after its cancellation").isFalse();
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
    Request.Report moved = createAlert(20, SENSOR);
    assertThat(
            submitEvent(
                new Request.Report(
                    ID,
                    moved.observation(),
                    SENSOR,
                    moved.description(),
                    moved.quality(),
                    0,
                    toMillis(-DAY_SECONDS) - toMillis(20))))
        .isTrue();
  }

  @Test
  void echoOfAnotherSourcesPositionThroughTheAlertsOwnGatewayIsNotANewAlert() {
    submitRequest(createAlert(1, SENSOR));
    submitRequest(createReport(5, "radar", Description.NONE, Quality.NONE));
    submitRequest(createWithdrawal(4, SENSOR, false));
    assertThat(submitRequest(createAlert(5, SENSOR))).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void alertAtTheTimeOfItsSourcesOwnPositionIsNoEchoOnASharedTrack() {
    submitRequest(createAlert(1, SENSOR));
    submitRequest(createReport(2));
    submitRequest(createEntry(3));
    assertThat(submitRequest(createAlert(2, SENSOR))).isInstanceOf(Result.Saved.class);
  }

  private boolean submitAlert(double statedSeconds, double datedSeconds) {
    return submitEvent(
        createAlert(statedSeconds, "feed" + feedCount++)
            .withCorrectedTime(toMillis(datedSeconds), Precision.STANDARD));
  }

  private boolean submitCancellation(double statedSeconds, double datedSeconds) {
    return submitEvent(
        createWithdrawal(statedSeconds, "feed" + feedCount++, false)
            .withCorrectedTime(toMillis(datedSeconds)));
  }

  /** Returns whether the track has an alert after {@code request} and a takeover. */
  private boolean submitEvent(Request request) {
    submitRequest(request);
    replaceOwner();
    return AlertRules.hasAlert(getState());
  }
}
