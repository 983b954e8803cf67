package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/** One source states SECRET, and then UNCLASSIFIED. */
class ReplacedMarkingTest extends SequencedTrack {
  @Test
  void positionKeepsItsMarkingUntilAnotherReplacesIt() {
    submitRequest(createMarkedReport(590, "SECRET", 5, null));
    submitRequest(createMarkedReport(592, "UNCLASSIFIED", 3_000, null));
    assertThat(getState().observation()).isEqualTo(createReport(590).observation());
    assertThat(getMarkings()).containsExactly("SECRET", "UNCLASSIFIED");

    submitRequest(createMarkedReport(594, "UNCLASSIFIED", 5, null));

    assertThat(getMarkings()).containsExactly("UNCLASSIFIED");
  }

  @Test
  void labelKeepsItsMarkingUntilItIsStatedAgain() {
    submitRequest(createMarkedReport(590, "SECRET", 5, "VIPER"));
    submitRequest(createMarkedReport(592, "UNCLASSIFIED", 5, null));
    assertThat(getMarkings()).containsExactly("SECRET", "UNCLASSIFIED");

    submitRequest(createMarkedReport(594, "UNCLASSIFIED", 5, "VIPER"));

    assertThat(getMarkings()).containsExactly("UNCLASSIFIED");
  }

  @Test
  void droppedTrackReturnsWithoutItsFormerMarking() {
    submitRequest(createMarkedReport(570, "SECRET", 5, "VIPER"));
    submitRequest(createMarkedReport(572, "UNCLASSIFIED", 5, null));
    submitRequest(createDrop(580));

    submitRequest(createMarkedReport(594, "UNCLASSIFIED", 5, null));

    assertThat(getMarkings()).containsExactly("UNCLASSIFIED");
  }

  @Test
  void joinedTextOfOneSourceCountsAsItsMarkings() {
    submitRequest(createMarkedReport(590, "SECRET + CONFIDENTIAL REL TO USA", 5, null));

    assertThat(getMarkings()).containsExactly("SECRET", "CONFIDENTIAL REL TO USA");
  }

  private Request createMarkedReport(int seconds, String marking, int metres, String label) {
    return createReport(
        seconds,
        SENSOR,
        new Description(null, null, label, null).withValue(Field.MARKING, marking),
        new Quality(new Accuracy(metres, Double.NaN, Double.NaN, Double.NaN), 0, false));
  }

  private List<String> getMarkings() {
    return Markings.fromTrack(getState(), SETTINGS.precision()).markings();
  }
}
