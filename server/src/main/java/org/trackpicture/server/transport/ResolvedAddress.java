package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.HostPort;

/** The last result of looking up an address, which is repeated for as long as it is asked for. */
final class ResolvedAddress {
  private static final int RESOLVE_INTERVAL_MILLIS = 5000;

  private final HostPort address;
  private final Executor resolver;
  private CompletableFuture<InetSocketAddress> resolution;
  private @Nullable InetSocketAddress resolved;
  private long lastResolveMillis;

  /** A literal needs no lookup. A name is looked up on {@code resolver}, which can block. */
  ResolvedAddress(HostPort address, Executor resolver, long nowMillis) {
    this.address = address;
    this.resolver = address.isLiteral() ? Runnable::run : resolver;
    lastResolveMillis = nowMillis;
    resolution = startResolution();
  }

  @Nullable InetSocketAddress findAddress(long nowMillis) {
    if (resolution.isDone()) {
      if (!resolution.isCompletedExceptionally() && !resolution.join().isUnresolved()) {
        resolved = resolution.join();
      }
      if (nowMillis - lastResolveMillis >= RESOLVE_INTERVAL_MILLIS) {
        lastResolveMillis = nowMillis;
        resolution = startResolution();
      }
    }
    return resolved;
  }

  private CompletableFuture<InetSocketAddress> startResolution() {
    return CompletableFuture.supplyAsync(
        () -> new InetSocketAddress(address.host(), address.port()), resolver);
  }
}
