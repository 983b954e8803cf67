package org.trackpicture.core.cluster;

import org.trackpicture.core.track.TrackState;

/**
 * The time by which to expire or collect a state: cluster time without the forward steps that are
 * more recent than the state's lifetime, so that no step shortens that lifetime. Immutable.
 */
@FunctionalInterface
public interface ExpiryTime {
  /** The time of a post whose clock no other has confirmed. Nothing has expired by it. */
  ExpiryTime UNVERIFIED = state -> 0;

  long getMillis(TrackState state);
}
