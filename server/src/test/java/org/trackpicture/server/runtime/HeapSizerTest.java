package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static long[] findMarkings(long... oldMebibytes) {
    HeapSizer sizer = new HeapSizer();
    return LongStream.of(oldMebibytes).filter(size -> sizer.isMarkingDue(size << 20, 1)).toArray();
  }

  @Test
  void youngGenerationGrowsWithThePicture() {
    assertThat(HeapSizer.computeFreePercent(0, 64 << 20, 64 << 20)).isEqualTo(50);
    assertThat(HeapSizer.computeFreePercent(60_000, 192 << 20, 192 << 20)).isEqualTo(25);
    assertThat(HeapSizer.computeFreePercent(600_000, 614_400_000, 614_400_000)).isEqualTo(50);
  }

  @Test
  void heapGrowsOnlyWhileTheYoungGenerationLacksSpace() {
    assertThat(HeapSizer.computeFreePercent(60_000, 192 << 20, 224 << 20)).isEqualTo(18);
    assertThat(HeapSizer.computeFreePercent(60_000, 192 << 20, 248 << 20)).isZero();
  }

  @Test
  void markingAwaitsGarbageAboveWhatTheLastOneLeft() {
    assertThat(findMarkings(60, 83, 84, 85, 70, 93, 94)).containsExactly(84, 94);
  }

  @Test
  void postUnderPressureAwaitsMoreGarbage() {
    HeapSizer sizer = new HeapSizer();

    assertThat(LongStream.of(60, 84, 131, 132).filter(size -> sizer.isMarkingDue(size << 20, 3)))
        .containsExactly(132L);
  }

  @Test
  void largeHeapAwaitsMoreGarbage() {
    assertThat(findMarkings(800, 900, 999, 1_000)).containsExactly(1_000);
  }
}
