package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The properties {@code firstSeed} and {@code seedCount} select a longer comparison. */
@Execution(ExecutionMode.CONCURRENT)
class FederationModelTest {
  static LongStream getSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void clustersAgreeWithTheModel(long seed) {
    assertThat(new FederationComparison(seed).findDifference()).as("seed %d", seed).isNull();
  }
}
