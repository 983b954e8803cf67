package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.testing.ExpectedFailure;

/** A federate simulates an id that a local sensor reports as real. */
class FederatedExerciseTest extends SequencedTrack {
  @Test
  @ExpectedFailure(bug = "federate-exercise-hides-emergency", message = "exercise flag")
  void localEmergencyStaysReal() {
    submitRequest(createReport(1));
    submitRequest(createAlert(2, SENSOR));

    Description simulated = Description.NONE.withValue(Field.EXERCISE, true);
    submitRequest(createReport(3, "federate:north", simulated, Quality.NONE));

    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(getAttributes().isExercise()).as("exercise flag").isFalse();
  }
}
