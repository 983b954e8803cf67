package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.server.report.SensorReport;

class TakProtobufTest {
  /** The fields of an event, written from the protocol's definition. */
  private static final String EVENT_FIELDS =
      encodeText(0x0a, "a-f-G")
          + encodeText(0x12, "SECRET")
          + encodeText(0x22, "e-X")
          + encodeText(0x2a, "u")
          + "3080a0f1c2b134"
          + "3880a0f1c2b134"
          + "40e0f4f4c2b134"
          + encodeText(0x4a, "m-g")
          + "510000000000404b40"
          + "590000000000803240"
          + "610000000000005940"
          + "690000000000001440"
          + "71000000007e842e41";

  private static final String DETAIL_FIELDS =
      encodeBytes(0x12, encodeText(0x12, "A & B"))
          + encodeBytes(0x1a, encodeText(0x0a, "Red") + encodeText(0x12, "Medic"))
          + encodeBytes(0x3a, "090000000000001040" + "110000000000805640")
          + encodeText(0x0a, "<remarks>x</remarks>");
  private static final String MESSAGE =
      encodeBytes(0x12, EVENT_FIELDS + encodeBytes(0x7a, DETAIL_FIELDS));
  private static final String STREAM_FRAME = encodeBytes(0xbf, MESSAGE);
  private static final String XML =
      "<event uid='u' type='a-f-G' how='m-g' access='SECRET' opex='e-X' time='2027-01-15T08:00:00Z' start='2027-01-15T08:00:00Z' stale='2027-01-15T08:01:00Z'>"
          + "<point lat='54.5' lon='18.5' hae='100' ce='5' le='999999'/><detail><contact callsign='A &amp; B'/>"
          + "<__group name='Red' role='Medic'/><track speed='4' course='90'/><remarks>x</remarks></detail></event>";

  private final RecordingSink sink = new RecordingSink(FeedProtocol.COT);
  private final CotDecoder decoder = new CotDecoder("cluster");

  @Test
  void messagesEqualTheirXmlHoweverTheStreamIsSplit() {
    byte[] stream =
        parseHex(
            formatHex(XML + "\n") + STREAM_FRAME + STREAM_FRAME + ("bf01bf" + MESSAGE).repeat(2));
    for (int chunkLength = 1; chunkLength < 9; chunkLength++) {
      sink.reports.clear();
      decodeStream(stream, chunkLength);

      assertThat(sink.reports).hasSize(5).containsOnly(sink.reports.get(0));
      assertThat(sink.others).containsOnly("received");
    }
  }

  @Test
  void declarationAndBareAmpersandInTheDetailCostNoPosition() {
    String detail = encodeText(0x0a, "<?xml version='1.0'?><contact callsign='A & B'/>");
    decodeStream(
        parseHex(encodeBytes(0xbf, encodeBytes(0x12, EVENT_FIELDS + encodeBytes(0x7a, detail)))),
        1_000);

    assertThat(sink.reports).extracting(SensorReport::label).containsExactly("A & B");
  }

  @Test
  void outgoingEventHasTypedDetails() {
    assertThat(HexFormat.of().formatHex(TakProtobuf.convertToFrame(XML))).isEqualTo(STREAM_FRAME);
  }

  @Test
  void unusableMessageCostsNoOther() {
    String addressed =
        encodeBytes(
            0x12,
            EVENT_FIELDS + encodeBytes(0x7a, encodeText(0x0a, "<marti><dest uid='x'/></marti>")));
    String badCallsign =
        encodeBytes(0x12, EVENT_FIELDS + encodeBytes(0x7a, encodeBytes(0x12, "1203410042")));
    decodeStream(
        parseHex(
            encodeBytes(0xbf, "bf".repeat(70_000))
                + "bf02127f"
                + "bf020a00"
                + encodeBytes(0xbf, addressed)
                + encodeBytes(0xbf, badCallsign)),
        1_000);

    assertThat(sink.others)
        .filteredOn(other -> !other.equals("received"))
        .extracting(other -> other.split(" ", 2)[0])
        .containsExactly("invalid", "invalid", "ignored", "addressed", "value_omitted");
    assertThat(sink.reports).hasSize(1);
  }

  @Test
  void mutatedMessageNeverThrows() {
    SplittableRandom random = new SplittableRandom(20_270_109);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] frame = parseHex(STREAM_FRAME);
      frame[1 + random.nextInt(frame.length - 1)] = (byte) random.nextInt();
      decoder.decodeFrame(Unpooled.wrappedBuffer(frame), "", RecordingSink.NOW_MILLIS, sink);
    }

    assertThat(sink.reports).isNotEmpty();
    assertThat(sink.others).anyMatch(other -> other.startsWith("invalid"));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void streamSwitchesOnlyAfterARequestForVersionOne(String version, boolean isAccepted) {
    EmbeddedChannel channel =
        new EmbeddedChannel(new TakNegotiator(() -> 0, TakNegotiator.createFrameCache()));
    assertThat(readOutput(channel)).contains(formatHex("<TakProtocolSupport version=\"1\"/>"));
    channel.writeOutbound(Unpooled.wrappedBuffer(parseHex(formatHex(XML))));
    assertThat(readOutput(channel)).isEqualTo(formatHex(XML));

    String request =
        CotDecoderTest.createEvent(
            "protouid",
            "t-x-takp-q",
            "<TakControl><TakRequest version='" + version + "'/></TakControl>");
    assertThat(channel.writeInbound(Unpooled.wrappedBuffer(parseHex(formatHex(request)))))
        .isFalse();
    assertThat(readOutput(channel))
        .contains(formatHex("<TakResponse status=\"" + isAccepted + "\"/>"));

    channel.writeOutbound(Unpooled.wrappedBuffer(parseHex(formatHex(XML + XML))));
    assertThat(readOutput(channel))
        .isEqualTo((isAccepted ? STREAM_FRAME : formatHex(XML)).repeat(2));
  }

  private void decodeStream(byte[] stream, int chunkLength) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new CotFramer(),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                decoder.decodeFrame(frame, "", RecordingSink.NOW_MILLIS, sink);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                sink.onInvalid(cause.toString());
              }
            });
    for (int index = 0; index < stream.length; index += chunkLength) {
      channel.writeInbound(
          Unpooled.copiedBuffer(stream, index, Math.min(chunkLength, stream.length - index)));
    }
    channel.finish();
  }

  private static String readOutput(EmbeddedChannel channel) {
    return ByteBufUtil.hexDump(channel.<ByteBuf>readOutbound());
  }

  private static String encodeText(int tag, String text) {
    return encodeBytes(tag, formatHex(text));
  }

  private static String encodeBytes(int tag, String hex) {
    StringBuilder encoded = new StringBuilder("%02x".formatted(tag));
    int length = hex.length() / 2;
    for (; length > 0x7F; length >>= 7) {
      encoded.append("%02x".formatted((length & 0x7F) | 0x80));
    }
    return encoded + "%02x".formatted(length) + hex;
  }

  private static String formatHex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex);
  }
}
