package org.trackpicture.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.lab.agent.Agent;
import org.trackpicture.lab.agent.AgentSettings;
import org.trackpicture.lab.agent.PostSampler;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Scenario;
import org.trackpicture.server.config.ErrorMessages;

/**
 * Runs a scenario on this machine: starts a lab, loads it, injects the faults, stops it, and checks
 * the history.
 */
public final class ScenarioRunner {
  private final Workload workload;
  private final Scenario scenario;
  private final Path outputDirectory;
  private final Consumer<String> progress;

  public ScenarioRunner(Workload workload, Path outputDirectory, Consumer<String> progress) {
    this.workload = workload;
    this.outputDirectory = outputDirectory;
    this.progress = progress;
    scenario = workload.scenario();
  }

  /**
   * Writes {@code history/}, {@code result.json} and {@code report.html}. The posts' logs stay in
   * {@code lab/}.
   */
  public RunResult runScenario(LabBuilds builds) throws IOException, InterruptedException {
    Path historyDirectory = outputDirectory.resolve("history");
    progress.accept("Starting " + scenario.lab().posts().size() + " posts");
    if (scenario.lab().overloadsMachine()) {
      AgentCompiler.disableOptimizingCompiler(outputDirectory);
    }
    Lab lab = Lab.startLab(outputDirectory.resolve("lab"), scenario.lab(), "", builds);
    Thread stopHook = lab.addStopHook();
    try (SessionPriority unused = new SessionPriority()) {
      Files.deleteIfExists(outputDirectory.resolve("result.json"));
      Files.deleteIfExists(outputDirectory.resolve("report.html"));
      FaultDriver.limitProcessors(lab, scenario, scenario.lab().getPostNames());
      recordHistory(lab, historyDirectory, 0);
    } finally {
      lab.stopLab();
      Lab.removeHook(stopHook);
    }
    progress.accept("Checking the history");
    RunResult result =
        new RunResult(
            Analysis.analyzeHistory(History.loadHistory(List.of(historyDirectory), List.of()), 0));
    result.writeFiles(outputDirectory);
    return result;
  }

  /** {@code startMillis} is as in {@link AgentSettings}. */
  void recordHistory(Lab lab, Path historyDirectory, long startMillis)
      throws IOException, InterruptedException {
    List<String> postNames = scenario.lab().getPostNames();
    Set<Integer> allPosts =
        IntStream.range(0, postNames.size()).boxed().collect(Collectors.toSet());
    List<PostSampler> samplers =
        allPosts.stream()
            .map(
                postIndex ->
                    new PostSampler(
                        postIndex,
                        lab.getPidFile(postNames.get(postIndex)),
                        lab.getLinkInterface()))
            .toList();
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (Agent agent =
        new Agent(
            new AgentSettings(
                workload,
                lab.getDescriptor(),
                allPosts,
                allPosts,
                samplers,
                startMillis,
                historyDirectory))) {
      progress.accept(
          "Running "
              + scenario.name()
              + ": "
              + scenario.warmupMillis() / 1000
              + " s of warm-up, then "
              + scenario.durationMillis() / 1000
              + " s");
      Future<Boolean> faults = executor.submit(new FaultDriver(lab, agent, scenario, progress));
      agent.runLoad();
      faults.get();
      progress.accept("Waiting for the final pictures");
      agent.finishRecording();
    } catch (ExecutionException exception) {
      throw new LabException(
          "cannot inject a fault: "
              + ErrorMessages.describeError(
                  Objects.requireNonNullElse(exception.getCause(), exception)),
          exception);
    } finally {
      executor.shutdownNow();
    }
  }
}
