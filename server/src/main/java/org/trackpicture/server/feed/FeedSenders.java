package org.trackpicture.server.feed;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.collection.LruMap;

/**
 * Names the unauthenticated senders of one feed {@code FEED@HOST}. The name has no port, which a
 * reconnection changes. Further sensors of that host get a suffix from {@code #2} on, for each
 * track that they share.
 */
final class FeedSenders implements RequestOrigin {
  private static final int MAX_SOCKET_COUNT = 4_096;
  private static final int MAX_TRACK_COUNT = 100_000;

  /** Further sensors share the last name. */
  private static final int MAX_SOURCES_PER_HOST_TRACK = 4;

  /** UDP has no close, so a socket counts as closed after this silence. */
  private static final long UDP_IDLE_TIMEOUT_MILLIS = 60_000;

  private record HostTrack(InetAddress host, String trackId) {}

  private static final class SenderSocket {
    long closedAtMillis = Long.MIN_VALUE;
    long firstMessageMillis = Long.MAX_VALUE;
    long lastMessageMillis;
    boolean hasFailed;

    /** Returns whether this was a half-open connection whose sender continued on {@code next}. */
    boolean wasReplacedBy(SenderSocket next) {
      return hasFailed && lastMessageMillis < next.firstMessageMillis;
    }
  }

  /** A name, with the socket that last used it and the affiliation that it last stated. */
  private static final class Source {
    final String name;
    SenderSocket socket;
    @Nullable Affiliation affiliation;

    Source(String name, SenderSocket socket) {
      this.name = name;
      this.socket = socket;
    }
  }

  private final String feedName;
  private final String postName;
  private final boolean isUdp;
  private final Map<InetSocketAddress, SenderSocket> sockets = new LruMap<>(MAX_SOCKET_COUNT);
  private final Map<HostTrack, List<Source>> sourcesByHostTrack = new LruMap<>(MAX_TRACK_COUNT);
  private long nowMillis;

  /** {@code postName} stands for the loopback address, which is another machine at each post. */
  FeedSenders(String feedName, String postName, boolean isUdp) {
    this.feedName = feedName;
    this.postName = postName;
    this.isUdp = isUdp;
  }

  @Override
  public void onMessage(InetSocketAddress sender, long receivedAtMillis) {
    nowMillis = receivedAtMillis;
    // Some senders open a socket for each datagram, so only a second one shows that it is open.
    boolean isOpen = !isUdp || sockets.containsKey(sender);
    SenderSocket socket = getSocket(sender);
    socket.firstMessageMillis = Math.min(socket.firstMessageMillis, nowMillis);
    socket.lastMessageMillis = nowMillis;
    if (isOpen) {
      socket.closedAtMillis = isUdp ? nowMillis + UDP_IDLE_TIMEOUT_MILLIS : Long.MAX_VALUE;
    }
  }

  @Override
  public String resolveSource(InetSocketAddress sender, String trackId, Description description) {
    SenderSocket socket = getSocket(sender);
    List<Source> sources =
        sourcesByHostTrack.computeIfAbsent(
            new HostTrack(sender.getAddress(), trackId), unused -> new ArrayList<>(1));
    Source source = findSource(sources, socket, description.affiliation());
    if (source == null) {
      if (sources.size() < MAX_SOURCES_PER_HOST_TRACK) {
        sources.add(new Source(formatName(sender.getAddress(), sources.size()), socket));
      }
      source = sources.get(sources.size() - 1);
    }
    source.socket = socket;
    if (description.affiliation() != null) {
      source.affiliation = description.affiliation();
    }
    return source.name;
  }

  @Override
  public void onConnectionError(InetSocketAddress sender) {
    getSocket(sender).hasFailed = true;
  }

  @Override
  public void onDisconnect(InetSocketAddress sender) {
    SenderSocket socket = sockets.remove(sender);
    if (socket != null) {
      socket.closedAtMillis = Long.MIN_VALUE;
    }
  }

  /**
   * Returns the source of {@code socket}, or one with a closed socket that it continues. A new
   * socket can also be another sensor, whose {@code unknown} must not erase an identification.
   */
  private @Nullable Source findSource(
      List<Source> sources, SenderSocket socket, @Nullable Affiliation affiliation) {
    Source continued = null;
    for (Source source : sources) {
      if (source.socket == socket || source.socket.wasReplacedBy(socket)) {
        return source;
      }
      boolean isBetter =
          source.affiliation == affiliation
              ? (continued == null || continued.affiliation != affiliation)
              : (continued == null && affiliation != Affiliation.UNKNOWN);
      if (isBetter && source.socket.closedAtMillis <= nowMillis) {
        continued = source;
      }
    }
    return continued;
  }

  private SenderSocket getSocket(InetSocketAddress sender) {
    return sockets.computeIfAbsent(sender, unused -> new SenderSocket());
  }

  private String formatName(InetAddress host, int index) {
    boolean isLocal = host.equals(NetUtil.LOCALHOST4) || host.equals(NetUtil.LOCALHOST6);
    String hostName = isLocal ? postName : NetUtil.toAddressString(host);
    return (feedName + "@" + hostName + (index == 0 ? "" : "#" + (index + 1))).intern();
  }
}
