package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.lab.scenario.Scenario;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The scenario and its overrides, for every command that runs one. */
public final class LabWorkloadOptions {
  private static final int MAX_SECONDS = 86_400;
  private static final int MAX_SCALE = 50;

  @Parameters(
      index = "0",
      paramLabel = "SCENARIO",
      description = "A scenario file, such as scenarios/smoke.toml.")
  Path scenarioFile;

  @Option(
      names = "--trace",
      paramLabel = "CSV",
      description =
          "Replay this trace instead of the synthetic load. The run lasts as long as the trace.")
  @Nullable Path traceFile;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the links, the load, the filters and the random faults.")
  @Nullable Long seed;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiply the tracks and the report rate by F.")
  double scale = 1;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Length of the load after the warm-up. A shorter one compresses the fault schedule.")
  @Nullable Integer durationSeconds;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Length of the warm-up.")
  @Nullable Integer warmupSeconds;

  @Option(names = "--no-faults", description = "Inject none of the scenario's faults.")
  boolean omitsFaults;

  /** Returns null for a scenario of one cluster. */
  @Nullable FederatedWorkloads createFederatedWorkloads() throws IOException {
    FederationSettings settings = FederationSettings.loadFile(scenarioFile);
    if (settings == null) {
      return null;
    }
    List<Workload> loads = new ArrayList<>(List.of(createWorkload(seed)));
    while (loads.size() < settings.clusterCount()) {
      loads.add(createWorkload(loads.get(0).scenario().getSeed() + 1000L * loads.size()));
    }
    return FederatedWorkloads.create(omitsFaults ? settings.withoutSeparation() : settings, loads);
  }

  public Workload createWorkload() throws IOException {
    if (FederationSettings.loadFile(scenarioFile) != null) {
      throw new LabException(
          scenarioFile + " has several clusters, which this command does not support");
    }
    return createWorkload(seed);
  }

  private Workload createWorkload(@Nullable Long clusterSeed) throws IOException {
    if (Double.isNaN(scale) || scale <= 0 || scale > MAX_SCALE) {
      throw new LabException("--scale " + scale + " must be above 0 and at most " + MAX_SCALE);
    }
    Scenario scenario = Scenario.loadFile(scenarioFile, clusterSeed).scaleBy(scale);
    scenario = omitsFaults ? scenario.withoutFaults() : scenario;
    Workload workload =
        traceFile == null
            ? Workload.createSynthetic(scenario)
            : Workload.createFromTrace(scenario, traceFile);
    Scenario timed = workload.scenario();
    return workload.withScenario(
        timed.withTimes(
            toMillis("--warmup", warmupSeconds, 0, timed.warmupMillis()),
            toMillis("--duration", durationSeconds, 1, timed.durationMillis())));
  }

  private static long toMillis(
      String option, @Nullable Integer seconds, int minimum, long defaultMillis) {
    if (seconds != null && (seconds < minimum || seconds > MAX_SECONDS)) {
      throw new LabException(
          option + " " + seconds + " is outside " + minimum + ".." + MAX_SECONDS);
    }
    return seconds == null ? defaultMillis : 1000L * seconds;
  }
}
