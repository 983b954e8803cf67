package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.server.TestClock;

class StarvationMonitorTest {
  private long nowMillis = 1;
  private long processorMillis;
  private final StarvationMonitor monitor =
      new StarvationMonitor(new TestClock(() -> nowMillis), () -> processorMillis);

  private void takeSample(long elapsedMillis, long usedMillis, int iterationCount) {
    nowMillis += elapsedMillis;
    processorMillis += usedMillis;
    for (int index = 0; index < iterationCount; index++) {
      monitor.recordIteration();
    }
    monitor.takeSampleIfDue();
  }

  @ParameterizedTest
  @CsvSource({"idle, 4, 100", "busy, 400, 3", "half a core, 200, 3"})
  void postWithEnoughProcessorTimeNeverYields(String name, long usedMillis, int iterationCount) {
    monitor.setEventLoopDelay(() -> 10_000);
    for (int index = 0; index < 10; index++) {
      takeSample(400, usedMillis, iterationCount);
      assertThat(monitor.mustYield()).as(name).isFalse();
    }
  }

  @Test
  void pauseIsNoStarvation() {
    takeSample(30_000, 10, 1);
    assertThat(monitor.isStarved()).isFalse();
    takeSample(400, 300, 10);
    assertThat(monitor.isStarved()).isFalse();
  }

  @Test
  void starvedPostYieldsWhileAnEventLoopIsLateAndRecoversWithOneSample() {
    takeSample(500, 25, 4);
    takeSample(500, 25, 4);
    assertThat(monitor.isStarved()).isTrue();
    assertThat(monitor.mustYield()).isFalse();
    monitor.setEventLoopDelay(() -> 500);
    assertThat(monitor.mustYield()).isTrue();

    takeSample(400, 200, 4);
    assertThat(monitor.isStarved()).isFalse();
    assertThat(monitor.mustYield()).isFalse();
  }
}
