package org.trackpicture.lab.analysis;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;

/**
 * One version of a track that a result or a console proved to be saved.
 *
 * @param savedMillis the result's {@code saved_at}, or else the time at which it was first shown
 * @param shown null if no console showed this version
 * @param submission null if no {@code saved} result names this version
 */
record SavedUpdate(
    long version, int savedMillis, @Nullable ShownUpdate shown, @Nullable Submission submission) {
  boolean isDrop() {
    return shown != null && shown.dropped();
  }

  /** Returns whether this version has a position that a console or a result proves. */
  boolean hasKnownPosition() {
    return shown != null ? !shown.dropped() : getPositionReport() != null;
  }

  /** Returns the saved report whose position this version has, or null. */
  @Nullable Submission getPositionReport() {
    return submission == null || submission.omitsPosition() ? null : submission;
  }

  int getIdentityCode() {
    return shown != null ? shown.identityCode() : Objects.requireNonNull(submission).identityCode();
  }

  /** Requires {@link #hasKnownPosition}. */
  int getObservedMillis() {
    return shown != null
        ? shown.observedMillis()
        : Objects.requireNonNull(submission).observedMillis();
  }

  /** Requires {@link #hasKnownPosition}. */
  Observation getObservation() {
    return shown != null ? shown.observation() : Objects.requireNonNull(submission).observation();
  }

  int getEpoch() {
    return shown != null ? shown.epoch() : Objects.requireNonNull(submission).epoch();
  }
}
