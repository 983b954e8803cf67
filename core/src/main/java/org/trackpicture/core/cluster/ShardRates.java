package org.trackpicture.core.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.cluster.Measurements.ShardRate;
import org.trackpicture.core.placement.ShardDemand;

/** The rate of every shard, as its owner last announced it. A rate outlasts a change of owner. */
public final class ShardRates {
  private final LocalPost localPost;
  private final GrantTable grants;
  private final int[] announcedRates;
  private final Map<Integer, ShardRateMeter> metersByShard = new TreeMap<>();

  ShardRates(ClusterSettings settings, LocalPost localPost, GrantTable grants) {
    this.localPost = localPost;
    this.grants = grants;
    announcedRates = new int[settings.getShardCount()];
    Arrays.fill(announcedRates, ShardDemand.UNKNOWN_RATE);
  }

  /** Takes the log index of a shard that this post owns. Call it several times a second. */
  public void recordIndex(int shard, long logIndex, long clusterTimeMillis) {
    metersByShard
        .computeIfAbsent(
            shard,
            unused -> new ShardRateMeter(getUpdatesPerSecond(shard), logIndex, clusterTimeMillis))
        .recordIndex(logIndex, clusterTimeMillis);
  }

  /** A new cluster's shards are known to be idle. */
  int getUpdatesPerSecond(int shard) {
    Grant grant = grants.getGrant(shard);
    return grant == null
            || (grant.reason() == Grant.Reason.BOOTSTRAP && isOwner(localPost.getPostId(), shard))
        ? Math.max(0, announcedRates[shard])
        : announcedRates[shard];
  }

  List<ShardRate> getOwnRates() {
    metersByShard.keySet().removeIf(shard -> !isOwner(localPost.getPostId(), shard));
    return metersByShard.entrySet().stream()
        .map(entry -> new ShardRate(entry.getKey(), entry.getValue().getUpdatesPerSecond()))
        .filter(rate -> rate.updatesPerSecond() != ShardDemand.UNKNOWN_RATE)
        .toList();
  }

  void mergeRates(int postId, List<ShardRate> rates) {
    for (ShardRate rate : rates) {
      if (rate.shard() < announcedRates.length && isOwner(postId, rate.shard())) {
        announcedRates[rate.shard()] = rate.updatesPerSecond();
      }
    }
  }

  private boolean isOwner(int postId, int shard) {
    Grant grant = grants.getGrant(shard);
    return grant != null && grant.owner().postId() == postId && localPost.isNewest(grant.owner());
  }
}
