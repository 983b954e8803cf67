package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.trackpicture.server.config.ErrorMessages;

/** Limits the processor time of one process, with a control group of its own. It needs root. */
record ProcessorLimit(long processId) {
  private static final Path VERSION_2_ROOT = Path.of("/sys/fs/cgroup");
  private static final Path VERSION_1_ROOT = VERSION_2_ROOT.resolve("cpu");

  /** The kernel's default period. */
  private static final long PERIOD_MICROS = 100_000;

  void applyLimit(long percentOfCore) {
    try {
      Path group = Files.createDirectories(getGroup());
      Files.writeString(
          group.resolve(isVersion1() ? "cpu.cfs_quota_us" : "cpu.max"),
          Long.toString(PERIOD_MICROS * percentOfCore / 100));
      moveProcess(group);
    } catch (IOException exception) {
      throw new LabException(
          "limit-cpu needs root and the cpu controller of Linux control groups: "
              + ErrorMessages.describeError(exception),
          exception);
    }
  }

  /** Does nothing if there is no limit. Call it also after the process has exited. */
  void removeLimit() throws IOException {
    Path group = getGroup();
    if (Files.isDirectory(group)) {
      if (!Files.readString(group.resolve("cgroup.procs")).isBlank()) {
        moveProcess(getRoot());
      }
      Files.delete(group);
    }
  }

  private void moveProcess(Path group) throws IOException {
    Files.writeString(group.resolve("cgroup.procs"), Long.toString(processId));
  }

  private Path getGroup() {
    return getRoot().resolve("trackpicture-lab-" + processId);
  }

  private static Path getRoot() {
    return isVersion1() ? VERSION_1_ROOT : VERSION_2_ROOT;
  }

  private static boolean isVersion1() {
    return Files.isDirectory(VERSION_1_ROOT);
  }
}
