package org.trackpicture.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.RunClock;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.load.Area;
import org.trackpicture.lab.load.Border;
import org.trackpicture.lab.report.FederationMeter;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.server.config.ErrorMessages;

/** Runs a federated scenario on this machine, with one agent and one history for each cluster. */
public final class FederatedRunner {
  /** The time in which every agent plans its consoles and connects. */
  private static final int START_DELAY_MILLIS = 15_000;

  private FederatedRunner() {}

  /** Returns whether a promise was violated. The posts' logs stay in {@code lab/}. */
  public static boolean runScenario(
      FederatedWorkloads workloads, Path outputDirectory, Consumer<String> progress)
      throws IOException, InterruptedException {
    int clusterCount = workloads.clusters().size();
    progress.accept("Starting " + clusterCount + " clusters");
    Lab lab =
        Lab.startClusters(
            outputDirectory.resolve("lab"),
            workloads.getScenario(0).lab(),
            "",
            LabBuilds.THIS_BUILD,
            clusterCount);
    Thread stopHook = lab.addStopHook();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (SessionPriority unused = new SessionPriority()) {
      Files.deleteIfExists(outputDirectory.resolve("result.json"));
      for (Border border :
          workloads.settings().isConnected() ? workloads.borders() : List.<Border>of()) {
        Area area = border.getArea();
        lab.federateClusters(
            border.westCluster(),
            border.eastCluster(),
            Map.of(
                "bbox", area.west() + "," + area.south() + "," + area.east() + "," + area.north()));
      }
      long startMillis = (System.currentTimeMillis() + START_DELAY_MILLIS) / 1000 * 1000;
      List<Callable<Boolean>> tasks = new ArrayList<>();
      tasks.add(() -> separateClusters(lab, workloads, new RunClock(startMillis), progress));
      for (int index = 0; index < clusterCount; index++) {
        int cluster = index;
        Path directory = outputDirectory.resolve(FederationSettings.getClusterName(cluster));
        Workload workload = workloads.clusters().get(cluster);
        FaultDriver.limitProcessors(
            lab.selectCluster(cluster),
            workload.scenario(),
            workload.scenario().lab().getPostNames());
        tasks.add(
            () -> {
              new ScenarioRunner(
                      workload,
                      directory,
                      line -> progress.accept(directory.getFileName() + ": " + line))
                  .recordHistory(
                      lab.selectCluster(cluster), directory.resolve("history"), startMillis);
              return true;
            });
      }
      for (Future<Boolean> task : executor.invokeAll(tasks)) {
        task.get();
      }
    } catch (ExecutionException exception) {
      throw new LabException(
          "a cluster's run failed: "
              + ErrorMessages.describeError(
                  Objects.requireNonNullElse(exception.getCause(), exception)),
          exception);
    } finally {
      executor.shutdownNow();
      lab.stopLab();
      Lab.removeHook(stopHook);
    }
    progress.accept("Checking the histories");
    return new FederationMeter(workloads).writeResults(outputDirectory, progress);
  }

  private static boolean separateClusters(
      Lab lab, FederatedWorkloads workloads, RunClock clock, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (workloads.settings().separationLength() > 0) {
      clock.sleepUntil(workloads.getSeparationStartMillis());
      lab.setSeparated(true);
      progress.accept("The clusters are separated");
      clock.sleepUntil(workloads.getSeparationEndMillis());
      lab.setSeparated(false);
      progress.accept("The clusters are connected again");
    }
    return true;
  }
}
