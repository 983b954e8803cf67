package org.trackpicture.lab.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.Sensors;
import org.trackpicture.lab.load.Area;
import org.trackpicture.lab.load.Border;
import org.trackpicture.lab.report.FederationMeter;
import org.trackpicture.lab.scenario.FederationSettings;

/** Runs a federated scenario in simulated time, with one {@link ScenarioSimulation} per cluster. */
public final class FederatedScenarioSimulation {
  private static final int CONNECT_MILLIS = 10_000;

  private FederatedScenarioSimulation() {}

  /**
   * Returns whether a promise was violated.
   *
   * @param coresPerPost infinite if processing takes no time
   */
  public static boolean runScenario(
      FederatedWorkloads workloads,
      double coresPerPost,
      Path outputDirectory,
      Consumer<String> progress)
      throws IOException {
    recordHistories(workloads, coresPerPost, outputDirectory, progress);
    progress.accept("Checking the histories");
    return new FederationMeter(workloads).writeResults(outputDirectory, progress);
  }

  private static void recordHistories(
      FederatedWorkloads workloads,
      double coresPerPost,
      Path outputDirectory,
      Consumer<String> progress)
      throws IOException {
    int clusterCount = workloads.clusters().size();
    progress.accept("Starting " + clusterCount + " simulated clusters");
    SimulatedFederation federation = new SimulatedFederation();
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      ScenarioCluster.startCluster(workloads.getScenario(cluster), federation);
    }
    for (Border border :
        workloads.settings().isConnected() ? workloads.borders() : List.<Border>of()) {
      for (int cluster : List.of(border.westCluster(), border.eastCluster())) {
        SimulatedCluster local = federation.clusters.get(cluster);
        federation.setFederate(
            local,
            federation.createFederate(
                local,
                federation.clusters.get(border.getNeighbour(cluster)),
                toFilter(border.getArea(), local.settings.precision()),
                List.of(),
                Federate.Quota.DEFAULT));
      }
    }
    Scheduler scheduler = federation.scheduler;
    scheduler.runForMillis(CONNECT_MILLIS);
    scheduler.scheduleAfterMillis(
        workloads.getSeparationStartMillis(),
        () -> federation.separatedClusters.addAll(federation.clusters));
    scheduler.scheduleAfterMillis(
        workloads.getSeparationEndMillis(), federation.separatedClusters::clear);
    List<ScenarioSimulation> simulations = new ArrayList<>();
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      String name = FederationSettings.getClusterName(cluster);
      ScenarioSimulation simulation =
          new ScenarioSimulation(
              federation.clusters.get(cluster),
              workloads.clusters().get(cluster),
              outputDirectory.resolve(name).resolve("history"),
              line -> progress.accept(name + ": " + line));
      simulation.recorder.setHasBorders(true);
      simulation.scheduleRun(workloads.clusters().get(cluster), coresPerPost);
      simulations.add(simulation);
    }
    scheduler.runForMillis(
        workloads.getScenario(0).getLoadMillis() + Sensors.BATCH_INTERVAL_MILLIS);
    simulations.forEach(ScenarioSimulation::waitForFinalPictures);
    for (ScenarioSimulation simulation : simulations) {
      simulation.endHistory();
      simulation.recorder.writer.close();
    }
  }

  private static TrackFilter toFilter(Area area, Precision precision) {
    int[] bounds =
        DoubleStream.of(area.west(), area.south(), area.east(), area.north())
            .mapToInt(degrees -> (int) Math.round(degrees * precision.positionUnitsPerDegree))
            .toArray();
    return new TrackFilter(
        bounds[0],
        bounds[1],
        bounds[2],
        bounds[3],
        TrackFilter.ANY_VALUE_MASK,
        TrackFilter.ANY_VALUE_MASK,
        "");
  }
}
