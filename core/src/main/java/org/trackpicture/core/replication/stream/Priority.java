package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** The class of a track on an overloaded link, in descending priority. */
enum Priority {
  /** The track matches a filter of the subscriber's consoles. */
  WATCHED(20, 0.1),
  /** The track is hostile or airborne. */
  URGENT(1.2, 0.9),
  ROUTINE(1, 1);

  /**
   * Factor of the time by which a track is overdue. It is positive for every class, so none
   * starves.
   */
  final double weight;

  /** The part of the adaptive time of {@link HoldTimes} that applies to the class. */
  final double holdFraction;

  Priority(double weight, double holdFraction) {
    this.weight = weight;
    this.holdFraction = holdFraction;
  }

  static Priority classifyTrack(TrackState state, List<TrackFilter> watchedFilters) {
    // A filter never matches a tombstone, but a console that shows the track needs it.
    if (state.dropped() || TrackFilter.matchesAny(watchedFilters, state)) {
      return WATCHED;
    }
    Attributes attributes = state.attributes();
    return attributes.domain() == Domain.AIR
            || attributes.getShownAffiliation() == Affiliation.HOSTILE
        ? URGENT
        : ROUTINE;
  }
}
