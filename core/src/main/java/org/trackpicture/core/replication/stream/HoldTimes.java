package org.trackpicture.core.replication.stream;

/**
 * How long a busy radio stream holds back a changed track, so that one step replaces several
 * versions. Watched tracks have a short time. The time of the others adapts, so that a pass over
 * all slots stays short however far the load exceeds the link.
 */
final class HoldTimes {
  /** More frequent passes would spend the link on change sets. */
  static final long MIN_PASS_MILLIS = 360;

  private static final double TARGET_PASS_MILLIS = 600;
  private static final long MIN_HOLD_MILLIS = 800;

  /** Keeps watched tracks within 2 s of their saving, with one retransmission. */
  private static final double MAX_WATCHED_EXTRA_MILLIS = 200;

  // Relative change of the extra hold time per second, and at once, for a pass twice as long.
  private static final double INTEGRAL_GAIN = 0.2;
  private static final double PROPORTIONAL_GAIN = 0.1;

  /** A pass this close to the minimum waits for its turn, so the link has room to spare. */
  private static final long IDLE_MARGIN_MILLIS = 10;

  private static final double IDLE_ERROR = -0.6;

  /** Lets the extra hold time grow from 0. */
  private static final double SCALE_OFFSET_MILLIS = 1_000;

  private static final long MAX_UPDATE_INTERVAL_MILLIS = 200;

  private boolean isEnabled;
  private double scaleMillis = SCALE_OFFSET_MILLIS;
  private double extraHoldMillis;
  private long lastUpdateMillis;
  private long passMillis = MIN_PASS_MILLIS;

  boolean isEnabled() {
    return isEnabled;
  }

  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    scaleMillis = isEnabled ? scaleMillis : SCALE_OFFSET_MILLIS;
  }

  /** Returns the longest time from a change until the pass that sends it. */
  long getHoldMillis(Priority priority) {
    double extraMillis = priority.holdFraction * extraHoldMillis;
    if (priority == Priority.WATCHED) {
      extraMillis = Math.min(MAX_WATCHED_EXTRA_MILLIS, extraMillis);
    }
    return isEnabled ? MIN_HOLD_MILLIS + (long) extraMillis : 0;
  }

  /** Returns the expected time until the next pass. An overlong pass must not stop the holding. */
  long getPassMillis() {
    return passMillis;
  }

  /** Adapts to a pass that currently takes {@code passMillis}. */
  void updateHoldTimes(long passMillis, long maxExtraHoldMillis, long nowMillis) {
    this.passMillis = Math.max(MIN_PASS_MILLIS, Math.min(passMillis, (long) TARGET_PASS_MILLIS));
    double error =
        passMillis < MIN_PASS_MILLIS + IDLE_MARGIN_MILLIS
            ? IDLE_ERROR
            : Math.min(1, passMillis / TARGET_PASS_MILLIS - 1);
    double elapsedSeconds =
        Math.min(MAX_UPDATE_INTERVAL_MILLIS, nowMillis - lastUpdateMillis) / 1000.0;
    lastUpdateMillis = nowMillis;
    scaleMillis *= 1 + INTEGRAL_GAIN * error * elapsedSeconds;
    scaleMillis =
        Math.max(
            SCALE_OFFSET_MILLIS, Math.min(SCALE_OFFSET_MILLIS + maxExtraHoldMillis, scaleMillis));
    extraHoldMillis =
        Math.max(
            0, scaleMillis * (1 + PROPORTIONAL_GAIN * Math.max(0, error)) - SCALE_OFFSET_MILLIS);
  }
}
