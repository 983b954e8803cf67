package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.trackpicture.core.host.Interval;

/**
 * A post that has left the roster. It can still complete a handshake, but its packets are
 * discarded, and it is sent nothing except the notice of its retirement.
 */
final class RetiredPeer {
  private static final long NOTICE_INTERVAL_MILLIS = 5_000;

  private final SecureChannel channel;
  private final Supplier<byte[]> noticeEncoder;
  private final Interval noticeInterval = new Interval();

  RetiredPeer(SecureChannel channel, Supplier<byte[]> noticeEncoder) {
    this.channel = channel;
    this.noticeEncoder = noticeEncoder;
  }

  void receivePacket(byte[] packet, InetSocketAddress source, long nowMillis) {
    PacketType type = PacketType.readType(packet);
    if (type == PacketType.INITIATION || type == PacketType.RESPONSE) {
      channel.receiveHandshake(packet, source, nowMillis);
    } else if (channel.receiveEncrypted(packet, source, nowMillis) != null
        && noticeInterval.isDue(nowMillis, NOTICE_INTERVAL_MILLIS)) {
      channel.sendPacket(PacketType.CONTROL, noticeEncoder.get(), nowMillis);
    }
  }
}
