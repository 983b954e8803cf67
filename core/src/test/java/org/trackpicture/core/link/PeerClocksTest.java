package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The peer's monotonic clock is the true time, and each direction takes 300 ms. */
class PeerClocksTest {
  private static final long WALL_OFFSET_MILLIS = 1_800_000_000_000L;
  private static final int ROUND_TRIP_MILLIS = 600;

  private final PeerClocks clocks = new PeerClocks();

  @Test
  void exchangeAcrossASuspensionLeavesNoErrorInThePeersClock() {
    int suspendedMillis = 6_000;
    receiveStatus(1_000, 0, ROUND_TRIP_MILLIS);
    assertThat(clocks.getWallOffsetMillis(0)).hasValue(WALL_OFFSET_MILLIS);

    receiveStatus(9_000, suspendedMillis, ROUND_TRIP_MILLIS - suspendedMillis);
    receiveStatus(11_000, suspendedMillis, ROUND_TRIP_MILLIS);

    assertThat(clocks.getWallOffsetMillis(0)).hasValue(WALL_OFFSET_MILLIS + suspendedMillis);
  }

  private void receiveStatus(long sentAtMillis, long suspendedMillis, long measuredMillis) {
    long nowMillis = sentAtMillis + ROUND_TRIP_MILLIS / 2 - suspendedMillis;
    clocks.recordExchange((short) sentAtMillis, measuredMillis, false, nowMillis);
    clocks.recordStatus(
        new PeerStatus(0, 0, WALL_OFFSET_MILLIS + sentAtMillis, 0, ClockStatus.UNVERIFIED),
        (short) sentAtMillis,
        nowMillis);
  }
}
