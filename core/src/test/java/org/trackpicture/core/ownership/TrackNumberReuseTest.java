package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** The owner recognizes a reused track number, although a restarted feed declares no new track. */
class TrackNumberReuseTest extends SequencedTrack {
  private static final String NUMBER_ID = TrackState.TRACK_NUMBER_PREFIX + "1:2:3";

  @BeforeEach
  void createAmendedTrack() {
    submitPosition(1, 54);
    submitRequest(new Request.Amendment(NUMBER_ID, 1, createOrigin(2), false, null, true, "FIRST"));
  }

  @Test
  void reportAfterTheLastRecordInheritsNoAmendment() {
    submitRequest(new Request.Withdrawal(NUMBER_ID, SENSOR, toMillis(5) + 1, false));
    submitPosition(5, 54);
    assertThat(getOperatorLabel()).as("after the delayed last record").isEqualTo("FIRST");

    submitPosition(9, 54);
    assertThat(getOperatorLabel()).isNull();
  }

  @Test
  void onlyAConfirmedJumpEndsTheAmendment() {
    submitPosition(5, 56);
    submitPosition(9, 54);
    assertThat(getOperatorLabel()).as("after one outlier").isEqualTo("FIRST");

    for (int second = 13; second < 30; second += 4) {
      submitPosition(second, 56);
    }
    assertThat(getOperatorLabel()).isNull();
  }

  private void submitPosition(int seconds, double latitude) {
    submitRequest(
        new Request.Report(
            NUMBER_ID,
            Precision.STANDARD.roundObservation(
                toMillis(seconds), latitude, 18, Double.NaN, Double.NaN, Double.NaN),
            SENSOR,
            new Description(Domain.AIR, null, null, null),
            Quality.NONE));
  }

  private String getOperatorLabel() {
    return getLog().getTrack(NUMBER_ID).attributes().operatorLabel();
  }
}
