package org.trackpicture.server.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.HostPort;

/**
 * Where one peer is reached. Only an authenticated packet changes the current address. While the
 * peer does not answer, the roster's address and one reported by another post are tried as well.
 */
final class PeerAddress {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int SEARCH_DELAY_MILLIS = 1500;
  private static final int SEARCH_INTERVAL_MILLIS = 500;
  private static final int RESOLVE_INTERVAL_MILLIS = 5000;

  private final PacketSocket socket;
  private final Executor resolver;
  private HostPort configured;
  private CompletableFuture<InetSocketAddress> resolution;
  private @Nullable InetSocketAddress resolved;
  private @Nullable InetSocketAddress confirmed;
  private @Nullable InetSocketAddress reported;
  private long lastResolveMillis;
  private long lastSearchMillis = NEVER;
  private long lastHeardMillis = NEVER;
  private long firstUnansweredMillis = NEVER;

  PeerAddress(HostPort configured, PacketSocket socket, Executor resolver, long nowMillis) {
    this.configured = configured;
    this.socket = socket;
    this.resolver = resolver;
    lastResolveMillis = nowMillis;
    resolution = resolveAddress(configured, resolver);
  }

  void setConfigured(HostPort address) {
    if (!address.equals(configured)) {
      configured = address;
      resolution = resolveAddress(address, resolver);
    }
  }

  /** Returns whether the peer was last heard at {@code source} or the roster names it. */
  boolean isKnown(InetSocketAddress source) {
    return source.equals(confirmed) || source.equals(resolved);
  }

  void setReported(InetSocketAddress address) {
    reported = address;
  }

  /** Records an authenticated packet that is newer than all before it. */
  void recordSource(InetSocketAddress source, long nowMillis) {
    socket.addressChanges.add(confirmed == null || confirmed.equals(source) ? 0 : 1);
    confirmed = source;
    reported = null;
    lastHeardMillis = nowMillis;
    firstUnansweredMillis = NEVER;
  }

  /** Returns the peer's address if it was heard there within {@code maxAgeMillis}. */
  @Nullable InetSocketAddress getRecentAddress(long maxAgeMillis, long nowMillis) {
    return nowMillis - lastHeardMillis <= maxAgeMillis ? confirmed : null;
  }

  /** Returns whether a recent search for the peer has had no answer. */
  boolean isSearching(long nowMillis) {
    return firstUnansweredMillis != NEVER
        && lastSearchMillis > firstUnansweredMillis
        && nowMillis - lastSearchMillis <= RESOLVE_INTERVAL_MILLIS;
  }

  void sendPacket(byte[] packet, long nowMillis) {
    if (resolution.isDone()
        && !resolution.isCompletedExceptionally()
        && !resolution.join().isUnresolved()) {
      resolved = resolution.join();
    }
    InetSocketAddress target = confirmed != null ? confirmed : resolved;
    if (target != null) {
      socket.sendPacket(packet, target);
    }
    if (firstUnansweredMillis == NEVER) {
      firstUnansweredMillis = nowMillis;
    } else if (nowMillis - firstUnansweredMillis >= SEARCH_DELAY_MILLIS
        && nowMillis - lastSearchMillis >= SEARCH_INTERVAL_MILLIS) {
      searchPeer(packet, target, nowMillis);
    }
  }

  private void searchPeer(byte[] packet, @Nullable InetSocketAddress target, long nowMillis) {
    lastSearchMillis = nowMillis;
    if (resolved != null && !resolved.equals(target)) {
      socket.sendPacket(packet, resolved);
    }
    if (reported != null && !reported.equals(target) && !reported.equals(resolved)) {
      socket.sendPacket(packet, reported);
    }
    if (resolution.isDone() && nowMillis - lastResolveMillis >= RESOLVE_INTERVAL_MILLIS) {
      lastResolveMillis = nowMillis;
      resolution = resolveAddress(configured, resolver);
    }
  }

  /** A literal needs no lookup. A name is looked up on {@code resolver}, which can block. */
  private static CompletableFuture<InetSocketAddress> resolveAddress(
      HostPort address, Executor resolver) {
    Supplier<InetSocketAddress> lookup =
        () -> new InetSocketAddress(address.host(), address.port());
    return NetUtil.createByteArrayFromIpAddressString(address.host()) != null
        ? CompletableFuture.completedFuture(lookup.get())
        : CompletableFuture.supplyAsync(lookup, resolver);
  }
}
