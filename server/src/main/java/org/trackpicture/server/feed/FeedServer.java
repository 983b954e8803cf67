package org.trackpicture.server.feed;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.access.ConnectionQuota;
import org.trackpicture.server.access.HandshakeLimiter;
import org.trackpicture.server.access.RetransmissionMonitor;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.TimeParser;
import org.trackpicture.server.task.PeriodicTask;
import org.trackpicture.server.task.TaskErrors;

/**
 * Runs a post's sensor feeds and its TAK server on one event loop. A second one reads UDP sockets.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class FeedServer implements AutoCloseable {
  private static final long RETRY_INTERVAL_MILLIS = 1_000;

  private static final int UDP_RECEIVE_BUFFER_BYTES = 4 << 20;
  private static final int MAX_TCP_BUFFERS_PER_READ = 16;
  private static final int MAX_DATAGRAMS_PER_READ = 64;
  private static final long OVERFLOW_POLL_SECONDS = 1;

  /** What the kernel buffers for a slow client cannot be compacted. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  // A sender that has vanished loses its connection after 120 s, instead of the kernel's two hours.
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
  private static final int KEEPALIVE_PROBE_COUNT = 6;

  private final EventLoopGroup eventLoop = createEventLoop("feed");
  private final EventLoopGroup udpEventLoop = createEventLoop("feed-udp");
  private final ScheduledExecutorService multicastExecutor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed-multicast", true));
  private final FeedSettings settings;
  private final FeedServices services;
  private final List<PersistentDecoder> decoders = new ArrayList<>();

  private final ConnectionQuota connectionQuota;
  private final PeriodicTask retransmissionMonitor;
  private final SentMarkers sentMarkers;
  private final PeriodicTask markerWriter;
  private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter(System::nanoTime);

  private FeedServer(FeedSettings settings, FeedServices services) {
    this.settings = settings;
    this.services = services;
    connectionQuota =
        new ConnectionQuota(() -> settings.connectionLimits().fitToProcess().feedCount());
    TaskErrors.schedulePeriodicTask(
        eventLoop,
        0,
        ConnectionQuota.CHECK_INTERVAL_MILLIS,
        connectionQuota::closeExcessConnections);
    TaskErrors.schedulePeriodicTask(
        eventLoop,
        0,
        RetryQueue.RETRY_INTERVAL_MILLIS,
        () -> services.retries().retryRequests(eventLoop));
    sentMarkers = new SentMarkers(settings.markerFiles());
    markerWriter =
        new PeriodicTask(
            "tak-markers",
            SentMarkers.STORE_INTERVAL_MILLIS,
            () -> sentMarkers.storeChanges(services.post().getClusterTimeMillis()));
    retransmissionMonitor = RetransmissionMonitor.startMonitor(connectionQuota);
  }

  /** Binds every listener. The message of an {@link IOException} names the feed and the address. */
  public static FeedServer startServer(FeedSettings settings, FeedServices services)
      throws IOException {
    FeedServer server = new FeedServer(settings, services);
    try {
      if (settings.cotAddress() != null) {
        FeedSubmitter submitter =
            server.createSubmitter(TakServer.FEED_NAME, FeedProtocol.COT, Accuracy.NONE);
        server.listenTcp(
            settings.cotAddress(),
            submitter,
            server.limitHandshakes(
                submitter,
                new TakServer(settings, services, submitter, server.sentMarkers)
                    ::acceptConnection));
      }
      for (FeedsConfig.Feed feed : settings.feeds().feeds()) {
        server.startFeed(feed);
      }
      return server;
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
  }

  @Override
  public void close() {
    retransmissionMonitor.close();
    multicastExecutor.shutdownNow();
    udpEventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    decoders.forEach(PersistentDecoder::close);
    markerWriter.close();
    sentMarkers.writeFiles();
  }

  /** A read timeout would also close a quiet connection, and one whose data waits after a pause. */
  static void enableKeepalive(SocketChannel channel) {
    SocketChannelConfig config = channel.config().setKeepAlive(true);
    config.setOption(
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS);
    config.setOption(
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_SECONDS);
    config.setOption(
        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBE_COUNT);
  }

  private static EventLoopGroup createEventLoop(String threadName) {
    return TaskErrors.superviseEventLoops(
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory()));
  }

  private FeedSubmitter createSubmitter(
      String name, FeedProtocol protocol, Accuracy defaultAccuracy) {
    return new FeedSubmitter(
        services.retries(),
        settings.cluster().precision(),
        defaultAccuracy,
        services.metrics().registerFeed(name, protocol.name().toLowerCase(Locale.ROOT)),
        eventLoop.next());
  }

  private FrameDecoder openDecoder(FeedsConfig.Feed feed) {
    String fileName = "feed-" + feed.name() + "." + feed.protocol().name().toLowerCase(Locale.ROOT);
    long retentionMillis =
        Math.max(settings.cluster().expirySeconds() * 1000L, Distress.VALIDITY_SECONDS * 1000L);
    PersistentDecoder decoder =
        new PersistentDecoder(
            feed.protocol() == FeedProtocol.ASTERIX
                ? new AsterixDecoder(feed.radarSites())
                : feed.protocol()
                    .createDecoder(
                        new TimeParser(feed.timeZone(), null), settings.cluster().clusterId()),
            settings.dataDirectory().resolve(fileName),
            () -> services.post().getClusterTimeMillis() - retentionMillis);
    decoders.add(decoder);
    return decoder;
  }

  private void startFeed(FeedsConfig.Feed feed) throws IOException {
    FeedSubmitter submitter = createSubmitter(feed.name(), feed.protocol(), feed.defaultAccuracy());
    FeedSenders senders =
        new FeedSenders(
            feed.name(),
            settings.postName(),
            feed.transport() == FeedsConfig.Transport.LISTEN_UDP,
            feed.sourceScope());
    FrameDecoder decoder = openDecoder(feed);
    BacklogDetector backlog = BacklogDetector.forProtocol(feed.protocol());
    TaskErrors.schedulePeriodicTask(
        eventLoop,
        0,
        RETRY_INTERVAL_MILLIS,
        () -> backlog.recordProgress(services.post().getClusterTimeMillis()));
    Supplier<FeedInputHandler> createHandler =
        () ->
            new FeedInputHandler(
                services,
                feed.protocol(),
                decoder,
                submitter,
                FeedInputHandler.createFeedCredential(feed),
                senders,
                backlog);
    Consumer<SocketChannel> addHandlers =
        channel -> {
          if (feed.protocol() != FeedProtocol.COT) {
            channel
                .pipeline()
                .addLast(
                    new IdleStateHandler(
                        BacklogDetector.MAX_WAIT_MILLIS, 0, 0, TimeUnit.MILLISECONDS));
          }
          channel.pipeline().addLast(feed.protocol().createFramer(), createHandler.get());
          // The pipeline learns of the close only after the sender's next connection may be read.
          channel
              .closeFuture()
              .addListener(closed -> senders.onDisconnect(channel.remoteAddress()));
        };
    switch (feed.transport()) {
      case CONNECT_TCP ->
          new FeedConnector(eventLoop, feed.address(), submitter.getCounters(), addHandlers)
              .startConnecting();
      case LISTEN_TCP -> listenTcp(feed.address().resolveAddress(), submitter, addHandlers);
      case LISTEN_UDP -> listenUdp(feed, submitter, createHandler.get());
    }
  }

  private void listenUdp(FeedsConfig.Feed feed, FeedSubmitter submitter, FeedInputHandler handler)
      throws IOException {
    InetSocketAddress address = feed.address().resolveAddress();
    boolean isMulticast = address.getAddress().isMulticastAddress();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(udpEventLoop)
            .channel(NioDatagramChannel.class)
            // Other programs on the machine may listen to the same group.
            .option(ChannelOption.SO_REUSEADDR, isMulticast)
            .option(ChannelOption.SO_RCVBUF, UDP_RECEIVE_BUFFER_BYTES)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(FeedProtocol.MAX_COT_EVENT_BYTES)
                    .maxMessagesPerRead(MAX_DATAGRAMS_PER_READ))
            .handler(
                new ChannelInitializer<DatagramChannel>() {
                  @Override
                  protected void initChannel(DatagramChannel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new DatagramQueue(
                                eventLoop, handler::decodeInput, submitter.getCounters()));
                  }
                });
    if (isMulticast) {
      MulticastMembership membership =
          new MulticastMembership(
              address,
              () -> MulticastMembership.findInterfaces(address, feed.interfaceName()),
              () -> (DatagramChannel) awaitBinding(submitter, address, bootstrap::bind),
              submitter.getCounters());
      membership.refreshMembership();
      TaskErrors.schedulePeriodicTask(
          multicastExecutor,
          RETRY_INTERVAL_MILLIS,
          RETRY_INTERVAL_MILLIS,
          membership::refreshMembership);
    } else {
      awaitBinding(submitter, address, bootstrap::bind);
    }
    TaskErrors.schedulePeriodicTask(
        eventLoop,
        0,
        TimeUnit.SECONDS.toMillis(OVERFLOW_POLL_SECONDS),
        new UdpOverflowMonitor(address.getPort(), submitter.getCounters())::countNewDrops);
  }

  private void listenTcp(
      InetSocketAddress address, FeedSubmitter submitter, Consumer<SocketChannel> addHandlers)
      throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            // A connection that has sent its events and closed is seen as closed in the same read.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_TCP_BUFFERS_PER_READ))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    Runnable countLimit =
                        () -> submitter.getCounters().countEvent("connection_limit");
                    if (connectionQuota.admitConnection(channel, countLimit)) {
                      enableKeepalive(channel);
                      addHandlers.accept(channel);
                    } else {
                      countLimit.run();
                      channel.close();
                    }
                  }
                });
    awaitBinding(submitter, address, bootstrap::bind);
  }

  private static Channel awaitBinding(
      FeedSubmitter submitter,
      InetSocketAddress address,
      Function<InetSocketAddress, ChannelFuture> bind)
      throws IOException {
    ChannelFuture binding = bind.apply(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw createListenError(submitter, address, binding.cause());
    }
    submitter.getCounters().setConnected(true);
    return binding.channel();
  }

  private static IOException createListenError(
      FeedSubmitter submitter, InetSocketAddress address, Throwable cause) {
    return new IOException(
        "feed %s cannot listen on %s: %s"
            .formatted(submitter.getCounters().getName(), address, cause.getMessage()),
        cause);
  }

  private Consumer<SocketChannel> limitHandshakes(
      FeedSubmitter submitter, Consumer<SocketChannel> addHandlers) {
    return channel -> {
      if (handshakeLimiter.admitHandshake(channel, channel.remoteAddress().getAddress())) {
        addHandlers.accept(channel);
      } else {
        submitter.getCounters().countEvent("connection_limit");
        channel.close();
      }
    };
  }
}
