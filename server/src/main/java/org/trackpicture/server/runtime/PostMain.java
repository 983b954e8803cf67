package org.trackpicture.server.runtime;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.ErrorMessages;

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

  private PostMain() {}

  /** Takes the path of {@code post.toml} as its only argument. */
  public static void main(String[] arguments) {
    runPost(Path.of(arguments[0]));
  }

  /** Runs a post and ends the process with it. */
  public static void runPost(Path configFile) {
    Thread.setDefaultUncaughtExceptionHandler(PostMain::exitOnInternalError);
    CompilerPriority.lowerPriority();
    PostServer server;
    try {
      server = PostServer.startServer(PostConfig.loadFile(configFile));
    } catch (IOException | ConfigException exception) {
      System.err.println("trackpicture post: " + ErrorMessages.describeError(exception));
      Runtime.getRuntime().halt(EXIT_CANNOT_START);
      return;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopGracefully(server), "shutdown"));
    LOGGER.error("the post has stopped: {}", server.getHaltReason().join());
    server.close();
    Runtime.getRuntime().halt(EXIT_HALTED);
  }

  private static void stopGracefully(PostServer server) {
    LOGGER.info("shutting down: handing off roles");
    try {
      server.drainRoles();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    server.close();
    LOGGER.info("stopped");
    Runtime.getRuntime().halt(EXIT_STOPPED);
  }

  /** The protocol tolerates a crash, but not a post that continues with inconsistent state. */
  private static void exitOnInternalError(Thread thread, Throwable error) {
    try {
      LOGGER.error("exiting after an internal error in thread {}", thread.getName(), error);
    } finally {
      Runtime.getRuntime().halt(EXIT_INTERNAL_ERROR);
    }
  }
}
