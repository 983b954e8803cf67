package org.trackpicture.server.runtime;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.InitializedCluster;
import org.trackpicture.server.config.PostSpec;

/**
 * Makes the JVM load and compile the hot paths of a post with an empty picture, which would
 * otherwise fail its first seconds of load. It runs a small cluster inside the process, on loopback
 * and with keys of its own, because compiled code is valid only for the classes that it has seen.
 * journal/cold-start.md has the measurements.
 */
final class WarmUp implements AutoCloseable {
  static final String DIRECTORY_NAME = "warm-up";

  /** A smaller cluster seldom starts under a load that would repay the processor time. */
  private static final int MIN_POST_COUNT = 12;

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final long MAX_DURATION_MILLIS = 30_000;

  /** The warm-up continues while a new cluster measures its links and assigns the first roles. */
  private static final long BOOTSTRAP_DELAY_MILLIS = 13_000;

  private static final long IDLE_MILLIS = 1_500;
  private static final long POLL_MILLIS = 50;

  /** A post that shows more updates a second is warmed by its real load. */
  private static final long MAX_IDLE_STEP_COUNT = 500;

  private static final int[] LINK_KBPS = {10_000, 10_000, 10_000, 256};

  /** An error of these threads must not end the real post. */
  private static final class Threads extends ThreadGroup {
    private volatile boolean hasFailed;

    private Threads() {
      super("warm-up");
    }

    @Override
    public void uncaughtException(Thread thread, Throwable error) {
      hasFailed = true;
    }
  }

  private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();
  private volatile boolean isClosed;

  /** Returns whether the calling thread belongs to a warm-up, whose log would only mislead. */
  static boolean ownsCurrentThread() {
    return Thread.currentThread().getThreadGroup() instanceof Threads;
  }

  /** Completes, never exceptionally, once a new cluster need not wait for the warm-up. */
  CompletableFuture<Boolean> getReadiness() {
    return readiness;
  }

  void startThread(PostServer server, Path directory) {
    Thread thread = new Thread(() -> warmUpIfIdle(server, directory), "warm-up");
    thread.setDaemon(true);
    thread.start();
  }

  private void warmUpIfIdle(PostServer server, Path directory) {
    try {
      // A process that ended during its warm-up has left this.
      IoUtil.delete(directory.toFile(), true);
      if (server.getStatus().roster().posts().size() >= MIN_POST_COUNT && awaitIdlePost(server)) {
        long startNanos = System.nanoTime();
        boolean isNewCluster = server.getStatus().roster().history().isNone();
        var unused =
            readiness.completeOnTimeout(true, BOOTSTRAP_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        long stepCount =
            runCluster(
                directory,
                unusedCount -> {
                  long elapsedMillis =
                      TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                  return isClosed
                      || elapsedMillis >= MAX_DURATION_MILLIS
                      || (isNewCluster && server.getStatus().state() == PostStatus.State.CONNECTED)
                      || server.getStepCount() > MAX_IDLE_STEP_COUNT * (1 + elapsedMillis / 1000);
                });
        LOGGER.info("warmed up the code with {} synthetic updates", stepCount);
      }
    } catch (InterruptedException | RuntimeException exception) {
      LOGGER.warn("the warm-up failed, so a start under load is slower: {}", exception.toString());
    } finally {
      readiness.complete(true);
    }
  }

  /** A post that is catching up cannot yet tell whether the cluster has a load. */
  private boolean awaitIdlePost(PostServer server) throws InterruptedException {
    do {
      Thread.sleep(IDLE_MILLIS);
    } while (!isClosed
        && server.getStatus().state() == PostStatus.State.RECOVERING
        && !server.getStatus().roster().history().isNone());
    return !isClosed && server.getStepCount() <= MAX_IDLE_STEP_COUNT;
  }

  /**
   * Runs the cluster until {@code isOver} accepts the number of shown updates, and returns that.
   */
  static long runCluster(Path directory, LongPredicate isOver) {
    Threads threads = new Threads();
    CompletableFuture<Long> stepCount = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            stepCount.complete(
                runServersOnFreePorts(directory, count -> threads.hasFailed || isOver.test(count)));
          } catch (IOException | InterruptedException | RuntimeException | Error exception) {
            stepCount.completeExceptionally(exception);
          }
        };
    new Thread(threads, task, "warm-up-cluster").start();
    return stepCount.join();
  }

  /** Another socket can take a port between its selection and the start of its server. */
  private static long runServersOnFreePorts(Path directory, LongPredicate isOver)
      throws IOException, InterruptedException {
    try {
      return runServers(directory, isOver);
    } catch (IOException exception) {
      if (!(exception.getCause() instanceof BindException)) {
        throw exception;
      }
      return runServers(directory, isOver);
    }
  }

  private static long runServers(Path directory, LongPredicate isOver)
      throws IOException, InterruptedException {
    List<PostServer> servers = new ArrayList<>();
    try {
      InitializedCluster cluster = ClusterInitializer.initializeCluster(createSpec(), directory);
      List<PostConfig> configs =
          cluster.configFiles().values().stream().map(PostConfig::loadFile).toList();
      for (PostConfig config : configs) {
        if (isOver.test(0)) {
          return 0;
        }
        servers.add(PostServer.startVolatileServer(config));
      }
      CompletableFuture<?> bootstrap = CompletableFuture.completedFuture(true);
      while (!servers.stream()
          .allMatch(server -> server.getStatus().state() == PostStatus.State.CONNECTED)) {
        if (isOver.test(0)) {
          return 0;
        }
        if (bootstrap.isDone()) {
          bootstrap = servers.get(0).executeAdminCommand(new AdminCommand.Bootstrap());
        }
        Thread.sleep(POLL_MILLIS);
      }
      try (WarmUpLoad load = new WarmUpLoad(cluster, configs)) {
        load.runLoad(() -> isOver.test(servers.get(0).getStepCount()));
      }
      return servers.get(0).getStepCount();
    } finally {
      servers.forEach(PostServer::close);
      IoUtil.delete(directory.toFile(), true);
    }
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

  @Override
  public void close() {
    isClosed = true;
  }
}
