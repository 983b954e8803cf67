package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.simulator.FederatedScenarioSimulation;
import org.trackpicture.lab.simulator.ScenarioSimulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one scenario in simulated time. */
@Command(
    name = "simulate-scenario",
    description =
        "Run a scenario in the deterministic simulator, with the checks and figures of 'lab run'. Exits 1 on a violation.")
final class LabSimulateScenarioCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin LabWorkloadOptions workloadOptions;

  @Mixin LabOutputOption output;

  @Option(
      names = "--cores",
      paramLabel = "F",
      description = "Processor time of each post. Default: processing takes no time.")
  double coresPerPost = Double.POSITIVE_INFINITY;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Threads that run the posts. They do not affect the result. Default: ${DEFAULT-VALUE}.")
  int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() throws IOException {
    OptionRanges.requireRange(spec, "--threads", threadCount, 1, 256);
    if (Double.isNaN(coresPerPost) || coresPerPost <= 0) {
      throw new ParameterException(
          spec.commandLine(), "--cores " + coresPerPost + " must be above 0");
    }
    FederatedWorkloads federated = workloadOptions.createFederatedWorkloads();
    if (federated != null) {
      return new ForkJoinPool(threadCount)
              .submit(
                  () ->
                      FederatedScenarioSimulation.runScenario(
                          federated, coresPerPost, output.directory, System.out::println))
              .join()
          ? 1
          : 0;
    }
    Workload workload = workloadOptions.createWorkload();
    Files.createDirectories(output.directory);
    RunResult result =
        new ForkJoinPool(threadCount)
            .submit(
                () ->
                    ScenarioSimulation.runScenario(
                        workload, coresPerPost, output.directory, System.out::println))
            .join();
    return LabRunCommand.printResult(result, output.directory);
  }
}
