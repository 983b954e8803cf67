package org.trackpicture.core.replication.log;

/**
 * Decides how long a follower waits for a forwarded entry after its commit. A fetch of an entry
 * that is merely late adds load where the links are already full, so each duplicate lengthens the
 * wait.
 */
final class FetchSchedule {
  /** An entry is late after this many searches for gaps. */
  static final int SEARCHES_PER_WAIT = 4;

  private static final double MIN_WAIT_ROUND_TRIPS = 0.25;
  private static final double MAX_WAIT_ROUND_TRIPS = 5;

  // Factors of the wait at a search with and without a duplicate since the last one.
  private static final double INCREASE_FACTOR = 1.25;
  private static final double DECREASE_FACTOR = 0.8;

  private double waitRoundTrips = MIN_WAIT_ROUND_TRIPS;
  private boolean hasDuplicate;
  private long searchMillis;
  private long roundTripMillis;

  void onDuplicate() {
    hasDuplicate = true;
  }

  /** The entries of a sender that has just become silent will not arrive, so nothing waits. */
  boolean isSearchDue(boolean hasSilentSender, long nowMillis) {
    return nowMillis - searchMillis
        >= (hasSilentSender ? MIN_WAIT_ROUND_TRIPS : waitRoundTrips)
            * roundTripMillis
            / SEARCHES_PER_WAIT;
  }

  void onSearch(long maxRoundTripMillis, long nowMillis) {
    waitRoundTrips *= hasDuplicate ? INCREASE_FACTOR : DECREASE_FACTOR;
    waitRoundTrips = Math.max(MIN_WAIT_ROUND_TRIPS, Math.min(MAX_WAIT_ROUND_TRIPS, waitRoundTrips));
    hasDuplicate = false;
    searchMillis = nowMillis;
    roundTripMillis = maxRoundTripMillis;
  }
}
