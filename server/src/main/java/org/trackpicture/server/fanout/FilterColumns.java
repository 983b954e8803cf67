package org.trackpicture.server.fanout;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * The fields that filters test, for a batch of states. A test takes a few instructions without a
 * branch, whereas {@link TrackFilter#matches} mispredicts one for about every other state.
 */
final class FilterColumns {
  private static final int AFFILIATION_SHIFT = Integer.bitCount(TrackFilter.ANY_VALUE_MASK);

  /** The categories of a tombstone: a bit that no filter accepts. */
  static final int NOT_LIVE = 1 << (2 * AFFILIATION_SHIFT);

  /** The category bit of a live alert, which passes every filter. */
  private static final int ALERT = Integer.MIN_VALUE;

  /**
   * A position is two numbers modulo 2^31. The bit above each takes the borrow of a subtraction.
   */
  private static final long GUARD_BITS = 1L << 63 | 1L << 31;

  /**
   * A filter without its id prefix. {@code extent} is the modular distance from {@code origin} to
   * the opposite corner, which also describes a box across the antimeridian.
   */
  record Bounds(long origin, long extent, int rejectedCategories) {
    static Bounds fromFilter(TrackFilter filter) {
      int south = clampBound(filter.south());
      int west = clampBound(filter.west());
      int acceptedCategories =
          (filter.domainMask() & TrackFilter.ANY_VALUE_MASK)
              | ((filter.affiliationMask() & TrackFilter.ANY_VALUE_MASK) << AFFILIATION_SHIFT);
      int width = clampBound(filter.east()) - west;
      return new Bounds(
          packPosition(south, west) & ~GUARD_BITS,
          packPosition(
              clampBound(filter.north()) - south,
              filter.west() > filter.east() ? Math.min(-1, width) : width),
          filter.south() > filter.north() ? ~0 : ~acceptedCategories);
    }

    /** Coordinates are far below 2^29. */
    private static int clampBound(int bound) {
      return Math.max(-(1 << 29), Math.min(1 << 29, bound));
    }
  }

  private final long[] positions;
  private final int[] categories;

  FilterColumns(int capacity) {
    positions = new long[capacity];
    categories = new int[capacity];
  }

  /** Returns the bits of the domain, the affiliation and an alert, or else {@link #NOT_LIVE}. */
  static int computeCategories(@Nullable TrackState state) {
    if (state == null || state.dropped()) {
      return NOT_LIVE;
    }
    return (state.attributes().isAlert() ? ALERT : 0)
        | (1 << state.attributes().domain().ordinal())
        | (1 << (AFFILIATION_SHIFT + state.attributes().getShownAffiliation().ordinal()));
  }

  /**
   * Returns true only if both states have the same categories. It does not read their attributes.
   */
  @SuppressWarnings("ReferenceEquality")
  static boolean keepsCategories(@Nullable TrackState previous, TrackState state) {
    return previous != null
        && previous.attributes() == state.attributes()
        && previous.dropped() == state.dropped();
  }

  void setState(int index, Observation observation, int stateCategories) {
    positions[index] = packPosition(observation.latitude(), observation.longitude());
    categories[index] = stateCategories;
  }

  /** Returns 1 if the state at {@code index} passes {@code bounds}, and 0 otherwise. */
  int getMatchBit(int index, Bounds bounds) {
    long offset = (positions[index] - bounds.origin()) & ~GUARD_BITS;
    long borrows = ~(bounds.extent() - offset) & GUARD_BITS;
    long rejections = (borrows >>> 1) | (categories[index] & bounds.rejectedCategories());
    return (int) (((rejections - 1) | categories[index]) >>> (Long.SIZE - 1));
  }

  /**
   * Writes to {@code indexes} each index below {@code count} at which these columns or {@code
   * other} pass {@code bounds}, and returns their number.
   */
  int selectMatches(FilterColumns other, int count, Bounds bounds, int[] indexes) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      indexes[selectedCount] = index;
      selectedCount += getMatchBit(index, bounds) | other.getMatchBit(index, bounds);
    }
    return selectedCount;
  }

  boolean isAlert(int index) {
    return (categories[index] & ALERT) != 0;
  }

  private static long packPosition(int latitude, int longitude) {
    return (long) latitude << Integer.SIZE | Integer.toUnsignedLong(longitude) | GUARD_BITS;
  }
}
