package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.server.config.HostPort;

/**
 * A post that has left the roster. It can still complete a handshake, but its packets are
 * discarded, and it is sent nothing except the notice of its retirement, undos and {@link
 * RetiredPeerProbes}.
 */
final class RetiredPeer {
  private static final long NOTICE_INTERVAL_MILLIS = 5_000;

  private final SecureChannel channel;
  private final Supplier<byte[]> noticeEncoder;
  private final UndoExchange undoExchange;
  private final Interval noticeInterval = new Interval();
  private long lastNoticeMillis = Long.MIN_VALUE;

  RetiredPeer(SecureChannel channel, Supplier<byte[]> noticeEncoder, UndoExchange undoExchange) {
    this.undoExchange = undoExchange;
    this.channel = channel;
    this.noticeEncoder = noticeEncoder;
  }

  /** Throws {@link org.trackpicture.core.wire.MalformedDataException}. */
  void receivePacket(byte[] packet, InetSocketAddress source, long nowMillis) {
    PacketType type = PacketType.readType(packet);
    if (type == PacketType.INITIATION || type == PacketType.RESPONSE) {
      channel.receiveHandshake(packet, source, nowMillis);
      return;
    }
    byte[] plaintext = channel.receiveEncrypted(packet, source, nowMillis);
    if (plaintext == null) {
      return;
    }
    ControlMessage message =
        type == PacketType.CONTROL && plaintext.length > 0
            ? ControlMessage.readFrom(new ByteReader(plaintext))
            : null;
    if (message instanceof ControlMessage.Retirement) {
      lastNoticeMillis = nowMillis;
    } else if (message instanceof ControlMessage.Undo undo) {
      undoExchange.receiveUndo(undo.revocation());
    }
    if (noticeInterval.isDue(nowMillis, NOTICE_INTERVAL_MILLIS)) {
      undoExchange.sendUndos(channel, nowMillis);
      channel.sendPacket(PacketType.CONTROL, noticeEncoder.get(), nowMillis);
    }
  }

  /** Returns when the peer last stated that this post is retired, or {@link Long#MIN_VALUE}. */
  long getLastNoticeMillis() {
    return lastNoticeMillis;
  }

  /** Sends empty data, which a peer answers only if it has retired this post. */
  void sendProbe(List<HostPort> addresses, long nowMillis) {
    if (!addresses.isEmpty()) {
      channel.address.setCandidates(addresses, nowMillis);
      channel.sendPacket(PacketType.DATA, new byte[0], nowMillis);
    }
  }
}
