package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.history.Limits;

/**
 * Promise 4, as liveness: while one member of each pair is healthy and reaches a quorum, every
 * shard saves a report of a healthy post at least every 5 s. The caller ensures that condition, and
 * submits reports only at healthy posts.
 */
final class ShardsKeepSaving implements Invariant {
  private final SimulatedCluster cluster;
  private final List<NavigableSet<Long>> saveMillisByShard;
  private final long startMillis;
  private final long endMillis;

  /** Checks the next {@code durationMillis}. */
  ShardsKeepSaving(SimulatedCluster cluster, int durationMillis) {
    this.cluster = cluster;
    startMillis = cluster.scheduler.getTrueWallMillis();
    endMillis = startMillis + durationMillis;
    saveMillisByShard =
        Stream.<NavigableSet<Long>>generate(TreeSet::new).limit(cluster.getShardCount()).toList();
    IntStream.range(0, cluster.getShardCount()).forEach(shard -> addSave(shard, startMillis));
  }

  @Override
  public void onAnswered(Submission submission) {
    if (submission.result instanceof Result.Saved saved && saved.savedAtMillis() > startMillis)
      addSave(cluster.history.getShard(submission.request.trackId()), saved.savedAtMillis());
  }

  private void addSave(int shard, long savedMillis) {
    long deadlineMillis = savedMillis + Limits.TAKEOVER_MILLIS;
    if (!saveMillisByShard.get(shard).add(savedMillis) || deadlineMillis > endMillis) return;
    // A save is known only once its result has arrived.
    cluster.scheduler.scheduleAfterMillis(
        deadlineMillis
            + ResultWithinDeadline.DEADLINE_MILLIS
            - cluster.scheduler.getTrueWallMillis(),
        () -> {
          if (saveMillisByShard
              .get(shard)
              .subSet(savedMillis, false, deadlineMillis, true)
              .isEmpty()) {
            throw createViolation(
                "shard %d saved no report of a healthy post for over %d ms, from %d ms after the fault"
                    .formatted(shard, Limits.TAKEOVER_MILLIS, savedMillis - startMillis));
          }
        });
  }
}
