package org.trackpicture.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.runtime.PostCommandLine;

/**
 * The operating-system process of one post. Its id is kept in a file, so a later {@code lab}
 * command can control a process that an earlier one started.
 *
 * @param directory holds the post's log, process id, clock offset and data
 * @param namespace null on loopback
 */
record PostProcess(
    String name,
    Path directory,
    Path configFile,
    @Nullable String namespace,
    LabSpec spec,
    LabBuilds builds) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** Start times derive from the boot time, which moves when the wall clock is adjusted. */
  private static final long START_TIME_TOLERANCE_MILLIS = 5000;

  Path getLogFile() {
    return directory.resolve("post.log");
  }

  Path getPidFile() {
    return directory.resolve("pid");
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  private Path getUpgradeMarker() {
    return directory.resolve("upgraded");
  }

  /** Selects the build of the next start. */
  void setUpgraded(boolean isUpgraded) throws IOException {
    if (isUpgraded) {
      Files.writeString(getUpgradeMarker(), "");
    } else {
      Files.deleteIfExists(getUpgradeMarker());
    }
  }

  void startProcess() throws IOException {
    Files.createDirectories(directory);
    ProcessBuilder builder =
        createProcessBuilder(
            spec.overloadsMachine() ? List.of("-XX:TieredStopAtLevel=1") : List.of());
    if (namespace != null) {
      // `ip netns exec` would mount another /sys, in which the post cannot read its quota.
      builder.command().addAll(0, List.of("nsenter", "--net=/var/run/netns/" + namespace));
    }
    // In its own session the post outlives the caller's terminal and process group.
    SystemCommand.findProgram("setsid")
        .ifPresent(program -> builder.command().add(0, program.toString()));
    if (spec.adjustableClocks()) {
      addClockLibrary(builder.environment());
    }
    Process process =
        builder
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    Files.writeString(
        getPidFile(), process.pid() + " " + getStartMillis(process.toHandle()) + "\n");
  }

  /** Returns nothing if the process has exited, even if another now has its id. */
  Optional<ProcessHandle> findRunningProcess() throws IOException {
    if (!Files.exists(getPidFile())) {
      return Optional.empty();
    }
    String[] fields = readPidFields();
    return ProcessHandle.of(Long.parseLong(fields[0]))
        .filter(
            process ->
                Math.abs(getStartMillis(process) - Long.parseLong(fields[1]))
                    < START_TIME_TOLERANCE_MILLIS)
        .filter(PostProcess::isRunning);
  }

  /**
   * Sends SIGKILL to all {@code posts}, and then waits until they have released their resources.
   */
  static void killAll(List<PostProcess> posts) throws IOException {
    endAll(posts, ProcessHandle::destroyForcibly);
  }

  /** Like {@link #killAll}, with SIGTERM. */
  static void stopAll(List<PostProcess> posts) throws IOException {
    endAll(posts, ProcessHandle::destroy);
  }

  private static void endAll(List<PostProcess> posts, Consumer<ProcessHandle> signalSender)
      throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (PostProcess post : posts) {
      post.findRunningProcess().ifPresent(processes::add);
    }
    processes.forEach(signalSender);
    if (!Polling.waitUntil(
        () -> processes.stream().noneMatch(PostProcess::isRunning), POLL_INTERVAL, EXIT_TIMEOUT)) {
      throw new LabException(
          "processes "
              + processes
              + " did not all exit within "
              + EXIT_TIMEOUT.toSeconds()
              + " s of the signal");
    }
    for (PostProcess post : posts) {
      if (Files.exists(post.getPidFile())) {
        new ProcessorLimit(Long.parseLong(post.readPidFields()[0])).removeLimit();
        Files.delete(post.getPidFile());
      }
    }
  }

  void sendSignal(String signalName) throws IOException {
    SystemCommand.runCommand("sh", "kill -s " + signalName + " " + getProcessId());
  }

  /** Throws a {@link LabException} if the post is not running. */
  long getProcessId() throws IOException {
    return findRunningProcess()
        .orElseThrow(
            () -> new LabException("post " + name + " is not running; its log is " + getLogFile()))
        .pid();
  }

  /** The post reads the offset within a second. */
  void setClockOffset(long offsetMillis) throws IOException {
    if (!spec.adjustableClocks()) {
      throw new LabException("skew-clock needs a scenario with adjustable_clocks = true");
    }
    Path temporaryFile = directory.resolve("clock-offset.tmp");
    Files.writeString(temporaryFile, String.format(Locale.ROOT, "%+.3f%n", offsetMillis / 1000.0));
    Files.move(temporaryFile, directory.resolve("clock-offset"), StandardCopyOption.ATOMIC_MOVE);
  }

  private ProcessBuilder createProcessBuilder(List<String> jvmOptions) {
    OtherBuild otherBuild = Files.exists(getUpgradeMarker()) ? builds.next() : builds.initial();
    if (otherBuild != null) {
      return otherBuild.createProcessBuilder(configFile, jvmOptions);
    }
    ProcessBuilder builder = PostCommandLine.createProcessBuilder(configFile);
    builder.command().addAll(1, jvmOptions);
    return builder;
  }

  /** Returns the process id and its start time. */
  private String[] readPidFields() throws IOException {
    return Files.readString(getPidFile()).strip().split(" ", 2);
  }

  private void addClockLibrary(Map<String, String> environment) throws IOException {
    Path offsetFile = directory.resolve("clock-offset");
    if (!Files.exists(offsetFile)) {
      setClockOffset(0);
    }
    environment.put("LD_PRELOAD", Prerequisites.findFaketimeLibrary().toString());
    environment.put("FAKETIME_TIMESTAMP_FILE", offsetFile.toString());
    environment.put("FAKETIME_CACHE_DURATION", "1");
    environment.put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    environment.put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    environment.put("FAKETIME_DISABLE_SHM", "1");
  }

  private static long getStartMillis(ProcessHandle process) {
    return process.info().startInstant().map(Instant::toEpochMilli).orElse(0L);
  }

  /**
   * An orphan stays a zombie under an init process that does not reap it, as in some containers.
   */
  private static boolean isRunning(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
      return !status.contains("State:\tZ") || !status.contains("Threads:\t1\n");
    } catch (IOException noProcessFile) {
      return process.isAlive();
    }
  }
}
