package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.report.InvalidReportException;

/** One WebSocket connection: sends a subscription's records and takes changes of its filter. */
final class WebSocketStream extends SimpleChannelInboundHandler<WebSocketFrame>
    implements StreamSink {
  private static final int MAX_MESSAGE_BYTES = 4096;
  private static final List<String> MESSAGE_KEYS =
      Stream.concat(FilterParser.PARAMETER_NAMES.stream(), Stream.of("type", "priority")).toList();

  private final Exchange exchange;
  private final Channel channel;
  private final Precision precision;

  private WebSocketStream(Exchange exchange, Precision precision) {
    this.exchange = exchange;
    this.channel = exchange.getContext().channel();
    this.precision = precision;
  }

  /** Completes the handshake, then passes the connection to {@code subscriber}. */
  static void upgradeConnection(
      Exchange exchange,
      Subprotocol subprotocol,
      Precision precision,
      Function<StreamSink, Subscription> subscriber) {
    HttpRequest head = exchange.getRequest();
    if (!"13".equals(head.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
      exchange.getResponseHeaders().set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13");
      throw new ProblemException(
          HttpResponseStatus.UPGRADE_REQUIRED, "Sec-WebSocket-Version must be 13");
    }
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            head.protocolVersion(), head.method(), head.uri(), Unpooled.EMPTY_BUFFER);
    // The handshaker reads only the first line of this header.
    request
        .headers()
        .add(head.headers())
        .set(
            HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL,
            String.join(",", Subprotocol.getOfferedNames(head.headers())));
    WebSocketStream stream = new WebSocketStream(exchange, precision);
    ChannelFuture handshake;
    try {
      handshake =
          new WebSocketServerHandshaker13(
                  head.uri(), subprotocol.publicName, false, MAX_MESSAGE_BYTES)
              .handshake(
                  stream.channel,
                  request,
                  exchange.getResponseHeaders(),
                  stream.channel.newPromise());
    } catch (WebSocketHandshakeException exception) {
      throw ProblemException.createBadRequest(exception.getMessage());
    }
    ChannelHandlerContext context = exchange.getContext();
    StalledReaderHandler.watchWrites(context);
    context
        .pipeline()
        .addBefore(context.name(), null, new Utf8FrameValidator())
        .addBefore(context.name(), null, new WebSocketFrameAggregator(MAX_MESSAGE_BYTES))
        .addBefore(context.name(), null, stream);
    handshake
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(
            future -> {
              if (stream.channel.isActive()) {
                exchange.setSubscription(subscriber.apply(stream));
              }
            });
  }

  @Override
  public Future<?> sendData(ByteBuf data) {
    return channel.writeAndFlush(new BinaryWebSocketFrame(data));
  }

  @Override
  public void finishStream(boolean failed) {
    channel
        .writeAndFlush(
            new CloseWebSocketFrame(
                failed
                    ? WebSocketCloseStatus.INTERNAL_SERVER_ERROR
                    : WebSocketCloseStatus.NORMAL_CLOSURE))
        .addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    Subscription subscription = exchange.getSubscription();
    if (subscription == null) {
      return;
    }
    if (frame instanceof CloseWebSocketFrame) {
      subscription.cancelStream();
      finishStream(false);
    } else if (frame instanceof PingWebSocketFrame) {
      sendReply(new PongWebSocketFrame(frame.content().retain()));
    } else if (!(frame instanceof PongWebSocketFrame)) {
      try {
        changeFilter(subscription, JsonBodies.parseObject(frame.content(), MESSAGE_KEYS));
      } catch (ProblemException | InvalidReportException exception) {
        OutputBuffer output = new OutputBuffer();
        BinaryStreamEncoder.writeMessage(
            StreamMessages.encodeError(exception.getMessage()), output);
        sendReply(new BinaryWebSocketFrame(output.copyToByteBuf()));
      }
    }
  }

  private void changeFilter(Subscription subscription, JsonNode message) {
    String type = JsonBodies.getText(message, "type");
    if (!type.equals("filter")) {
      throw new InvalidReportException("type", type, "is not filter");
    }
    Map<String, List<String>> valuesByName = new HashMap<>();
    for (String name : FilterParser.PARAMETER_NAMES) {
      valuesByName.put(name, Stream.ofNullable(JsonBodies.findText(message, name)).toList());
    }
    subscription.changeFilter(
        FilterParser.parseFilter(
            new Parameters(valuesByName, FilterParser.PARAMETER_NAMES), precision),
        PictureEndpoints.getStreamMode(JsonBodies.getBoolean(message, "priority", true)));
  }

  /** Discards the reply if the client does not read, so that its requests cannot fill memory. */
  private void sendReply(WebSocketFrame reply) {
    if (channel.isWritable()) {
      var unused = channel.writeAndFlush(reply);
    } else {
      reply.release();
    }
  }
}
