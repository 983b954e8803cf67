package org.trackpicture.server.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Lets two posts that have both moved find each other: a post asks a peer where that peer last
 * heard the missing one. The answer is only a hint; the missing post must still authenticate.
 */
final class AddressLookup {
  private static final int QUERY_INTERVAL_MILLIS = 1000;
  private static final int MAX_RESPONDER_SILENCE_MILLIS = 2000;
  private static final int MAX_ANSWER_AGE_MILLIS = 60_000;
  private static final int MAX_PORT = 65_535;

  private final Map<Integer, SecureChannel> channelsByPostId;
  private long nextQueryMillis;

  AddressLookup(Map<Integer, SecureChannel> channelsByPostId) {
    this.channelsByPostId = channelsByPostId;
  }

  /** Sends at most one query per interval, however many peers are missing. */
  void runTimers(long nowMillis) {
    if (nowMillis < nextQueryMillis) {
      return;
    }
    nextQueryMillis = nowMillis + QUERY_INTERVAL_MILLIS;
    List<Integer> missingIds =
        channelsByPostId.entrySet().stream()
            .filter(entry -> entry.getValue().address.isSearching(nowMillis))
            .map(Map.Entry::getKey)
            .toList();
    List<SecureChannel> responders =
        channelsByPostId.values().stream()
            .filter(
                channel ->
                    channel.address.getRecentAddress(MAX_RESPONDER_SILENCE_MILLIS, nowMillis)
                            != null
                        && !channel.address.isSearching(nowMillis))
            .toList();
    if (!missingIds.isEmpty() && !responders.isEmpty()) {
      drawElement(responders)
          .sendPacket(
              PacketType.CONTROL,
              new ByteWriter().writeUnsigned(drawElement(missingIds)).toByteArray(),
              nowMillis);
    }
  }

  /** Handles a query, which is a post id, or an answer, which adds that post's address. */
  void receiveMessage(SecureChannel sender, byte[] message, long nowMillis) {
    ByteReader reader = new ByteReader(message);
    int postId = reader.readUnsignedInt();
    SecureChannel subject = channelsByPostId.get(postId);
    if (subject == null) {
      return;
    }
    if (reader.hasRemaining()) {
      subject.address.setReported(readAddress(reader));
      return;
    }
    InetSocketAddress address = subject.address.getRecentAddress(MAX_ANSWER_AGE_MILLIS, nowMillis);
    if (address != null) {
      sender.sendPacket(
          PacketType.CONTROL,
          new ByteWriter()
              .writeUnsigned(postId)
              .writeBytes(address.getAddress().getAddress())
              .writeUnsigned(address.getPort())
              .toByteArray(),
          nowMillis);
    }
  }

  private static InetSocketAddress readAddress(ByteReader reader) {
    byte[] host = reader.readBytes();
    int port = reader.readUnsignedInt();
    if (port > MAX_PORT) {
      throw new MalformedDataException("port " + port + " exceeds " + MAX_PORT);
    }
    try {
      return new InetSocketAddress(InetAddress.getByAddress(host), port);
    } catch (UnknownHostException exception) {
      throw new MalformedDataException(
          "IP address has " + host.length + " bytes, expected 4 or 16");
    }
  }

  private static <T> T drawElement(List<T> elements) {
    return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
  }
}
