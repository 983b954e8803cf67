package org.trackpicture.lab.agent;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.scenario.ConsoleGroup;

/**
 * Keeps one console's WebSocket open, and reads it at the console's speed. It runs on one event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, which reconnects.
final class RecordingConsole {
  private static final int RECONNECT_DELAY_MILLIS = 200;
  private static final int SILENCE_TIMEOUT_MILLIS = 30_000;
  private static final int THROTTLED_RECEIVE_BUFFER_BYTES = 32 << 10;

  /** A quarter of the 33 bytes in which the stream sends an update. */
  private static final double SLOW_BYTES_PER_MATCHING_REPORT = 8;

  private final HistoryHeader.ConsoleInfo info;
  private final ConsolePicture picture;
  private final PostConnector connector;
  private final EventLoop eventLoop;
  private final RunClock clock;
  private final int warmupMillis;
  private final double slowBytesPerMilli;
  private ConsoleGroup.Behavior behavior;
  private @Nullable Channel channel;
  private double nextReadMillis;
  private int lastMessageMillis;
  private int lastTimerMillis;
  private volatile int maxDelayMillis;
  private boolean closed;

  RecordingConsole(
      ConsolePlanner.Plan plan,
      double reportsPerSecond,
      Recorder recorder,
      PostConnector connector,
      EventLoop eventLoop,
      RunClock clock) {
    info = plan.info();
    picture = new ConsolePicture(info, plan.filter(), recorder);
    this.connector = connector;
    this.eventLoop = eventLoop;
    this.clock = clock;
    warmupMillis = recorder.run.warmupMillis();
    behavior = info.behavior();
    slowBytesPerMilli =
        Math.max(0.5, plan.share() * reportsPerSecond * SLOW_BYTES_PER_MATCHING_REPORT / 1000);
  }

  int getPostIndex() {
    return info.postIndex();
  }

  /**
   * Returns how late its timer has run since the warm-up. A busy thread reads the stream as late.
   */
  int getMaxDelayMillis() {
    return maxDelayMillis;
  }

  void startConsole() {
    eventLoop.execute(this::connectToPost);
    lastTimerMillis = clock.getMillis();
    eventLoop.scheduleWithFixedDelay(this::onSecondElapsed, 1, 1, TimeUnit.SECONDS);
  }

  /** Makes a slow or frozen console read at full speed. */
  void removeThrottle() {
    eventLoop.execute(
        () -> {
          behavior = ConsoleGroup.Behavior.NORMAL;
          lastMessageMillis = clock.getMillis();
          if (channel != null) {
            channel.config().setAutoRead(true);
          }
        });
  }

  /**
   * Ends the recording if {@code force} is set, or if the post has said since {@code sinceMillis}
   * that it is current and the picture agrees with all that the agent knows.
   *
   * @return the summary, or nothing if the recording continues
   */
  CompletableFuture<Optional<Event.ConsoleSummary>> tryFinish(int sinceMillis, boolean force) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!force && picture.getLastCurrentStatusMillis() < sinceMillis) {
            return Optional.empty();
          }
          Event.ConsoleSummary summary = picture.createSummary(clock.getMillis());
          if (!force && summary.difference() != null) {
            return Optional.empty();
          }
          return Optional.of(summary);
        },
        eventLoop);
  }

  /** Returns whether the current connection has delivered its whole initial picture. */
  CompletableFuture<Boolean> isSynced() {
    return CompletableFuture.supplyAsync(picture::isSynced, eventLoop);
  }

  CompletableFuture<Void> publishVersions() {
    return CompletableFuture.runAsync(picture::publishVersions, eventLoop);
  }

  CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(
        () -> {
          picture.flushLog();
          closed = true;
          if (channel != null) {
            channel.close();
          }
        },
        eventLoop);
  }

  private void onSecondElapsed() {
    if (closed) {
      return;
    }
    int nowMillis = clock.getMillis();
    if (nowMillis >= warmupMillis) {
      maxDelayMillis = Math.max(maxDelayMillis, nowMillis - lastTimerMillis - 1000);
    }
    lastTimerMillis = nowMillis;
    picture.flushLog();
    // A destroyed machine does not close its connections.
    if (channel != null
        && behavior == ConsoleGroup.Behavior.NORMAL
        && clock.getMillis() - lastMessageMillis > SILENCE_TIMEOUT_MILLIS) {
      channel.close();
    }
  }

  private void connectToPost() {
    if (closed) {
      return;
    }
    String query =
        info.filter() + (info.priority() ? "" : (info.hasFilter() ? "&" : "") + "priority=false");
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(
                connector.url().toString().replaceFirst("^http", "ws")
                    + "/v1/stream"
                    + (query.isEmpty() ? "" : "?" + query))
            .subprotocol("trackpicture.v1")
            .customHeaders(connector.createHeaders(LoadReport.DEFAULT_SENSOR))
            .maxFramePayloadLength(PostConnector.MAX_MESSAGE_BYTES)
            .sendCloseFrame(null)
            .build();
    Bootstrap bootstrap =
        connector.createBootstrap(
            eventLoop,
            new WebSocketClientProtocolHandler(config),
            new WebSocketFrameAggregator(PostConnector.MAX_MESSAGE_BYTES),
            new StreamHandler());
    if (behavior != ConsoleGroup.Behavior.NORMAL) {
      bootstrap.option(ChannelOption.SO_RCVBUF, THROTTLED_RECEIVE_BUFFER_BYTES);
    }
    lastMessageMillis = clock.getMillis();
    channel = bootstrap.connect().channel();
    channel
        .closeFuture()
        .addListener(
            future -> {
              if (!closed && !eventLoop.isShuttingDown()) {
                eventLoop.schedule(
                    this::connectToPost, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
              }
            });
  }

  private void throttleReading(Channel source, int byteCount) {
    if (behavior == ConsoleGroup.Behavior.FROZEN && picture.isSynced()) {
      source.config().setAutoRead(false);
    } else if (behavior == ConsoleGroup.Behavior.SLOW) {
      nextReadMillis = Math.max(nextReadMillis, lastMessageMillis) + byteCount / slowBytesPerMilli;
      if (source.config().isAutoRead()) {
        source.config().setAutoRead(false);
        eventLoop.execute(
            () ->
                eventLoop.schedule(
                    () -> source.config().setAutoRead(true),
                    (long) nextReadMillis - lastMessageMillis,
                    TimeUnit.MILLISECONDS));
      }
    }
  }

  private final class StreamHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    private boolean begun;

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
      if (closed) {
        return;
      }
      if (!begun) {
        begun = true;
        picture.beginStream();
      }
      int byteCount = frame.content().readableBytes();
      lastMessageMillis = clock.getMillis();
      if (picture.applyMessage(frame.content(), lastMessageMillis)) {
        throttleReading(context.channel(), byteCount);
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
