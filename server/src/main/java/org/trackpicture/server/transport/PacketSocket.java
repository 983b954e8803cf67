package org.trackpicture.server.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Counters;

/** A non-blocking UDP socket whose errors count as packet loss, and the transport's counters. */
final class PacketSocket implements Closeable {
  private static final int SOCKET_BUFFER_BYTES = 4 * 1024 * 1024;

  /** Longer than any valid packet, so a truncated one fails authentication. */
  private static final int PACKET_BUFFER_BYTES = 2048;

  record Packet(byte[] bytes, InetSocketAddress source) {}

  private final DatagramChannel channel;
  private final InetSocketAddress localAddress;
  // One thread can send while another receives.
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(PACKET_BUFFER_BYTES);
  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(PACKET_BUFFER_BYTES);
  private final Map<DropReason, Counters.Counter> dropCounters = new EnumMap<>(DropReason.class);
  final Counters.Counter handshakes;
  final Counters.Counter addressChanges;

  PacketSocket(InetSocketAddress bindAddress, Counters counters) throws IOException {
    for (DropReason reason : DropReason.values()) {
      dropCounters.put(
          reason,
          counters.getCounter("transport_dropped_" + reason.name().toLowerCase(Locale.ROOT)));
    }
    handshakes = counters.getCounter("transport_handshakes");
    addressChanges = counters.getCounter("transport_address_changes");
    channel = DatagramChannel.open();
    try {
      channel
          .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES)
          .setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      channel.bind(bindAddress).configureBlocking(false);
      localAddress = (InetSocketAddress) channel.getLocalAddress();
    } catch (IOException exception) {
      channel.close();
      throw new IOException(
          "cannot bind UDP address " + bindAddress + ": " + exception.getMessage(), exception);
    }
  }

  InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  void countDrop(DropReason reason) {
    Objects.requireNonNull(dropCounters.get(reason)).add(1);
  }

  void sendPacket(byte[] packet, InetSocketAddress target) {
    try {
      if (channel.send(sendBuffer.clear().put(packet).flip(), target) == 0) {
        countDrop(DropReason.SOCKET_ERROR);
      }
    } catch (IOException | UnsupportedAddressTypeException exception) {
      countDrop(DropReason.SOCKET_ERROR);
    }
  }

  /** Returns the next packet, or null if none is queued. */
  @Nullable Packet receivePackets() {
    try {
      if (channel.receive(receiveBuffer.clear()) instanceof InetSocketAddress source) {
        byte[] bytes = new byte[receiveBuffer.flip().remaining()];
        receiveBuffer.get(bytes);
        return new Packet(bytes, source);
      }
    } catch (IOException exception) {
      countDrop(DropReason.SOCKET_ERROR);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
