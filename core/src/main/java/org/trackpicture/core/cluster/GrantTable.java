package org.trackpicture.core.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The newest decided grant of each shard. */
public final class GrantTable {
  private final @Nullable Grant[] grants;
  private final long[] learnedAtMillis;
  private final long[] confirmedUntilMillis;
  private final BitSet currentShards = new BitSet();

  public GrantTable(int shardCount) {
    grants = new Grant[shardCount];
    learnedAtMillis = new long[shardCount];
    confirmedUntilMillis = new long[shardCount];
    Arrays.fill(confirmedUntilMillis, Long.MIN_VALUE);
  }

  public @Nullable Grant getGrant(int shard) {
    return grants[shard];
  }

  /** Returns the second standby of the first shard of {@code owner} that has one, or -1. */
  int findSecondStandbyId(Incarnation owner) {
    for (Grant grant : grants) {
      if (grant != null && grant.standbys().size() > 1 && grant.owner().equals(owner)) {
        return grant.getLastStandby().postId();
      }
    }
    return -1;
  }

  /**
   * Returns the posts that share only such groups with {@code owner} in which they are the second
   * standby and {@code isMonitor} accepts the first.
   */
  BitSet findMonitoredStandbyIds(Incarnation owner, IntPredicate isMonitor) {
    BitSet standbyIds = new BitSet();
    BitSet otherIds = new BitSet();
    for (Grant grant : grants) {
      if (grant != null && (grant.owner().equals(owner) || grant.standbys().contains(owner))) {
        int firstId = grant.standby().postId();
        boolean isMonitored = grant.owner().equals(owner) && isMonitor.test(firstId);
        grant.getMemberIds().forEach((isMonitored ? standbyIds : otherIds)::set);
        otherIds.set(firstId);
      }
    }
    standbyIds.andNot(otherIds);
    return standbyIds;
  }

  /** Returns the cluster time at which this post learned the grant of {@code shard}. */
  public long getLearnedAtMillis(int shard) {
    return learnedAtMillis[shard];
  }

  public void putGrant(Grant grant, long clusterTimeMillis) {
    grants[grant.shard()] = grant;
    learnedAtMillis[grant.shard()] = clusterTimeMillis;
  }

  /** See {@link ClusterView#isGrantCurrent}. */
  public boolean isCurrent(int shard) {
    return currentShards.get(shard);
  }

  public void markCurrent(int shard) {
    currentShards.set(shard);
  }

  /** See {@link ClusterView#getConfirmedUntilMillis}. */
  public void confirmStandby(int shard, long untilMillis) {
    confirmedUntilMillis[shard] = Math.max(confirmedUntilMillis[shard], untilMillis);
  }

  long getConfirmedUntilMillis(int shard) {
    return confirmedUntilMillis[shard];
  }
}
