package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.run.HistoryMerger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks recorded histories. */
@Command(
    name = "merge",
    description =
        "Check the histories of one run's agents together, and write result.json and report.html. Exits 1 on a violation.")
final class LabMergeCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the downloads and the results.")
  Path outputDirectory;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "The faults that were injected, one per line: UNIX_MS ACTION ARG...")
  @Nullable Path faultsFile;

  @Option(
      names = "--clock-error-ms",
      paramLabel = "N",
      description = "Known difference between the agents' clocks. It is measured for URLs.")
  int clockErrorMillis;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for a URL that is not served yet. Default: ${DEFAULT-VALUE}.")
  int waitSeconds = 180;

  @Option(
      names = "--federation",
      paramLabel = "SCENARIO",
      description = "The scenario of a federated run, which must state the agents' seed and times.")
  @Nullable Path federationFile;

  @Parameters(
      arity = "1..*",
      paramLabel = "HISTORY",
      description = "A history directory, or the http:// URL of a 'lab serve'.")
  List<String> locations = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    HistoryMerger merger = new HistoryMerger(outputDirectory, Duration.ofSeconds(waitSeconds));
    if (federationFile == null) {
      return LabRunCommand.printResult(
          merger.mergeHistories(locations, faultsFile, clockErrorMillis), outputDirectory);
    }
    LabWorkloadOptions options = new LabWorkloadOptions();
    options.scenarioFile = federationFile;
    FederatedWorkloads workloads = options.createFederatedWorkloads();
    if (workloads == null) {
      throw new LabException("--federation " + federationFile + " has no [federation] table");
    }
    return merger.mergeFederation(
            workloads, locations, faultsFile, clockErrorMillis, System.out::println)
        ? 1
        : 0;
  }
}
