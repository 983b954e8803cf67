package org.trackpicture.server.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.archive.TrackArchive;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.config.ServerTls;
import org.trackpicture.server.duplicates.DuplicateMonitor;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.SpareHeap;

/** A post's HTTP server: event loops for the connections, and workers for blocking requests. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final int MAX_EVENT_LOOP_COUNT = 2;
  private static final int WORKER_COUNT = 2;
  private static final int WORKER_QUEUE_CAPACITY = 1024;
  private static final int MAX_HEAD_BYTES = 16 * 1024;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;

  /** What the kernel buffers for a slow console cannot be compacted, so it must stay small. */
  private static final int SOCKET_SEND_BUFFER_BYTES = 256 * 1024;

  /** Above the fan-out's own limit, so that it applies only to a client that floods pings. */
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 2 << 20);

  private final EventLoopGroup eventLoops;
  private final List<ArrivalWatermark> watermarks = new ArrayList<>();
  private final ServerLimits limits;
  private final ExecutorService workers =
      createWorkers("http-worker", WORKER_COUNT, WORKER_QUEUE_CAPACITY);

  /** A stalled disk blocks these, and each queued read holds a connection. */
  private final ExecutorService baseMapReaders =
      createWorkers("base-map-reader", WORKER_COUNT, WORKER_QUEUE_CAPACITY / 4);

  /** A read holds its thread until the client has taken the response, so each kind has its own. */
  private final Map<HistoryEndpoints.ReadKind, ExecutorService> historyReaders =
      Arrays.stream(HistoryEndpoints.ReadKind.values())
          .collect(
              Collectors.toMap(
                  kind -> kind,
                  kind ->
                      new ThreadPoolExecutor(
                          0,
                          HistoryEndpoints.ReadKind.MAX_READ_COUNT,
                          1,
                          TimeUnit.MINUTES,
                          new SynchronousQueue<>(),
                          new DefaultThreadFactory("history-reader", true))));

  private final PostMetrics metrics;
  private final Router router;
  private InetSocketAddress localAddress;

  private ApiServer(
      ApiSettings settings,
      ClusterSettings clusterSettings,
      PostHandle post,
      FanOut fanOut,
      Outbox outbox,
      RetryQueue retries,
      TrackArchive archive,
      DuplicateMonitor duplicates,
      SpareHeap spareHeap,
      AccessControl accessControl) {
    eventLoops =
        ArrivalWatermark.createEventLoops(
            Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            post::getClusterTimeMillis,
            watermarks::add);
    limits =
        new ServerLimits(
            computeConnectionLimits(settings.maxConnections()),
            () -> post.getStatus().freeTrackCount());
    PostDirectory directory = new PostDirectory(settings.peers());
    AlarmMonitor alarmMonitor =
        new AlarmMonitor(
            settings.peers()::getOtherVersionsByPostName,
            settings.peers()::getExcludingPostNames,
            settings.certificates());
    metrics = new PostMetrics(post, fanOut, alarmMonitor);
    metrics.addGauge(
        "outbox_entries",
        "Waiting, unknown and refused entries of the outbox.",
        () -> outbox.getEntries().size());
    metrics.addGauge("history_bytes", "Size of the track history's files.", archive::getByteCount);
    metrics.addGauge(
        "history_recording",
        "1 while the post records its track history.",
        () -> archive.isRecording() ? 1 : 0);
    StatusDocument statusDocument =
        new StatusDocument(settings, clusterSettings, alarmMonitor, metrics, fanOut, outbox);
    StaticFiles staticFiles =
        new StaticFiles(() -> directory.getMemberUrls(post.getStatus().roster()).values(), workers);
    List<Route> routes = new ArrayList<>();
    routes.addAll(
        new ReportEndpoint(
                clusterSettings.precision(),
                post,
                retries,
                fanOut,
                metrics,
                accessControl.getAuditLog(),
                limits,
                workers)
            .getRoutes());
    HistoryEndpoints history =
        new HistoryEndpoints(
            clusterSettings, post, fanOut, archive, spareHeap, historyReaders::get);
    routes.addAll(history.getRoutes());
    routes.addAll(
        new PictureEndpoints(clusterSettings, post, fanOut, statusDocument, limits, history)
            .getRoutes());
    DecisionClock decisionClock = new DecisionClock(post::getClusterTimeMillis);
    routes.addAll(
        new OperatorEndpoints(
                clusterSettings.precision(),
                post,
                fanOut,
                accessControl.getAuditLog(),
                decisionClock)
            .getRoutes());
    routes.addAll(
        new OutboxEndpoints(
                outbox,
                post,
                fanOut,
                accessControl.getAuditLog(),
                decisionClock,
                () -> !settings.peers().getRetiringPostNames().isEmpty())
            .getRoutes());
    routes.add(new DuplicatesEndpoint(duplicates).getRoute());
    routes.add(new DropSourceEndpoint(post, fanOut, accessControl.getAuditLog()).getRoute());
    routes.addAll(
        new AdminEndpoints(
                post, settings.peers(), accessControl.getAuditLog(), clusterSettings.precision())
            .getRoutes());
    routes.addAll(
        new StatusEndpoints(post, statusDocument, metrics, settings.demoControl(), workers)
            .getRoutes());
    routes.add(new BaseMapEndpoint(settings.baseMapFile(), baseMapReaders).getRoute());
    routes.add(staticFiles.getOpenApiRoute());
    router =
        new Router(
            routes,
            staticFiles::serveFile,
            accessControl,
            () -> directory.getRosterTag(post.getStatus().roster()),
            settings.maxRequestsPerSecond());
    localAddress = settings.bindAddress();
  }

  /** Binds the server. The message of an {@link IOException} names the address or the files. */
  public static ApiServer startServer(
      ApiSettings settings,
      ClusterSettings clusterSettings,
      PostHandle post,
      FanOut fanOut,
      Outbox outbox,
      RetryQueue retries,
      TrackArchive archive,
      DuplicateMonitor duplicates,
      SpareHeap spareHeap,
      AccessControl accessControl)
      throws IOException {
    ApiSettings.Tls tls = settings.tls();
    ServerTls serverTls =
        tls == null
            ? null
            : new ServerTls(
                tls.certificateFile(), tls.privateKeyFile(), null, post::getClusterTimeMillis);
    ApiServer server =
        new ApiServer(
            settings,
            clusterSettings,
            post,
            fanOut,
            outbox,
            retries,
            archive,
            duplicates,
            spareHeap,
            accessControl);
    server.bindSocket(settings, serverTls, accessControl);
    return server;
  }

  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /** Returns the metrics, with which feeds register their counters. */
  public PostMetrics getMetrics() {
    return metrics;
  }

  /** Returns for how long the latest event loop has not served its sockets, or 0 once closed. */
  public long getEventLoopDelayMillis() {
    return eventLoops.isShuttingDown()
        ? 0
        : watermarks.stream().mapToLong(ArrivalWatermark::getPollAgeMillis).max().orElse(0);
  }

  /** While {@code condition} holds, new connections are closed and reports are not parsed. */
  public void setShedding(BooleanSupplier condition) {
    limits.setShedding(condition);
  }

  List<Route> getRoutes() {
    return router.getRoutes();
  }

  @Override
  public void close() {
    workers.shutdownNow();
    baseMapReaders.shutdownNow();
    historyReaders.values().forEach(ExecutorService::shutdownNow);
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ExecutorService createWorkers(
      String threadName, int threadCount, int queueCapacity) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(queueCapacity),
        new DefaultThreadFactory(threadName, true));
  }

  private static ConnectionLimits computeConnectionLimits(int maxConnections) {
    ConnectionLimits connectionLimits = ConnectionLimits.computeForProcess(maxConnections);
    if (connectionLimits.httpCount() < maxConnections) {
      LOGGER.warn(
          "max_connections = {} does not fit the limit on file descriptors (ulimit -n); serving {} HTTP and {} feed connections",
          maxConnections,
          connectionLimits.httpCount(),
          connectionLimits.feedCount());
    }
    return connectionLimits;
  }

  private void bindSocket(
      ApiSettings settings, @Nullable ServerTls serverTls, AccessControl accessControl)
      throws IOException {
    limits.registerMetrics(metrics);
    metrics.addCounter(
        "audit_log_failures",
        "Audit log entries that could not be written.",
        accessControl.getAuditLog()::getFailureCount);
    metrics.addCounter(
        "audit_log_omitted_entries",
        "Attempts without effect that exceeded their credential's audit budget.",
        accessControl.getAuditLog()::getOmittedCount);
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.SO_SNDBUF, SOCKET_SEND_BUFFER_BYTES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .handler(
                new ChannelInitializer<ServerChannel>() {
                  @Override
                  protected void initChannel(ServerChannel channel) {
                    channel.pipeline().addLast(new ArrivalTracker(), limits);
                  }
                })
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    ArrivalTracker arrivalTracker = new ArrivalTracker();
                    channel.pipeline().addLast(arrivalTracker);
                    if (serverTls != null) {
                      channel.pipeline().addLast(serverTls.createHandler());
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(decoderConfig),
                            new HttpConnectionHandler(
                                router, accessControl, metrics, limits, arrivalTracker));
                  }
                })
            .bind(settings.bindAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for HTTP on "
              + settings.bindAddress()
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    localAddress = (InetSocketAddress) binding.channel().localAddress();
  }
}
