package org.trackpicture.core.link;

/** Receives the events of {@link Links}. A listener can send from within a callback. */
public interface LinkListener {
  /** Delivers each message of a session once, in the order of its {@code channel}. */
  void onMessage(int peerId, Channel channel, byte[] message);

  /**
   * Reports that the session with {@code peerId} was replaced, because the peer restarted or a
   * queue overflowed. Undelivered messages of both directions are discarded. A side that took part
   * in the old session gets this call before any message of the new one. An outage of any length
   * does not by itself end a session.
   */
  void onSessionReset(int peerId);

  /** See {@link Links#trySendOneWayMessage}. Ignoring such a message equals its loss. */
  default void onOneWayMessage(int peerId, byte[] message) {}

  /** Reports a discarded datagram of a session from a post of another history. */
  default void onForeignDatagram(int peerId) {}

  /** Like {@link #onOneWayMessage}, for a post of another history. */
  default void onForeignMessage(int peerId, byte[] message) {}
}
