package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.testing.ExpectedFailure;

/** A cut-off pair amends and drops a track, which is entered again after a forced recovery. */
class RetainedDropTest {
  @Test
  @ExpectedFailure(bug = "retained-drop-hides-later-entry", message = "serves its shard without")
  void returningPostShowsATrackThatWasEnteredAfterItsDrop() {
    assertThat(Simulation.runSeed(8_902, null).failure()).isNull();
  }
}
