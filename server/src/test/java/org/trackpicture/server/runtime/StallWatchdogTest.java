package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Clock;

class StallWatchdogTest implements Clock {
  private long nowMillis = 1;
  private final List<Long> heartbeatTimesMillis = new ArrayList<>();
  private final StallWatchdog watchdog =
      new StallWatchdog(this, stallStartMillis -> heartbeatTimesMillis.add(nowMillis));

  @Test
  void sendsNothingWhileIterationsFinish() {
    for (; nowMillis < 5_000; nowMillis += 50) {
      watchdog.checkProgress();
      watchdog.recordProgress();
    }
    assertThat(heartbeatTimesMillis).isEmpty();
  }

  @Test
  void stopsSendingForAThreadThatHangs() {
    for (; nowMillis < 10_000; nowMillis += StallWatchdog.INTERVAL_MILLIS) {
      watchdog.checkProgress();
    }
    assertThat(heartbeatTimesMillis).hasSize(20).startsWith(101L).endsWith(2_001L);
  }

  @Test
  void stopsSendingForAThreadWhoseIterationsStaySlow() {
    for (; nowMillis < 10_000; nowMillis += StallWatchdog.INTERVAL_MILLIS) {
      watchdog.checkProgress();
      if (nowMillis % 1_500 == 1) {
        watchdog.recordProgress();
      }
    }
    assertThat(heartbeatTimesMillis).endsWith(2_001L);
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("the watchdog must not read the wall clock");
  }
}
