package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;

/** A feed's alert arrives after the tombstone of its cancellation was collected. */
class CollectedEndingsTest extends SequencedTrack {
  @ParameterizedTest
  @CsvSource({"EMERGENCY, other, false", "EMERGENCY, other, true", ", sensor, false"})
  void cancelledAlertStaysEnded(AlertKind kind, String source, boolean isReportedAgain) {
    collectCancellation(kind, source);
    if (isReportedAgain) {
      submitRequest(createReport(7_990));
    }

    submitRequest(receiveAt(10, createAlert(10, SENSOR)));

    assertThat(hasAlert(getState())).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"EVACUATION, sensor, 10", ", other, 10", "EMERGENCY, sensor, 30"})
  void alertThatTheCancellationDidNotConcernIsShown(AlertKind kind, String source, int seconds) {
    collectCancellation(kind, source);

    submitRequest(receiveAt(seconds, createAlert(seconds, SENSOR)));

    assertThat(getAttributes().alerts()).singleElement().returns(false, Alert::isOrderUncertain);
  }

  @Test
  void alertThatWasStatedLaterAndReceivedFirstIsUncertain() {
    collectCancellation(AlertKind.EMERGENCY, SENSOR);

    submitRequest(receiveAt(21, createAlert(21, SENSOR)));

    assertThat(getAttributes().alerts()).singleElement().returns(true, Alert::isOrderUncertain);
  }

  private void collectCancellation(AlertKind kind, String source) {
    submitRequest(
        receiveAt(25, Request.Withdrawal.createCancellation(ID, source, toMillis(20), kind)));
    assertThat(getState().dropped()).isTrue();
    replicateBatch();
    expireTracksAt(8_000);
    assertThat(getState()).isNull();
    takeOverAtStandby();
  }
}
