package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.CotEvent;
import org.trackpicture.server.report.CotXml;
import org.trackpicture.server.report.InvalidReportException;

/**
 * Offers TAK protocol version 1 to a client. Once the client has requested it, each outgoing event
 * is converted. A write holds whole events, and an incoming frame shows its own format.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TakNegotiator extends ChannelDuplexHandler {
  private static final String VERSION = "1";
  private static final String REQUEST_TYPE = "t-x-takp-q";
  private static final String END_TAG = "</event>";
  private static final long VALIDITY_MILLIS = 60_000;
  private static final int MAX_CACHED_FRAME_COUNT = 4_096;

  private final LongSupplier clock;
  private final Map<String, byte[]> framesByEvent;
  private boolean isProtobuf;

  /** Clients get the same events, so those of one event loop share {@code framesByEvent}. */
  TakNegotiator(LongSupplier clock, Map<String, byte[]> framesByEvent) {
    this.clock = clock;
    this.framesByEvent = framesByEvent;
  }

  static Map<String, byte[]> createFrameCache() {
    return new LruMap<>(MAX_CACHED_FRAME_COUNT);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    sendControlEvent(context, "t-x-takp-v", "<TakProtocolSupport version=\"" + VERSION + "\"/>");
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    String version =
        isProtobuf ? null : findRequestedVersion(frame.toString(StandardCharsets.UTF_8));
    if (version == null) {
      context.fireChannelRead(frame);
      return;
    }
    frame.release();
    // A client that reads nothing must not make the post queue a refusal for each request.
    if (version.equals(VERSION) || context.channel().isWritable()) {
      sendControlEvent(
          context, "t-x-takp-r", "<TakResponse status=\"" + version.equals(VERSION) + "\"/>");
    }
    isProtobuf = version.equals(VERSION);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (!isProtobuf) {
      context.write(message, promise);
      return;
    }
    ByteBuf events = (ByteBuf) message;
    String xml = events.toString(StandardCharsets.UTF_8);
    events.release();
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    int startIndex = 0;
    for (int index = xml.indexOf(END_TAG); index >= 0; index = xml.indexOf(END_TAG, startIndex)) {
      frames.writeBytes(
          framesByEvent.computeIfAbsent(
              xml.substring(startIndex, index + END_TAG.length()), TakProtobuf::convertToFrame));
      startIndex = index + END_TAG.length();
    }
    context.write(Unpooled.wrappedBuffer(frames.toByteArray()), promise);
  }

  /** Returns null unless {@code frame} is a request. The decoder counts a malformed one. */
  private static @Nullable String findRequestedVersion(String frame) {
    if (!frame.contains(REQUEST_TYPE) || !frame.contains("<event")) {
      return null;
    }
    try {
      CotEvent event = new CotEvent(frame.substring(frame.indexOf("<event")));
      return REQUEST_TYPE.equals(event.findAttribute(CotEvent.EVENT, "type"))
          ? event.findAttribute(CotEvent.PROTOCOL_REQUEST, "version")
          : null;
    } catch (InvalidReportException exception) {
      return null;
    }
  }

  private void sendControlEvent(ChannelHandlerContext context, String type, String control) {
    long nowMillis = clock.getAsLong();
    String xml =
        CotXml.startEvent("protouid", type, nowMillis, nowMillis, nowMillis + VALIDITY_MILLIS)
            + "<point lat=\"0.0\" lon=\"0.0\" hae=\"0.0\" ce=\"999999\" le=\"999999\"/><detail><TakControl>"
            + control
            + "</TakControl></detail></event>";
    context.writeAndFlush(ByteBufUtil.writeUtf8(context.alloc(), xml), context.voidPromise());
  }
}
