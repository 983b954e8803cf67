package org.trackpicture.core.link;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;

/** Reliable, prioritized and paced messages between posts, with failure detection. */
public interface Links {
  /** A peer repeats its clocks every 2 s. An older reading than this is discarded. */
  long MAX_CLOCK_READING_AGE_MILLIS = 5_000;

  /** Why a peer is monitored. Heartbeats flow both ways while either side has an interest. */
  enum Interest {
    /** The peer is this post's owner or standby for a shard: the shortest safe timeout. */
    PAIR,
    /** The peer is a source or a subscriber of the picture. */
    PICTURE,
    /** The peer's reachability counts towards quorum contact. */
    MEMBERSHIP
  }

  /** Queues {@code message}, which can have any length. {@code peerId} is never the local post. */
  void sendMessage(int peerId, Channel channel, byte[] message);

  default void sendMessage(int peerId, ChannelMessage message) {
    sendMessage(peerId, message.getChannel(), message.toByteArray());
  }

  /**
   * Sends a {@code message} of the picture, and those that wait before it, with the priority of
   * {@link Channel#CONTROL}.
   */
  default void sendUrgentMessage(int peerId, ChannelMessage message) {
    sendMessage(peerId, message);
  }

  /**
   * Attaches a short {@code message} of the picture to the next one, and delivers it even while
   * earlier ones are missing. It replaces one that has not left. Later ordered messages follow it.
   */
  void sendUnorderedMessage(int peerId, ChannelMessage message);

  /**
   * Transmits {@code message} now and once. It can be lost, duplicated or reordered. Returns false
   * if it exceeds a datagram or the uplink's spare rate.
   */
  boolean trySendOneWayMessage(int peerId, byte[] message);

  /**
   * Returns how many bytes {@code channel} can take now without building a queue: 0 while the pacer
   * or the window is exhausted or the peer is silent. Senders that can compact wait for capacity.
   */
  int getSendCapacityBytes(int peerId, Channel channel);

  /**
   * Returns how many more bytes of the picture fit the datagrams that the peer's downlink takes at
   * the next poll. A sender that writes no more than this has no data waiting in the link layer.
   */
  int getImmediateCapacityBytes(int peerId);

  /** Returns whether the uplink has idle capacity for a transfer for which no update waits. */
  boolean canSendBackground();

  /** Counts {@code byteCount} queued bytes against {@link #canSendBackground}. */
  void recordBackgroundBytes(int byteCount);

  /** Returns the bytes of {@code channel} that are queued and not yet transmitted once. */
  long getQueuedBytes(int peerId, Channel channel);

  /** Returns the age of the oldest transmitted data that {@code peerId} has not acknowledged. */
  long getUnacknowledgedMillis(int peerId);

  /**
   * Discards everything undelivered in both directions; see {@link LinkListener#onSessionReset}.
   */
  void resetSession(int peerId);

  /**
   * After a failover from a fast to a slow bearer, the peers get new sessions one at a time. This
   * gives {@code peerId} its turn now.
   */
  void resumeSession(int peerId);

  void setInterest(int peerId, Interest interest, boolean isMonitored);

  /**
   * Asks {@code peerId} to send heartbeats, acknowledgements and partial segments of its log
   * channel only at the interval of {@link Interest#MEMBERSHIP}. This post's timeouts follow that
   * interval, and those of the peer do not change.
   */
  void setLazy(int peerId, boolean isLazy);

  /** Offers the other peers the part of the downlink that {@code peerId} has stopped using. */
  void releaseShare(int peerId);

  /** Returns whether {@code peerId} was heard within its adaptive timeout. */
  boolean isHeard(int peerId);

  /**
   * Counts the datagrams of {@code peerId} that belonged to the session of their time, so none of a
   * second process.
   */
  long getSessionDatagramCount(int peerId);

  /**
   * Returns whether {@code peerId} is monitored and either was silent for its adaptive timeout or
   * does not hear this post. A new interest first gets a round trip plus that timeout.
   */
  boolean isSuspected(int peerId);

  /**
   * Returns whether {@code peerId} is monitored and has missed about three heartbeats. That comes
   * earlier than a suspicion and is false more often, so a reaction to it must be reversible.
   */
  boolean isOverdue(int peerId);

  /** Returns whether the newest datagram of {@code peerId} says that it does not hear this post. */
  boolean isUnheardBy(int peerId);

  /** Returns whether {@code peerId} is overdue, or last said that it does not hear this post. */
  default boolean isOverdueEitherWay(int peerId) {
    return isOverdue(peerId) || isUnheardBy(peerId);
  }

  /** Returns whether {@code peerId} has missed heartbeats, or does not hear this post. */
  default boolean isSilent(int peerId) {
    return isOverdue(peerId) || isSuspected(peerId);
  }

  /** Returns {@link PathQuality#GOOD} for a peer that neither side monitors. */
  PathQuality getPathQuality(int peerId);

  /** Returns the monotonic time of the last datagram from {@code peerId}, or 0. */
  long getLastHeardMillis(int peerId);

  /**
   * Marks every datagram to {@code peerId} until the monotonic time {@code endMillis}: a role that
   * this post has confirmed to it may have ended. Unlike a message, the mark cannot be lost while
   * later datagrams arrive.
   */
  void withdrawConfirmation(int peerId, long endMillis);

  /**
   * Returns when the newest datagram of {@code peerId} without the mark of {@link
   * #withdrawConfirmation} arrived, less its time in queues, or 0.
   */
  long getLastConfirmedMillis(int peerId);

  /** Returns when this post sent the newest datagram that {@code peerId} has acknowledged, or 0. */
  long getLastAnsweredMillis(int peerId);

  /** Returns the smoothed round trip, or a conservative estimate before the first sample. */
  long getRoundTripMillis(int peerId);

  /** Returns null before the first round trip. */
  @Nullable PathMeasurement getPathMeasurement(int peerId);

  /**
   * Returns the peer's wall clock minus this post's monotonic clock, if it was measured. It is
   * current only while {@link #getPeerClockReading} returns a reading.
   */
  java.util.OptionalLong getPeerWallOffsetMillis(int peerId);

  /** Returns the peer's cluster time, or null unless it was read recently. */
  @Nullable ClockReading getPeerClockReading(int peerId);

  /** Sets the cluster time that this post tells its peers. */
  void setOwnClockReading(ClockReading reading);

  /** Returns the rate that {@code peerId} last stated, which arrives before any message. */
  int getPeerKbps(int peerId);

  BearerStatus getBearerStatus();

  /**
   * Returns whether this post has just left a failed bearer, so that its new sessions can still
   * lack a quorum.
   */
  default boolean isFailingOver() {
    return false;
  }

  /**
   * Returns whether this post's backup bearer has paths to fast posts, and none has answered since
   * the failure that led to it. Probes show that before any session does.
   */
  default boolean hasLostFastPosts() {
    return false;
  }

  /** Returns the path to {@code peerId}, or null if the two posts share no network. */
  @Nullable BearerPair getBearerPair(int peerId);

  /** Returns the measured rate of this post's current bearer, at most its configured rate. */
  int getMeasuredKbps();
}
