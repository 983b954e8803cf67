package org.trackpicture.lab.simulator;

/**
 * A machine's processor time. Work takes no time unless the cores are limited. The costs are rough
 * estimates, and fixed so that runs are deterministic.
 */
final class SimulatedProcessor {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  static final int POLL_MICROS = 100;
  static final int DATAGRAM_MICROS = 30;
  static final int REQUEST_MICROS = 30;
  static final int SHOWN_UPDATE_MICROS = 5;

  private final Scheduler scheduler;
  private double cores = UNLIMITED;
  private double idleAtMicros;

  SimulatedProcessor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The work that has already begun keeps its duration. */
  void setCores(double cores) {
    addWork(0);
    this.cores = cores;
  }

  boolean isLimited() {
    return cores != UNLIMITED;
  }

  boolean wasLimitedAfter(long timeMillis) {
    return isLimited() || getIdleAtMicros() > timeMillis * 1000;
  }

  /** Adds work that takes {@code micros} on one core. */
  void addWork(int micros) {
    if (isLimited())
      idleAtMicros = Math.max(idleAtMicros, (double) scheduler.getMicros()) + micros / cores;
  }

  /** Returns the time at which all work so far is complete. */
  long getIdleAtMicros() {
    return (long) idleAtMicros;
  }
}
