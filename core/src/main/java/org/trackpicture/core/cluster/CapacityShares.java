package org.trackpicture.core.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Divides the picture's free capacity among the sides of a partition, so that all their tracks fit
 * each heap afterwards. A shard that this post cannot observe keeps an equal part of the capacity
 * that was free when it last could. All weights are in bytes.
 */
public final class CapacityShares {
  /** A shard whose replica is newer than this is observed, whoever owns it. */
  private static final long MAX_AGE_MILLIS = 3_000;

  /** This post's replica of a shard. {@code asOfMillis} is monotonic time. */
  public record ShardLoad(long weight, long asOfMillis) {}

  /** A shard is unobserved until its replica has the changes up to this time. */
  private final long[] cutOffAtMillisByShard;

  private final long[] measuredAtMillisByShard;

  /**
   * By how much each shard may exceed an equal part of the whole capacity, or NaN if this process
   * has never observed it.
   */
  private final double[] excessByShard;

  CapacityShares(int shardCount, long nowMillis) {
    cutOffAtMillisByShard = new long[shardCount];
    Arrays.fill(cutOffAtMillisByShard, Long.MIN_VALUE);
    measuredAtMillisByShard = new long[shardCount];
    Arrays.fill(measuredAtMillisByShard, nowMillis);
    excessByShard = new double[shardCount];
    Arrays.fill(excessByShard, Double.NaN);
  }

  /**
   * Returns the free capacity for this post's owners. It is {@code freeWeight} while all shards are
   * observed, and falls to 0 as the observed ones use up their parts.
   *
   * @param isCutOff whether another side can be saving the tracks of a shard
   */
  long refreshShares(
      long capacity,
      long freeWeight,
      List<ShardLoad> loads,
      IntPredicate isCutOff,
      long nowMillis) {
    int shardCount = loads.size();
    long hiddenWeight = capacity - freeWeight - loads.stream().mapToLong(ShardLoad::weight).sum();
    double unreservedWeight = (double) freeWeight;
    int observedCount = 0;
    boolean isEstimated = false;
    for (int shard = 0; shard < shardCount; shard++) {
      ShardLoad load = loads.get(shard);
      if (load.asOfMillis < nowMillis - MAX_AGE_MILLIS && isCutOff.test(shard)) {
        cutOffAtMillisByShard[shard] = nowMillis;
      }
      if (load.asOfMillis >= cutOffAtMillisByShard[shard]) {
        observedCount++;
        continue;
      }
      boolean isUnknown = Double.isNaN(excessByShard[shard]);
      isEstimated |= isUnknown;
      double excess = isUnknown ? (double) -hiddenWeight / shardCount : excessByShard[shard];
      unreservedWeight -= (double) capacity / shardCount + excess - load.weight;
    }
    long scaledWeight =
        observedCount == 0 ? freeWeight : Math.round(unreservedWeight * shardCount / observedCount);
    // An estimate must not take the reserve of the alerts.
    long admissibleWeight =
        Math.min(freeWeight, isEstimated ? Math.max(0, scaledWeight) : scaledWeight);
    for (int shard = 0; shard < shardCount; shard++) {
      ShardLoad load = loads.get(shard);
      if (load.asOfMillis
          >= Math.max(measuredAtMillisByShard[shard], cutOffAtMillisByShard[shard])) {
        measuredAtMillisByShard[shard] = nowMillis;
        excessByShard[shard] = load.weight + (double) (admissibleWeight - capacity) / shardCount;
      }
    }
    return admissibleWeight;
  }
}
