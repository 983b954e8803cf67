package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Restores a stale mark that a later alert at the same observation has ended. */
class RestoredStaleMarkTest extends SequencedTrack {
  @Test
  void staleMarkBeforeAnAlertWithoutAFixChangesNothing() {
    for (int seconds = 0; seconds < 2; seconds++) {
      setClusterTime(seconds);
      submitRequest(
          createReport(
              seconds,
              SENSOR,
              new Description(Domain.SEA, null, null, "a-u-S"),
              new Quality(Accuracy.NONE, seconds == 0 ? 7_200 : 0, false)));
    }
    setClusterTime(2);
    submitRequest(createWithdrawal(2, SENSOR, false));
    TrackState withdrawn = getState();
    setClusterTime(3);
    Request.Report alert = createAlert(3, SENSOR);
    submitRequest(
        new Request.Report(
            ID,
            Precision.STANDARD.roundObservation(
                toMillis(3), 0, 0, Double.NaN, Double.NaN, Double.NaN),
            SENSOR,
            alert.description(),
            new Quality(Accuracy.NONE, 86_400, false, false, ALERT_DETAIL)));

    assertThat(submitRequest(new Request.Restoration(withdrawn)))
        .isInstanceOf(Result.Superseded.class);

    setClusterTime(4);
    submitRequest(createWithdrawal(4, SENSOR, false));
    assertThat(submitRequest(new Request.Restoration(withdrawn)))
        .isInstanceOf(Result.Superseded.class);
  }
}
