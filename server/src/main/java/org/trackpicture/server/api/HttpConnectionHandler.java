package org.trackpicture.server.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.ConnectionUsage;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.HandshakeLimiter;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.metrics.PostMetrics;

/**
 * Takes the requests of one connection one at a time. A request that is refused by its head is
 * answered at once; its body is then read and discarded, so that the client sees the answer.
 */
final class HttpConnectionHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnectionHandler.class);
  private static final long FIRST_REQUEST_TIMEOUT_SECONDS = 30;
  private static final long BODY_TIMEOUT_SECONDS = 120;
  private static final long IDLE_TIMEOUT_SECONDS = 600;
  private static final long DISCARD_TIMEOUT_SECONDS = 5;

  private final Router router;
  private final AccessControl accessControl;
  private final PostMetrics metrics;
  private final ServerLimits limits;
  private final ArrivalTracker arrivalTracker;

  /** Reading stops while this has entries, so one socket read bounds it. */
  private final Deque<HttpObject> pipelinedMessages = new ArrayDeque<>();

  /** One for each request that is decoded and has no exchange yet. */
  private final Deque<ArrivalTime> arrivalTimes = new ArrayDeque<>();

  private @Nullable Exchange exchange;

  /** Null while the current request's body is being discarded. */
  private @Nullable Route route;

  private @Nullable ScheduledFuture<?> timeout;
  private @Nullable Runnable revocationAction;

  private boolean requestComplete;
  private boolean responseComplete;
  private boolean revoked;

  HttpConnectionHandler(
      Router router,
      AccessControl accessControl,
      PostMetrics metrics,
      ServerLimits limits,
      ArrivalTracker arrivalTracker) {
    this.router = router;
    this.accessControl = accessControl;
    this.metrics = metrics;
    this.limits = limits;
    this.arrivalTracker = arrivalTracker;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) != null
        && !limits.admitHandshake(context.channel())) {
      var unused = context.close();
      return;
    }
    setTimeout(
        context,
        ServerLimits.isOverLimit(context.channel())
            ? DISCARD_TIMEOUT_SECONDS
            : FIRST_REQUEST_TIMEOUT_SECONDS);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent) {
      arrivalTracker.finishHandshake(context.channel());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest) {
      arrivalTimes.add(arrivalTracker.getRequestTime());
    }
    if (message instanceof LastHttpContent) {
      arrivalTracker.finishRequest();
    }
    if (!(message instanceof HttpObject httpMessage)) {
      ReferenceCountUtil.release(message);
    } else if (requestComplete) {
      pipelinedMessages.add(httpMessage);
      context.channel().config().setAutoRead(false);
    } else {
      handleMessage(context, httpMessage);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // A complete submission holds its memory until it has a result, also without a connection.
    if (exchange != null && !isSubmitted(exchange)) {
      exchange.releaseResources();
    }
    cancelTimeout();
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
    if (revocationAction != null) {
      accessControl.unregisterConnection(revocationAction);
    }
    Subscription subscription = exchange == null ? null : exchange.getSubscription();
    if (subscription != null) {
      subscription.cancelStream();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A decoder's message can quote the client's bytes, which can include a token.
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOGGER.debug("closing {}: {}", context.channel().remoteAddress(), cause.getClass());
    } else {
      LOGGER.warn("closing {}", context.channel().remoteAddress(), cause);
    }
    var unused = context.close();
  }

  private void handleMessage(ChannelHandlerContext context, HttpObject message) {
    try {
      if (message instanceof HttpRequest request) {
        exchange =
            new Exchange(
                context,
                request,
                arrivalTimes.removeFirst(),
                limits.getMemoryBudget(),
                metrics,
                () -> onResponseSent(context));
        setTimeout(context, BODY_TIMEOUT_SECONDS);
        exchange.runHandler(this::admitRequest);
      }
      Exchange current = exchange;
      if (current != null && message instanceof HttpContent content) {
        current.runHandler(unused -> appendBody(current, content));
      }
      if (current != null
          && (message instanceof LastHttpContent || message.decoderResult().isFailure())) {
        requestComplete = true;
        if (route != null) {
          cancelTimeout();
          current.runHandler(route.handler());
        }
        finishIfComplete(context);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void admitRequest(Exchange current) {
    HttpRequest request = current.getRequest();
    checkDecoded(current, request);
    try {
      limits.checkConnection(current);
      Route selected = router.selectRoute(current);
      checkBodySize(selected, HttpUtil.getContentLength(request, 0L));
      registerCredential(current);
      route = selected;
    } finally {
      if (route == null
          && (HttpUtil.getContentLength(request, 0L) > 0
              || HttpUtil.isTransferEncodingChunked(request))) {
        closeAfterResponse(current);
      }
    }
    if (HttpUtil.is100ContinueExpected(request)) {
      var unused =
          current
              .getContext()
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void appendBody(Exchange current, HttpContent content) {
    if (route == null) {
      return;
    }
    int byteCount = content.content().readableBytes();
    try {
      checkDecoded(current, content);
      checkBodySize(route, (long) current.getBody().readableBytes() + byteCount);
      if (byteCount > 0) {
        current.getReservation().growTo((long) current.getBody().readableBytes() + byteCount);
      }
    } catch (ProblemException exception) {
      route = null;
      current.getBody().capacity(0);
      closeAfterResponse(current);
      throw exception;
    }

    current.getBody().writeBytes(content.content());
  }

  private void checkDecoded(Exchange current, HttpObject message) {
    if (message.decoderResult().isSuccess()) {
      return;
    }
    closeAfterResponse(current);
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof TooLongFrameException) {
      throw new ProblemException(
          cause instanceof TooLongHttpLineException
              ? HttpResponseStatus.REQUEST_URI_TOO_LONG
              : HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          cause.getMessage());
    }
    throw ProblemException.createBadRequest("the request is not valid HTTP/1.1");
  }

  private static void checkBodySize(Route selected, long byteCount) {
    if (byteCount > selected.maxBodyBytes()) {
      throw new ProblemException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the body has at least " + byteCount + " bytes; the limit is " + selected.maxBodyBytes());
    }
  }

  private void registerCredential(Exchange current) {
    Credential credential = current.findCredential();
    if (credential != null) {
      ChannelHandlerContext context = current.getContext();
      HandshakeLimiter.recordAuthentication(context.channel());
      ConnectionUsage.recordAuthentication(context.channel());
      if (revocationAction == null) {
        revocationAction = () -> context.executor().execute(() -> onRevoked(context));
      }
      accessControl.registerConnection(credential, revocationAction);
    }
  }

  /** A request that is already submitted still gets its result; everything else ends at once. */
  private void onRevoked(ChannelHandlerContext context) {
    revoked = true;
    if (exchange != null && isSubmitted(exchange)) {
      setTimeout(context, DISCARD_TIMEOUT_SECONDS);
    } else {
      if (context.pipeline().get(WebSocketStream.class) != null) {
        // The JDK's client can miss an end without this frame. The close does not wait for it.
        var unused =
            context.writeAndFlush(
                new CloseWebSocketFrame(
                    WebSocketCloseStatus.POLICY_VIOLATION, "the credential is revoked"));
      }
      var unused = context.close();
    }
  }

  private void closeAfterResponse(Exchange current) {
    current.getResponseHeaders().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    setTimeout(current.getContext(), DISCARD_TIMEOUT_SECONDS);
  }

  private void onResponseSent(ChannelHandlerContext context) {
    responseComplete = true;
    finishIfComplete(context);
    while (!requestComplete && !pipelinedMessages.isEmpty()) {
      handleMessage(context, pipelinedMessages.removeFirst());
    }
    context.channel().config().setAutoRead(pipelinedMessages.isEmpty());
  }

  private void finishIfComplete(ChannelHandlerContext context) {
    if (exchange == null || !requestComplete || !responseComplete) {
      return;
    }
    if (revoked || !exchange.isKeepAlive() || !context.channel().isActive()) {
      var unused = context.close();
      return;
    }
    exchange = null;
    route = null;
    requestComplete = false;
    responseComplete = false;
    ConnectionUsage.recordResponse(context.channel());
    setTimeout(context, IDLE_TIMEOUT_SECONDS);
  }

  private boolean isSubmitted(Exchange current) {
    return requestComplete
        && route != null
        && !current.getRequest().method().equals(HttpMethod.GET);
  }

  private void setTimeout(ChannelHandlerContext context, long seconds) {
    cancelTimeout();
    timeout =
        context
            .executor()
            .schedule(
                () -> {
                  var unused = context.close();
                },
                seconds,
                TimeUnit.SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
