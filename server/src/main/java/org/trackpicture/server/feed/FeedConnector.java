package org.trackpicture.server.feed;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.metrics.FeedCounters;

/** Keeps one TCP connection to a feed's source open, until its event loop shuts down. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FeedConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final long RECONNECT_DELAY_MILLIS = 1_000;

  /** A source that vanished without closing its connection is reconnected after this silence. */
  private static final int READ_TIMEOUT_SECONDS = 120;

  private final EventLoopGroup eventLoop;
  private final HostPort source;
  private final FeedCounters counters;
  private final Bootstrap bootstrap;

  FeedConnector(
      EventLoopGroup eventLoop,
      HostPort source,
      FeedCounters counters,
      Consumer<SocketChannel> addHandlers) {
    this.eventLoop = eventLoop;
    this.source = source;
    this.counters = counters;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.pipeline().addLast(new ReadTimeoutHandler(READ_TIMEOUT_SECONDS));
                    addHandlers.accept(channel);
                  }
                });
  }

  void startConnecting() {
    // A name lookup blocks, so it must not run on the event loop.
    CompletableFuture.supplyAsync(() -> new InetSocketAddress(source.host(), source.port()))
        .thenAccept(this::openConnection);
  }

  private void openConnection(InetSocketAddress address) {
    if (address.isUnresolved()) {
      counters.countEvent("connection_error");
      scheduleReconnection();
      return;
    }
    ChannelFuture connection = bootstrap.connect(address);
    connection.addListener(
        connected -> {
          counters.setConnected(connected.isSuccess());
          if (!connected.isSuccess()) {
            counters.countEvent("connection_error");
          }
        });
    connection.channel().closeFuture().addListener(closed -> scheduleReconnection());
  }

  private void scheduleReconnection() {
    counters.setConnected(false);
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(this::startConnecting, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
