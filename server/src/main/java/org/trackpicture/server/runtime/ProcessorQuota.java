package org.trackpicture.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads the limit that Linux control groups put on this process's processor time. The JDK reads
 * only the group in which the process started.
 */
final class ProcessorQuota {
  private ProcessorQuota() {}

  /**
   * Returns the least quota of the process's group and its ancestors, or infinity. {@code root} is
   * that of the file system.
   */
  static double readCores(Path root) throws IOException {
    double cores = Double.POSITIVE_INFINITY;
    for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
      String[] fields = line.split(":", 3);
      boolean isVersion2 = fields[1].isEmpty();
      if (isVersion2 || List.of(fields[1].split(",", -1)).contains("cpu")) {
        Path mount = root.resolve(isVersion2 ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
        for (Path group = mount.resolve(fields[2].substring(1));
            group != null && group.startsWith(mount);
            group = group.getParent()) {
          cores = Math.min(cores, readGroupCores(group));
        }
      }
    }
    return cores;
  }

  private static double readGroupCores(Path group) throws IOException {
    String[] micros;
    if (group.resolve("cpu.max").toFile().exists()) {
      micros = readText(group, "cpu.max").split(" ", 2);
    } else if (group.resolve("cpu.cfs_quota_us").toFile().exists()) {
      micros =
          new String[] {readText(group, "cpu.cfs_quota_us"), readText(group, "cpu.cfs_period_us")};
    } else {
      return Double.POSITIVE_INFINITY;
    }
    return micros[0].equals("max") || micros[0].equals("-1")
        ? Double.POSITIVE_INFINITY
        : Double.parseDouble(micros[0]) / Double.parseDouble(micros[1]);
  }

  private static String readText(Path group, String fileName) throws IOException {
    return Files.readAllLines(group.resolve(fileName)).get(0);
  }
}
