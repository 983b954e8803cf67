package org.trackpicture.server.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.report.SensorReport;

class FramerTest {
  private static final String EVENT = "<event></event>";
  private static final String CUT_EVENT = "<event><![CDATA[";

  private final List<String> results = new ArrayList<>();

  @Test
  void linesDoNotDependOnHowTheStreamIsSplit() {
    String stream = "a=1\n\n1234567890123456789\nb\r\nx";
    for (int chunkLength = 1; chunkLength <= stream.length(); chunkLength++) {
      assertThat(splitStream(new LineFramer(8), stream, chunkLength))
          .as("chunkLength %d", chunkLength)
          .containsExactly("a=1\n", "\n", "too long", "b\r\n", "x\n");
    }
  }

  @Test
  void eventsDoNotDependOnHowTheStreamIsSplit() {
    String longEvent = "<event>" + "x".repeat(FeedProtocol.MAX_COT_EVENT_BYTES + 20) + "</event>";
    for (int chunkLength : new int[] {1, 2, 3, 5, 7, 8, 9, 1_000, 100_000}) {
      assertThat(
              splitStream(
                  new CotFramer(),
                  ">" + EVENT + "</event>" + longEvent + EVENT + "<event>x",
                  chunkLength))
          .as("chunkLength %d", chunkLength)
          .containsExactlyInAnyOrder(">" + EVENT, "</event>", "too long", EVENT, "<event>x");
    }
  }

  @Test
  void remainderIsNoEventIfItIsPaddingOrTooLong() {
    assertThat(splitStream(new CotFramer(), EVENT + "</all>", 5)).containsExactly(EVENT);
    assertThat(splitStream(new CotFramer(), "<event>".repeat(10_000), 5))
        .containsExactly("too long");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<![CDATA[%s]]>",
        "<![CDATA[%s<![CDATA[]]]>",
        "<!--%s-->",
        "<!-->%s-->",
        "<?note %s?>"
      })
  void quotedEventIsText(String section) {
    String event =
        CotDecoderTest.createEvent(
            "real",
            "a-f-G",
            section.replace(
                "%s",
                CotDecoderTest.createEvent("quoted", "a-h-G", "").replaceFirst("<\\?.*\\?>", "")));
    for (int chunkLength = 1; chunkLength < 12; chunkLength++) {
      assertThat(splitStream(new CotFramer(), event + EVENT, chunkLength))
          .containsExactly(event, EVENT);
    }

    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(0, event);
    assertThat(sink.others).isEmpty();
    assertThat(sink.reports).extracting(SensorReport::trackId).containsExactly("real");
  }

  @Test
  void eventThatIsCutOffInItsCdataDelaysLaterEventsByOneSecond() {
    EmbeddedChannel channel = createChannel(new CotFramer());
    channel.freezeTime();
    channel.writeInbound(Unpooled.copiedBuffer(CUT_EVENT + EVENT + EVENT, US_ASCII));
    assertThat(results).isEmpty();

    channel.advanceTimeBy(CotFramer.SECTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    assertThat(results).containsExactly(CUT_EVENT + EVENT, EVENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void eventThatIsCutOffInItsCdataLosesNoLaterEventOfAFile(int eventCount) {
    assertThat(splitStream(new CotFramer(), CUT_EVENT + EVENT + EVENT.repeat(eventCount), 500))
        .hasSize(eventCount + 1)
        .containsOnly(CUT_EVENT + EVENT, EVENT);
  }

  private List<String> splitStream(ChannelHandler framer, String stream, int chunkLength) {
    EmbeddedChannel channel = createChannel(framer);
    channel.freezeTime();
    for (int index = 0; index < stream.length(); index += chunkLength) {
      String chunk = stream.substring(index, Math.min(stream.length(), index + chunkLength));
      channel.writeInbound(Unpooled.copiedBuffer(chunk, US_ASCII));
    }
    channel.finish();
    return results;
  }

  private EmbeddedChannel createChannel(ChannelHandler framer) {
    results.clear();
    return new EmbeddedChannel(
        framer,
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            results.add(frame.toString(US_ASCII));
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            results.add(cause instanceof TooLongFrameException ? "too long" : cause.toString());
          }
        });
  }
}
