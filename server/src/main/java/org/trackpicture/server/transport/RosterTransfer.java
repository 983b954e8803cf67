package org.trackpicture.server.transport;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Fetches the roster of a peer with which the link layer has no session, one part per round trip.
 */
final class RosterTransfer {
  private static final int PART_BYTES = 1024;
  private static final int MAX_ROSTER_BYTES = 4 << 20;

  /** Longer than a round trip between two geostationary links. */
  private static final int RETRY_INTERVAL_MILLIS = 1500;

  private final SecureChannel channel;
  private final ByteWriter receivedBytes = new ByteWriter();
  private int rosterVersion;
  private long nextRequestMillis = Long.MIN_VALUE;

  RosterTransfer(SecureChannel channel) {
    this.channel = channel;
  }

  static void answerRequest(
      SecureChannel channel, ByteReader request, Roster roster, long nowMillis) {
    ByteWriter writer = new ByteWriter();
    roster.writeTo(writer);
    byte[] bytes = writer.toByteArray();
    int offset = Math.min(request.readUnsignedInt(), bytes.length);
    int endOffset = Math.min(offset + PART_BYTES, bytes.length);
    ByteWriter part =
        ControlMessage.ROSTER_PART
            .createWriter()
            .writeUnsigned(roster.version())
            .writeUnsigned(offset)
            .writeBoolean(endOffset == bytes.length)
            .writeRemainingBytes(Arrays.copyOfRange(bytes, offset, endOffset));
    channel.sendPacket(PacketType.CONTROL, part.toByteArray(), nowMillis);
  }

  void sendRequestIfDue(long nowMillis) {
    if (nowMillis >= nextRequestMillis) {
      sendRequest(nowMillis);
    }
  }

  /** Returns the roster if {@code part} completes it. A part of another version restarts it. */
  @Nullable Roster receivePart(ByteReader part, long nowMillis) {
    int version = part.readUnsignedInt();
    if (version != rosterVersion || receivedBytes.getLength() > MAX_ROSTER_BYTES) {
      rosterVersion = version;
      receivedBytes.clear();
    }
    if (part.readUnsignedInt() != receivedBytes.getLength()) {
      return null;
    }
    boolean isLast = part.readBoolean();
    receivedBytes.writeRemainingBytes(part.readRemainingBytes());
    if (!isLast) {
      sendRequest(nowMillis);
      return null;
    }
    ByteReader reader = new ByteReader(receivedBytes.toByteArray());
    receivedBytes.clear();
    return Roster.readFrom(reader);
  }

  private void sendRequest(long nowMillis) {
    nextRequestMillis = nowMillis + RETRY_INTERVAL_MILLIS;
    ByteWriter request =
        ControlMessage.ROSTER_REQUEST.createWriter().writeUnsigned(receivedBytes.getLength());
    channel.sendPacket(PacketType.CONTROL, request.toByteArray(), nowMillis);
  }
}
