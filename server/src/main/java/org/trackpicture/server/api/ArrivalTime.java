package org.trackpicture.server.api;

import java.util.concurrent.TimeUnit;

/** A lower bound of the time at which data reached this machine, on both of the post's clocks. */
record ArrivalTime(long monotonicNanos, long clusterMillis) {
  boolean isAfter(long otherNanos) {
    return monotonicNanos - otherNanos > 0;
  }

  ArrivalTime subtractNanos(long durationNanos) {
    return new ArrivalTime(
        monotonicNanos - durationNanos,
        clusterMillis - TimeUnit.NANOSECONDS.toMillis(durationNanos));
  }
}
