package org.trackpicture.core.replication.stream;

import org.trackpicture.core.replication.channel.BatchingPolicy;

/** Decides when one subscriber's next frame is due. */
final class FrameSchedule {

  /** States that fill one datagram are sent without waiting for the interval. */
  static final int MIN_FRAME_BYTES = 1_300;

  private long nextFrameMillis;
  private long nextIdleFrameMillis;

  boolean isFrameDue(UnsentChanges unsent, long nowMillis) {
    if (unsent.isEmpty()) {
      return nowMillis >= nextIdleFrameMillis;
    }
    if (!unsent.isCompacting()) {
      return nowMillis >= nextFrameMillis || unsent.fillsFrame(MIN_FRAME_BYTES);
    }
    return nowMillis >= Math.min(nextIdleFrameMillis, unsent.getNextBacklogFrameMillis());
  }

  /** Makes a frame due even without states, for the position of a new subscription. */
  void requestFrame(long nowMillis) {
    nextIdleFrameMillis = nowMillis;
  }

  /** Lets later changes wait until {@code dueMillis}, unless they fill a frame. */
  void deferChanges(long dueMillis) {
    nextFrameMillis = dueMillis;
  }

  void onFrameSent(boolean isRadioLink, long nowMillis) {
    nextIdleFrameMillis = nowMillis + BatchingPolicy.getIdleIntervalMillis(isRadioLink);
  }
}
