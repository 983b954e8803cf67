package org.trackpicture.server.runtime;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ProcessHistory;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.task.PeriodicTask;

/**
 * The life cycle of a post's process. Exit status: 0 after SIGTERM or SIGINT, 1 after an internal
 * error, 2 if the post cannot start, and 4 if it was retired or replaced and must not be restarted.
 * The JVM exits with 3 when it runs out of memory.
 */
public final class PostMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostMain.class);
  private static final int EXIT_STOPPED = 0;
  private static final int EXIT_INTERNAL_ERROR = 1;
  private static final int EXIT_CANNOT_START = 2;
  private static final int EXIT_HALTED = 4;

  private static final AtomicReference<@Nullable PostServer> RUNNING_SERVER =
      new AtomicReference<>();

  private static final NonBlockingOutput PROCESS_LOG = new NonBlockingOutput(System.err);

  private PostMain() {}

  /** Takes the path of {@code post.toml} as its only argument. */
  public static void main(String[] arguments) {
    runPost(Path.of(arguments[0]));
  }

  /** Runs a post and ends the process with it. */
  public static void runPost(Path configFile) {
    System.setErr(new PrintStream(PROCESS_LOG, false, StandardCharsets.UTF_8));
    Thread.setDefaultUncaughtExceptionHandler(PostMain::exitOnInternalError);
    // A post that is still starting holds no role, so it can end at once.
    Runtime.getRuntime().addShutdownHook(new Thread(PostMain::stopGracefully, "shutdown"));
    CompilerPriority.lowerPriority();
    try {
      PostConfig config = PostConfig.loadFile(configFile);
      // It runs until the process ends.
      PeriodicTask unused =
          new PeriodicTask(
              "processor-affinity",
              ProcessorAffinity.INTERVAL_MILLIS,
              new ProcessorAffinity(config.postId())::checkQuota);
      RUNNING_SERVER.set(PostServer.startServer(config, null));
      notifyServiceManager();
      for (Optional<ProcessHistory> history = awaitHalt();
          history.isPresent();
          history = awaitHalt()) {
        RUNNING_SERVER.set(PostServer.startServer(config, history.get()));
      }
      haltProcess(EXIT_HALTED);
    } catch (IOException | ConfigException exception) {
      System.err.println("trackpicture post: " + ErrorMessages.describeError(exception));
      haltProcess(EXIT_CANNOT_START);
    } catch (RuntimeException | Error error) {
      // A caller that handled it would exit through the shutdown hook, with status 0.
      exitOnInternalError(Thread.currentThread(), error);
    }
  }

  /** Completes {@code systemctl start}, which thus fails for a post that cannot start. */
  private static void notifyServiceManager() {
    if (System.getenv("NOTIFY_SOCKET") != null) {
      try {
        new ProcessBuilder("systemd-notify", "--ready").inheritIO().start();
      } catch (IOException exception) {
        LOGGER.warn("cannot tell systemd that the post has started: {}", exception.getMessage());
      }
    }
  }

  /** Closes the halted server and releases its memory. Returns a value if another must start. */
  private static Optional<ProcessHistory> awaitHalt() throws IOException {
    PostServer server = Objects.requireNonNull(RUNNING_SERVER.get());
    String reason = server.getHaltReason().join();
    Optional<ProcessHistory> history = server.findRestartHistory();
    if (history.isPresent()) {
      LOGGER.warn("the post restarts: {}", reason);
    } else {
      LOGGER.error("the post has stopped: {}", reason);
    }
    server.close();
    server.setAsideDataIfRequested();
    RUNNING_SERVER.set(null);
    return history;
  }

  private static void stopGracefully() {
    LOGGER.info("shutting down: handing off roles");
    PostServer server = RUNNING_SERVER.get();
    if (server != null) {
      try {
        server.drainRoles();
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
      }
      server.close();
    }
    LOGGER.info("stopped");
    haltProcess(EXIT_STOPPED);
  }

  private static void haltProcess(int exitStatus) {
    PROCESS_LOG.close();
    Runtime.getRuntime().halt(exitStatus);
  }

  /** The protocol tolerates a crash, but not a post that continues with inconsistent state. */
  private static void exitOnInternalError(Thread thread, Throwable error) {
    try {
      LOGGER.error("exiting after an internal error in thread {}", thread.getName(), error);
    } finally {
      haltProcess(EXIT_INTERNAL_ERROR);
    }
  }
}
