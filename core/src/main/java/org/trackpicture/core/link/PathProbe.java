package org.trackpicture.core.link;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Tests one direct path that carries no heartbeats. It belongs to no session.
 *
 * @param processId tells the revisions of a restarted sender from earlier ones
 * @param revision counts the changes of {@code currentBearer}
 * @param currentBearer see {@link LocalBearers#getCurrent}
 */
record PathProbe(short processId, long revision, int currentBearer, boolean isReply)
    implements Datagram {
  private static final int IS_REPLY = 1 << DatagramKind.BIT_COUNT;
  private static final int BEARER_SHIFT = DatagramKind.BIT_COUNT + 1;

  @Override
  public byte[] encodeDatagram() {
    int flags = (isReply ? IS_REPLY : 0) | currentBearer << BEARER_SHIFT;
    ByteWriter writer = new ByteWriter().writeByte(DatagramKind.PATH_PROBE.ordinal() | flags);
    FixedWidth.writeValue(writer, processId, Short.BYTES);
    return writer.writeUnsigned(revision).toByteArray();
  }

  static PathProbe readFrom(int firstByte, ByteReader reader) {
    return new PathProbe(
        (short) FixedWidth.readValue(reader, Short.BYTES),
        reader.readUnsigned(),
        firstByte >>> BEARER_SHIFT,
        (firstByte & IS_REPLY) != 0);
  }
}
