package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairEncoderTest {
  @ParameterizedTest
  @CsvSource({"0.02, 1", "0.07, 1", "0.08, 2", "0.2, 4"})
  void onlyLossAboveTheNoiseOfARadioAddsRepairs(double lossFraction, int expectedCount) {
    RepairEncoder encoder = new RepairEncoder();
    encoder.addSegment(
        new Segment(1, new byte[100]), 0, lossFraction, new RepairEncoder.Timing(90, 150));
    int repairCount = 0;
    for (long nowMillis = 0; nowMillis < 400; nowMillis++) {
      if (encoder.isDue(nowMillis)
          && encoder.createRepair(nowMillis, 1, Integer.MAX_VALUE) != null) {
        repairCount++;
      }
    }
    assertThat(repairCount).isEqualTo(expectedCount);
  }
}
