package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueueTrendTest {
  private static boolean isEverGrowing(
      IntToDoubleFunction getDelayMillis, IntToDoubleFunction getRateKbps) {
    QueueTrend trend = new QueueTrend();
    return IntStream.range(0, 30)
        .anyMatch(
            index -> {
              trend.addInterval(
                  getDelayMillis.applyAsDouble(index), getRateKbps.applyAsDouble(index));
              return trend.isGrowingAtConstantRate();
            });
  }

  @Test
  void noisyRampAtConstantRateIsGrowth() {
    assertThat(isEverGrowing(index -> 8 * index + 30 * (index % 2), index -> 256)).isTrue();
  }

  @Test
  void stepOfThePropagationDelayIsNotGrowth() {
    assertThat(isEverGrowing(index -> index < 14 ? 0 : 300, index -> 256)).isFalse();
  }

  @Test
  void rampAtUnevenRateIsNotGrowth() {
    assertThat(isEverGrowing(index -> 20 * index, index -> 256 + 200 * (index % 2))).isFalse();
  }
}
