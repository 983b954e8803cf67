package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchLimitTest {
  @ParameterizedTest
  @CsvSource({"256, 700, 16", "10000, 2400, 400", "1000000, 50, 4000"})
  void requestsFillTheLinkWithinTheTimeout(int linkKbps, int latencyMillis, int minFinalCount) {
    BatchLimit limit = new BatchLimit(4_000);
    limit.recordCall(1, 50);
    for (int callCount = 0; callCount < 50; callCount++) {
      long durationMillis = latencyMillis + 16L * limit.getReportCount() * 1_800 / linkKbps;
      assertThat(durationMillis).isLessThan(8_000);
      limit.recordCall(limit.getReportCount(), durationMillis);
    }
    assertThat(limit.getReportCount()).isGreaterThanOrEqualTo(minFinalCount);
  }
}
