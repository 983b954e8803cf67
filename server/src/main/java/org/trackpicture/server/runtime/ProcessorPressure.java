package org.trackpicture.server.runtime;

/**
 * Measures the share of time in which the protocol thread is ready but gets no processor, because
 * of a quota, other threads or the host. Most of a post's cost is fixed per iteration, sync and
 * write, so a post under such pressure runs them less often. A thread that is merely busy is under
 * no pressure. Only the protocol thread writes. journal/overload.md has the measurements.
 */
final class ProcessorPressure {
  static final double MAX_SLOWDOWN = 5;

  /** A post keeps up when a host withholds this share, and a slowdown would only add latency. */
  private static final double MAX_USUAL_DENIED_SHARE = 0.27;

  private static final double DENIED_SHARE_AT_MAX_SLOWDOWN = 0.45;
  private static final double AVERAGING_NANOS = 1e9;

  /** One pause, however long, is no pressure. */
  private static final double MAX_SAMPLE_WEIGHT = 0.15;

  private double deniedShare;
  private volatile double slowdown = 1;

  /** Of {@code elapsedNanos}, the thread has run or chosen to sleep for {@code grantedNanos}. */
  void addSample(long elapsedNanos, long grantedNanos) {
    double share = Math.max(0, 1 - (double) grantedNanos / Math.max(1, elapsedNanos));
    deniedShare +=
        Math.min(MAX_SAMPLE_WEIGHT, elapsedNanos / AVERAGING_NANOS) * (share - deniedShare);
    double level =
        (deniedShare - MAX_USUAL_DENIED_SHARE)
            / (DENIED_SHARE_AT_MAX_SLOWDOWN - MAX_USUAL_DENIED_SHARE);
    slowdown = 1 + (MAX_SLOWDOWN - 1) * Math.max(0, Math.min(1, level));
  }

  /** Returns the factor for the intervals of periodic work, from 1 to {@link #MAX_SLOWDOWN}. */
  double getSlowdown() {
    return slowdown;
  }
}
