package org.trackpicture.core.track;

/** The environment in which a track moves. Ordinals are part of the disk and wire formats. */
public enum Domain {
  UNKNOWN,
  AIR,
  LAND,
  SEA;

  /** Returns the age above which a track is stale, unless it states its validity. */
  public long getStaleAfterMillis() {
    return switch (this) {
      case AIR -> 15_000;
      case LAND, UNKNOWN -> 60_000;
      // A vessel at anchor reports every 180 s, and one lost report is common.
      case SEA -> 400_000;
    };
  }
}
