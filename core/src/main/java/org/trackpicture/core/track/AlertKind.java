package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;

/** The kinds of alert, most severe first. Ordinals are part of the disk and wire formats. */
public enum AlertKind {
  EMERGENCY,
  EVACUATION,
  BREACH;

  /** Returns null if {@code cotType} is not that of an alert. */
  public static @Nullable AlertKind fromCotType(String cotType) {
    if (!cotType.startsWith("b-")) {
      return null;
    }
    if (cotType.startsWith("b-a-o-") && !cotType.equals("b-a-o-can")) {
      return EMERGENCY;
    }
    return cotType.startsWith("b-r-f-h-c")
        ? EVACUATION
        : cotType.startsWith("b-a-g") ? BREACH : null;
  }
}
