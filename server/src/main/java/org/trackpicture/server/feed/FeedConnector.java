package org.trackpicture.server.feed;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.task.TaskErrors;

/** Keeps one TCP connection to a feed's source open, until its event loop shuts down. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FeedConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final long RECONNECT_DELAY_MILLIS = 1_000;

  /** Each feed has at most one lookup in progress. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("feed-resolver", true));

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
                    FeedServer.enableKeepalive(channel);
                    addHandlers.accept(channel);
                  }
                });
  }

  void startConnecting() {
    // A name lookup blocks, so it can use neither the event loop nor the common pool, for which the
    // protocol thread waits.
    // Unlike supplyAsync, thenApplyAsync passes a failure to create the thread to the next stage.
    CompletableFuture.completedFuture(source)
        .thenApplyAsync(address -> new InetSocketAddress(address.host(), address.port()), RESOLVER)
        .thenAccept(this::openConnection)
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                TaskErrors.logError(error);
                counters.countEvent("connection_error");
                scheduleReconnection();
              }
            });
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
          if (connected.isSuccess()) {
            counters.setConnected(true);
            connection.channel().closeFuture().addListener(closed -> scheduleReconnection());
          } else {
            // A channel whose socket could not be created never completes its close future.
            counters.countEvent("connection_error");
            scheduleReconnection();
          }
        });
  }

  private void scheduleReconnection() {
    counters.setConnected(false);
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(this::startConnecting, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
