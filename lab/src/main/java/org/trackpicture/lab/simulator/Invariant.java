package org.trackpicture.lab.simulator;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.TrackState;

/** A safety property. It observes the events of a simulation and throws {@link Violation}. */
interface Invariant {
  default void onStarted(SimulatedProcess process) {}

  default void onPolled(SimulatedProcess process) {}

  default void onGrant(Grant grant) {}

  default void onRoster(Roster roster) {}

  default void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {}

  /** Reports each stored record when it is appended, and again once it is synced. */
  default void onRecord(Machine machine, byte[] record, boolean isSynced) {}

  default void onSubmitted(Submission submission) {}

  default void onAnswered(Submission submission) {}

  default Violation createViolation(String detail) {
    return new Violation(getClass().getSimpleName(), detail);
  }
}
