package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/** A tombstone, and a track that an alert has revived, can show what was stated before the drop. */
class DroppedMarkingsTest extends SequencedTrack {
  private static final Description SECRET =
      Description.ofLabel("NAME").withValue(Field.MARKING, "SECRET");
  private static final Description UNCLASSIFIED =
      Description.NONE.withValue(Field.MARKING, "UNCLASSIFIED");

  @Test
  void valueKeepsItsMarkingForAsLongAsItIsShown() {
    submitRequest(createReport(1, SENSOR, SECRET, Quality.NONE));
    submitRequest(createReport(2, SENSOR, UNCLASSIFIED, Quality.NONE));
    submitRequest(new Request.Drop(ID, 1, createOrigin(20)));
    assertThat(getMarkings()).containsExactly("SECRET", "UNCLASSIFIED");

    submitRequest(createAlert(10, "beacon"));
    assertThat(getAttributes().label()).isEqualTo("NAME");
    assertThat(getMarkings()).containsExactly("SECRET", "UNCLASSIFIED");

    submitRequest(createReport(30, SENSOR, UNCLASSIFIED, Quality.NONE));
    assertThat(getAttributes().label()).isEmpty();
    assertThat(getMarkings()).containsExactly("UNCLASSIFIED");
  }

  @Test
  void positionKeepsItsMarkingIfAnAlertWithoutAFixRevivesItsTrack() {
    submitRequest(createReport(1, SENSOR, SECRET, Quality.NONE));
    Observation secret = getState().observation();
    submitRequest(new Request.Drop(ID, 1, createOrigin(20)));

    submitRequest(
        new Request.Report(
            ID,
            Precision.STANDARD.roundObservation(
                toMillis(30), 0, 0, Double.NaN, Double.NaN, Double.NaN),
            "beacon",
            UNCLASSIFIED.withValue(Field.COT_TYPE, "b-a-o-tbl"),
            Quality.NONE));

    assertThat(getState().observation()).isEqualTo(secret);
    assertThat(getMarkings()).containsExactly("SECRET", "UNCLASSIFIED");
  }

  private List<String> getMarkings() {
    return Markings.fromTrack(getState(), Precision.STANDARD).markings();
  }
}
