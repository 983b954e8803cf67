package org.trackpicture.server.access;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Bounds a group of connections by a limit that can change, as that on file descriptors can.
 * Thread-safe.
 */
public final class ConnectionQuota {
  /** Well below the time after which a disk that cannot open a file counts as stalled. */
  public static final long CHECK_INTERVAL_MILLIS = 200;

  private final IntSupplier limitSupplier;

  /** In order of admission. */
  private final Set<Channel> connections = new LinkedHashSet<>();

  public ConnectionQuota(IntSupplier limitSupplier) {
    this.limitSupplier = limitSupplier;
  }

  public synchronized int getConnectionCount() {
    return connections.size();
  }

  /** Counts {@code connection} until it closes, or returns false if the limit is reached. */
  public synchronized boolean admitConnection(Channel connection) {
    if (connections.size() >= limitSupplier.getAsInt()) {
      return false;
    }
    connections.add(connection);
    connection.closeFuture().addListener(closed -> removeConnection(connection));
    return true;
  }

  /**
   * Closes the newest connections above a limit that has fallen, so that storage can open files.
   */
  public void closeExcessConnections() {
    getExcessConnections().stream()
        .filter(Channel::isRegistered)
        .forEach(
            connection -> {
              var unused = connection.close();
            });
  }

  private synchronized List<Channel> getExcessConnections() {
    int limit = limitSupplier.getAsInt();
    return connections.size() <= limit ? List.of() : connections.stream().skip(limit).toList();
  }

  private synchronized void removeConnection(Channel connection) {
    connections.remove(connection);
  }
}
