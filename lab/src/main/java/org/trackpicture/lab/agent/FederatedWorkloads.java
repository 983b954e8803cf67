package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.load.Border;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.lab.scenario.Scenario;

/** The workload of each cluster of a federated scenario, and the borders between them. */
public record FederatedWorkloads(
    FederationSettings settings, List<Workload> clusters, List<Border> borders) {

  /** Moves the exported share of each of {@code wholeLoads} into the borders. */
  public static FederatedWorkloads create(FederationSettings settings, List<Workload> wholeLoads) {
    Scenario first = wholeLoads.get(0).scenario();
    if (wholeLoads.get(0).traceFile() != null) {
      throw new LabException("a scenario with a [federation] table cannot replay a trace");
    }
    if (settings.separationLength() > 0 && !first.lab().hasLinks()) {
      throw new LabException("separation_s needs posts with links");
    }
    int count = settings.clusterCount();
    int trackCount = (int) Math.ceil(settings.exportedShare() * first.load().trackCount());
    int intervalMillis = (int) (1000 * first.load().trackCount() / first.load().reportsPerSecond());
    List<Border> borders =
        IntStream.range(0, count == 2 ? 1 : count)
            .mapToObj(west -> new Border(west, (west + 1) % count, trackCount, intervalMillis))
            .toList();
    List<Workload> clusters = new ArrayList<>();
    for (Workload whole : wholeLoads) {
      int cluster = clusters.size();
      List<Border> own =
          borders.stream()
              .filter(border -> border.westCluster() == cluster || border.eastCluster() == cluster)
              .toList();
      Scenario scenario = whole.scenario().scaleBy(1 - own.size() * settings.exportedShare());
      List<Integer> postIndexes = getFastPostIndexes(scenario);
      clusters.add(
          new Workload(
              cluster == 0 || settings.hasFaultsInAllClusters()
                  ? scenario
                  : scenario.withoutFaults(),
              null,
              whole.reportsPerSecond(),
              own.stream()
                  .<Supplier<Stream<LoadReport>>>map(
                      border -> () -> border.openReports(cluster, postIndexes))
                  .toList()));
    }
    return new FederatedWorkloads(settings, clusters, borders);
  }

  public static List<Integer> getFastPostIndexes(Scenario scenario) {
    List<LabPost> posts = scenario.lab().posts();
    List<Integer> indexes =
        IntStream.range(0, posts.size())
            .filter(index -> !posts.get(index).hasRadioLink())
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      throw new LabException("a federated cluster needs a post with a fast link");
    }
    return indexes;
  }

  public Scenario getScenario(int cluster) {
    return clusters.get(cluster).scenario();
  }

  /** Returns the time since the start of the run. */
  public long getSeparationStartMillis() {
    return getScenario(0).warmupMillis()
        + Math.round(settings.separationStart() * getScenario(0).durationMillis());
  }

  /** It equals the start if the clusters are never separated. */
  public long getSeparationEndMillis() {
    return getSeparationStartMillis()
        + Math.round(settings.separationLength() * getScenario(0).durationMillis());
  }
}
