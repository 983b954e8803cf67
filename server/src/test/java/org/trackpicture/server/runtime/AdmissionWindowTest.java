package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** A first-in, first-out server gets 2,000 requests a second through the window. */
class AdmissionWindowTest {
  private static final int SUBMISSION_REQUEST_COUNT = 20;
  private static final int STEP_MILLIS = 10;
  private static final int NETWORK_MILLIS = 900;
  private static final int DEADLINE_MILLIS = 4_500;

  private record Pending(long admittedAtMillis, long doneAtMillis) {}

  private record Counts(int savedCount, int unknownCount, int refusedCount) {}

  private final AdmissionWindow window = new AdmissionWindow();
  private final Deque<Pending> pending = new ArrayDeque<>();
  private long nowMillis = 1;
  private long serverFreeAtMillis;

  private Counts runLoad(int durationMillis, int capacityPerSecond) {
    int savedCount = 0;
    int unknownCount = 0;
    int refusedCount = 0;
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += STEP_MILLIS) {
      while (!pending.isEmpty()
          && nowMillis
              >= Math.min(
                  pending.getFirst().doneAtMillis(),
                  pending.getFirst().admittedAtMillis() + DEADLINE_MILLIS)) {
        Pending answered = pending.removeFirst();
        int newUnknownCount = nowMillis >= answered.doneAtMillis() ? 0 : SUBMISSION_REQUEST_COUNT;
        window.recordAnswer(
            SUBMISSION_REQUEST_COUNT,
            newUnknownCount,
            nowMillis - answered.admittedAtMillis(),
            nowMillis);
        savedCount += SUBMISSION_REQUEST_COUNT - newUnknownCount;
        unknownCount += newUnknownCount;
      }
      if (window.computeFreeCount(nowMillis) > 0) {
        serverFreeAtMillis =
            Math.max(serverFreeAtMillis, nowMillis)
                + 1000L * SUBMISSION_REQUEST_COUNT / capacityPerSecond;
        window.admitRequests(SUBMISSION_REQUEST_COUNT);
        pending.add(new Pending(nowMillis, serverFreeAtMillis + NETWORK_MILLIS));
      } else {
        refusedCount += SUBMISSION_REQUEST_COUNT;
      }
    }
    return new Counts(savedCount, unknownCount, refusedCount);
  }

  @Test
  void loadWithinTheCapacityIsNeverRefused() {
    assertThat(runLoad(60_000, 2_000).refusedCount()).isZero();
  }

  @Test
  void overloadEndsInRefusalsAndUsesTheCapacity() {
    runLoad(30_000, 1_000);

    Counts counts = runLoad(60_000, 1_000);

    assertThat(counts.savedCount()).isGreaterThan(54_000);
    assertThat(counts.unknownCount()).isLessThan(600);
  }

  @Test
  void oneStalledShardLimitsNothing() {
    for (; nowMillis < 20_000; nowMillis += STEP_MILLIS) {
      assertThat(window.computeFreeCount(nowMillis)).isEqualTo(Integer.MAX_VALUE);
      window.admitRequests(SUBMISSION_REQUEST_COUNT);
      if (nowMillis > DEADLINE_MILLIS) {
        window.recordAnswer(SUBMISSION_REQUEST_COUNT, 2, DEADLINE_MILLIS, nowMillis);
      }
    }
  }

  @Test
  void refusalsEndSoonAfterTheOverload() {
    runLoad(60_000, 500);
    runLoad(6_000, 4_000);

    assertThat(runLoad(20_000, 4_000)).isEqualTo(new Counts(40_000, 0, 0));
  }
}
