package org.trackpicture.core.link;

import org.trackpicture.core.host.TimeBase;

/** Decides when a session's acknowledgement and status are sent. */
final class FeedbackSchedule {
  private static final long NOT_DUE = Long.MAX_VALUE;
  private static final int MAX_UNACKNOWLEDGED_SEGMENTS = 32;
  private static final int MAX_DELAY_MILLIS = 160;
  private static final int SLOW_DELAY_MILLIS = 200;
  private static final int LAZY_DELAY_MILLIS = 2 * TimeBase.HEARTBEAT_MILLIS;
  private static final int GAP_INTERVAL_MILLIS = 30;
  private static final int STATUS_INTERVAL_MILLIS = 2000;
  private static final int STATUS_REPEAT_COUNT = 3;

  private final Peer peer;

  private long dueMillis = NOT_DUE;
  private long lastAcknowledgementMillis;
  private int segmentCount;
  private long lastStatusMillis;
  private int statusRepeatCount;
  private int announcedShareKbps;
  private int announcedLinkKbps;

  FeedbackSchedule(Peer peer) {
    this.peer = peer;
  }

  /** Returns how long an acknowledgement waits for a datagram to share. */
  long getMaxDelayMillis(boolean isLazy) {
    return isLazy ? LAZY_DELAY_MILLIS : getUsualDelayMillis(peer.isPathSlow());
  }

  private long getUsualDelayMillis(boolean isSlow) {
    return isSlow
        ? SLOW_DELAY_MILLIS
        : Math.min(MAX_DELAY_MILLIS, 5 + peer.path.getRoundTripMillis() / 4);
  }

  /** Records a segment. A new gap is reported at once, and again with the following segments. */
  void recordSegment(boolean hadGap, boolean hasGap, long nowMillis) {
    long delayMillis = getMaxDelayMillis(peer.detector.isLocalLazy() && !hasGap);
    if (++segmentCount >= MAX_UNACKNOWLEDGED_SEGMENTS) {
      delayMillis = 0;
    } else if (hasGap && !peer.isSlow() && (!hadGap || !peer.getAccessLink().isUplinkBusy())) {
      long remainingMillis = lastAcknowledgementMillis + GAP_INTERVAL_MILLIS - nowMillis;
      delayMillis = hadGap ? Math.max(0, Math.min(delayMillis, remainingMillis)) : 0;
    }
    requestAcknowledgement(nowMillis + delayMillis);
  }

  void requestAcknowledgement(long deadlineMillis) {
    dueMillis = Math.min(dueMillis, deadlineMillis);
  }

  boolean isAcknowledgementDue(long nowMillis) {
    return nowMillis >= dueMillis;
  }

  /** Returns whether an acknowledgement is worth its bytes in a datagram that is sent anyway. */
  boolean isAcknowledgementUseful(long nowMillis) {
    long maxDelayMillis = getUsualDelayMillis(peer.isSlow());
    return isAcknowledgementDue(nowMillis)
        || nowMillis - lastAcknowledgementMillis >= maxDelayMillis / 2;
  }

  void recordAcknowledgementSent(long nowMillis) {
    dueMillis = NOT_DUE;
    segmentCount = 0;
    lastAcknowledgementMillis = nowMillis;
  }

  boolean isStatusUseful(long nowMillis) {
    double tolerance = peer.getAccessLink().isSlow() && !peer.isSlow() ? 0.01 : 0.15;
    if (Math.abs(peer.share.getKbps() - announcedShareKbps) > tolerance * announcedShareKbps
        || Math.abs(peer.getAccessLink().getMeasuredKbps() - announcedLinkKbps)
            > tolerance * announcedLinkKbps) {
      announcedShareKbps = peer.share.getKbps();
      announcedLinkKbps = peer.getAccessLink().getMeasuredKbps();
      statusRepeatCount = peer.isSlow() && !peer.getAccessLink().isSlow() ? 1 : STATUS_REPEAT_COUNT;
    }
    return statusRepeatCount > 0
        || !peer.identity.isConfirmed()
        || peer.detector.isSilent()
        || nowMillis - lastStatusMillis >= STATUS_INTERVAL_MILLIS;
  }

  /** The peer needs its share of another bearer. */
  void repeatStatus() {
    statusRepeatCount = STATUS_REPEAT_COUNT;
  }

  void recordStatusSent(long nowMillis) {
    statusRepeatCount = Math.max(0, statusRepeatCount - 1);
    lastStatusMillis = nowMillis;
  }
}
