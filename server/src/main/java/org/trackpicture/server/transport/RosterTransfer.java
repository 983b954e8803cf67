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
      SecureChannel channel, ControlMessage.RosterRequest request, Roster roster, long nowMillis) {
    ByteWriter writer = new ByteWriter();
    roster.writeTo(writer);
    byte[] bytes = writer.toByteArray();
    int offset = Math.max(0, Math.min(request.offset(), bytes.length));
    int endOffset = Math.min(offset + PART_BYTES, bytes.length);
    channel.sendControl(
        new ControlMessage.RosterPart(
            roster.version(),
            offset,
            endOffset == bytes.length,
            Arrays.copyOfRange(bytes, offset, endOffset)),
        nowMillis);
  }

  void sendRequestIfDue(long nowMillis) {
    if (nowMillis >= nextRequestMillis) {
      sendRequest(nowMillis);
    }
  }

  /** Returns the roster if {@code part} completes it. A part of another version restarts it. */
  @Nullable Roster receivePart(ControlMessage.RosterPart part, long nowMillis) {
    int version = part.rosterVersion();
    if (version != rosterVersion || receivedBytes.getLength() > MAX_ROSTER_BYTES) {
      rosterVersion = version;
      receivedBytes.clear();
    }
    if (part.offset() != receivedBytes.getLength()) {
      return null;
    }
    receivedBytes.writeRemainingBytes(part.bytes());
    if (!part.isLast()) {
      sendRequest(nowMillis);
      return null;
    }
    ByteReader reader = new ByteReader(receivedBytes.toByteArray());
    receivedBytes.clear();
    return Roster.readFrom(reader);
  }

  private void sendRequest(long nowMillis) {
    nextRequestMillis = nowMillis + RETRY_INTERVAL_MILLIS;
    channel.sendControl(new ControlMessage.RosterRequest(receivedBytes.getLength()), nowMillis);
  }
}
