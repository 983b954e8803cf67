package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemClockTest {
  private long runningMillis = 7_000;
  private long uptimeMillis = 90_000;
  private final SystemClock clock =
      new SystemClock(() -> runningMillis * 1_000_000, () -> uptimeMillis, () -> 0);

  @Test
  void monotonicClockIncludesEachSuspend() {
    long startMillis = clock.getMonotonicMillis();
    for (int suspendCount = 1; suspendCount <= 2; suspendCount++) {
      runningMillis += 50;
      uptimeMillis += 40_050;
      assertThat(clock.getMonotonicMillis() - startMillis).isEqualTo(suspendCount * 40_050L);
    }
  }

  @Test
  void roundingOfUptimeIsNoSuspend() {
    long startMillis = clock.getMonotonicMillis();
    runningMillis += 1_001;
    uptimeMillis += 1_010;
    assertThat(clock.getMonotonicMillis() - startMillis).isEqualTo(1_001);
  }
}
