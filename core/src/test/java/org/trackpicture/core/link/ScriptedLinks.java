package org.trackpicture.core.link;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import org.trackpicture.core.host.Clock;

/** Links that only record their messages, with detectors whose verdicts a test sets. */
public final class ScriptedLinks implements SimpleLinks {
  public static final long TIMEOUT_MILLIS = 600;

  public record Sent(int peerId, Channel channel, byte[] bytes) {}

  public final Queue<Sent> sentMessages = new ArrayDeque<>();
  public final Map<Integer, PathQuality> qualitiesByPeer = new HashMap<>();
  public final Map<Integer, ClockReading> clockReadingsByPeer = new HashMap<>();
  public long wallOffsetMillis;
  private final Map<Integer, Long> silentSinceMillisByPeer = new HashMap<>();
  private final Clock clock;

  public long queuedBytes;

  public ScriptedLinks(Clock clock) {
    this.clock = clock;
  }

  public void silencePeer(int peerId) {
    silentSinceMillisByPeer.put(peerId, clock.getMonotonicMillis());
  }

  @Override
  public void sendMessage(int peerId, Channel channel, byte[] message) {
    sentMessages.add(new Sent(peerId, channel, message));
  }

  @Override
  public int getSendCapacityBytes(int peerId, Channel channel) {
    return Integer.MAX_VALUE;
  }

  @Override
  public long getQueuedBytes(int peerId, Channel channel) {
    return queuedBytes;
  }

  @Override
  public long getUnacknowledgedMillis(int peerId) {
    return 0;
  }

  @Override
  public void resetSession(int peerId) {}

  @Override
  public void setInterest(int peerId, Interest interest, boolean isMonitored) {}

  @Override
  public boolean isHeard(int peerId) {
    return !isSuspected(peerId);
  }

  @Override
  public boolean isSuspected(int peerId) {
    return clock.getMonotonicMillis() - getLastHeardMillis(peerId) > TIMEOUT_MILLIS;
  }

  @Override
  public boolean isOverdue(int peerId) {
    return silentSinceMillisByPeer.containsKey(peerId);
  }

  @Override
  public PathQuality getPathQuality(int peerId) {
    return qualitiesByPeer.getOrDefault(peerId, PathQuality.GOOD);
  }

  @Override
  public long getSessionDatagramCount(int peerId) {
    return 0;
  }

  @Override
  public long getLastHeardMillis(int peerId) {
    return silentSinceMillisByPeer.getOrDefault(peerId, clock.getMonotonicMillis());
  }

  @Override
  public long getRoundTripMillis(int peerId) {
    return 20;
  }

  @Override
  public PathMeasurement getPathMeasurement(int peerId) {
    return new PathMeasurement(getRoundTripMillis(peerId), 0);
  }

  @Override
  public OptionalLong getPeerWallOffsetMillis(int peerId) {
    return OptionalLong.of(wallOffsetMillis);
  }

  @Override
  public ClockReading getPeerClockReading(int peerId) {
    return clockReadingsByPeer.get(peerId);
  }

  @Override
  public int getMeasuredKbps() {
    return 10_000;
  }
}
