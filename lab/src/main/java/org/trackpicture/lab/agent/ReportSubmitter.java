package org.trackpicture.lab.agent;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.load.LoadReport;

/**
 * Sends batches to one post. A request occupies its connection until its last result, so a pool of
 * connections keeps the load open-loop. The pool grows ahead of demand, one connection at a time
 * and a few at a time once reports wait: a larger burst of TLS handshakes would delay both the
 * agent and the post. It runs on one event loop.
 *
 * <p>A machine that loses power closes no connection, and resets each at its next use. A batch on
 * such a connection would count as a missing result, so idle connections are probed whenever the
 * post is silent or breaks one.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Every failure closes the channel, which ends its batch.
final class ReportSubmitter {

  private static final int WARM_CONNECTION_COUNT = 64;
  private static final int MIN_IDLE_CONNECTION_COUNT = 24;
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final int MAX_OPENING_CONNECTION_COUNT = 8;

  private final PostConnector connector;
  private final EventLoop eventLoop;
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();

  private final CompletableFuture<Boolean> firstFill = new CompletableFuture<>();

  /**
   * Collects, by sensor, the reports for which there is no idle connection. The response timeout
   * bounds it.
   */
  private final Map<Integer, ReportBatch> waitingBatches = new LinkedHashMap<>();

  private int connectionCount;
  private int checksSinceResponse;
  private int openingCount;

  ReportSubmitter(PostConnector connector, EventLoop eventLoop) {
    this.connector = connector;
    this.eventLoop = eventLoop;
  }

  /** Completes when the pool is full, or when a connection fails. */
  CompletableFuture<Boolean> fillPool() {
    eventLoop.execute(this::growPool);
    return firstFill;
  }

  /** Call it once a second. One probe tells an idle post from a silent one. */
  void checkConnections() {
    eventLoop.execute(
        () -> {
          checksSinceResponse++;
          if (checksSinceResponse == 2 && !idleConnections.isEmpty()) {
            idleConnections.remove().sendProbe();
          } else if (checksSinceResponse > 2) {
            probeIdleConnections();
          }
        });
  }

  void submitBatch(ReportBatch batch) {

    eventLoop.execute(
        () -> {
          ReportBatch waitingBatch = waitingBatches.putIfAbsent(batch.getSensorIndex(), batch);
          if (waitingBatch != null) {
            waitingBatch.addAll(batch);
          }
          sendWaitingBatch();
          growPool();
        });
  }

  private void sendWaitingBatch() {
    if (!waitingBatches.isEmpty() && !idleConnections.isEmpty()) {
      ReportBatch batch = waitingBatches.values().iterator().next();
      waitingBatches.remove(batch.getSensorIndex());
      idleConnections.remove().sendBatch(batch);
    }
  }

  /** Each connection returns to the pool when it is answered. */
  private void probeIdleConnections() {
    while (!idleConnections.isEmpty()) {
      idleConnections.remove().sendProbe();
    }
  }

  private void growPool() {
    if (openingCount >= (waitingBatches.isEmpty() ? 1 : MAX_OPENING_CONNECTION_COUNT)) {
      return;
    }
    if (connectionCount < WARM_CONNECTION_COUNT
        || (idleConnections.size() < MIN_IDLE_CONNECTION_COUNT
            && connectionCount < MAX_CONNECTION_COUNT)) {
      Connection connection = new Connection();
      openingCount++;
      connectionCount++;
      ChannelFuture connected = connector.createBootstrap(eventLoop, connection).connect();
      connected.addListener(
          future -> {
            if (future.isSuccess()) {
              connection.sendProbe();
            }
          });
      connected.channel().closeFuture().addListener(future -> connection.onClosed());
    } else if (openingCount == 0) {
      firstFill.complete(true);
    }
  }

  private void onOpeningFailed() {
    List<ReportBatch> batches = List.copyOf(waitingBatches.values());
    openingCount--;
    waitingBatches.clear();
    firstFill.complete(false);
    batches.forEach(ReportBatch::returnUnsent);
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Channel channel;
    private @Nullable ReportBatch batch;
    private boolean opening = true;

    /** Null unless a request is in flight. */
    private @Nullable ScheduledFuture<?> timeout;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      channel = context.channel();
    }

    void sendBatch(ReportBatch nextBatch) {
      batch = nextBatch;
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.POST,
              "/v1/reports",
              Unpooled.wrappedBuffer(nextBatch.startRequest()));
      request.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson");
      sendRequest(request, nextBatch.getSensorIndex());
    }

    void sendProbe() {
      sendRequest(
          new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/healthz"),
          LoadReport.DEFAULT_SENSOR);
    }

    private void sendRequest(FullHttpRequest request, int sensorIndex) {
      Channel output = Objects.requireNonNull(channel);
      timeout =
          eventLoop.schedule(
              () -> output.close(), Sensors.RESPONSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      request
          .headers()
          .add(connector.createHeaders(sensorIndex))
          .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
      output.writeAndFlush(request, output.voidPromise());
    }

    void onClosed() {
      connectionCount--;
      idleConnections.remove(this);
      boolean unanswered = timeout != null;
      finishRequest(finished -> finished.recordFailure(Outcome.UNANSWERED));
      if (opening) {
        onOpeningFailed();
      } else if (unanswered && !eventLoop.isShuttingDown()) {
        probeIdleConnections();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      checksSinceResponse = 0;
      int statusCode = response.status().code();
      if (statusCode == 200 && response.decoderResult().isSuccess()) {
        finishRequest(finished -> finished.recordResults(ByteBufUtil.getBytes(response.content())));
      } else {
        finishRequest(
            finished ->
                finished.recordFailure(
                    statusCode == 503 || statusCode / 100 == 4
                        ? Outcome.REFUSED
                        : Outcome.UNANSWERED));
      }
      if (!HttpUtil.isKeepAlive(response)) {
        context.close();
        return;
      }
      if (opening) {
        opening = false;
        openingCount--;
      }
      idleConnections.add(this);
      sendWaitingBatch();
      growPool();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void finishRequest(Consumer<ReportBatch> recordOutcome) {
      if (timeout != null) {
        timeout.cancel(false);
        timeout = null;
      }
      if (batch != null) {
        recordOutcome.accept(batch);
        batch = null;
      }
    }
  }
}
