package org.trackpicture.core.link;

import static org.trackpicture.core.wire.MalformedDataException.checkRange;

import java.nio.ByteBuffer;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** One decoded datagram of the link protocol. */
sealed interface Datagram
    permits SessionDatagram,
        PathProbe,
        Datagram.Offer,
        Datagram.CapacityProbe,
        Datagram.OneWay,
        Datagram.Envelope {
  byte[] encodeDatagram();

  /** Throws {@link MalformedDataException} if {@code bytes} is not a datagram. */
  static Datagram decodeDatagram(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int firstByte = reader.readByte();
    DatagramKind kind = DatagramKind.decodeKind(firstByte);
    return switch (kind) {
      case TAGGED, IDENTIFIED -> SessionDatagram.readFrom(firstByte, reader);
      case OFFER -> new Offer(SessionIds.readFrom(reader));
      case CAPACITY_PROBE -> CapacityProbe.readFrom(reader);
      case ONE_WAY ->
          new OneWay((int) FixedWidth.readValue(reader, Integer.BYTES), reader.readBytes());
      case PATH_PROBE -> PathProbe.readFrom(firstByte, reader);
      case FORWARD, FORWARDED -> new Envelope(kind, reader.readUnsignedInt(), reader.readBytes());
    };
  }

  record Offer(SessionIds ids) implements Datagram {
    @Override
    public byte[] encodeDatagram() {
      return ByteWriter.encode(writer -> ids.writeTo(writer.writeEnum(DatagramKind.OFFER)));
    }
  }

  record OneWay(int historyTag, byte[] message) implements Datagram {
    @Override
    public byte[] encodeDatagram() {
      ByteWriter writer = new ByteWriter().writeEnum(DatagramKind.ONE_WAY);
      FixedWidth.writeValue(writer, historyTag, Integer.BYTES);
      return writer.writeBytes(message).toByteArray();
    }
  }

  /** The padding starts with {@code pathKbps}, the configured rate of the tested path, or 0. */
  record CapacityProbe(boolean isReply, int pathKbps) implements Datagram {
    static final int PADDING_BYTES = Network.MAX_DATAGRAM_BYTES - 4;

    @Override
    public byte[] encodeDatagram() {
      return new ByteWriter()
          .writeEnum(DatagramKind.CAPACITY_PROBE)
          .writeBoolean(isReply)
          .writeBytes(ByteBuffer.allocate(PADDING_BYTES).putInt(pathKbps).array())
          .toByteArray();
    }

    static CapacityProbe readFrom(ByteReader reader) {
      boolean isReply = reader.readBoolean();
      byte[] padding = reader.readBytes();
      checkRange("padding length", padding.length, PADDING_BYTES, PADDING_BYTES);
      return new CapacityProbe(isReply, ByteBuffer.wrap(padding).getInt());
    }
  }

  /** A datagram on its way through an intermediate post; {@code postId} is the far end. */
  record Envelope(DatagramKind kind, int postId, byte[] content) implements Datagram {
    static final int MAX_HEADER_BYTES = 5;

    @Override
    public byte[] encodeDatagram() {
      return new ByteWriter()
          .writeEnum(kind)
          .writeUnsigned(postId)
          .writeBytes(content)
          .toByteArray();
    }
  }
}
