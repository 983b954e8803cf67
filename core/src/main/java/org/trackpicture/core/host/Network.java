package org.trackpicture.core.host;

/** Authenticated, unreliable datagrams between posts. */
public interface Network {
  /** Bytes that Ethernet, IPv4, UDP and encryption add to each datagram. */
  int OVERHEAD_BYTES = 14 + 20 + 8 + 22;

  /**
   * Largest payload that fits an IPv6 packet of 1,280 bytes. A path can discard larger packets
   * without an ICMP message; journal/path-mtu.md has the cost of not probing for them.
   */
  int MAX_DATAGRAM_BYTES = 1280 - 40 - 8 - 22;

  /** Sends without blocking. The datagram can be lost, delayed, duplicated or reordered. */
  void sendDatagram(int peerId, byte[] datagram);

  /** Sends on the given path. The method without one uses {@link BearerPair#PRIMARY}. */
  default void sendDatagram(int peerId, BearerPair pair, byte[] datagram) {
    if (pair.equals(BearerPair.PRIMARY)) {
      sendDatagram(peerId, datagram);
    }
  }

  /** Sends a datagram to which no answer is due, so that silence says nothing about the peer. */
  default void sendOneWayDatagram(int peerId, byte[] datagram) {
    sendDatagram(peerId, datagram);
  }

  /** Fetches the roster of a member of another history, and passes it to {@code learnRoster}. */
  default void requestRoster(int peerId) {}

  /** Sends to the gateway of a federate in the roster that has {@code publicKey}. */
  default void sendFederateDatagram(String publicKey, byte[] datagram) {}
}
