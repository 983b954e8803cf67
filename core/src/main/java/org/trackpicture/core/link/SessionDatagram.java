package org.trackpicture.core.link;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A datagram of a session. With no section it is a heartbeat.
 *
 * @param ids both session ids, or null if {@code tag} names the session
 * @param number counts the session's datagrams from 1; a retransmission gets a new one
 * @param timestamp the sender's monotonic milliseconds modulo 2^16
 */
record SessionDatagram(
    @Nullable SessionIds ids,
    int tag,
    PeerFlags flags,
    long number,
    short timestamp,
    Sections sections)
    implements Datagram {
  /** The longest header: kind, flags, ids, number and timestamp. */
  static final int MAX_HEADER_BYTES = 2 + 16 + 5 + 2;

  /** The longest header with a tag in place of the ids. */
  static final int MAX_TAGGED_HEADER_BYTES = MAX_HEADER_BYTES - 12;

  /** The first byte has a bit for each section, and then the highest bit of the flags. */
  private static final int SECTION_COUNT = 4;

  record Sections(
      @Nullable Acknowledgement acknowledgement,
      @Nullable PeerStatus status,
      @Nullable Segment segment,
      @Nullable Repair repair) {}

  @Override
  public byte[] encodeDatagram() {
    int presenceBits =
        (sections.acknowledgement != null ? 1 : 0)
            | (sections.status != null ? 2 : 0)
            | (sections.segment != null ? 4 : 0)
            | (sections.repair != null ? 8 : 0)
            | (flags.encodeFlags() >>> Byte.SIZE) << SECTION_COUNT;
    DatagramKind kind = ids == null ? DatagramKind.TAGGED : DatagramKind.IDENTIFIED;
    ByteWriter writer = new ByteWriter();
    writer
        .writeByte(kind.ordinal() | presenceBits << DatagramKind.BIT_COUNT)
        .writeByte(flags.encodeFlags() & 0xFF);
    if (ids == null) {
      FixedWidth.writeValue(writer, tag, Integer.BYTES);
    } else {
      ids.writeTo(writer);
    }
    writer.writeUnsigned(number);
    FixedWidth.writeValue(writer, timestamp, Short.BYTES);
    if (sections.acknowledgement != null) {
      sections.acknowledgement.writeTo(writer);
    }
    if (sections.status != null) {
      sections.status.writeTo(writer);
    }
    if (sections.repair != null) {
      sections.repair.writeTo(writer);
    }
    if (sections.segment != null) {
      sections.segment.writeTo(writer);
    }
    return writer.toByteArray();
  }

  static SessionDatagram readFrom(int firstByte, ByteReader reader) {
    int presenceBits = firstByte >>> DatagramKind.BIT_COUNT;
    PeerFlags flags =
        PeerFlags.decodeFlags((presenceBits >>> SECTION_COUNT) << Byte.SIZE | reader.readByte());
    SessionIds ids =
        DatagramKind.decodeKind(firstByte) == DatagramKind.IDENTIFIED
            ? SessionIds.readFrom(reader)
            : null;
    int tag = ids == null ? (int) FixedWidth.readValue(reader, Integer.BYTES) : 0;
    long number = Segment.readSequence(reader);
    short timestamp = (short) FixedWidth.readValue(reader, Short.BYTES);
    Acknowledgement acknowledgement =
        (presenceBits & 1) != 0 ? Acknowledgement.readFrom(reader) : null;
    PeerStatus status = (presenceBits & 2) != 0 ? PeerStatus.readFrom(reader) : null;
    Repair repair = (presenceBits & 8) != 0 ? Repair.readFrom(reader) : null;
    Segment segment = (presenceBits & 4) != 0 ? Segment.readFrom(reader) : null;
    Sections sections = new Sections(acknowledgement, status, segment, repair);
    return new SessionDatagram(ids, tag, flags, number, timestamp, sections);
  }

  /** Returns the encoded length of a section. */
  static int measureBytes(Consumer<ByteWriter> sectionWriter) {
    ByteWriter writer = new ByteWriter();
    sectionWriter.accept(writer);
    return writer.getLength();
  }
}
