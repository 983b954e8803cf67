package org.trackpicture.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopbackPortsTest {
  private static final int PROCESS_COUNT = 4;
  private static final int PORTS_PER_OWNER = 200;

  @TempDir Path directory;

  /** Prints ports for the directory in {@code arguments[0]}, and exits without binding them. */
  public static void main(String[] arguments) throws IOException {
    allocatePorts(Path.of(arguments[0])).forEach(System.out::println);
  }

  @AfterEach
  void releasePorts() throws IOException {
    try (Stream<Path> ownerDirectories = Files.list(directory)) {
      for (Path ownerDirectory : ownerDirectories.toList()) {
        new LoopbackPorts(ownerDirectory).releasePorts();
      }
    }
  }

  @Test
  void concurrentAndExitedProcessesNeverShareAPort() throws Exception {
    List<Process> processes = new ArrayList<>();
    for (int index = 0; index < PROCESS_COUNT; index++) {
      processes.add(
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xlog:disable",
                  "-cp",
                  System.getProperty("java.class.path"),
                  LoopbackPortsTest.class.getName(),
                  directory.resolve("process-" + index).toString())
              .start());
    }
    List<Integer> ports = new ArrayList<>();
    for (Process process : processes) {
      new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .forEach(line -> ports.add(Integer.valueOf(line)));
      assertThat(process.waitFor()).isZero();
    }
    ports.addAll(allocatePorts(directory.resolve("later")));

    assertThat(ports).hasSize((PROCESS_COUNT + 1) * PORTS_PER_OWNER).doesNotHaveDuplicates();
  }

  /** Each loop allocates more ports than the range has. */
  @Test
  void releasedPortsAndThoseOfADeletedDirectoryAreAllocatedAgain() throws IOException {
    for (int index = 0; index < 40; index++) {
      Path ownerDirectory = directory.resolve("released-" + index);
      assertThat(allocatePorts(ownerDirectory)).doesNotHaveDuplicates();
      new LoopbackPorts(ownerDirectory).releasePorts();
    }
    for (int index = 0; index < 40; index++) {
      Path ownerDirectory = directory.resolve("deleted-" + index);
      assertThat(allocatePorts(ownerDirectory)).doesNotHaveDuplicates();
      FileTrees.deleteTree(ownerDirectory);
    }
    // Takes over the last expired leases, so that the test leaves none behind.
    allocatePorts(directory.resolve("last"));
  }

  private static List<Integer> allocatePorts(Path ownerDirectory) throws IOException {
    LoopbackPorts allocator = new LoopbackPorts(Files.createDirectories(ownerDirectory));
    List<Integer> ports = new ArrayList<>();
    while (ports.size() < PORTS_PER_OWNER) {
      ports.add(allocator.allocatePort());
    }
    return ports;
  }
}
