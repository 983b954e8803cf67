package org.trackpicture.core.link;

/**
 * Remembers the longest recent pause of this process. Peers run the same code under the same load,
 * so their pauses are as long. A garbage collection also stops the heartbeats of a peer's host.
 */
final class LocalPauses {
  /** A longer pause is a suspension of this process, which predicts nothing about its peers. */
  private static final long MAX_PREDICTIVE_MILLIS = 2_000;

  /** A pause is remembered for one to two periods, each of which spans a collection. */
  private static final long PERIOD_MILLIS = 10_000;

  private long previousLongestMillis;
  private long currentLongestMillis;
  private long periodEndMillis;

  /** Records the time between two readings of the clock. */
  void recordStep(long stepMillis, long nowMillis) {
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + PERIOD_MILLIS;
      previousLongestMillis = currentLongestMillis;
      currentLongestMillis = 0;
    }
    if (stepMillis <= MAX_PREDICTIVE_MILLIS) {
      currentLongestMillis = Math.max(currentLongestMillis, stepMillis);
    }
  }

  long getLongestMillis() {
    return Math.max(previousLongestMillis, currentLongestMillis);
  }
}
