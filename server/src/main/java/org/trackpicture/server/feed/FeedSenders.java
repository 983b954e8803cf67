package org.trackpicture.server.feed;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.collection.LruMap;

/**
 * Names the unauthenticated senders of one feed {@code FEED@HOST}. The name has no port, which a
 * reconnection changes. Further sources of that host get a suffix from {@code #2} on, for each
 * track that they share.
 */
final class FeedSenders implements RequestOrigin {
  /** What counts as one source. The lower-case names are public. */
  enum Scope {
    /**
     * Each socket, except that it continues a closed one whose statements it does not contradict.
     */
    CONNECTION,
    HOST
  }

  private static final int MAX_SOCKET_COUNT = 4_096;
  private static final int MAX_TRACK_COUNT = 100_000;

  /** A further sensor takes over the name that was unused for the longest time. */
  private static final int MAX_SOURCES_PER_HOST_TRACK = 4;

  /** UDP has no close, so a socket counts as closed after this silence. */
  private static final long UDP_IDLE_TIMEOUT_MILLIS = 60_000;

  private record HostTrack(InetAddress host, String trackId) {}

  private static final class SenderSocket {
    long closedAtMillis = Long.MIN_VALUE;
  }

  /** A name, with the socket that last used it and what it has stated. */
  private record Source(String name, SenderSocket socket, Description description) {}

  private final String feedName;
  private final String postName;
  private final boolean isUdp;
  private final Scope scope;
  private final Map<InetSocketAddress, SenderSocket> sockets = new LruMap<>(MAX_SOCKET_COUNT);

  /** The most recently used source of each list is its first. */
  private final Map<HostTrack, List<Source>> sourcesByHostTrack = new LruMap<>(MAX_TRACK_COUNT);

  private long nowMillis;

  /** {@code postName} stands for the loopback address, which is another machine at each post. */
  FeedSenders(String feedName, String postName, boolean isUdp, Scope scope) {
    this.feedName = feedName;
    this.postName = postName;
    this.isUdp = isUdp;
    this.scope = scope;
  }

  @Override
  public void onMessage(InetSocketAddress sender, long receivedAtMillis) {
    nowMillis = receivedAtMillis;
    // Some senders open a socket for each datagram, so only a second one shows that it is open.
    boolean isOpen = !isUdp || sockets.containsKey(sender);
    SenderSocket socket = getSocket(sender);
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
    int index = findSource(sources, socket, description);
    Source previous =
        index >= 0
            ? sources.remove(index)
            : new Source(formatName(sender.getAddress(), sources.size()), socket, Description.NONE);
    Description stated =
        isAlert(description) ? previous.description : description.inheritFrom(previous.description);
    sources.add(0, new Source(previous.name, socket, stated));
    return previous.name;
  }

  @Override
  public void onDisconnect(InetSocketAddress sender) {
    SenderSocket socket = sockets.remove(sender);
    if (socket != null) {
      socket.closedAtMillis = Long.MIN_VALUE;
    }
  }

  /** Returns the index of the source that {@code socket} has or continues, or -1 for a new one. */
  private int findSource(List<Source> sources, SenderSocket socket, Description description) {
    int continuedIndex = -1;
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      if (source.socket == socket || scope == Scope.HOST) {
        return index;
      }
      if (continuedIndex < 0
          && source.socket.closedAtMillis <= nowMillis
          && !contradicts(description, source.description)) {
        continuedIndex = index;
      }
    }
    return continuedIndex < 0 && sources.size() == MAX_SOURCES_PER_HOST_TRACK
        ? sources.size() - 1
        : continuedIndex;
  }

  /** Returns whether {@code next} would replace a value. Another program may have stated that. */
  private static boolean contradicts(Description next, Description earlier) {
    return !isAlert(next)
        && (differs(next.affiliation(), earlier.affiliation())
            || differs(next.domain(), earlier.domain())
            || differs(next.label(), earlier.label())
            || differs(next.cotType(), earlier.cotType()));
  }

  private static boolean differs(@Nullable Object next, @Nullable Object earlier) {
    return next != null && earlier != null && !next.equals(earlier);
  }

  private static boolean isAlert(Description description) {
    String cotType = description.cotType();
    return cotType != null && AlertKind.fromCotType(cotType) != null;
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
