package org.trackpicture.lab.simulator;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * No post replaces an operator's decision with an earlier one or with none, before the track can
 * expire.
 */
final class DecisionNeverReversed implements Invariant {
  private final SavedHistory history;

  DecisionNeverReversed(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (previous != null
        && !track.dropped()
        && previous
            .attributes()
            .decisions()
            .getLastAmendment()
            .isAfter(track.attributes().decisions().getLastAmendment())
        && !history.canBeExpired(previous.observation().time())) {
      throw createViolation(process + " shows " + track + " after " + previous);
    }
  }
}
