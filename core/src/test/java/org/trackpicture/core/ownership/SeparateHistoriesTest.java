package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A cut-off pair and the next generation each have their own history of one id. */
class SeparateHistoriesTest extends SequencedTrack {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertWithoutAFixKeepsThePosition(boolean restoresAlert) {
    Request.Report position = createReport(0);
    Request.Report template = createAlert(10, SENSOR);
    Request alert =
        new Request.Report(
            ID,
            Precision.STANDARD.roundObservation(
                toMillis(10), 0, 0, Double.NaN, Double.NaN, Double.NaN),
            SENSOR,
            template.description(),
            template.quality());
    submitRequest(restoresAlert ? position : alert);
    restoreHistory(restoresAlert ? alert : position);

    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(getState().observation().latitude()).isEqualTo(position.observation().latitude());
  }

  @Test
  void identityFromTheCreationIsRestored() {
    submitRequest(createReport(10));
    restoreHistory(createReport(0, Affiliation.HOSTILE, "BANDIT"));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentOfAnExpiredTrackIsRestored(boolean hasTombstone) {
    if (hasTombstone) {
      submitRequest(createReport(0));
    }
    expireTracksAt(2_000);
    restoreHistory(createReport(0), createAmendment(10, "AMENDED"));
    submitRequest(createReport(2_000));

    assertThat(getAttributes().operatorLabel()).isEqualTo("AMENDED");
  }

  @Test
  void restoredCancellationSupersedesACopyOfItsAlert() {
    submitRequest(createReport(30));
    restoreHistory(createReport(0), createAlert(10, SENSOR), createWithdrawal(20, SENSOR, false));

    assertThat(submitRequest(createAlert(10, SENSOR))).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void contradictionOfAnotherSourceBecomesAConflict() {
    submitRequest(createReport(0, Affiliation.HOSTILE, null));
    restoreHistory(
        createReport(
            10, "other", new Description(null, Affiliation.FRIEND, null, null), Quality.NONE));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
    assertThat(getAttributes().view().conflicts().get(0).description().affiliation())
        .isEqualTo(Affiliation.FRIEND);
  }

  @Test
  void staleMarkAfterADroppedAlertIsRestored() {
    submitRequest(createAlert(0, SENSOR));
    submitRequest(createDrop(10));
    submitRequest(createReport(20));
    restoreHistory(createAlert(0, SENSOR), createDrop(10), createWithdrawal(30, SENSOR, false));

    assertThat(getAttributes().isWithdrawn()).isTrue();
  }

  @Test
  void validityOutlastsARestoredAlert() {
    submitRequest(
        createReport(0, SENSOR, Description.NONE, new Quality(Accuracy.NONE, 7_200, false)));
    restoreHistory(createAlert(10, SENSOR));
    submitRequest(createWithdrawal(20, SENSOR, false));

    assertThat(getAttributes().quality().validitySeconds()).isEqualTo(7_200);
  }

  private void restoreHistory(Request... requests) {
    SequencedTrack other = new SequencedTrack();
    for (Request request : requests) {
      assertThat(other.submitRequest(request)).isNotInstanceOf(Result.Refused.class);
    }
    submitRequest(other.createRestoration());
  }
}
