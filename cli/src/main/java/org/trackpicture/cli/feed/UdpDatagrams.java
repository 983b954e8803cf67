package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.report.MalformedInputException;

/** Extracts the payloads of UDP datagrams from captured packets, and joins IPv4 fragments. */
final class UdpDatagrams {
  private static final int UDP_PROTOCOL = 17;
  private static final int IPV6_FRAGMENT_HEADER = 44;
  private static final int UDP_HEADER_BYTES = 8;
  private static final int IPV6_HEADER_BYTES = 40;
  private static final int MORE_FRAGMENTS = 0x2000;
  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final int MAX_PARTIAL_COUNT = 64;
  private static final Set<Integer> VLAN_TYPES = Set.of(0x8100, 0x88A8);
  private static final Set<Integer> IP_TYPES = Set.of(0x0800, 0x86DD);

  private record DatagramKey(long addresses, int identification) {}

  private final Map<DatagramKey, ByteBuf> partials = new LruMap<>(MAX_PARTIAL_COUNT);

  /** Returns null for another protocol, and for a fragment that does not complete a datagram. */
  @Nullable ByteBuf findPayload(int linkType, ByteBuf packet, FeedSink sink)
      throws MalformedInputException {
    try {
      int offset = findNetworkHeader(linkType, packet);
      ByteBuf datagram =
          offset < 0
              ? null
              : findDatagram(packet.slice(offset, packet.readableBytes() - offset), sink);
      return datagram == null
          ? null
          : datagram.slice(UDP_HEADER_BYTES, datagram.getUnsignedShort(4) - UDP_HEADER_BYTES);
    } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
      sink.onInvalid("the packet is cut short; capture whole packets");
      return null;
    }
  }

  /** Returns -1 if the packet is not IP. */
  private static int findNetworkHeader(int linkType, ByteBuf packet)
      throws MalformedInputException {
    return switch (linkType) {
      // BSD loopback, Ethernet, raw IP, and the two versions of Linux's "any" interface.
      case 0, 108 -> 4;
      case 1 -> skipEtherType(packet, 12);
      case 12, 101, 228, 229 -> 0;
      case 113 -> skipEtherType(packet, 14);
      case 276 -> IP_TYPES.contains(packet.getUnsignedShort(0)) ? 20 : -1;
      default ->
          throw new MalformedInputException(
              "the capture's link type " + linkType + " is neither Ethernet nor IP");
    };
  }

  private static int skipEtherType(ByteBuf packet, int firstOffset) {
    int offset = firstOffset;
    while (VLAN_TYPES.contains(packet.getUnsignedShort(offset))) {
      offset += 4;
    }
    return IP_TYPES.contains(packet.getUnsignedShort(offset)) ? offset + 2 : -1;
  }

  private @Nullable ByteBuf findDatagram(ByteBuf packet, FeedSink sink) {
    boolean isVersion6 = packet.getUnsignedByte(0) >> 4 == 6;
    if (isVersion6 && packet.getUnsignedByte(6) == IPV6_FRAGMENT_HEADER) {
      sink.onEvent("incomplete");
    }
    if (packet.getUnsignedByte(isVersion6 ? 6 : 9) != UDP_PROTOCOL) {
      return null;
    }
    if (isVersion6) {
      return packet.slice(IPV6_HEADER_BYTES, packet.getUnsignedShort(4));
    }
    int headerLength = (packet.getByte(0) & 0xF) * 4;
    ByteBuf content = packet.slice(headerLength, packet.getUnsignedShort(2) - headerLength);
    int fragmentOffset = (packet.getUnsignedShort(6) & (MORE_FRAGMENTS - 1)) * 8;
    boolean isLast = (packet.getUnsignedShort(6) & MORE_FRAGMENTS) == 0;
    if (fragmentOffset == 0 && isLast) {
      return content;
    }
    DatagramKey key = new DatagramKey(packet.getLong(12), packet.getUnsignedShort(4));
    ByteBuf joined =
        fragmentOffset == 0 ? Unpooled.buffer(0, MAX_DATAGRAM_BYTES) : partials.remove(key);
    if (joined == null || joined.readableBytes() != fragmentOffset) {
      sink.onEvent("incomplete");
      return null;
    }
    joined.writeBytes(content);
    if (!isLast) {
      partials.put(key, joined);
    }
    return isLast ? joined : null;
  }
}
