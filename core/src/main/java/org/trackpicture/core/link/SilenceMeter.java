package org.trackpicture.core.link;

/**
 * Measures the silence of one path or bearer while datagrams arrive on another. A pause of the
 * sender silences both, so no single gap counts for more than a third of the timeout.
 */
final class SilenceMeter {
  private static final double MAX_GAP_FRACTION = 0.34;

  private double timeoutFraction;

  void recordArrival() {
    timeoutFraction = 0;
  }

  /** Doubles the timeout until the next arrival, which can need a handshake or a round trip. */
  void extendTimeout() {
    timeoutFraction = -1;
  }

  /**
   * Records an arrival elsewhere, {@code gapMillis} after the last. Returns true at the timeout.
   */
  boolean addSilence(long gapMillis, long timeoutMillis) {
    timeoutFraction += Math.min(MAX_GAP_FRACTION, (double) gapMillis / timeoutMillis);
    return timeoutFraction >= 1;
  }
}
