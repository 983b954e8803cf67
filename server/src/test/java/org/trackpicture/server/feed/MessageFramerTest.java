package org.trackpicture.server.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.testing.ExpectedFailure;

class MessageFramerTest {
  private static final String TOO_LONG = "the message is longer than the limit of 8 bytes";

  @Test
  void messagesDoNotDependOnHowTheStreamIsSplit() {
    String stream = "><e a=1></e></e><e>123456</e><e/></e><e>1234567890123456789</e><e>x";
    for (int chunkLength = 1; chunkLength <= stream.length(); chunkLength++) {
      assertThat(splitStream(stream, chunkLength))
          .as("chunkLength %d", chunkLength)
          .containsExactly("><e a=1></e>", "</e>", TOO_LONG, "<e/></e>", TOO_LONG, "<e>x");
    }
  }

  @Test
  void remainderIsNoMessageIfItIsPaddingOrTooLong() {
    assertThat(splitStream("<e></e></all>", 5)).containsExactly("<e></e>");
    assertThat(splitStream("<e>1234567890123<e", 5)).containsExactly(TOO_LONG);
  }

  @Test
  @ExpectedFailure(bug = "end-tag-in-cdata", message = "frames of one event")
  void endTagInCdataDoesNotEndAnEvent() {
    String event = "<event><remarks><![CDATA[<event></event>]]></remarks></event>";
    assertThat(splitStream(FeedProtocol.COT.createFramer(), event, 5))
        .as("frames of one event")
        .containsExactly(event);
  }

  @Test
  void eventThatIsCutOffInItsCdataDoesNotDelayLaterEvents() {
    assertThat(
            splitStream(
                FeedProtocol.COT.createFramer(),
                "<event><![CDATA[<event></event><event></event>",
                5))
        .containsExactly("<event><![CDATA[<event></event>", "<event></event>");
  }

  private static List<String> splitStream(String stream, int chunkLength) {
    return splitStream(new MessageFramer(8, "</e>", "<e"), stream, chunkLength);
  }

  private static List<String> splitStream(ChannelHandler framer, String stream, int chunkLength) {
    List<String> results = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            framer,
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                results.add(frame.toString(US_ASCII));
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                results.add(String.valueOf(cause.getMessage()));
              }
            });
    for (int index = 0; index < stream.length(); index += chunkLength) {
      String chunk = stream.substring(index, Math.min(stream.length(), index + chunkLength));
      channel.writeInbound(Unpooled.copiedBuffer(chunk, US_ASCII));
    }
    channel.finish();
    return results;
  }
}
