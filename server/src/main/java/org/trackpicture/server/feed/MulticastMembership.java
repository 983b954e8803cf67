package org.trackpicture.server.feed;

import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Joins a UDP feed's multicast group. */
final class MulticastMembership {
  private MulticastMembership() {}

  /** A null {@code interfaceName} selects every multicast interface of the group's IP version. */
  static void joinGroup(
      DatagramChannel channel, InetSocketAddress group, @Nullable String interfaceName)
      throws IOException {
    Class<? extends InetAddress> addressClass = group.getAddress().getClass();
    boolean hasJoined = false;
    for (NetworkInterface candidate : Collections.list(NetworkInterface.getNetworkInterfaces())) {
      boolean isSelected =
          interfaceName == null
              ? candidate.supportsMulticast()
              : candidate.getName().equals(interfaceName);
      if (isSelected && candidate.inetAddresses().anyMatch(addressClass::isInstance)) {
        ChannelFuture joining = channel.joinGroup(group, candidate).awaitUninterruptibly();
        if (!joining.isSuccess()) {
          throw new IOException(
              "interface " + candidate.getName() + ": " + joining.cause().getMessage(),
              joining.cause());
        }
        hasJoined = true;
      }
    }
    if (!hasJoined) {
      throw new IOException(
          (interfaceName == null ? "no multicast interface" : "no interface " + interfaceName)
              + " has an address of the group's IP version");
    }
  }
}
