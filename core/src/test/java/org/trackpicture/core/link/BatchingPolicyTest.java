package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchingPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2, 0, 0",
    "600, 23, 50, 25",
    "1150, 23, 50, 25",
    "600, 95, 100, 50",
    "4000, 239, 100, 50"
  })
  void ownerWaitsLongerAtHomeAndInALargeCluster(
      long roundTripMillis, int peerCount, long expectedHomeMillis, long expectedOtherMillis) {
    assertThat(BatchingPolicy.getBatchIntervalMillis(false, false, roundTripMillis, peerCount))
        .isEqualTo(expectedHomeMillis);
    assertThat(BatchingPolicy.getBatchIntervalMillis(false, true, roundTripMillis, peerCount))
        .isEqualTo(expectedOtherMillis);
  }

  @ParameterizedTest
  @CsvSource({"600, 15, 11", "1150, 17, 11", "600, 71, 35"})
  void requestsShareTheNextPictureMessageWhichDoesNotWaitAgain(
      long roundTripMillis, int receiverCount, long headerLimitedMillis) {
    assertThat(BatchingPolicy.getFastIntervalMillis(roundTripMillis, receiverCount))
        .isGreaterThan(BatchingPolicy.getSegmentIntervalMillis(false, headerLimitedMillis))
        .isLessThan(BatchingPolicy.getRequestIntervalMillis(roundTripMillis, headerLimitedMillis));
  }
}
