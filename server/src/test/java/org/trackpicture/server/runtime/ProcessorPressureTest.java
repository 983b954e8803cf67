package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProcessorPressureTest {
  private final ProcessorPressure pressure = new ProcessorPressure();

  private double addSamples(int sampleCount, long elapsedMillis, long grantedMillis) {
    for (int index = 0; index < sampleCount; index++) {
      pressure.addSample(
          TimeUnit.MILLISECONDS.toNanos(elapsedMillis),
          TimeUnit.MILLISECONDS.toNanos(grantedMillis));
    }
    return pressure.getSlowdown();
  }

  @Test
  void usualWaitsCauseNoSlowdown() {
    assertThat(addSamples(100, 100, 75)).isEqualTo(1);
  }

  @Test
  void pauseCausesNoSlowdown() {
    assertThat(addSamples(1, 30_000, 4)).isEqualTo(1);
  }

  @Test
  void slowdownFollowsALackOfProcessorTimeAndEndsWithIt() {
    assertThat(addSamples(50, 100, 64)).isBetween(2.9, 3.0);
    assertThat(addSamples(10, 100, 20)).isEqualTo(ProcessorPressure.MAX_SLOWDOWN);
    assertThat(addSamples(20, 100, 100)).isEqualTo(1);
  }
}
