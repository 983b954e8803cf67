package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.Agent;
import org.trackpicture.lab.agent.AgentSettings;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.PostSampler;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.run.HistoryMerger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plays one machine's share of a scenario against a cluster that is already running. */
@Command(
    name = "agent",
    description =
        "Play the sensors and consoles of some posts of a running cluster, and record a history for 'lab merge'.")
final class LabAgentCommand implements Callable<Integer> {
  @Mixin LabWorkloadOptions workloadOptions;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description =
          "cluster.json: the token, the CA, and each post's name and URL in the scenario's order.")
  Path clusterFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the history.")
  Path historyDirectory;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "UNIX_MS",
      description = "Start of the load, the same for every agent.")
  long startMillis;

  @Option(
      names = "--sensors",
      split = ",",
      paramLabel = "POST",
      description = "Posts whose sensors this agent plays, or 'all'.")
  List<String> sensorPosts = new ArrayList<>();

  @Option(
      names = "--consoles",
      split = ",",
      paramLabel = "POST",
      description = "Posts whose consoles this agent plays, or 'all'.")
  List<String> consolePosts = new ArrayList<>();

  @Option(
      names = "--pid-file",
      paramLabel = "POST=FILE",
      description =
          "Sample the processor and memory use of this machine's post, whose process id is in FILE.")
  Map<String, Path> pidFiles = new LinkedHashMap<>();

  @Option(
      names = "--interface",
      paramLabel = "NAME",
      description = "Also sample the bytes on this interface of the post.")
  @Nullable String interfaceName;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "Planned faults, as for 'lab merge'. Sensors then move at once when their post goes down.")
  @Nullable Path faultsFile;

  @Option(
      names = "--cluster-index",
      paramLabel = "N",
      description =
          "Which cluster of a federated scenario --cluster describes. Default: ${DEFAULT-VALUE}.")
  int clusterIndex;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FederatedWorkloads federated = workloadOptions.createFederatedWorkloads();
    List<Workload> clusters =
        federated == null ? List.of(workloadOptions.createWorkload()) : federated.clusters();
    if (clusterIndex < 0 || clusterIndex >= clusters.size()) {
      throw new LabException(
          "--cluster-index " + clusterIndex + " is outside 0.." + (clusters.size() - 1));
    }
    Workload workload = clusters.get(clusterIndex);
    if (startMillis + workload.scenario().getLoadMillis() < System.currentTimeMillis()
        || startMillis > System.currentTimeMillis() + Duration.ofDays(1).toMillis()) {
      throw new LabException(
          "--start "
              + startMillis
              + " is a run that has ended or is over a day away; the time is now "
              + System.currentTimeMillis());
    }
    if (sensorPosts.isEmpty() && consolePosts.isEmpty() && pidFiles.isEmpty()) {
      throw new LabException("nothing to record; give --sensors, --consoles or --pid-file");
    }
    LabSpec spec = workload.scenario().lab();
    List<PostSampler> samplers =
        pidFiles.entrySet().stream()
            .map(
                entry ->
                    new PostSampler(
                        spec.getPostIndex(entry.getKey()), entry.getValue(), interfaceName))
            .toList();
    AgentSettings settings =
        new AgentSettings(
            workload,
            LabJson.readFile(clusterFile, ClusterDescriptor.class),
            selectPosts(sensorPosts, spec),
            selectPosts(consolePosts, spec),
            samplers,
            startMillis,
            historyDirectory);
    try (Agent agent = new Agent(settings)) {
      if (faultsFile != null) {
        agent.expectFaults(HistoryMerger.readFaults(faultsFile, agent.getRun()));
      }
      agent.runLoad();
      agent.finishRecording();
    }
    System.out.println("The history is in " + historyDirectory);
    return 0;
  }

  private static Set<Integer> selectPosts(List<String> names, LabSpec spec) {
    return (names.equals(List.of("all")) ? spec.getPostNames() : names)
        .stream().map(spec::getPostIndex).collect(Collectors.toSet());
  }
}
