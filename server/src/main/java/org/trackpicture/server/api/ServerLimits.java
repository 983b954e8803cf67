package org.trackpicture.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.trackpicture.server.access.ConnectionQuota;
import org.trackpicture.server.access.HandshakeLimiter;
import org.trackpicture.server.access.RetransmissionMonitor;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.task.PeriodicTask;
import org.trackpicture.server.task.TaskErrors;

/**
 * The limits that all connections share. As a handler of the listening channel, it counts each
 * connection before the next ones are accepted. Thread-safe.
 */
final class ServerLimits extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Boolean> OVER_LIMIT = AttributeKey.valueOf("overLimit");

  private final ConnectionLimits limits;
  private final ConnectionQuota connectionQuota;
  private final ConnectionQuota refusalQuota;
  private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter(System::nanoTime);
  private final Semaphore streamPermits;
  private final MemoryBudget memoryBudget;
  private final AtomicLong refusedCount = new AtomicLong();

  private volatile BooleanSupplier isShedding = () -> false;

  ServerLimits(ConnectionLimits limits, IntSupplier freeTrackCount) {
    memoryBudget = new MemoryBudget(Runtime.getRuntime().maxMemory(), freeTrackCount);
    this.limits = limits;
    connectionQuota = new ConnectionQuota(() -> limits.fitToProcess().httpCount());
    refusalQuota = new ConnectionQuota(() -> limits.fitToProcess().httpRefusalCount());
    streamPermits = new Semaphore(limits.getStreamCount());
  }

  void registerMetrics(PostMetrics metrics) {
    metrics.addGauge(
        "http_connections",
        "Open HTTP connections that are served.",
        connectionQuota::getConnectionCount);
    metrics.addGauge(
        "http_connection_limit",
        "max_connections, reduced to fit the limit on file descriptors.",
        () -> limits.fitToProcess().httpCount());
    metrics.addCounter(
        "http_refused_connections",
        "Connections and streams that exceeded their limit.",
        refusedCount::get);
    metrics.addGauge(
        "http_request_memory_bytes",
        "Memory reserved for requests in progress and unread responses.",
        memoryBudget::getByteCount);
  }

  void setShedding(BooleanSupplier condition) {
    isShedding = condition;
  }

  /** Throws {@link ProblemException} if the post has no processor time to parse a body. */
  void checkProcessorTime(boolean isEventLoopLate) {
    if (isEventLoopLate || isShedding.getAsBoolean()) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the post lacks processor time; nothing was submitted, so send to another post");
    }
  }

  MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    PeriodicTask monitor = RetransmissionMonitor.startMonitor(connectionQuota);
    context.channel().closeFuture().addListener(closed -> monitor.close());
    TaskErrors.schedulePeriodicTask(
        context.executor(),
        0,
        ConnectionQuota.CHECK_INTERVAL_MILLIS,
        () -> {
          connectionQuota.closeExcessConnections();
          refusalQuota.closeExcessConnections();
        });
  }

  boolean admitHandshake(Channel connection) {
    boolean admitted =
        handshakeLimiter.admitHandshake(
            connection, ((InetSocketAddress) connection.remoteAddress()).getAddress());
    refusedCount.addAndGet(admitted ? 0 : 1);
    return admitted;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    if (isShedding.getAsBoolean()) {
      // A handshake costs as much as ten requests, and the client can try another post at once.
      refusedCount.incrementAndGet();
      connection.unsafe().closeForcibly();
      return;
    }
    if (!connectionQuota.admitConnection(connection, refusedCount::incrementAndGet)) {
      refusedCount.incrementAndGet();
      connection.attr(OVER_LIMIT).set(true);
      if (!refusalQuota.admitConnection(connection)) {
        // A channel without an event loop has no other way to close.
        connection.unsafe().closeForcibly();
        return;
      }
    }
    context.fireChannelRead(connection);
  }

  /** Throws {@link ProblemException} if the connection of {@code exchange} exceeds the limit. */
  void checkConnection(Exchange exchange) {
    if (isOverLimit(exchange.getContext().channel())) {
      throw refuseConnection(exchange, limits.fitToProcess().httpCount() + " connections");
    }
  }

  static boolean isOverLimit(Channel connection) {
    return connection.hasAttr(OVER_LIMIT);
  }

  /** Counts {@code exchange} as a stream until it ends, or throws {@link ProblemException}. */
  void admitStream(Exchange exchange) {
    int maxStreamCount = limits.fitToProcess().getStreamCount();
    if (limits.getStreamCount() - streamPermits.availablePermits() >= maxStreamCount
        || !streamPermits.tryAcquire()) {
      refusedCount.incrementAndGet();
      throw refuseConnection(exchange, maxStreamCount + " streams");
    }
    exchange.setReleaseAction(streamPermits::release);
  }

  private static ProblemException refuseConnection(Exchange exchange, String limit) {
    exchange.getResponseHeaders().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    return new ProblemException(
        HttpResponseStatus.SERVICE_UNAVAILABLE, "the post has reached its limit of " + limit);
  }
}
