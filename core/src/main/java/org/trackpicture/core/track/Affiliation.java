package org.trackpicture.core.track;

/** A track's standard identity. Ordinals are part of the disk and wire formats. */
public enum Affiliation {
  UNKNOWN,
  FRIEND,
  HOSTILE,
  NEUTRAL,
  SUSPECT,
  ASSUMED_FRIEND
}
