package org.trackpicture.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Lab;

/**
 * Raises the scheduling weight of this process's session for the length of a run. Linux divides a
 * busy machine equally among sessions. Each post has its own, so the agent, which plays all sensors
 * and consoles, would otherwise get no more than one post does, and its delays would look like the
 * posts'.
 */
public final class SessionPriority implements AutoCloseable {
  private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

  /** About 15 times the default weight. */
  private static final String RAISED_NICE_VALUE = "-12";

  private final Thread restoreHook = new Thread(this::restorePriority, "lab-session-priority");
  private @Nullable String originalNiceValue;

  public SessionPriority() {
    try {
      String description = Files.readString(AUTOGROUP_FILE).strip();
      Files.writeString(AUTOGROUP_FILE, RAISED_NICE_VALUE, StandardOpenOption.WRITE);
      originalNiceValue = description.substring(description.lastIndexOf(' ') + 1);
    } catch (IOException unsupportedOrUnprivileged) {
      // The run goes on at the default weight. Its summary warns if the agent fell behind.
    }
    Runtime.getRuntime().addShutdownHook(restoreHook);
  }

  @Override
  public void close() {
    restorePriority();
    Lab.removeHook(restoreHook);
  }

  private void restorePriority() {
    try {
      if (originalNiceValue != null) {
        Files.writeString(AUTOGROUP_FILE, originalNiceValue, StandardOpenOption.WRITE);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
