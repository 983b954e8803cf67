package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.MalformedInputException;

/** One request and its response. One thread at a time may use it, and that can be any thread. */
final class Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

  /** The decoder ignores parameters past its limit. The length of the request line bounds them. */
  private static final int MAX_PARAMETER_COUNT = Integer.MAX_VALUE;

  static final long UNREAD_RESPONSE_TIMEOUT_SECONDS = 120;

  private final ChannelHandlerContext context;
  private final HttpRequest request;
  private final InetSocketAddress remoteAddress;
  private final QueryStringDecoder uri;
  private final PostMetrics metrics;
  private final Runnable onResponseSent;
  private final ArrivalTime arrivalTime;
  private final MemoryBudget memoryBudget;
  private final HttpHeaders responseHeaders =
      new DefaultHttpHeaders()
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
          .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*")
          .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
          .set("x-content-type-options", "nosniff");
  private final ByteBuf body = Unpooled.buffer(0);
  private @Nullable Credential credential;
  private volatile MemoryBudget.@Nullable Reservation reservation;
  private @Nullable Runnable releaseAction;
  private volatile @Nullable Subscription subscription;

  Exchange(
      ChannelHandlerContext context,
      HttpRequest request,
      ArrivalTime arrivalTime,
      MemoryBudget memoryBudget,
      PostMetrics metrics,
      Runnable onResponseSent) {
    this.arrivalTime = arrivalTime;
    this.memoryBudget = memoryBudget;
    this.context = context;
    this.request = request;
    remoteAddress = (InetSocketAddress) context.channel().remoteAddress();
    this.uri =
        new QueryStringDecoder(
            request.uri(), StandardCharsets.UTF_8, true, MAX_PARAMETER_COUNT, true);
    this.metrics = metrics;
    this.onResponseSent = onResponseSent;
  }

  ChannelHandlerContext getContext() {
    return context;
  }

  HttpRequest getRequest() {
    return request;
  }

  /** Returns the percent-decoded path. */
  String getPath() {
    try {
      return uri.path();
    } catch (IllegalArgumentException exception) {
      throw ProblemException.createBadRequest("the path has an invalid percent-encoding");
    }
  }

  /** Returns the query's non-empty values, and rejects names that are not in {@code knownNames}. */
  Parameters getParameters(List<String> knownNames) {
    Map<String, List<String>> valuesByName;
    try {
      valuesByName = uri.parameters();
    } catch (IllegalArgumentException exception) {
      throw ProblemException.createBadRequest("the query has an invalid percent-encoding");
    }
    return new Parameters(valuesByName, knownNames);
  }

  /**
   * Returns the media type that the request prefers; the default is the first. A read that accepts
   * none gets 406. Any other request gets the default, because its result must reach the caller.
   */
  String selectMediaType(String... offeredTypes) {
    String accept = String.join(",", request.headers().getAll(HttpHeaderNames.ACCEPT));
    String mediaType = MediaTypes.selectType(accept, offeredTypes);
    responseHeaders.set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT);
    if (mediaType == null && request.method().equals(HttpMethod.GET)) {
      throw new ProblemException(
          HttpResponseStatus.NOT_ACCEPTABLE,
          "Accept has none of " + String.join(", ", offeredTypes));
    }
    return Objects.requireNonNullElse(mediaType, offeredTypes[0]);
  }

  ArrivalTime getArrivalTime() {
    return arrivalTime;
  }

  /** Returns the request's memory, which is released when the socket has taken the response. */
  MemoryBudget.Reservation getReservation() {
    if (reservation == null) {
      reservation = memoryBudget.createReservation(getClient());
    }
    return reservation;
  }

  /** Sets what {@link #releaseResources} runs. Only the event loop may call either. */
  void setReleaseAction(Runnable action) {
    releaseAction = action;
  }

  void releaseResources() {
    if (reservation != null) {
      reservation.setByteCount(0);
    }
    if (releaseAction != null) {
      releaseAction.run();
      releaseAction = null;
    }
  }

  ByteBuf getBody() {
    return body;
  }

  Credential getCredential() {
    return Objects.requireNonNull(credential, "the route has no authentication");
  }

  @Nullable Credential findCredential() {
    return credential;
  }

  void setCredential(Credential credential) {
    this.credential = credential;
  }

  String getRemoteAddress() {
    return remoteAddress.toString().replace("/", "");
  }

  InetAddress getRemoteHost() {
    return remoteAddress.getAddress();
  }

  Client getClient() {
    return new Client(credential == null ? "" : credential.id(), getRemoteHost());
  }

  HttpHeaders getResponseHeaders() {
    return responseHeaders;
  }

  /** Records the subscription that feeds the response, so that it ends with the connection. */
  void setSubscription(Subscription subscription) {
    this.subscription = subscription;
  }

  @Nullable Subscription getSubscription() {
    return subscription;
  }

  void sendResponse(HttpResponseStatus status, String mediaType, ByteBuf content) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
    prepareResponse(response, mediaType);
    HttpUtil.setContentLength(response, content.readableBytes());
    getReservation().setByteCount(content.readableBytes());
    sendLastMessage(response);
  }

  void sendText(HttpResponseStatus status, String mediaType, String text) {
    sendResponse(status, mediaType, Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8)));
  }

  void sendJson(JsonNode document) {
    sendText(HttpResponseStatus.OK, selectMediaType(MediaTypes.JSON), document + "\n");
  }

  void sendProblem(HttpResponseStatus status, @Nullable String detail) {
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
        || status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      responseHeaders.set(HttpHeaderNames.RETRY_AFTER, 1);
    }
    ObjectNode problem =
        JsonNodeFactory.instance
            .objectNode()
            .put("type", "about:blank")
            .put("title", status.reasonPhrase())
            .put("status", status.code())
            .put("detail", detail);
    sendText(status, MediaTypes.PROBLEM, problem + "\n");
  }

  /** Sends the head of a response of unknown length, and returns the sink for its body. */
  StreamSink startStream(String mediaType) {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      responseHeaders.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else {
      HttpUtil.setTransferEncodingChunked(response, true);
    }
    prepareResponse(response, mediaType);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    StalledReaderHandler readerTimeout = StalledReaderHandler.watchWrites(context);
    return new StreamSink() {
      @Override
      public Future<?> sendData(ByteBuf data) {
        return context.writeAndFlush(new DefaultHttpContent(data));
      }

      @Override
      public void finishStream(boolean failed) {
        if (failed) {
          var unused = context.close();
        } else {
          context
              .executor()
              .execute(
                  () -> {
                    if (context.pipeline().context(readerTimeout) != null) {
                      context.pipeline().remove(readerTimeout);
                    }
                  });
          sendLastMessage(LastHttpContent.EMPTY_LAST_CONTENT);
        }
      }
    };
  }

  /** Runs {@code handler} and answers any exception with a problem document. */
  void runHandler(Route.Handler handler) {
    try {
      handler.handleRequest(this);
    } catch (ProblemException exception) {
      sendProblem(exception.getStatus(), exception.getMessage());
    } catch (InvalidReportException | MalformedInputException exception) {
      sendProblem(HttpResponseStatus.BAD_REQUEST, exception.getMessage());
    } catch (IOException | RuntimeException | Error exception) {
      LOGGER.error("{} {} failed", request.method(), uri.rawPath(), exception);
      sendProblem(
          HttpResponseStatus.INTERNAL_SERVER_ERROR,
          "the request failed; the post's log has the cause");
    }
  }

  /** Runs a {@code handler} that blocks or computes for long on {@code executor}. */
  void runHandlerOn(Executor executor, Route.Handler handler) {
    try {
      executor.execute(() -> runHandler(handler));
    } catch (RejectedExecutionException exception) {
      sendProblem(
          HttpResponseStatus.SERVICE_UNAVAILABLE, "the post has too many requests in its queue");
    }
  }

  void runHandlerAfter(long delayNanos, Route.Handler handler) {
    var unused =
        context.executor().schedule(() -> runHandler(handler), delayNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Continues on the event loop, so that the thread that completes {@code future} is not held. Only
   * a future without effects may time out.
   */
  <T> void continueWhenDone(CompletableFuture<T> future, Consumer<T> continuation) {
    var unused =
        future.whenCompleteAsync(
            (value, failure) ->
                runHandler(
                    exchange -> {
                      if (failure instanceof TimeoutException) {
                        throw new ProblemException(
                            HttpResponseStatus.SERVICE_UNAVAILABLE,
                            "the post is overloaded, and could not read its picture in time; nothing was submitted");
                      }
                      continuation.accept(future.join());
                    }),
            context.executor());
  }

  boolean isKeepAlive() {
    return HttpUtil.isKeepAlive(request)
        && !responseHeaders.contains(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, true);
  }

  private void prepareResponse(HttpResponse response, String mediaType) {
    metrics.countResponse(response.status().code());
    response
        .headers()
        .add(responseHeaders)
        .set(HttpHeaderNames.CONTENT_TYPE, MediaTypes.getContentType(mediaType));
    if (!isKeepAlive() || !request.protocolVersion().isKeepAliveDefault()) {
      response
          .headers()
          .set(
              HttpHeaderNames.CONNECTION,
              isKeepAlive() ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    }
  }

  private void sendLastMessage(Object message) {
    ChannelFuture write = context.writeAndFlush(message);
    if (!write.isDone()) {
      Future<?> timeout =
          context
              .executor()
              .schedule(
                  () -> {
                    var unused = context.close();
                  },
                  UNREAD_RESPONSE_TIMEOUT_SECONDS,
                  TimeUnit.SECONDS);
      write.addListener(future -> timeout.cancel(false));
    }
    write.addListener(
        future -> {
          releaseResources();
          // A task of its own keeps the connection's handler from being entered recursively.
          context.executor().execute(onResponseSent);
        });
  }
}
