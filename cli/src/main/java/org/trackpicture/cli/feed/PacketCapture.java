package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.trackpicture.server.report.MalformedInputException;

/** Reads the packets of a pcap or pcapng file, with bounded memory. */
final class PacketCapture {
  private static final int MICROSECOND_MAGIC = 0xA1B2C3D4;
  private static final int NANOSECOND_MAGIC = 0xA1B23C4D;
  private static final int SECTION_BLOCK = 0x0A0D0D0A;
  private static final int BYTE_ORDER_MAGIC = 0x1A2B3C4D;
  private static final int INTERFACE_BLOCK = 1;
  private static final int SIMPLE_PACKET_BLOCK = 3;
  private static final int PACKET_BLOCK = 6;
  private static final int TIME_RESOLUTION_OPTION = 9;
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final int MAX_INTERFACE_COUNT = 1_024;

  /** Receives each packet from its link layer header on. */
  interface PacketListener {
    void onPacket(int linkType, ByteBuf packet, long timeMillis) throws MalformedInputException;
  }

  private record Interface(int linkType, double millisPerTick) {}

  private final InputStream input;
  private final PacketListener listener;
  private final List<Interface> interfaces = new ArrayList<>();
  private ByteOrder order = ByteOrder.BIG_ENDIAN;

  PacketCapture(InputStream input, PacketListener listener) {
    this.input = input;
    this.listener = listener;
  }

  static boolean hasSignature(byte[] start) {
    if (start.length < Integer.BYTES) {
      return false;
    }
    int magic = ByteBuffer.wrap(start).getInt();
    return magic == SECTION_BLOCK || isPcapMagic(magic) || isPcapMagic(Integer.reverseBytes(magic));
  }

  void readPackets() throws IOException {
    try {
      int magic = readBytes(4).getInt();
      if (magic == SECTION_BLOCK) {
        readSectionHeader();
        readBlocks();
      } else {
        order = isPcapMagic(magic) ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
        readRecords(
            magic == NANOSECOND_MAGIC || Integer.reverseBytes(magic) == NANOSECOND_MAGIC
                ? 1_000_000
                : 1_000);
      }
    } catch (IndexOutOfBoundsException exception) {
      throw new MalformedInputException(
          "the capture is damaged: a block is shorter than its content");
    }
  }

  private static boolean isPcapMagic(int magic) {
    return magic == MICROSECOND_MAGIC || magic == NANOSECOND_MAGIC;
  }

  private void readRecords(int ticksPerMillisecond) throws IOException {
    int linkType = readBytes(20).getInt(16) & 0xFFFF;
    while (hasRemaining()) {
      ByteBuffer header = readBytes(16);
      long timeMillis =
          Integer.toUnsignedLong(header.getInt(0)) * 1000 + header.getInt(4) / ticksPerMillisecond;
      listener.onPacket(
          linkType,
          Unpooled.wrappedBuffer(readBytes(header.getInt(8)).order(ByteOrder.BIG_ENDIAN)),
          timeMillis);
    }
  }

  private void readBlocks() throws IOException {
    while (hasRemaining()) {
      int type = readBytes(4).getInt();
      if (type == SECTION_BLOCK) {
        readSectionHeader();
        continue;
      }
      ByteBuffer body = readBytes(readBytes(4).getInt() - 8);
      if (type == INTERFACE_BLOCK && interfaces.size() < MAX_INTERFACE_COUNT) {
        interfaces.add(new Interface(body.getChar(0), readMillisPerTick(body)));
      } else if (type == SIMPLE_PACKET_BLOCK) {
        throw new MalformedInputException(
            "the capture has simple packet blocks, which state no time; convert it to pcap");
      } else if (type == PACKET_BLOCK) {
        Interface source = interfaces.get(body.getInt(0));
        long tickCount =
            (long) body.getInt(4) << Integer.SIZE | Integer.toUnsignedLong(body.getInt(8));
        listener.onPacket(
            source.linkType(),
            Unpooled.wrappedBuffer(body.duplicate().order(ByteOrder.BIG_ENDIAN))
                .slice(20, Objects.checkIndex(body.getInt(12), body.limit())),
            Math.round(tickCount * source.millisPerTick()));
      }
    }
  }

  private void readSectionHeader() throws IOException {
    ByteBuffer header = readBytes(8).order(ByteOrder.BIG_ENDIAN);
    order = header.getInt(4) == BYTE_ORDER_MAGIC ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
    readBytes(header.order(order).getInt(0) - 12);
    interfaces.clear();
  }

  /** The resolution is a negative power of 10, or with its first bit set, of 2. */
  private static double readMillisPerTick(ByteBuffer body) {
    for (int offset = 8;
        offset + 8 < body.limit();
        offset += 4 + (body.getChar(offset + 2) + 3) / 4 * 4) {
      if (body.getChar(offset) == TIME_RESOLUTION_OPTION) {
        byte resolution = body.get(offset + 4);
        return 1000 * Math.pow(resolution < 0 ? 2 : 10, -(resolution & 0x7F));
      }
    }
    return 1e-3;
  }

  private boolean hasRemaining() throws IOException {
    input.mark(1);
    boolean hasByte = input.read() >= 0;
    input.reset();
    return hasByte;
  }

  private ByteBuffer readBytes(int byteCount) throws IOException {
    if (byteCount < 0 || byteCount > MAX_RECORD_BYTES) {
      throw new MalformedInputException(
          "the capture is damaged: a record states a length of " + byteCount + " bytes");
    }
    byte[] bytes = input.readNBytes(byteCount);
    if (bytes.length < byteCount) {
      throw new MalformedInputException("the capture is cut short inside its last packet");
    }
    return ByteBuffer.wrap(bytes).order(order);
  }
}
