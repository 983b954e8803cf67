package org.trackpicture.server.fanout;

import java.util.List;
import java.util.function.Supplier;
import org.trackpicture.core.track.TrackState;

/** Receives what the post shows. The fan-out thread calls it, so no method may block. */
public interface PictureRecorder {
  /** {@code steps} is valid only during the call. */
  void onSteps(List<Step> steps, long nowMillis);

  /**
   * Follows the steps of each cycle. {@code liveTracks} copies the picture during the call.
   *
   * @param isPartial whether the picture lacks a shard that has not caught up
   */
  void onCycleEnd(
      long nowMillis,
      boolean isRecovering,
      boolean isPartial,
      Supplier<List<TrackState>> liveTracks);
}
