package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.server.feed.AsterixDecoder;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.feed.RadarSite;
import org.trackpicture.server.report.MalformedInputException;

/** Reads ASTERIX from a packet capture, from consecutive data blocks, or from "final" frames. */
final class AsterixFileReader {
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

  static boolean hasSignature(BufferedInputStream input) throws IOException {
    return isCapture(input) || AsterixLayout.detectLayout(input) != null;
  }

  void readInput(BufferedInputStream input) throws IOException {
    if (isCapture(input)) {
      new PacketCapture(input, this::decodePacket).readPackets();
    } else {
      decoder.disableTimeouts();
      readUnits(
          input,
          Objects.requireNonNullElse(AsterixLayout.detectLayout(input), AsterixLayout.BLOCKS));
    }
    decoder.finishInput(sink);
  }

  private static boolean isCapture(BufferedInputStream input) throws IOException {
    input.mark(Integer.BYTES);
    byte[] start = input.readNBytes(Integer.BYTES);
    input.reset();
    return PacketCapture.hasSignature(start);
  }

  /**
   * A capture also has other protocols' datagrams. Those start neither a known nor a whole block.
   */
  private void decodePacket(int linkType, ByteBuf packet, long timeMillis)
      throws MalformedInputException {
    FeedSink packetSink = new PositionedSink(sink, "packet " + ++packetNumber);
    ByteBuf payload = datagrams.findPayload(linkType, packet, packetSink);
    if (payload == null
        || payload.readableBytes() < AsterixLayout.BLOCK_HEADER_BYTES
        || !((AsterixLayout.isKnownCategory(payload.getUnsignedByte(0)) && !isSnmp(payload))
            || !AsterixLayout.splitBlocks(payload).isEmpty())) {
      sink.onEvent("ignored");
    } else {
      decoder.decodeFrame(payload, "", timeMillis, packetSink);
    }
  }

  /** SNMP starts with the byte 48 too, which a length of one to three bytes follows. */
  private static boolean isSnmp(ByteBuf payload) {
    int length = payload.readableBytes();
    return payload.getByte(0) == 48
        && switch (payload.getUnsignedByte(1)) {
          case 0x81 -> payload.getUnsignedByte(2) == length - 3;
          case 0x82 -> length >= 4 && payload.getUnsignedShort(2) == length - 4;
          default -> payload.getUnsignedByte(1) == length - 2;
        };
  }

  private void readUnits(InputStream input, AsterixLayout layout) throws IOException {
    long fileOffset = 0;
    long firstReferenceMillis = System.currentTimeMillis() - FIRST_REFERENCE_AGE_MILLIS;
    for (AsterixLayout.Unit unit = layout.readUnit(input);
        unit != null;
        unit = layout.readUnit(input)) {
      ByteBuf content = unit.content();
      if (content == null) {
        sink.onInvalid(
            "byte %d: the file is cut short, or its block's length of %d bytes is wrong"
                .formatted(fileOffset, unit.length()));
        return;
      }
      decoder.decodeFrame(
          content,
          "",
          decoder.getLastTimeMillis() != 0 ? decoder.getLastTimeMillis() : firstReferenceMillis,
          new PositionedSink(sink, "byte " + fileOffset));
      fileOffset += unit.length();
    }
  }
}
