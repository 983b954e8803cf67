package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private long nowNanos = -1;
  private final RateLimiter limiter = new RateLimiter(10, 5, () -> nowNanos);

  @Test
  void allowsOneBurstAndThenTheRateForEachKey() {
    assertThat(drainBucket("a")).isEqualTo(50);
    assertThat(drainBucket("b")).isEqualTo(50);
    nowNanos += TimeUnit.SECONDS.toNanos(2);
    assertThat(drainBucket("a")).isEqualTo(20);
    nowNanos += TimeUnit.HOURS.toNanos(1);
    assertThat(drainBucket("a")).isEqualTo(50);
  }

  @Test
  void forgetsTheLeastRecentlyUsedKey() {
    drainBucket("idle");
    drainBucket("active");
    for (int key = 0; key < RateLimiter.MAX_KEY_COUNT; key++) {
      limiter.recordEvent(key);
      assertThat(limiter.isExhausted("active")).isTrue();
    }
    assertThat(limiter.isExhausted("idle")).isFalse();
  }

  private int drainBucket(String key) {
    int eventCount = 0;
    for (; !limiter.isExhausted(key); eventCount++) {
      limiter.recordEvent(key);
    }
    return eventCount;
  }
}
