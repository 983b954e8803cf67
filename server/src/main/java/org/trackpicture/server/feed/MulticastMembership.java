package org.trackpicture.server.feed;

import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.metrics.FeedCounters;

/** Keeps a UDP feed in its multicast group while network interfaces come and go. */
@SuppressWarnings("FutureReturnValueIgnored")
final class MulticastMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(MulticastMembership.class);

  /** Binds a new socket to the group's address. */
  interface ChannelOpener {
    DatagramChannel openChannel() throws IOException;
  }

  /** Returns the selected interfaces by their index, which changes if one is created anew. */
  interface InterfaceFinder {
    Map<Integer, NetworkInterface> findInterfaces() throws IOException;
  }

  private final InetSocketAddress group;
  private final InterfaceFinder finder;
  private final ChannelOpener opener;
  private final FeedCounters counters;
  private DatagramChannel channel;
  private Map<Integer, NetworkInterface> joinedInterfaces = Map.of();

  MulticastMembership(
      InetSocketAddress group, InterfaceFinder finder, ChannelOpener opener, FeedCounters counters)
      throws IOException {
    this.group = group;
    this.finder = finder;
    this.opener = opener;
    this.counters = counters;
    channel = opener.openChannel();
  }

  /** A null {@code interfaceName} selects every multicast interface of the group's IP version. */
  static Map<Integer, NetworkInterface> findInterfaces(
      InetSocketAddress group, @Nullable String interfaceName) throws IOException {
    Class<? extends InetAddress> addressClass = group.getAddress().getClass();
    Map<Integer, NetworkInterface> interfacesByIndex = new HashMap<>();
    for (NetworkInterface candidate : Collections.list(NetworkInterface.getNetworkInterfaces())) {
      boolean isSelected =
          interfaceName == null
              ? candidate.supportsMulticast()
              : candidate.getName().equals(interfaceName);
      if (isSelected && candidate.inetAddresses().anyMatch(addressClass::isInstance)) {
        interfacesByIndex.put(candidate.getIndex(), candidate);
      }
    }
    if (interfacesByIndex.isEmpty()) {
      throw new IOException(
          (interfaceName == null ? "no multicast interface" : "no interface " + interfaceName)
              + " has an address of the group's IP version");
    }
    return interfacesByIndex;
  }

  /**
   * Joins the group again if the interfaces have changed. It blocks, so no event loop may call it.
   */
  void refreshMembership() {
    boolean wasConnected = counters.isConnected();
    try {
      Map<Integer, NetworkInterface> interfaces = finder.findInterfaces();
      if (!interfaces.equals(joinedInterfaces)) {
        joinGroup(interfaces);
        joinedInterfaces = interfaces;
      }
    } catch (IOException exception) {
      if (wasConnected) {
        LOGGER.warn(
            "feed {} cannot join {}: {}", counters.getName(), group, exception.getMessage());
      }
      joinedInterfaces = Map.of();
    }
    counters.setConnected(!joinedInterfaces.isEmpty());
  }

  /** Takes a new socket, because the JDK cannot leave a group on an interface that was deleted. */
  private void joinGroup(Map<Integer, NetworkInterface> interfaces) throws IOException {
    DatagramChannel previous = channel;
    channel = opener.openChannel();
    try {
      for (NetworkInterface selected : interfaces.values()) {
        ChannelFuture joining = channel.joinGroup(group, selected).awaitUninterruptibly();
        if (!joining.isSuccess()) {
          throw new IOException(
              "interface " + selected.getName() + ": " + joining.cause().getMessage(),
              joining.cause());
        }
      }
    } finally {
      previous.close();
    }
  }
}
