package org.trackpicture.core.link;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Produces repairs over a sliding window of recent segments, and decides when one is due. Small
 * repairs share a datagram with the next segment, so a steady stream needs no extra datagram.
 */
final class RepairEncoder {
  /** A later repair would arrive little before a retransmission. */
  private static final int MAX_AGE_MILLIS = 420;

  private static final int BURST_SEGMENT_COUNT = 16;
  private static final int BURST_MILLIS = 175;
  private static final int SHORT_DELAY_MILLIS = 15;

  /** The measured loss of a radio's usual path reaches 6% by chance, for seconds at a time. */
  private static final double MIN_LOSS_FOR_EXTRA_REPAIRS = 0.08;

  /**
   * When a segment gets its first repair.
   *
   * @param intervalMillis the time from the previous repair until one shares a datagram
   * @param maxDelayMillis the time from the segment until one gets its own datagram
   * @param windowMillis the time for which repairs cover the segment
   */
  record Timing(int intervalMillis, int maxDelayMillis, int windowMillis) {
    /**
     * Each following datagram carries a repair, and no repair gets a datagram of its own. Several
     * losses in a row therefore need a longer window.
     */
    static final Timing SHARED = new Timing(1, Integer.MAX_VALUE, 3 * MAX_AGE_MILLIS);

    Timing(int intervalMillis, int maxDelayMillis) {
      this(intervalMillis, maxDelayMillis, MAX_AGE_MILLIS);
    }
  }

  private record Entry(Segment segment, long sentMillis) {}

  private final ArrayDeque<Entry> window = new ArrayDeque<>();
  private int seed;
  private double owedRepairCount;
  private int trailingRepairCount;
  private boolean hasUncoveredSegment;
  private long dueMillis;
  private long usefulMillis;
  private long lastRepairMillis;
  private boolean isSharedOnly;
  private int windowMillis;

  /** Adds a segment that was just sent for the first time. */
  void addSegment(Segment segment, long nowMillis, double lossFraction, Timing timing) {
    if (!window.isEmpty() && window.getLast().segment.sequence() + 1 != segment.sequence()) {
      window.clear();
    }
    window.addLast(new Entry(segment, nowMillis));
    isSharedOnly = timing.equals(Timing.SHARED);
    windowMillis = timing.windowMillis;
    trimWindow(nowMillis);
    // On a long path, the repairs that a full link had no room for would keep it full for seconds.
    owedRepairCount =
        windowMillis > MAX_AGE_MILLIS ? Math.min(1, owedRepairCount) : owedRepairCount;
    owedRepairCount += Math.min(1, 0.08 + 2.5 * lossFraction);
    boolean isBurst =
        window.size() >= BURST_SEGMENT_COUNT
            && nowMillis - window.getFirst().sentMillis < BURST_MILLIS;
    int extraRepairCount =
        lossFraction < MIN_LOSS_FOR_EXTRA_REPAIRS ? 0 : (int) Math.min(3, lossFraction / 0.06);
    trailingRepairCount = 1 + (isBurst ? 2 : 0) + extraRepairCount;
    if (!hasUncoveredSegment) {
      dueMillis = Long.MAX_VALUE;
      usefulMillis = Long.MAX_VALUE;
    }
    dueMillis =
        Math.min(dueMillis, nowMillis + (isBurst ? SHORT_DELAY_MILLIS : timing.maxDelayMillis));
    usefulMillis = Math.min(usefulMillis, lastRepairMillis + timing.intervalMillis);
    hasUncoveredSegment = true;
  }

  /** Returns whether a repair is worth a datagram of its own. */
  boolean isDue(long nowMillis) {
    return !isSharedOnly
        && trailingRepairCount > 0
        && (owedRepairCount >= 1 || nowMillis >= dueMillis);
  }

  /** Returns whether a repair is worth spare room in a datagram that is sent anyway. */
  boolean isUseful(long nowMillis) {
    return isDue(nowMillis) || (trailingRepairCount > 0 && nowMillis >= usefulMillis);
  }

  /**
   * Returns a repair, or null if no segment needs one or its symbol would exceed {@code
   * maxSymbolBytes}.
   */
  @Nullable Repair createRepair(long nowMillis, long firstUnacknowledged, int maxSymbolBytes) {
    trimWindow(nowMillis);
    while (!window.isEmpty() && window.getFirst().segment.sequence() < firstUnacknowledged) {
      window.removeFirst();
    }
    if (window.isEmpty()) {
      trailingRepairCount = 0;
      owedRepairCount = 0;
      hasUncoveredSegment = false;
      return null;
    }
    int symbolBytes = 0;
    for (Entry entry : window) {
      symbolBytes = Math.max(symbolBytes, Repair.LENGTH_BYTES + entry.segment.payload().length);
    }
    if (symbolBytes > maxSymbolBytes) {
      return null;
    }
    seed = (seed + 1) & 0xFF;
    Repair repair =
        new Repair(
            window.getFirst().segment.sequence(), window.size(), seed, new byte[symbolBytes]);
    for (Entry entry : window) {
      Repair.addSegment(
          repair.symbol(), entry.segment, repair.getCoefficient(entry.segment.sequence()));
    }
    owedRepairCount = Math.max(0, owedRepairCount - 1);
    trailingRepairCount--;
    hasUncoveredSegment = false;
    lastRepairMillis = nowMillis;
    dueMillis = nowMillis + SHORT_DELAY_MILLIS;
    return repair;
  }

  private void trimWindow(long nowMillis) {
    while (!window.isEmpty()
        && (window.size() > Repair.MAX_SEGMENT_COUNT
            || nowMillis - window.getFirst().sentMillis > windowMillis)) {
      window.removeFirst();
    }
  }
}
