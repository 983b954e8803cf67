package org.trackpicture.core.replication;

import java.util.List;
import org.trackpicture.core.track.TrackState;

/** Receives the picture that a post can show. Calls come from the protocol thread. */
public interface PictureListener {
  /**
   * Reports a saved state whose version is higher than any reported for that track before. Tracks
   * of a shard that has not caught up since the process started are withheld.
   */
  void onTrack(TrackState track);

  /**
   * Like {@link #onTrack(TrackState)}. {@code trackIndex} is a dense index that nearly always is
   * the same for the states of one track, so that a cache by index can replace a lookup by id.
   */
  default void onTrack(TrackState track, int trackIndex) {
    onTrack(track);
  }

  /** Reports the drop of a track of which this process has reported no state. */
  default void onUnknownTrackDropped(TrackState tombstone) {}

  /** Reports, once at start-up, the unconfirmed picture that was read from disk. */
  void onStoredPicture(List<TrackState> tracks);
}
