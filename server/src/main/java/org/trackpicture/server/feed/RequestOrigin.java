package org.trackpicture.server.feed;

import java.net.InetSocketAddress;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Request;

/** Attributes the requests of a channel to their senders. Runs on the feeds' event loop. */
interface RequestOrigin {
  /** Runs before each frame or datagram is decoded. */
  default void onMessage(InetSocketAddress sender, long receivedAtMillis) {}

  /** Returns the {@code source} under which {@code sender} describes a track. */
  String resolveSource(InetSocketAddress sender, String trackId, Description description);

  /** Runs before {@code request} is submitted. */
  default void onRequest(Request request) {}

  /** Runs when {@code request} was not applied in full, and will not be retried. */
  default void onRefusal(Request request) {}

  default void onDisconnect(InetSocketAddress sender) {}
}
