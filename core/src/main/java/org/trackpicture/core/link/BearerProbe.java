package org.trackpicture.core.link;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The heartbeat of one path between two posts that have several. It belongs to no session.
 *
 * @param processId tells the revisions of a restarted sender from earlier ones
 * @param revision counts the changes of {@code failedPaths}
 * @param failedPaths has a bit for each path on which the sender does not hear the receiver
 * @param currentBearer see {@link LocalBearers#getCurrent}
 */
record BearerProbe(
    short processId, long revision, int failedPaths, int currentBearer, boolean requestsReply)
    implements Datagram {
  /** Tells it from a {@link Datagram.PathProbe}, whose kind it shares. */
  static final int MARKER = 1 << DatagramKind.BIT_COUNT;

  private static final int REQUESTS_REPLY = MARKER << 1;
  private static final int BEARER_SHIFT = DatagramKind.BIT_COUNT + 2;

  @Override
  public byte[] encodeDatagram() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(
                DatagramKind.PATH_PROBE.ordinal()
                    | MARKER
                    | (requestsReply ? REQUESTS_REPLY : 0)
                    | currentBearer << BEARER_SHIFT);
    FixedWidth.writeValue(writer, processId, Short.BYTES);
    return writer.writeUnsigned(revision).writeUnsigned(failedPaths).toByteArray();
  }

  static BearerProbe readFrom(int firstByte, ByteReader reader) {
    return new BearerProbe(
        (short) FixedWidth.readValue(reader, Short.BYTES),
        reader.readUnsigned(),
        reader.readUnsignedInt(),
        firstByte >>> BEARER_SHIFT,
        (firstByte & REQUESTS_REPLY) != 0);
  }
}
