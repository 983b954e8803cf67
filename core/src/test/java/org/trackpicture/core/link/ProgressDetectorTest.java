package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressDetectorTest {
  private static final long ROUND_TRIP_MILLIS = 600;
  private static final long NEVER = -1;

  private final ProgressDetector detector = new ProgressDetector();

  /** Sends a datagram each {@code intervalMillis}, and returns the time of the first failure. */
  private long findFailureMillis(int intervalMillis, long durationMillis, LongPredicate isLostAt) {
    long lostCount = 0;
    for (long nowMillis = 0; nowMillis < durationMillis; nowMillis += intervalMillis) {
      if (isLostAt.test(nowMillis)) {
        lostCount++;
        continue;
      }
      detector.recordArrival(lostCount, (lostCount + 1) * intervalMillis);
      lostCount = 0;
      if (getQuality(nowMillis) == PathQuality.FAILING) {
        return nowMillis;
      }
    }
    return NEVER;
  }

  private PathQuality getQuality(long nowMillis) {
    detector.updateQuality(0, 0, ROUND_TRIP_MILLIS, nowMillis);
    return detector.getQuality();
  }

  @ParameterizedTest
  @CsvSource({"75, 500", "75, 1000", "5, 500", "5, 1000"})
  void flappingPathFailsWithinTwoSecondsAtAnyLoad(int intervalMillis, int periodMillis) {
    assertThat(
            findFailureMillis(
                intervalMillis, 10_000, time -> time % periodMillis < periodMillis / 2))
        .isBetween(1_000L, 2_000L);
  }

  @ParameterizedTest
  @CsvSource({"100, 0.06", "500, 0.06", "10, 0.2"})
  void ordinaryLossDoesNotFailWithinOneDay(int intervalMillis, double lossFraction) {
    SplittableRandom random = new SplittableRandom(1);

    assertThat(
            findFailureMillis(
                intervalMillis, 86_400_000, time -> random.nextDouble() < lossFraction))
        .isEqualTo(NEVER);
  }

  @ParameterizedTest
  @CsvSource({"1000", "4000", "600000"})
  void singleOutageIsLeftToTheFailureDetector(int outageMillis) {
    assertThat(findFailureMillis(75, outageMillis + 5_000, time -> time < outageMillis))
        .isEqualTo(NEVER);
    assertThat(detector.getQuality()).isEqualTo(PathQuality.GOOD);
  }

  @Test
  void longRoundTripFailsOnlyWhileItLasts() {
    detector.recordRoundTrip(6_000, 0);
    detector.recordRoundTrip(5_000, 10);
    assertThat(getQuality(10)).isEqualTo(PathQuality.DOUBTFUL);

    detector.recordRoundTrip(6_000, 1_500);
    assertThat(getQuality(1_500)).isEqualTo(PathQuality.FAILING);

    detector.recordRoundTrip(ROUND_TRIP_MILLIS, 1_600);
    assertThat(getQuality(1_600)).isEqualTo(PathQuality.GOOD);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "0, 7"})
  void segmentThatIsNeverDeliveredFailsThePath(long unacknowledgedSequence, long missingSequence) {
    detector.updateQuality(unacknowledgedSequence, missingSequence, ROUND_TRIP_MILLIS, 0);
    detector.updateQuality(unacknowledgedSequence, missingSequence, ROUND_TRIP_MILLIS, 2_000);
    assertThat(detector.getQuality()).isEqualTo(PathQuality.GOOD);

    detector.updateQuality(unacknowledgedSequence, missingSequence, ROUND_TRIP_MILLIS, 5_000);
    assertThat(detector.getQuality()).isEqualTo(PathQuality.FAILING);
  }
}
