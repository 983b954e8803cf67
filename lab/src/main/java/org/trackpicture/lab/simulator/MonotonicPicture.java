package org.trackpicture.lab.simulator;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * Promise 2: at one process, a track's version rises. Its observation time never falls, except when
 * the id whose position it showed has left it.
 */
final class MonotonicPicture implements Invariant {
  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (previous != null
        && (track.version() <= previous.version()
            || (!track.dropped()
                && track.observation().time() < previous.observation().time()
                && !TrackMembers.fromVersion(previous)
                    .hasPositionLeft(TrackMembers.fromVersion(track))))) {
      throw createViolation(process + " shows " + track + " after " + previous);
    }
  }
}
