package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LocalHealthTest {
  private static final long SUSPENSION_MILLIS = 30_000;
  private static final long POLL_INTERVAL_MILLIS = 10;

  @Test
  void shortPauseMarksDatagramsAsPossiblyDelayedForAWhile() {
    LocalHealth localHealth = new LocalHealth();
    localHealth.recordStep(4, 1000, 1000);
    assertThat(localHealth.mayHaveDelayedDatagrams(1000, 1000)).isFalse();
    localHealth.recordStep(900, 1900, 1100);
    assertThat(localHealth.mayHaveDelayedDatagrams(2000, 1200)).isTrue();
    assertThat(localHealth.mayHaveDelayedDatagrams(4000, 3200)).isFalse();
  }

  @Test
  void resumptionOutlastsAShortReceiveBacklog() {
    assertThat(measureResumptionMillis(0)).isEqualTo(1_500);
    assertThat(measureResumptionMillis(2_000)).isEqualTo(3_500);
  }

  @Test
  void resumptionEndsAfterFiveSecondsOfAContinuingReceiveBacklog() {
    assertThat(measureResumptionMillis(60_000)).isEqualTo(5_000);
  }

  /** Returns the time in which a post ignores feedback, in the minute after a suspension. */
  private static long measureResumptionMillis(long backlogMillis) {
    LocalHealth health = new LocalHealth();
    health.recordStep(SUSPENSION_MILLIS, SUSPENSION_MILLIS, 0);
    long resumptionMillis = 0;
    for (long activeMillis = 0; activeMillis < 60_000; activeMillis += POLL_INTERVAL_MILLIS) {
      long nowMillis = SUSPENSION_MILLIS + activeMillis;
      if (activeMillis <= backlogMillis) {
        health.recordReceiveBacklog(nowMillis, activeMillis);
      }
      resumptionMillis += health.isResuming(nowMillis) ? POLL_INTERVAL_MILLIS : 0;
    }
    return resumptionMillis;
  }
}
