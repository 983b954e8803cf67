package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Result;

/** Measures how long the shards of a lost post take to save in a new epoch. */
final class TakeoverTimer {
  private static final int REPORT_INTERVAL_MILLIS = 50;
  private static final int TIMEOUT_MILLIS = 30_000;

  private TakeoverTimer() {}

  /**
   * Runs {@code fault}, which silences {@code lost}, and submits reports at {@code ingress}.
   * Returns the time until the first save in a new epoch, for the slowest shard whose group had
   * that post.
   */
  static long measureMillis(
      SimulatedCluster cluster, Workload workload, Machine lost, Machine ingress, Runnable fault) {
    Map<Grant, List<Submission>> reportsByOldGrant = new LinkedHashMap<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      Grant grant = cluster.getGrant(shard);
      if (grant.getMemberIds().contains(lost.postId))
        reportsByOldGrant.put(grant, new ArrayList<>());
    }
    long faultMillis = cluster.scheduler.getTrueWallMillis();
    fault.run();
    long slowestMillis = 0;
    while (!reportsByOldGrant.isEmpty()) {
      if (cluster.scheduler.getTrueWallMillis() - faultMillis > TIMEOUT_MILLIS) {
        throw new Violation(
            "Takeover",
            "after " + TIMEOUT_MILLIS + " ms, nothing has replaced " + reportsByOldGrant.keySet());
      }
      for (Grant grant : List.copyOf(reportsByOldGrant.keySet())) {
        List<Submission> reports = Objects.requireNonNull(reportsByOldGrant.get(grant));
        OptionalLong savedAtMillis = findFirstSaveMillis(reports, grant.epoch());
        if (savedAtMillis.isPresent()) {
          slowestMillis = Math.max(slowestMillis, savedAtMillis.getAsLong() - faultMillis);
          reportsByOldGrant.remove(grant);
        } else {
          reports.add(workload.submitReport(ingress, workload.getProbeTrackId(grant.shard())));
        }
      }
      cluster.scheduler.runForMillis(REPORT_INTERVAL_MILLIS);
    }
    return slowestMillis;
  }

  private static OptionalLong findFirstSaveMillis(List<Submission> reports, int oldEpoch) {
    return reports.stream()
        .map(report -> report.result)
        .filter(Result.Saved.class::isInstance)
        .map(Result.Saved.class::cast)
        .filter(saved -> saved.epoch() > oldEpoch)
        .mapToLong(Result.Saved::savedAtMillis)
        .min();
  }
}
