package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.host.TimeBase;

/** Divides the uplink among the sessions that have a backlog: by channel, then in turn. */
final class UplinkScheduler {
  private static final Channel[] CHANNELS = Channel.values();

  private final AccessLink accessLink;
  private final List<Session> backloggedSessions = new ArrayList<>();
  private final int[] roundRobinIndexes = new int[CHANNELS.length];
  private int competingSessionCount = 1;

  UplinkScheduler(AccessLink accessLink) {
    this.accessLink = accessLink;
  }

  /** Includes {@code session} in the next {@link #transmitBacklog}. */
  void addSession(Session session) {
    backloggedSessions.add(session);
  }

  /** Returns the rate that one session with a backlog can expect. */
  double getFairShareKbps() {
    return accessLink.getUplinkKbps() / competingSessionCount;
  }

  void transmitBacklog(long nowMillis) {
    for (Channel priority : CHANNELS) {
      if (priority == Channel.LOG) {
        transmitOverduePicture(nowMillis);
      }
      transmitSegments(priority, nowMillis);
    }
    competingSessionCount = accessLink.isUplinkBusy() ? Math.max(1, backloggedSessions.size()) : 1;
    backloggedSessions.clear();
  }

  /** Serves the backlogged sessions in turn, one datagram each, until none can send. */
  private void transmitSegments(Channel priority, long nowMillis) {
    int sessionCount = backloggedSessions.size();
    int index = roundRobinIndexes[priority.ordinal()];
    for (int idleCount = 0; idleCount < sessionCount; idleCount++) {
      index = (index + 1) % sessionCount;
      if (backloggedSessions.get(index).transmitSegment(priority, nowMillis)) {
        roundRobinIndexes[priority.ordinal()] = index;
        idleCount = -1;
      }
    }
  }

  /** Lets the picture that has waited longest use the reserved part of the uplink. */
  private void transmitOverduePicture(long nowMillis) {
    Pacer pacer = accessLink.reservedPicturePacer;
    if (!pacer.isOpen(false)) {
      return;
    }
    Session oldest = null;
    long oldestMillis = TimeBase.LAG_BOUND_MILLIS / 10;
    for (Session session : backloggedSessions) {
      long delayMillis = session.measurePictureDelayMillis(nowMillis);
      if (delayMillis > oldestMillis) {
        oldest = session;
        oldestMillis = delayMillis;
      }
    }
    if (oldest != null) {
      long startBytes = accessLink.getIntervalSentBytes();
      oldest.transmitSegment(Channel.PICTURE, nowMillis);
      pacer.consumeTokens((int) (accessLink.getIntervalSentBytes() - startBytes));
    }
  }
}
