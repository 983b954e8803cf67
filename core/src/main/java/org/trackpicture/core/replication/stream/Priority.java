package org.trackpicture.core.replication.stream;

import java.util.List;

/** The class of an unsent track; see {@link Backlog}. */
enum Priority {
  /** The track matches a filter that fits its fair share of the link. */
  NARROW,
  /** The track matches another filter of the subscriber's consoles. */
  WIDE,
  /** The first state in a catch-up of a hostile or airborne track. */
  URGENT,
  /** The first state in a catch-up of any other track. */
  CATCH_UP,
  ROUTINE,
  /** The creation or drop of a watched track, in a burst of its sensor. */
  WATCHED_BULK,
  BULK;

  static final List<Priority> ALL = List.of(values());

  boolean isWatched() {
    return this == NARROW || this == WIDE || this == WATCHED_BULK;
  }

  boolean isBulk() {
    return this == WATCHED_BULK || this == BULK;
  }

  Priority toBulk() {
    return isWatched() ? WATCHED_BULK : BULK;
  }

  /** Returns the group of the codec in which the track's next change is expected. */
  int getCodecGroup() {
    return (this == NARROW ? NARROW : isWatched() ? WIDE : ROUTINE).ordinal() + 1;
  }

  /**
   * Returns how much older than it is a change counts. The real age of a first state is unknown.
   */
  long getAdvanceMillis() {
    return this == URGENT ? 60_000 : this == CATCH_UP ? 10_000 : 0;
  }
}
