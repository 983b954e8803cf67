package org.trackpicture.server.post;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareHeapTest {
  private static final long MIB = 1 << 20;

  private int freeTrackCount = 100 * 1_024;
  private final SpareHeap heap = new SpareHeap(256 * MIB, () -> freeTrackCount);

  @Test
  void tasksShareASixteenthOfTheHeapAndTheFreePartOfThePicture() {
    SpareHeap.Reservation first = heap.createReservation();
    SpareHeap.Reservation second = heap.createReservation();

    assertThat(first.tryResize(100 * MIB)).isTrue();
    assertThat(second.tryResize(17 * MIB)).isFalse();
    assertThat(second.tryResize(16 * MIB)).isTrue();
    first.close();
    assertThat(second.tryResize(116 * MIB)).isTrue();
  }

  @Test
  void taskYieldsToAGrowingPicture() {
    SpareHeap.Reservation scan = heap.createReservation();
    assertThat(scan.tryResize(50 * MIB)).isTrue();

    freeTrackCount = -5;

    assertThat(scan.tryResize(50 * MIB)).isFalse();
    assertThat(heap.createReservation().tryResize(16 * MIB)).isTrue();
  }
}
