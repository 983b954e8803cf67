package org.trackpicture.core.replication;

import org.trackpicture.core.track.TrackState;

/** Takes over the states of earlier generations that the picture no longer holds. */
public interface LostStateListener {
  /** Reports that {@code generation} of {@code shard} can lack a statement of {@code state}. */
  void onLostState(int shard, int generation, TrackState state);
}
