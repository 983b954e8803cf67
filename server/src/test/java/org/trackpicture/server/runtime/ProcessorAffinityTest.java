package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorAffinityTest {
  private static final String QUOTA_FILE = "sys/fs/cgroup/slice/cpu.max";

  @TempDir Path root;
  private final List<String> appliedLists = new ArrayList<>();
  private ProcessorAffinity affinity;

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), text);
  }

  @BeforeEach
  void createAffinity() throws IOException {
    writeFile("proc/self/cgroup", "0::/slice/post.service\n");
    writeFile("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t1-2\n");
    writeFile("proc/stat", "");
    writeFile("sys/fs/cgroup/slice/post.service/cpu.max", "max 100000\n");
    affinity = new ProcessorAffinity(2, root, appliedLists::add, new SplittableRandom(1));
  }

  /** Processor 0 is always idle, but not allowed. */
  private void runChecks(int firstSecond, int busyProcessor) throws IOException {
    for (int second = firstSecond; second < firstSecond + 20; second++) {
      StringBuilder text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 0 0\n");
      for (int processor = 0; processor < 3; processor++) {
        int busyTicks = processor == busyProcessor ? 100 * second : 0;
        text.append(
            "cpu%d %d 0 0 %d 0 0 0 0 0 0\n"
                .formatted(processor, busyTicks, 100 * second - busyTicks));
      }
      writeFile("proc/stat", text.toString());
      affinity.checkQuota();
    }
  }

  @Test
  void quotaIsReadFromBothVersionsOfControlGroups() throws IOException {
    assertThat(ProcessorQuota.readCores(root)).isInfinite();
    writeFile(QUOTA_FILE, "150000 100000\n");
    assertThat(ProcessorQuota.readCores(root)).isEqualTo(1.5);

    writeFile("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/post\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
    writeFile("sys/fs/cgroup/cpu/post/cpu.cfs_quota_us", "5000\n");
    writeFile("sys/fs/cgroup/cpu/post/cpu.cfs_period_us", "100000\n");
    assertThat(ProcessorQuota.readCores(root)).isEqualTo(0.05);
  }

  @Test
  void processIsConfinedOnlyWhileItsQuotaIsBelowOneCore() throws IOException {
    writeFile(QUOTA_FILE, "100000 100000\n");
    affinity.checkQuota();
    assertThat(appliedLists).isEmpty();

    writeFile(QUOTA_FILE, "50000 100000\n");
    runChecks(1, -1);
    assertThat(appliedLists).containsExactly("1");

    writeFile(QUOTA_FILE, "max 100000\n");
    runChecks(21, -1);
    assertThat(appliedLists).hasSize(2).endsWith("1-2");
  }

  @Test
  void processLeavesAFullProcessorForAnAllowedIdleOne() throws IOException {
    writeFile(QUOTA_FILE, "50000 100000\n");

    runChecks(1, 1);

    assertThat(appliedLists).containsExactly("1", "2");
  }
}
