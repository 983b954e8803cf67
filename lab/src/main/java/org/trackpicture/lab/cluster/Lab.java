package org.trackpicture.lab.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.FederationFile;

/**
 * A cluster of post processes on this machine. All its state is in its directory, so any process
 * can {@link #openLab} it. Changes are serialized by a file lock.
 */
public final class Lab {
  private static final String STATE_FILE_NAME = "lab-state.json";
  private static final int STATE_FORMAT_VERSION = 1;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final int LOG_TAIL_LINE_COUNT = 10;

  /** The contents of the state file. */
  private record State(
      int formatVersion,
      LabSpec spec,
      boolean running,
      @JsonProperty("slot") @Nullable NetworkLease lease,
      @Nullable DelayLine delayLine,
      NetworkState network,
      LabBuilds builds,
      int clusterCount) {
    /** The state of an earlier release has no builds, and one cluster. */
    State {
      clusterCount = Math.max(1, clusterCount);
      builds = Objects.requireNonNullElse(builds, LabBuilds.THIS_BUILD);
    }
  }

  private interface Change {
    void apply() throws IOException;
  }

  private final Path directory;
  private final int clusterIndex;
  private final Object lock;
  private State state;

  private Lab(Path directory, State state) {
    this(directory, state, 0, new Object());
  }

  private Lab(Path directory, State state, int clusterIndex, Object lock) {
    this.directory = directory;
    this.state = state;
    this.clusterIndex = clusterIndex;
    this.lock = lock;
  }

  /** Starts every post and returns when all are ready. A failure or Ctrl-C removes the lab. */
  public static Lab startLab(Path directory, LabSpec spec) throws IOException {
    return startLab(directory, spec, "");
  }

  /** Also appends {@code extraConfig} to every post's configuration file. */
  public static Lab startLab(Path directory, LabSpec spec, String extraConfig) throws IOException {
    return startLab(directory, spec, extraConfig, LabBuilds.THIS_BUILD);
  }

  public static Lab startLab(Path directory, LabSpec spec, String extraConfig, LabBuilds builds)
      throws IOException {
    return startClusters(directory, spec, extraConfig, builds, 1);
  }

  /**
   * Starts {@code clusterCount} clusters like {@code spec} on one network, and returns the first.
   * Each further one has a subdirectory with its name.
   */
  public static Lab startClusters(
      Path directory, LabSpec spec, String extraConfig, LabBuilds builds, int clusterCount)
      throws IOException {
    if (spec.hasLinks()) {
      Prerequisites.requireNamespaces();
    }
    Lab lab =
        new Lab(
            Files.createDirectories(directory).toRealPath(),
            new State(
                STATE_FORMAT_VERSION,
                spec,
                false,
                null,
                null,
                NetworkState.create(spec.repeatPosts(clusterCount)),
                builds,
                clusterCount));
    Thread shutdownHook = lab.addStopHook();
    try {
      lab.runLocked(() -> lab.createLab(extraConfig));
      for (Lab cluster : lab.getClusters()) {
        cluster.waitUntilReady();
      }
      return lab;
    } catch (IOException | RuntimeException failure) {
      lab.stopLab();
      throw failure;
    } finally {
      removeHook(shutdownHook);
    }
  }

  public static Lab openLab(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(STATE_FILE_NAME))) {
      throw new LabException(
          directory
              + " holds no lab; start one with 'trackpicture lab up --dir "
              + directory
              + "'");
    }
    return new Lab(directory.toRealPath(), readState(directory));
  }

  /** Returns this lab with the post names and the descriptor of another of its clusters. */
  public Lab selectCluster(int index) {
    return new Lab(directory, state, Objects.checkIndex(index, state.clusterCount()), lock);
  }

  private List<Lab> getClusters() {
    return IntStream.range(0, state.clusterCount()).mapToObj(this::selectCluster).toList();
  }

  public Path getClusterDirectory() {
    return clusterIndex == 0
        ? directory
        : directory.resolve(FederationSettings.getClusterName(clusterIndex));
  }

  /** Makes two clusters export the tracks that pass {@code filter} to each other. */
  public void federateClusters(int firstIndex, int secondIndex, Map<String, String> filter)
      throws IOException {
    selectCluster(firstIndex).addFederate(selectCluster(secondIndex), filter);
    selectCluster(secondIndex).addFederate(selectCluster(firstIndex), filter);
  }

  private void addFederate(Lab remote, Map<String, String> filter) throws IOException {
    Map<String, Object> request = writeFederationFile().createRequest(remote.writeFederationFile());
    request.put("export", filter);
    Optional<String> failure =
        new ClusterProbe(getDescriptor())
            .executeAdminCommand("federate", LabJson.formatValue(request));
    if (failure.isPresent()) {
      throw new LabException("federate failed: " + failure.get());
    }
  }

  private FederationFile writeFederationFile() throws IOException {
    Path configDirectory = getClusterDirectory().resolve("config");
    FederationFile file =
        FederationFile.create(
            ClusterFile.loadFile(configDirectory.resolve(ClusterFile.FILE_NAME)),
            FederationSettings.getClusterName(clusterIndex),
            List.of(),
            List.of());
    file.writeFile(configDirectory);
    return file;
  }

  /** Drops or passes all frames between different clusters. */
  public void setSeparated(boolean isSeparated) throws IOException {
    List<List<String>> groups =
        getClusters().stream()
            .map(cluster -> getSpec().getPostNames().stream().map(cluster::getNetworkName).toList())
            .toList();
    runLocked(
        () -> {
          state = readState(directory);
          applyNetworkFault(
              new Fault(
                  isSeparated ? Fault.Action.CUT : Fault.Action.END_CUT,
                  groups,
                  false,
                  0,
                  null,
                  null));
        });
  }

  private LabSpec getNetworkSpec() {
    return getSpec().repeatPosts(state.clusterCount());
  }

  private String getNetworkName(String postName) {
    return LabSpec.getRepeatedName(postName, clusterIndex);
  }

  public LabSpec getSpec() {
    return state.spec();
  }

  public ClusterDescriptor getDescriptor() throws IOException {
    return LabJson.readFile(
        getClusterDirectory().resolve(ClusterDescriptor.FILE_NAME), ClusterDescriptor.class);
  }

  /** Returns the file that starts with the post's process id. It is absent after a kill. */
  public Path getPidFile(String postName) {
    return getProcess(postName).getPidFile();
  }

  public Path getLogFile(String postName) {
    return getProcess(postName).getLogFile();
  }

  /** Returns the name of each post's shaped interface, or null on loopback. */
  public @Nullable String getLinkInterface() {
    return getSpec().hasLinks() ? NamespaceNetwork.WAN_INTERFACE : null;
  }

  /** Returns whether the post has exited although no fault killed it. */
  public boolean hasCrashed(String postName) throws IOException {
    return Files.exists(getPidFile(postName))
        && getProcess(postName).findRunningProcess().isEmpty();
  }

  /** Returns once {@code fault} is in force. A restart does not wait for readiness. */
  public void applyFault(Fault fault) throws IOException {
    Fault resolved = fault.resolvePosts(getSpec());
    runLocked(
        () -> {
          state = readState(directory);
          if (!state.running()) {
            throw new LabException("the lab in " + directory + " is down");
          }
          if (resolved.action().needsLinks()) {
            applyNetworkFault(resolved.mapPosts(name -> List.of(getNetworkName(name))));
          } else if (resolved.action() == Fault.Action.FINALIZE_UPGRADE) {
            finalizeUpgrade();
          } else {
            applyProcessFault(resolved);
          }
        });
  }

  /** Removes every process, namespace and port lease. Logs and data stay. Repeating it is safe. */
  public void stopLab() throws IOException {
    runLocked(
        () -> {
          if (!state.running()) {
            return;
          }
          PostProcess.killAll(
              getClusters().stream()
                  .flatMap(cluster -> cluster.getProcesses(getSpec().getPostNames()).stream())
                  .toList());
          NetworkLease lease = state.lease();
          if (lease != null && lease.isOwnedBy(directory)) {
            NamespaceNetwork.deleteNetwork(lease);
          }
          new LoopbackPorts(directory).releasePorts();
          writeState(false, null, null);
        });
  }

  /** Stops the lab when this JVM exits, also on SIGINT or SIGTERM. */
  public Thread addStopHook() {
    Thread hook =
        new Thread(
            () -> {
              try {
                stopLab();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            },
            "lab-stop");
    Runtime.getRuntime().addShutdownHook(hook);
    return hook;
  }

  /** Cancels a hook of {@link #addStopHook}. */
  public static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook is already running, and the JVM exits when it ends.
    }
  }

  private void createLab(String extraConfig) throws IOException {
    removeEarlierLab();
    NetworkLease lease = getSpec().hasLinks() ? NetworkLease.acquireLease(directory) : null;
    writeState(true, lease, null);
    if (lease != null) {
      writeState(true, lease, NamespaceNetwork.create(lease, state.network()).delayLine());
    }
    for (Lab cluster : getClusters()) {
      cluster.startPosts(extraConfig);
    }
  }

  private void startPosts(String extraConfig) throws IOException {
    List<PostProcess> processes = getProcesses(getSpec().getPostNames());
    LabJson.writePrivate(
        Files.createDirectories(getClusterDirectory()).resolve(ClusterDescriptor.FILE_NAME),
        new LabConfigurator(new LoopbackPorts(directory), state.builds().initial())
            .configureCluster(
                getSpec(),
                state.lease(),
                clusterIndex * processes.size(),
                processes,
                getClusterDirectory().resolve("config")));
    for (PostProcess process : processes) {
      Files.writeString(process.configFile(), extraConfig, StandardOpenOption.APPEND);
      process.startProcess();
    }
  }

  private void removeEarlierLab() throws IOException {
    boolean hasEarlierLab = Files.exists(directory.resolve(STATE_FILE_NAME));
    if (hasEarlierLab && readState(directory).running()) {
      throw new LabException(
          "a lab is already up in "
              + directory
              + "; stop it with 'trackpicture lab down --dir "
              + directory
              + "'");
    }
    List<String> names = new ArrayList<>(List.of("config", "posts", ClusterDescriptor.FILE_NAME));
    IntStream.range(1, state.clusterCount())
        .mapToObj(FederationSettings::getClusterName)
        .forEach(names::add);
    for (String name : names) {
      if (!hasEarlierLab && Files.exists(directory.resolve(name))) {
        throw new LabException(
            directory.resolve(name) + " exists and is not part of a lab; choose another directory");
      }
      FileTrees.deleteTree(directory.resolve(name));
    }
  }

  private void waitUntilReady() throws IOException {
    ClusterProbe probe = new ClusterProbe(getDescriptor());
    List<String> pendingPosts = new ArrayList<>(getSpec().getPostNames());
    BooleanSupplier allReady =
        () -> {
          pendingPosts.forEach(this::requireRunning);
          Map<String, JsonNode> statusesByName = new HashMap<>();
          pendingPosts.forEach(
              name ->
                  statusesByName.put(name, probe.fetchStatus(getSpec().getPostIndex(name)).join()));
          pendingPosts.removeIf(
              name ->
                  ClusterProbe.isReady(
                      statusesByName.getOrDefault(name, LabJson.MAPPER.missingNode())));
          // The status of an earlier release has no such member, and its posts start by themselves.
          if (pendingPosts.size() == getSpec().getPostNames().size()
              && statusesByName.values().stream()
                  .allMatch(status -> status.path("history_id").isNull())) {
            probe.executeAdminCommand("bootstrap");
          }
          return pendingPosts.isEmpty();
        };
    if (!Polling.waitUntil(allReady, Duration.ofMillis(200), READY_TIMEOUT)) {
      throw new LabException(
          "posts "
              + pendingPosts
              + " are not ready after "
              + READY_TIMEOUT.toSeconds()
              + " s; see "
              + getLogFile(pendingPosts.get(0)));
    }
  }

  private void requireRunning(String postName) {
    try {
      if (getProcess(postName).findRunningProcess().isEmpty()) {
        List<String> lines = Files.readAllLines(getLogFile(postName));
        throw new LabException(
            "post "
                + postName
                + " exited during its start; "
                + getLogFile(postName)
                + " ends with: "
                + String.join(
                    " | ",
                    lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size())));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void finalizeUpgrade() throws IOException {
    Optional<String> failure =
        new ClusterProbe(getDescriptor()).executeAdminCommand("finalize-upgrade");
    if (failure.isPresent()) {
      throw new LabException("finalize-upgrade failed: " + failure.get());
    }
  }

  private void applyNetworkFault(Fault fault) throws IOException {
    NetworkLease lease = state.lease();
    DelayLine delayLine = state.delayLine();
    if (lease != null && delayLine != null) {
      state.network().applyFault(fault, getNetworkSpec());
      new NamespaceNetwork(lease, delayLine)
          .applyChange(
              fault.action(),
              fault.getPosts().stream().map(getNetworkSpec()::getPostIndex).toList(),
              state.network());
      writeState(true, lease, delayLine);
    }
  }

  private void applyProcessFault(Fault fault) throws IOException {
    List<PostProcess> processes = getProcesses(fault.getPosts());
    if (fault.action() == Fault.Action.OLD_DISK_RESTART) {
      processes.forEach(process -> new DiskFaults(process).requireCopy());
    }
    if (fault.action().changesBuild()) {
      PostProcess.stopAll(processes);
    } else if (fault.action() == Fault.Action.KILL || fault.action().startsProcess()) {
      PostProcess.killAll(processes);
    }
    for (PostProcess process : processes) {
      switch (fault.action()) {
        case KILL -> {}
        case PAUSE -> process.sendSignal("STOP");
        case RESUME -> process.sendSignal("CONT");
        case SKEW_CLOCK -> process.setClockOffset(fault.amount());
        case LIMIT_CPU -> new ProcessorLimit(process.getProcessId()).applyLimit(fault.amount());
        case RESET_CPU -> new ProcessorLimit(process.getProcessId()).removeLimit();
        case UPGRADE_RESTART, DOWNGRADE_RESTART -> {
          process.setUpgraded(fault.action() == Fault.Action.UPGRADE_RESTART);
          process.startProcess();
        }
        case COPY_DISK -> new DiskFaults(process).copyDisk();
        default -> {
          new DiskFaults(process).prepareRestart(fault.action());
          process.startProcess();
        }
      }
    }
  }

  private List<PostProcess> getProcesses(List<String> postNames) {
    return postNames.stream().map(this::getProcess).toList();
  }

  private PostProcess getProcess(String postName) {
    NetworkLease lease = state.lease();
    return new PostProcess(
        postName,
        getClusterDirectory().resolve("posts").resolve(postName),
        getClusterDirectory().resolve("config/posts").resolve(postName).resolve("post.toml"),
        lease == null
            ? null
            : lease.getPostNamespace(getNetworkSpec().getPostIndex(getNetworkName(postName))),
        getNetworkSpec(),
        state.builds());
  }

  private static State readState(Path directory) throws IOException {
    State state = LabJson.readFile(directory.resolve(STATE_FILE_NAME), State.class);
    if (state.formatVersion() != STATE_FORMAT_VERSION) {
      throw new LabException(
          directory.resolve(STATE_FILE_NAME)
              + " has format version "
              + state.formatVersion()
              + "; expected "
              + STATE_FORMAT_VERSION);
    }
    return state;
  }

  private void writeState(
      boolean running, @Nullable NetworkLease lease, @Nullable DelayLine delayLine)
      throws IOException {
    state =
        new State(
            STATE_FORMAT_VERSION,
            getSpec(),
            running,
            lease,
            delayLine,
            state.network(),
            state.builds(),
            state.clusterCount());
    LabJson.writePrivate(directory.resolve(STATE_FILE_NAME), state);
  }

  private void runLocked(Change change) throws IOException {
    synchronized (lock) {
      if (!Files.isDirectory(directory) && !state.running()) {
        return;
      }
      try (FileChannel lockFile =
          FileChannel.open(
              directory.resolve("lab.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        lockFile.lock();
        change.apply();
      }
    }
  }
}
