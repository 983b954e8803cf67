package org.trackpicture.cli;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.simulator.FederationSimulation;
import org.trackpicture.lab.simulator.LivenessSimulation;
import org.trackpicture.lab.simulator.SeedRunner;
import org.trackpicture.lab.simulator.Simulation;
import org.trackpicture.lab.simulator.SiteSimulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    showDefaultValues = true,
    description =
        "Run the protocol in a deterministic simulator under seeded random faults. Exit 1 if a seed fails.")
@SuppressWarnings("NullAway.Init")
final class LabSimulateCommand implements Callable<Integer> {
  private static final int PRINTED_FAILURES_PER_KIND = 5;
  private static final int PROGRESS_INTERVAL_SEEDS = 5000;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", paramLabel = "N", description = "The number of consecutive seeds.")
  private long seedCount = 200;

  @Option(names = "--threads", paramLabel = "N", description = "The number of threads.")
  private int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(names = "--trace", description = "Run only the first seed, and print its events.")
  private boolean isTraced;

  @Option(
      names = "--liveness",
      description =
          "Per seed, fail one post, and then a site or a bearer. Every shard must keep saving.")
  private boolean checksLiveness;

  @Option(names = "--federation", description = "Run two or three federated clusters per seed.")
  private boolean isFederated;

  private final Map<String, Integer> failureCountsByName = new TreeMap<>();
  private long completedCount;
  private long simulatedMillis;

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1 || threadCount > 1024) {
      throw new ParameterException(
          spec.commandLine(),
          "--count must be at least 1 and --threads between 1 and 1024, but they are "
              + seedCount
              + " and "
              + threadCount);
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isTraced) {
      Simulation.Outcome outcome = runSeed(firstSeed, output::println);
      recordOutcome(outcome, output);
      if (outcome.failure() != null) outcome.failure().printStackTrace(output);
    } else {
      SeedRunner.runSeeds(
          seed -> runSeed(seed, null),
          firstSeed,
          seedCount,
          threadCount,
          outcome -> recordOutcome(outcome, output));
    }
    printSummary(output);
    return failureCountsByName.isEmpty() ? 0 : 1;
  }

  private Simulation.Outcome runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    if (isFederated) return FederationSimulation.runSeed(seed, traceOutput);
    if (!checksLiveness) return Simulation.runSeed(seed, traceOutput);
    Simulation.Outcome outcome = LivenessSimulation.runSeed(seed, traceOutput);
    return outcome.failure() != null ? outcome : SiteSimulation.runSeed(seed, traceOutput);
  }

  private void recordOutcome(Simulation.Outcome outcome, PrintWriter output) {
    if (completedCount > 0 && completedCount % PROGRESS_INTERVAL_SEEDS == 0) printSummary(output);
    completedCount++;
    simulatedMillis += outcome.simulatedMillis();
    if (outcome.failure() != null
        && failureCountsByName.merge(outcome.getFailureName(), 1, Integer::sum)
            <= PRINTED_FAILURES_PER_KIND) {
      output.println(outcome.describeFailure());
    }
  }

  private void printSummary(PrintWriter output) {
    output.printf(
        Locale.ROOT,
        "%d seeds from %d, %.1f simulated hours, failures: %s%n",
        completedCount,
        firstSeed,
        simulatedMillis / 3.6e6,
        failureCountsByName.isEmpty() ? "none" : failureCountsByName);
  }
}
