package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  @Test
  void fixedSeedsKeepEveryInvariantAndConverge() throws InterruptedException {
    List<Simulation.Outcome> outcomes = new ArrayList<>();

    SeedRunner.runSeeds(seed -> Simulation.runSeed(seed, null), 1, 300, 4, outcomes::add);

    assertThat(outcomes).hasSize(300);
    assertThat(
            outcomes.stream()
                .filter(outcome -> outcome.failure() != null)
                .map(Simulation.Outcome::describeFailure))
        .isEmpty();
  }

  @Test
  void undamagedReplicaRaisesNoDigestMismatch() {
    assertThat(Simulation.runSeed(25_731, null).failure()).isNull();
  }

  @Test
  void alertWithoutFixSupersedesAnEarlierDrop() {
    assertThat(Simulation.runSeed(5453, null).failure()).isNull();
  }

  @Test
  void lagIsReportedAfterPausesOfAStartingPost() {
    assertThat(Simulation.runSeed(4093, null).failure()).isNull();
    assertThat(Simulation.runSeed(6294, null).failure()).isNull();
  }

  @Test
  void returningPostGetsATombstoneBelowTheVersionFloor() {
    assertThat(Simulation.runSeed(7482, null).failure()).isNull();
  }

  @Test
  void startingPostWithAnUnverifiedClockShowsNoExpiredTrack() {
    assertThat(Simulation.runSeed(24_695, null).failure()).isNull();
  }

  @Test
  void revivedTrackShowsNoPositionOfASupersededAlert() {
    assertThat(Simulation.runSeed(200_354, null).failure()).isNull();
  }

  @Test
  void seedDeterminesTrace() {
    for (long seed = 1; seed <= 5; seed++)
      assertThat(recordTrace(seed))
          .isEqualTo(recordTrace(seed))
          .isNotEqualTo(recordTrace(seed + 1));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add("events: " + Simulation.runSeed(seed, trace::add).eventCount());
    return trace;
  }
}
