package org.trackpicture.core.replication.stream;

/** Decides when one subscriber's next frame is due. */
final class FrameSchedule {
  /** A relay is usually its radio's standby, so these frames take the place of heartbeats. */
  private static final long RELAYED_FRAME_INTERVAL_MILLIS = 100;

  private static final long RADIO_FRAME_INTERVAL_MILLIS = 200;
  private static final long FAST_IDLE_INTERVAL_MILLIS = 400;
  private static final long RADIO_IDLE_INTERVAL_MILLIS = 800;

  private long nextFrameMillis;
  private long nextIdleFrameMillis;

  static long getRadioIntervalMillis(boolean isRelayed) {
    return isRelayed ? RELAYED_FRAME_INTERVAL_MILLIS : RADIO_FRAME_INTERVAL_MILLIS;
  }

  boolean isFrameDue(UnsentChanges unsent, long nowMillis) {
    if (unsent.isEmpty()) {
      return nowMillis >= nextIdleFrameMillis;
    }
    if (!unsent.isCompacting()) {
      return nowMillis >= nextFrameMillis || unsent.fillsFrame(FrameLimits.MIN_FRAME_BYTES);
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
    nextIdleFrameMillis =
        nowMillis + (isRadioLink ? RADIO_IDLE_INTERVAL_MILLIS : FAST_IDLE_INTERVAL_MILLIS);
  }
}
