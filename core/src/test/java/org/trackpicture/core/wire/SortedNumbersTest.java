package org.trackpicture.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

class SortedNumbersTest {
  @Test
  void sortedNumbersSurviveAndTruncationIsMalformed() {
    Random random = new Random(1);
    for (int bound : new int[] {1, 50, 100_000, Integer.MAX_VALUE}) {
      for (int count : new int[] {0, 1, 100}) {
        int[] numbers = random.ints(count, 0, bound).sorted().toArray();
        byte[] bytes = SortedNumbers.write(numbers, new ByteWriter()).toByteArray();
        assertThat(SortedNumbers.read(new ByteReader(bytes))).isEqualTo(numbers);
      }
    }
    byte[] truncated = {3, 0, 1, 0b101};
    assertThatThrownBy(() -> SortedNumbers.read(new ByteReader(truncated)))
        .isInstanceOf(MalformedDataException.class);
  }
}
