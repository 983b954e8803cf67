package org.trackpicture.lab.scenario;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.TomlTable;

/**
 * The {@code [federation]} table of a scenario, whose other keys then describe each cluster of a
 * ring.
 *
 * @param exportedShare the part of a cluster's load that is in each of its {@link Border}s
 * @param isConnected false for a run without federates, for comparison
 * @param separationStart as a part of the duration, like {@code separationLength}
 * @param targets upper bounds by the key of a figure of the federation
 */
public record FederationSettings(
    int clusterCount,
    double exportedShare,
    boolean isConnected,
    boolean hasFaultsInAllClusters,
    double separationStart,
    double separationLength,
    Map<String, Double> targets) {
  public static final String SUBMIT_TO_SHOWN_P99_KEY = "federated_submit_to_shown_p99_ms";
  public static final String FAILOVER_KEY = "gateway_failover_max_ms";
  public static final String CONVERGE_KEY = "federated_converge_max_ms";

  private static final List<String> CLUSTER_NAMES =
      List.of(
          "alpha", "bravo", "charlie", "delta", "echo", "foxtrot", "golf", "hotel", "india",
          "juliett");

  /** Returns null for a scenario of one cluster. */
  public static @Nullable FederationSettings loadFile(Path file) {
    return readFrom(TomlTable.loadFile(file));
  }

  static @Nullable FederationSettings readFrom(TomlTable root) {
    TomlTable table = root.findTable("federation");
    if (table == null) {
      return null;
    }
    int durationSeconds = root.getInt("duration_s", 1, ScenarioReader.MAX_SECONDS, 60);
    int startSeconds = table.getInt("separation_at_s", 0, durationSeconds, 0);
    Map<String, Double> targets = new HashMap<>();
    for (String key : List.of(SUBMIT_TO_SHOWN_P99_KEY, FAILOVER_KEY, CONVERGE_KEY)) {
      if (table.hasKey(key)) {
        targets.put(key, table.getDouble(key, 0, Integer.MAX_VALUE, 0));
      }
    }
    return new FederationSettings(
        table.getInt("cluster_count", 2, CLUSTER_NAMES.size()),
        table.getDouble("exported_share", 0.001, 0.4, 0.2),
        table.getBoolean("connected", true),
        table.getBoolean("faults_in_all_clusters", false),
        (double) startSeconds / durationSeconds,
        (double) table.getInt("separation_s", 0, durationSeconds - startSeconds, 0)
            / durationSeconds,
        targets);
  }

  public static String getClusterName(int cluster) {
    return CLUSTER_NAMES.get(cluster);
  }

  public FederationSettings withoutSeparation() {
    return new FederationSettings(
        clusterCount, exportedShare, isConnected, hasFaultsInAllClusters, 0, 0, targets);
  }
}
