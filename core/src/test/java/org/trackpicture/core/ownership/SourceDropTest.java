package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A post has selected the track for {@code drop-source} from an old picture. */
class SourceDropTest extends SequencedTrack {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trackWithAnAmendmentOrAnotherSourcesAlertIsKept(boolean isAlert) {
    submitRequest(createReport(590));
    submitRequest(isAlert ? createAlert(591, "tablet") : createAmendment(591, "x"));

    assertThat(dropSourceAt(595)).isInstanceOf(Result.Superseded.class);
    assertThat(getState().dropped()).isFalse();
  }

  @Test
  void alertThatTheDroppedSourceHasRepeatedIsKept() {
    submitRequest(createAlert(590, "beacon"));
    submitRequest(createAlert(591, SENSOR));

    assertThat(dropSourceAt(595)).isInstanceOf(Result.Superseded.class);
    assertThat(getState().attributes().isAlert()).isTrue();
  }

  @Test
  void alertThatWaitedAtAnotherPostOutlastsTheDroppedSourcesAlert() {
    submitRequest(createAlert(590, SENSOR));
    assertThat(dropSourceAt(595)).isInstanceOf(Result.Saved.class);
    assertThat(getState().dropped()).isTrue();

    assertThat(submitRequest(createAlert(589, SENSOR))).isInstanceOf(Result.Superseded.class);
    assertThat(submitRequest(createAlert(592, "tablet"))).isInstanceOf(Result.Saved.class);

    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().alerts()).extracting(Alert::source).containsExactly("tablet");
  }

  @Test
  void trackCountsAsDroppedOnce() {
    submitRequest(createReport(590));

    assertThat(dropSourceAt(595)).isInstanceOf(Result.Saved.class);
    assertThat(dropSourceAt(596)).isInstanceOf(Result.Superseded.class);
    assertThat(getState().dropped()).isTrue();
  }

  private Result dropSourceAt(double seconds) {
    return submitRequest(Request.Withdrawal.createSourceDrop(ID, SENSOR, toMillis(seconds)));
  }
}
