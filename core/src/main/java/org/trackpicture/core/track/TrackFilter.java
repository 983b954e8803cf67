package org.trackpicture.core.track;

import java.util.List;
import org.trackpicture.core.wire.Signed;

/**
 * A console's selection of tracks. Bounds are inclusive position units; {@code west > east} crosses
 * the antimeridian. Each mask has one bit per accepted enum ordinal. Hostile includes suspect, and
 * friend includes assumed friend.
 */
public record TrackFilter(
    @Signed int west,
    @Signed int south,
    @Signed int east,
    @Signed int north,
    int domainMask,
    int affiliationMask,
    String idPrefix) {
  public static final int ANY_VALUE_MASK = 0x3F;
  public static final TrackFilter ALL =
      new TrackFilter(
          Integer.MIN_VALUE,
          Integer.MIN_VALUE,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          ANY_VALUE_MASK,
          ANY_VALUE_MASK,
          "");

  public TrackFilter {
    affiliationMask |=
        getImpliedBit(affiliationMask, Affiliation.HOSTILE, Affiliation.SUSPECT)
            | getImpliedBit(affiliationMask, Affiliation.FRIEND, Affiliation.ASSUMED_FRIEND);
  }

  private static int getImpliedBit(int mask, Affiliation selected, Affiliation implied) {
    return ((mask >> selected.ordinal()) & 1) << implied.ordinal();
  }

  /**
   * Returns whether {@code track} passes the filter. A tombstone never does; a live alert always
   * does.
   */
  public boolean matches(TrackState track) {
    return !track.dropped() && (matchesValues(track) || track.attributes().isAlert());
  }

  public boolean containsPosition(Observation observation) {
    int latitude = observation.latitude();
    int longitude = observation.longitude();
    return latitude >= south
        && latitude <= north
        && (west <= east
            ? longitude >= west && longitude <= east
            : longitude >= west || longitude <= east);
  }

  /** Returns whether the values of {@code track} pass, whether or not it is dropped. */
  public boolean matchesValues(TrackState track) {
    return containsPosition(track.observation())
        && (domainMask & (1 << track.attributes().domain().ordinal())) != 0
        && (affiliationMask & (1 << track.attributes().getShownAffiliation().ordinal())) != 0
        && track.id().startsWith(idPrefix);
  }

  /** Returns whether {@code track} passes at least one of {@code filters}. */
  public static boolean matchesAny(List<TrackFilter> filters, TrackState track) {
    for (int index = 0; index < filters.size(); index++) {
      if (filters.get(index).matches(track)) {
        return true;
      }
    }
    return false;
  }
}
