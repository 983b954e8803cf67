package org.trackpicture.lab.simulator;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.TrackState;

/**
 * No post replaces an operator's decision with an earlier one or with none, before the track can
 * expire. An alias takes its own decisions along.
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
        && !(MonotonicPicture.canEndMerge(
                previous.attributes().getMerges(), track.attributes().getMerges())
            && getOwnAmendmentMillis(previous) <= getOwnAmendmentMillis(track))
        && !hidesClearing(previous, track)
        && !history.canBeExpired(previous.observation().time())) {
      throw createViolation(process + " shows " + track + " after " + previous);
    }
  }

  /** Returns the time of the last amendment of the track's own id, which no alias takes along. */
  private static long getOwnAmendmentMillis(TrackState track) {
    return track.attributes().facts().explicitFacts().amendments().stream()
        .filter(amendments -> amendments.scope().equals(Scope.OWN))
        .mapToLong(amendments -> amendments.decisions().getLastAmendment().decidedAtMillis())
        .reduce(0, Math::max);
  }

  /** A merge shows the value of one id although the other's was cleared later. */
  private static boolean hidesClearing(TrackState previous, TrackState track) {
    Decisions before = previous.attributes().decisions();
    Decisions after = track.attributes().decisions();
    return !track.attributes().getMerges().isEmpty()
        && before.removeClearings().mergeAmendments(after).equals(after);
  }
}
