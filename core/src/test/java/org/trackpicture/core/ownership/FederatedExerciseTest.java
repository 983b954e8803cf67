package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A federate simulates an id that a local sensor reports as real. */
class FederatedExerciseTest extends SequencedTrack {
  @Test
  void localEmergencyStaysReal() {
    submitRequest(createReport(1));
    submitRequest(createAlert(2, SENSOR));

    Description simulated = Description.NONE.withValue(Field.EXERCISE, true);
    submitRequest(createReport(3, "federate:north", simulated, Quality.NONE));

    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(getAttributes().isExercise()).as("exercise flag").isFalse();

    setClusterTime(700);
    submitRequest(createReport(700, "federate:north", simulated, Quality.NONE));
    assertThat(getAttributes().isExercise()).as("after the sensor's silence").isFalse();
  }

  @Test
  void manualEntryForAnAliasLeavesAnImportAnExercise() {
    String aliasId = ID + "z";
    Description simulated = Description.NONE.withValue(Field.EXERCISE, true);
    submitRequest(createReport(1, "federate:north", simulated, Quality.NONE));
    MergeState merge =
        new MergeState(
            aliasId, "", toMillis(2), MergeState.Phase.MERGED, createOrigin(2), false, null);
    submitRequest(new Request.MergeStep(ID, merge, TrackFacts.NONE));
    submitRequest(
        createReport(3, Scope.qualifySource("federate:north", aliasId), simulated, Quality.NONE));

    assertThat(submitRequest(createEntry(4).withAliasId(aliasId))).isInstanceOf(Result.Saved.class);

    assertThat(getAttributes().getMergedIds()).containsExactly(aliasId);
    assertThat(getAttributes().isExercise()).isTrue();
  }

  @Test
  void importIsAnExerciseUnlessALocalSensorReportsIt() {
    Description simulated = Description.NONE.withValue(Field.EXERCISE, true);
    submitRequest(createReport(1, "federate:north", simulated, Quality.NONE));
    assertThat(getAttributes().isExercise()).isTrue();

    submitRequest(createReport(2));
    assertThat(getAttributes().isExercise()).isFalse();

    setClusterTime(700);
    submitRequest(createReport(700, "federate:north", simulated, Quality.NONE));
    assertThat(getAttributes().isExercise()).isTrue();
  }
}
