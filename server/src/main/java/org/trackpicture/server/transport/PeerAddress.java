package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.HostPort;

/**
 * Where one peer is reached. Only an authenticated packet confirms an address. While the peer does
 * not answer, every other known address is tried as well.
 */
final class PeerAddress {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int SEARCH_DELAY_MILLIS = 1500;
  private static final int SEARCH_INTERVAL_MILLIS = 500;

  /** Longer than the link layer's longest interval between probes of a silent peer. */
  private static final int MAX_SEARCH_IDLE_MILLIS = 5000;

  /** Two heartbeats of a radio. A peer that is heard more recently has not moved. */
  private static final int REDIRECT_DELAY_MILLIS = 1000;

  private final PacketSocket socket;
  private final Executor resolver;
  private final Runnable onRedirected;
  private final Map<HostPort, ResolvedAddress> candidates = new LinkedHashMap<>();
  private @Nullable HostPort firstCandidate;
  private @Nullable InetSocketAddress confirmed;
  private @Nullable InetSocketAddress reported;
  private @Nullable InetSocketAddress pendingReport;
  private long lastSearchMillis = NEVER;
  private long lastHeardMillis = NEVER;
  private long firstUnansweredMillis = NEVER;
  private boolean hasUntestedCandidate;

  /** {@code onRedirected} runs when the peer's packets get a new target. */
  PeerAddress(PacketSocket socket, Executor resolver, Runnable onRedirected) {
    this.onRedirected = onRedirected;
    this.socket = socket;
    this.resolver = resolver;
  }

  /** The first of {@code addresses} is the likeliest. */
  void setCandidates(List<HostPort> addresses, long nowMillis) {
    HostPort current = confirmed != null ? HostPort.fromSocketAddress(confirmed) : firstCandidate;
    firstCandidate = addresses.get(0);
    hasUntestedCandidate |= current != null && !current.equals(firstCandidate);
    candidates.keySet().retainAll(addresses);
    for (HostPort address : addresses) {
      candidates.computeIfAbsent(address, key -> new ResolvedAddress(key, resolver, nowMillis));
    }
  }

  /** Returns whether an administrator has set an address since the peer was last heard. */
  boolean hasUntestedCandidate() {
    return hasUntestedCandidate;
  }

  /**
   * Records where another post heard the peer, which can be on a link that only that post needs.
   */
  void recordReport(InetSocketAddress address) {
    pendingReport = address;
  }

  /**
   * Redirects packets to the reported address once the peer is silent, until the peer itself is
   * heard. Returns whether that changes their target.
   */
  boolean applyReport(long nowMillis) {
    InetSocketAddress address = pendingReport;
    if (address == null || nowMillis - lastHeardMillis < REDIRECT_DELAY_MILLIS) {
      return false;
    }
    pendingReport = null;
    boolean isNew = !address.equals(confirmed) && !address.equals(reported);
    if (isNew) {
      reported = address;
      onRedirected.run();
    }
    return isNew;
  }

  /** Records an authenticated packet that is newer than all before it. */
  void recordSource(InetSocketAddress source, long nowMillis) {
    socket.addressChanges.add(confirmed == null || confirmed.equals(source) ? 0 : 1);
    if (confirmed != null && !source.equals(reported != null ? reported : confirmed)) {
      onRedirected.run();
    }
    confirmed = source;
    reported = null;
    pendingReport = null;
    lastHeardMillis = nowMillis;
    firstUnansweredMillis = NEVER;
    hasUntestedCandidate = false;
  }

  /** Returns the peer's address if it was heard there within {@code maxAgeMillis}. */
  @Nullable InetSocketAddress getRecentAddress(long maxAgeMillis, long nowMillis) {
    return nowMillis - lastHeardMillis <= maxAgeMillis ? confirmed : null;
  }

  long getLastHeardMillis() {
    return lastHeardMillis;
  }

  /** Returns whether the peer has been silent since a packet of {@code minAgeMillis} ago. */
  boolean isUnanswered(long minAgeMillis, long nowMillis) {
    return firstUnansweredMillis != NEVER && nowMillis - firstUnansweredMillis >= minAgeMillis;
  }

  /** Returns whether a recent search for the peer has had no answer. */
  boolean isSearching(long nowMillis) {
    return firstUnansweredMillis != NEVER
        && lastSearchMillis > firstUnansweredMillis
        && nowMillis - lastSearchMillis <= MAX_SEARCH_IDLE_MILLIS;
  }

  void sendPacket(byte[] packet, long nowMillis) {
    firstUnansweredMillis = firstUnansweredMillis == NEVER ? nowMillis : firstUnansweredMillis;
    boolean isSearchDue =
        nowMillis - firstUnansweredMillis >= SEARCH_DELAY_MILLIS
            && nowMillis - lastSearchMillis >= SEARCH_INTERVAL_MILLIS;
    lastSearchMillis = isSearchDue ? nowMillis : lastSearchMillis;
    if (confirmed != null && !isSearchDue) {
      socket.sendPacket(packet, reported != null ? reported : confirmed);
      return;
    }
    Stream.concat(
            Stream.of(reported, confirmed),
            candidates.values().stream().map(candidate -> candidate.findAddress(nowMillis)))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(target -> socket.sendPacket(packet, target));
  }
}
