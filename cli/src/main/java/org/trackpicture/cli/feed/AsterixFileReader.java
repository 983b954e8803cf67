package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.trackpicture.server.feed.AsterixDecoder;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.feed.RadarSite;
import org.trackpicture.server.report.MalformedInputException;

/** Reads ASTERIX from a packet capture, from consecutive data blocks, or from "final" frames. */
final class AsterixFileReader {
  /** Enough to tell the three forms from each other and from text. */
  static final int SIGNATURE_BYTES = 11;

  private static final int BLOCK_HEADER_BYTES = 3;

  /**
   * The recorders of EUROCONTROL's tools put a length and a time before the blocks, and a mark
   * after.
   */
  private static final int FRAME_HEADER_BYTES = 8;

  private static final int FRAME_TRAILER_BYTES = 4;

  /** The first byte of a usual block's length is no character of a text. */
  private static final int MAX_USUAL_BLOCK_BYTES = 0x8FF;

  /** The service categories that accompany those that are read. */
  private static final Set<Integer> SERVICE_CATEGORIES = Set.of(23, 25, 63, 65, 247);

  /** Dates a file's first record, which has no date, in the past day. */
  private static final long FIRST_REFERENCE_AGE_MILLIS =
      Duration.ofHours(12).minusMinutes(1).toMillis();

  private final AsterixDecoder decoder;
  private final FeedSink sink;
  private final UdpDatagrams datagrams = new UdpDatagrams();
  private long packetNumber;

  AsterixFileReader(Map<String, RadarSite> radarSites, FeedSink sink) {
    decoder = new AsterixDecoder(radarSites);
    this.sink = sink;
  }

  static boolean hasSignature(byte[] start) {
    return PacketCapture.hasSignature(start) || startsBlock(start, 0) || startsFrame(start);
  }

  void readInput(BufferedInputStream input) throws IOException {
    input.mark(SIGNATURE_BYTES);
    byte[] start = input.readNBytes(SIGNATURE_BYTES);
    input.reset();
    if (PacketCapture.hasSignature(start)) {
      new PacketCapture(input, this::decodePacket).readPackets();
    } else if (!startsBlock(start, 0) && startsFrame(start)) {
      readUnits(input, 0, FRAME_HEADER_BYTES, FRAME_TRAILER_BYTES);
    } else {
      readUnits(input, 1, 0, 0);
    }
    decoder.finishInput(sink);
  }

  private static boolean startsFrame(byte[] start) {
    return startsBlock(start, FRAME_HEADER_BYTES)
        && ByteBuffer.wrap(start).getChar(0)
            >= FRAME_HEADER_BYTES
                + ByteBuffer.wrap(start).getChar(FRAME_HEADER_BYTES + 1)
                + FRAME_TRAILER_BYTES;
  }

  private static boolean startsBlock(byte[] start, int offset) {
    return start.length >= offset + BLOCK_HEADER_BYTES
        && isKnownCategory(Byte.toUnsignedInt(start[offset]))
        && ByteBuffer.wrap(start).getChar(offset + 1) > BLOCK_HEADER_BYTES
        && ByteBuffer.wrap(start).getChar(offset + 1) <= MAX_USUAL_BLOCK_BYTES;
  }

  private static boolean isKnownCategory(int number) {
    return AsterixDecoder.readsCategory(number) || SERVICE_CATEGORIES.contains(number);
  }

  /**
   * A capture also has other protocols' datagrams. Those start neither a known nor a whole block.
   */
  private void decodePacket(int linkType, ByteBuf packet, long timeMillis)
      throws MalformedInputException {
    FeedSink packetSink = new PositionedSink(sink, "packet " + ++packetNumber);
    ByteBuf payload = datagrams.findPayload(linkType, packet, packetSink);
    if (payload == null
        || payload.readableBytes() < BLOCK_HEADER_BYTES
        || !(isKnownCategory(payload.getUnsignedByte(0)) || hasWholeBlocks(payload))) {
      sink.onEvent("ignored");
    } else {
      decoder.decodeFrame(payload, "", timeMillis, packetSink);
    }
  }

  private static boolean hasWholeBlocks(ByteBuf payload) {
    int offset = 0;
    while (offset + BLOCK_HEADER_BYTES <= payload.readableBytes()
        && payload.getUnsignedShort(offset + 1) > 0) {
      offset += payload.getUnsignedShort(offset + 1);
    }
    return offset == payload.readableBytes();
  }

  /** Reads blocks or frames, each of which states its whole length at {@code lengthOffset}. */
  private void readUnits(InputStream input, int lengthOffset, int headerLength, int trailerLength)
      throws IOException {
    long fileOffset = 0;
    long firstReferenceMillis = System.currentTimeMillis() - FIRST_REFERENCE_AGE_MILLIS;
    for (byte[] start = input.readNBytes(BLOCK_HEADER_BYTES);
        start.length > 0;
        start = input.readNBytes(BLOCK_HEADER_BYTES)) {
      int length =
          start.length < BLOCK_HEADER_BYTES ? 0 : ByteBuffer.wrap(start).getChar(lengthOffset);
      byte[] unit = Arrays.copyOf(start, length);
      if (length < headerLength + BLOCK_HEADER_BYTES + trailerLength
          || input.readNBytes(unit, BLOCK_HEADER_BYTES, length - BLOCK_HEADER_BYTES)
              < length - BLOCK_HEADER_BYTES) {
        sink.onInvalid(
            "byte %d: the file is cut short, or its block's length of %d bytes is wrong"
                .formatted(fileOffset, length));
        return;
      }
      decoder.decodeFrame(
          Unpooled.wrappedBuffer(unit, headerLength, length - headerLength - trailerLength),
          "",
          decoder.getLastTimeMillis() != 0 ? decoder.getLastTimeMillis() : firstReferenceMillis,
          new PositionedSink(sink, "byte " + fileOffset));
      fileOffset += length;
    }
  }
}
