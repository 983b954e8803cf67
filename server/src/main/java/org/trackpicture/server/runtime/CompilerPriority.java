package org.trackpicture.server.runtime;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JVM's C2 compiler on Linux. A new process that lacks processor time
 * needs C1 at once, and C2 only when there is time to spare, but the JVM has one option for both.
 * journal/post-jvm.md has the measurements.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final String NICE_VALUE = "10";

  private CompilerPriority() {}

  /** A failure only makes a start under load slower. */
  static void lowerPriority() {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          new ProcessBuilder("renice", NICE_VALUE, "-p", thread.getFileName().toString())
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
        }
      }
    } catch (IOException exception) {
      LOGGER.info("cannot lower the priority of the JIT compiler: {}", exception.getMessage());
    }
  }
}
