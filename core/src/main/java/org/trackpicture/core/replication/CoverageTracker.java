package org.trackpicture.core.replication;

import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaRecords;
import org.trackpicture.core.replication.replica.StoredCoverage;

/**
 * Keeps the {@link StoredCoverage} in the log true while {@link StoredPicture} writes in rounds.
 */
final class CoverageTracker {
  /** The stored as-of time can be this much too old, or older if the picture is idle. */
  private static final long AS_OF_STEP_MILLIS = 10_000;

  private final Replica replica;
  private final ShownPicture shown;
  private StoredCoverage restoredCoverage;
  private StoredCoverage coverage;
  private long roundStartAsOfMillis;
  private int unchangedStepCount;

  CoverageTracker(Replica replica, ShownPicture shown, StoredCoverage restoredCoverage) {
    this.replica = replica;
    this.shown = shown;
    this.restoredCoverage = restoredCoverage;
    coverage = restoredCoverage;
    roundStartAsOfMillis = restoredCoverage.asOfMillis();
  }

  StoredCoverage getRestoredCoverage() {
    return restoredCoverage;
  }

  void revokeRestoredCoverage() {
    restoredCoverage = new StoredCoverage(restoredCoverage.asOfMillis(), false);
  }

  byte[] encodeCoverage() {
    return ReplicaRecords.encodeCoverage(coverage);
  }

  /**
   * Adds to {@code records} that the log does not cover the shown picture, unless it says so. A
   * disk can fail without a trace, so that holds for as long as the post runs.
   */
  void recordShownChanges(List<byte[]> records) {
    unchangedStepCount = shown.pollChanged() ? 0 : unchangedStepCount;
    setCoverage(new StoredCoverage(coverage.asOfMillis(), false), records);
  }

  /** Ends a step. The steps of one round take the changes of each shard once. */
  void finishStep(boolean endsRound, List<byte[]> records) {
    boolean isIdle = unchangedStepCount == StoredPicture.STEPS_PER_ROUND;
    if (!isIdle && ++unchangedStepCount == StoredPicture.STEPS_PER_ROUND) {
      setCoverage(new StoredCoverage(getAsOfMillis(), false), records);
    } else if (!isIdle
        && endsRound
        && Math.abs(roundStartAsOfMillis - coverage.asOfMillis()) >= AS_OF_STEP_MILLIS) {
      setCoverage(new StoredCoverage(roundStartAsOfMillis, false), records);
    }
    roundStartAsOfMillis = endsRound ? getAsOfMillis() : roundStartAsOfMillis;
  }

  /**
   * At a clean stop, adds the coverage of a log to which {@code records} add every remaining
   * change.
   */
  void finishLog(List<byte[]> records) {
    setCoverage(new StoredCoverage(getAsOfMillis(), coversEarlierProcesses()), records);
  }

  private long getAsOfMillis() {
    return shown.findAsOfMillis(replica).orElse(restoredCoverage.asOfMillis());
  }

  /** A shard that has not caught up can lack what the post showed before a crash. */
  private boolean coversEarlierProcesses() {
    return restoredCoverage.coversShownPicture()
        || IntStream.range(0, replica.getShardCount()).noneMatch(shown::isWithheld);
  }

  private void setCoverage(StoredCoverage newCoverage, List<byte[]> records) {
    if (!newCoverage.equals(coverage)) {
      coverage = newCoverage;
      records.add(encodeCoverage());
    }
  }
}
