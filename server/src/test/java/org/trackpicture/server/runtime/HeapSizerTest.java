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
    assertThat(HeapSizer.computeFreePercent(0, 52 << 20, 52 << 20)).isEqualTo(50);
    assertThat(HeapSizer.computeFreePercent(60_000, 156 << 20, 156 << 20)).isEqualTo(25);
    assertThat(HeapSizer.computeFreePercent(600_000, 540_000_000, 540_000_000)).isEqualTo(50);
  }

  @Test
  void heapGrowsOnlyWhileTheYoungGenerationLacksSpace() {
    assertThat(HeapSizer.computeFreePercent(60_000, 156 << 20, 182 << 20)).isEqualTo(18);
    assertThat(HeapSizer.computeFreePercent(60_000, 156 << 20, 202 << 20)).isZero();
  }

  @Test
  void markingAwaitsGarbageAboveWhatTheLastOneLeft() {
    assertThat(findMarkings(60, 79, 80, 81, 70, 89, 90)).containsExactly(80, 90);
  }

  @Test
  void postUnderPressureAwaitsMoreGarbage() {
    HeapSizer sizer = new HeapSizer();

    assertThat(LongStream.of(60, 80, 119, 120).filter(size -> sizer.isMarkingDue(size << 20, 3)))
        .containsExactly(120L);
  }

  @Test
  void largeHeapAwaitsMoreGarbage() {
    assertThat(findMarkings(800, 900, 959, 960)).containsExactly(960);
  }
}
