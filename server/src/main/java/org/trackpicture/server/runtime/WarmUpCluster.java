package org.trackpicture.server.runtime;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.agrona.IoUtil;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.InitializedCluster;
import org.trackpicture.server.config.PostSpec;

/**
 * The posts of a {@link WarmUp}: real servers on loopback, with keys of their own. One thread runs
 * their protocols in rounds, on a virtual clock. Interpreted code thus misses no timeout, and the
 * cluster spends no processor time on waiting.
 */
final class WarmUpCluster {
  /** One fast post more than a group has members, so that each shard has a follower. */
  private static final int[] LINK_KBPS = {10_000, 10_000, 10_000, 10_000, 256};

  private static final long ROUND_MILLIS = 20;

  /** The servers' other threads follow the real clock, and must not seem to stall. */
  private static final long MIN_ROUND_NANOS = 4_000_000;

  private static final int DATAGRAMS_PER_LOSS = 100;

  /** At the end of each such period one post is paused, and the others take over. */
  private static final long PAUSE_PERIOD_MILLIS = 40_000;

  private static final long PAUSE_MILLIS = 3_000;

  private final List<PostServer> servers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long startWallMillis = System.currentTimeMillis();
  private volatile long elapsedMillis;
  private final Clock clock =
      new SystemClock(
          () -> TimeUnit.MILLISECONDS.toNanos(elapsedMillis),
          () -> elapsedMillis,
          () -> startWallMillis + elapsedMillis);

  private WarmUpCluster() {}

  /** Runs until {@code isOver} accepts the number of shown updates, and returns that. */
  static long runCluster(Path directory, LongPredicate isOver)
      throws IOException, InterruptedException {
    try {
      return new WarmUpCluster().runServers(directory, isOver);
    } catch (IOException exception) {
      // Another socket can take a port between its selection and the start of its server.
      if (!(exception.getCause() instanceof BindException)) {
        throw exception;
      }
      return new WarmUpCluster().runServers(directory, isOver);
    }
  }

  private long runServers(Path directory, LongPredicate isOver)
      throws IOException, InterruptedException {
    try {
      InitializedCluster cluster = ClusterInitializer.initializeCluster(createSpec(), directory);
      // One history suffices, and each takes much memory.
      for (Path file : cluster.configFiles().values().stream().skip(1).toList()) {
        Files.writeString(file, "history_hours = 0\n", StandardOpenOption.APPEND);
      }
      List<PostConfig> configs =
          cluster.configFiles().values().stream().map(PostConfig::loadFile).toList();
      for (PostConfig config : configs) {
        if (isOver.test(0)) {
          return 0;
        }
        servers.add(PostServer.startVolatileServer(config, clock));
      }
      PostServer founder = servers.get(0);
      CompletableFuture<?> bootstrap = CompletableFuture.completedFuture(true);
      while (founder.getStatus().state() != PostStatus.State.CONNECTED) {
        if (isOver.test(0)) {
          return 0;
        }
        if (bootstrap.isDone() && founder.getStatus().roster().history().isNone()) {
          bootstrap = founder.executeAdminCommand(new AdminCommand.Bootstrap());
        }
        runRound(-1);
      }
      try (WarmUpLoad load = new WarmUpLoad(cluster, configs, clock)) {
        for (long loadMillis = 0;
            !isOver.test(founder.getStepCount());
            loadMillis += ROUND_MILLIS) {
          load.sendRequests();
          runRound(selectPausedIndex(loadMillis));
        }
      }
      return founder.getStepCount();
    } finally {
      servers.forEach(PostServer::close);
      IoUtil.delete(directory.toFile(), true);
    }
  }

  /** Returns -1 between the pauses. */
  private int selectPausedIndex(long loadMillis) {
    // The first pause comes early, so that the compiled code includes the paths of a takeover.
    long millis = loadMillis + PAUSE_PERIOD_MILLIS - 2 * PAUSE_MILLIS;
    return millis % PAUSE_PERIOD_MILLIS < PAUSE_PERIOD_MILLIS - PAUSE_MILLIS
        ? -1
        : (int) ((1 + millis / PAUSE_PERIOD_MILLIS) % servers.size());
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the time.
  private void runRound(int pausedIndex) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < servers.size(); index++) {
      elapsedMillis += ROUND_MILLIS / servers.size();
      if (index != pausedIndex) {
        servers.get(index).runLossyIteration(() -> random.nextInt(DATAGRAMS_PER_LOSS) == 0);
      }
    }
    LockSupport.parkNanos(startNanos + MIN_ROUND_NANOS - System.nanoTime());
  }

  private static ClusterSpec createSpec() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    List<PostSpec> posts = new ArrayList<>();
    for (int linkKbps : LINK_KBPS) {
      try (DatagramSocket peerSocket = new DatagramSocket(0, loopback);
          ServerSocket httpSocket = new ServerSocket(0, 1, loopback)) {
        String peerAddress =
            new HostPort(loopback.getHostAddress(), peerSocket.getLocalPort()).toString();
        posts.add(
            new PostSpec(
                "post" + posts.size(),
                peerAddress,
                peerAddress,
                new HostPort(loopback.getHostAddress(), httpSocket.getLocalPort()).toString(),
                null,
                linkKbps,
                true,
                "",
                List.of(),
                "data",
                List.of(),
                "",
                List.of(),
                ""));
      }
    }
    return new ClusterSpec(true, posts);
  }
}
