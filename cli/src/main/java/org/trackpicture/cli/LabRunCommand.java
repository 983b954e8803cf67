package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.run.FederatedRunner;
import org.trackpicture.lab.run.ScenarioRunner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one scenario from start to verdict. */
@Command(
    name = "run",
    description =
        "Start a scenario's posts, load them, inject its faults, and check the promises. Exits 1 on a violation.")
final class LabRunCommand implements Callable<Integer> {
  @Mixin LabWorkloadOptions workloadOptions;

  @Mixin LabBuildOption buildOption;

  @Mixin LabOutputOption output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FederatedWorkloads federated = workloadOptions.createFederatedWorkloads();
    if (federated != null) {
      if (!buildOption.openBuilds().equals(LabBuilds.THIS_BUILD)) {
        throw new LabException("a scenario with several clusters runs only this build");
      }
      return FederatedRunner.runScenario(federated, output.directory, System.out::println) ? 1 : 0;
    }
    return printResult(
        new ScenarioRunner(workloadOptions.createWorkload(), output.directory, System.out::println)
            .runScenario(buildOption.openBuilds()),
        output.directory);
  }

  /** Returns the exit status. */
  static int printResult(RunResult result, Path directory) {
    System.out.println(result.formatSummary());
    System.out.println("Report: " + directory.resolve("report.html"));
    return result.hasViolations() ? 1 : 0;
  }
}
