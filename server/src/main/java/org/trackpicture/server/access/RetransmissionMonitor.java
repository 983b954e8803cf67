package org.trackpicture.server.access;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.task.PeriodicTask;

/**
 * Closes connections whose peer has acknowledged no data for about 120 s. Linux sends no keepalive
 * while data is unacknowledged, and retransmits for 15 minutes. Java cannot set TCP_USER_TIMEOUT.
 */
public final class RetransmissionMonitor {
  private static final long POLL_INTERVAL_MILLIS = 10_000;
  private static final int TIMEOUT_POLL_COUNT = 12;

  /** A lossy link that still delivers data can have a lower count at every poll. */
  private static final int MIN_RETRANSMISSION_COUNT = 4;

  /** An established socket with a nonzero count of consecutive retransmission timeouts. */
  private static final Pattern SOCKET_ROW =
      Pattern.compile(" *\\d+: (\\w+):(\\w+) (\\w+):(\\w+) 01 \\S+ \\S+ (?!0+ )(\\w+) ");

  private record SocketKey(SocketAddress localAddress, SocketAddress remoteAddress) {}

  private record Stall(int retransmissionCount, int pollCount) {}

  private final List<Path> socketTables;
  private Map<Channel, Stall> stallsByConnection = Map.of();

  RetransmissionMonitor(List<Path> socketTables) {
    this.socketTables = socketTables.stream().filter(Files::exists).toList();
  }

  public static PeriodicTask startMonitor(ConnectionQuota quota) {
    RetransmissionMonitor monitor =
        new RetransmissionMonitor(List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6")));
    return new PeriodicTask(
        "retransmission-monitor",
        POLL_INTERVAL_MILLIS,
        () -> monitor.closeStalledConnections(quota.getConnections()));
  }

  void closeStalledConnections(List<Channel> connections) {
    Map<SocketKey, Integer> counts = connections.isEmpty() ? Map.of() : readRetransmissionCounts();
    Map<Channel, Stall> stalls = new HashMap<>();
    for (Channel connection : connections) {
      Integer count =
          counts.get(new SocketKey(connection.localAddress(), connection.remoteAddress()));
      if (count == null) {
        continue;
      }
      // An acknowledgement resets the kernel's count.
      Stall previous = stallsByConnection.get(connection);
      int pollCount =
          previous == null || count < previous.retransmissionCount() ? 1 : previous.pollCount() + 1;
      stalls.put(connection, new Stall(count, pollCount));
      if (pollCount >= TIMEOUT_POLL_COUNT && count >= MIN_RETRANSMISSION_COUNT) {
        var unused = connection.close();
      }
    }
    stallsByConnection = stalls;
  }

  private Map<SocketKey, Integer> readRetransmissionCounts() {
    Map<SocketKey, Integer> counts = new HashMap<>();
    try {
      for (Path table : socketTables) {
        for (String line : Files.readAllLines(table)) {
          Matcher row = SOCKET_ROW.matcher(line);
          if (row.lookingAt()) {
            counts.put(
                new SocketKey(
                    parseAddress(row.group(1), row.group(2)),
                    parseAddress(row.group(3), row.group(4))),
                Integer.parseInt(row.group(5), 16));
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return counts;
  }

  /** {@code hexHost} consists of 32-bit words in the machine's byte order. */
  private static InetSocketAddress parseAddress(String hexHost, String hexPort) throws IOException {
    ByteBuffer host = ByteBuffer.allocate(hexHost.length() / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < hexHost.length(); index += 8) {
      host.putInt(Integer.parseUnsignedInt(hexHost, index, index + 8, 16));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(host.array()), Integer.parseInt(hexPort, 16));
  }
}
