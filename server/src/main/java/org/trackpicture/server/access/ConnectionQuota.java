package org.trackpicture.server.access;

import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds a group of connections by a limit that can change, as that on file descriptors can. At the
 * limit, a new connection can evict another, so that one address cannot exclude all others.
 * Thread-safe.
 */
public final class ConnectionQuota {
  /** Well below the time after which a disk that cannot open a file counts as stalled. */
  public static final long CHECK_INTERVAL_MILLIS = 200;

  /** An evicted connection holds a reserved descriptor until its event loop closes it. */
  private static final int MAX_CLOSING_COUNT = 32;

  private final IntSupplier limitSupplier;

  /** In order of admission. */
  private final Set<ConnectionUsage> connections = new LinkedHashSet<>();

  private int closingCount;

  public ConnectionQuota(IntSupplier limitSupplier) {
    this.limitSupplier = limitSupplier;
  }

  synchronized List<Channel> getConnections() {
    return connections.stream().map(ConnectionUsage::getChannel).toList();
  }

  public synchronized int getConnectionCount() {
    return connections.size();
  }

  /**
   * Counts {@code connection} until it closes, or returns false if the limit is reached and no
   * connection can be evicted.
   */
  public boolean admitConnection(Channel connection) {
    return admitConnection(connection, () -> {});
  }

  /** Also runs {@code onEviction} if {@code connection} evicts another. */
  public synchronized boolean admitConnection(Channel connection, Runnable onEviction) {
    ConnectionUsage usage = new ConnectionUsage(connection);
    if (connections.size() >= limitSupplier.getAsInt()) {
      if (closingCount >= MAX_CLOSING_COUNT) {
        return false;
      }
      Optional<ConnectionUsage> evicted = selectEvictedConnection(usage);
      if (evicted.isEmpty()) {
        return false;
      }
      connections.remove(evicted.get());
      closingCount++;
      var unused = evicted.get().getChannel().close();
      onEviction.run();
    }
    connections.add(usage);
    connection.pipeline().addFirst(usage);
    connection.closeFuture().addListener(closed -> removeConnection(usage));
    return true;
  }

  /**
   * An authenticated connection is evicted only if its address has over half of all connections, so
   * several hosts without a credential cannot displace established clients.
   */
  private Optional<ConnectionUsage> selectEvictedConnection(ConnectionUsage newConnection) {
    return findLeastRecentlyUsed(connections.stream().filter(ConnectionUsage::isAnonymous))
        .or(() -> findAtBusiestAddress(newConnection, usage -> true, connections.size() / 2))
        .or(() -> findAtBusiestAddress(newConnection, usage -> !usage.isAuthenticated(), 0));
  }

  /**
   * Selects among the connections that pass {@code filter}. Their address keeps {@code
   * minRemainingCount} of them, and as many as the address of {@code newConnection} will have.
   */
  private Optional<ConnectionUsage> findAtBusiestAddress(
      ConnectionUsage newConnection, Predicate<ConnectionUsage> filter, int minRemainingCount) {
    var connectionsByAddress =
        connections.stream()
            .filter(filter)
            .collect(Collectors.groupingBy(ConnectionUsage::getAddress));
    int newCount =
        connectionsByAddress.getOrDefault(newConnection.getAddress(), List.of()).size() + 1;
    return connectionsByAddress.values().stream()
        .max(Comparator.comparingInt(List::size))
        .filter(group -> group.size() > Math.max(newCount, minRemainingCount))
        .flatMap(group -> findLeastRecentlyUsed(group.stream()));
  }

  private static Optional<ConnectionUsage> findLeastRecentlyUsed(
      Stream<ConnectionUsage> candidates) {
    return candidates
        .filter(usage -> usage.getChannel().isRegistered())
        .min(Comparator.comparingLong(ConnectionUsage::getLastUseNanos));
  }

  /**
   * Closes the newest connections above a limit that has fallen, so that storage can open files.
   */
  public void closeExcessConnections() {
    getExcessConnections().stream()
        .map(ConnectionUsage::getChannel)
        .filter(Channel::isRegistered)
        .forEach(
            connection -> {
              var unused = connection.close();
            });
  }

  private synchronized List<ConnectionUsage> getExcessConnections() {
    int limit = limitSupplier.getAsInt();
    return connections.size() <= limit ? List.of() : connections.stream().skip(limit).toList();
  }

  private synchronized void removeConnection(ConnectionUsage connection) {
    if (!connections.remove(connection)) {
      closingCount--;
    }
  }
}
