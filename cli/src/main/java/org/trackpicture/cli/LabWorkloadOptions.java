package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.LabException;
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

  public Workload createWorkload() throws IOException {
    if (Double.isNaN(scale) || scale <= 0 || scale > MAX_SCALE) {
      throw new LabException("--scale " + scale + " must be above 0 and at most " + MAX_SCALE);
    }
    Scenario scenario = Scenario.loadFile(scenarioFile, seed).scaleBy(scale);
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
