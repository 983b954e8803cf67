package org.trackpicture.server.fanout;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * The fields that filters test, for a batch of states. A loop without branches over these arrays is
 * vectorized, whereas {@link TrackFilter#matches} mispredicts a branch for about every other state.
 */
final class FilterColumns {
  private static final int AFFILIATION_SHIFT = Integer.bitCount(TrackFilter.ANY_VALUE_MASK);

  /** A bit that no filter accepts. */
  private static final int NOT_LIVE = 1 << (2 * AFFILIATION_SHIFT);

  private final int[] latitudes;
  private final int[] longitudes;

  /** The bit of the domain and the bit of the affiliation, or {@link #NOT_LIVE}. */
  private final int[] categories;

  /** 1 for a live alert, which passes every filter; otherwise 0. */
  private final int[] alerts;

  FilterColumns(int capacity) {
    latitudes = new int[capacity];
    longitudes = new int[capacity];
    categories = new int[capacity];
    alerts = new int[capacity];
  }

  void setState(int index, @Nullable TrackState state) {
    if (state == null || state.dropped()) {
      categories[index] = NOT_LIVE;
      alerts[index] = 0;
      return;
    }
    alerts[index] = state.attributes().isAlert() ? 1 : 0;
    latitudes[index] = state.observation().latitude();
    longitudes[index] = state.observation().longitude();
    categories[index] =
        (1 << state.attributes().domain().ordinal())
            | (1 << (AFFILIATION_SHIFT + state.attributes().getShownAffiliation().ordinal()));
  }

  /**
   * Sets each of the first {@code count} elements of {@code matches} to 1 if the state passes every
   * part of {@code filter} except the id prefix, and to 0 otherwise.
   */
  void matchFilter(TrackFilter filter, int count, int[] matches) {
    // Coordinates are far below 2^30, so no difference with a clamped bound overflows.
    int south = clampBound(filter.south());
    int north = clampBound(filter.north());
    // A box across the antimeridian is the complement of the interval between its edges.
    boolean wraps = filter.west() > filter.east();
    int west = wraps ? clampBound(filter.east()) + 1 : clampBound(filter.west());
    int east = wraps ? clampBound(filter.west()) - 1 : clampBound(filter.east());
    int complement = wraps ? -1 : 0;
    int rejectedCategories =
        ~((filter.domainMask() & TrackFilter.ANY_VALUE_MASK)
            | ((filter.affiliationMask() & TrackFilter.ANY_VALUE_MASK) << AFFILIATION_SHIFT));
    for (int index = 0; index < count; index++) {
      int negativeIfRejected =
          (latitudes[index] - south)
              | (north - latitudes[index])
              | (((longitudes[index] - west) | (east - longitudes[index])) ^ complement)
              | -(categories[index] & rejectedCategories);
      matches[index] = (~negativeIfRejected >>> (Integer.SIZE - 1)) | alerts[index];
    }
  }

  boolean isAlert(int index) {
    return alerts[index] != 0;
  }

  private static int clampBound(int bound) {
    return Math.max(-(1 << 30), Math.min(1 << 30, bound));
  }
}
