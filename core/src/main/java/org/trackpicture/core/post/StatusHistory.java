package org.trackpicture.core.post;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;

/** When posts were lost and shards changed owner, for clients that connect afterwards. */
final class StatusHistory {
  /** A peer that is known only through others can have been silent long before its loss. */
  private static final long MAX_DETECTION_MILLIS = 10_000;

  private final GrantTable grants;
  private final @Nullable Grant[] lastGrants;
  private final BitSet reachablePostIds = new BitSet();
  private final Map<Integer, Long> lostAtMillisByPostId = new HashMap<>();
  private final Map<Integer, PostStatus.OwnerChange> ownerChangesByShard = new HashMap<>();

  StatusHistory(GrantTable grants, int shardCount) {
    this.grants = grants;
    lastGrants = new Grant[shardCount];
  }

  /** {@code silenceMillis} is the age of the last datagram from {@code postId}. */
  void recordReachability(
      int postId, boolean isReachable, long silenceMillis, long clusterTimeMillis) {
    if (isReachable == reachablePostIds.get(postId)) {
      return;
    }
    reachablePostIds.set(postId, isReachable);
    lostAtMillisByPostId.put(
        postId,
        isReachable ? 0 : clusterTimeMillis - Math.min(silenceMillis, MAX_DETECTION_MILLIS));
  }

  void recordOwners() {
    for (int shard = 0; shard < lastGrants.length; shard++) {
      Grant grant = grants.getGrant(shard);
      if (grant == null || grant.isFence()) {
        continue;
      }
      Grant previous = lastGrants[shard];
      lastGrants[shard] = grant;
      if (previous != null && previous.owner().postId() != grant.owner().postId()) {
        ownerChangesByShard.put(
            shard,
            new PostStatus.OwnerChange(
                previous.owner().postId(), grant.reason(), grants.getLearnedAtMillis(shard)));
      }
    }
  }

  long getLostAtMillis(int postId) {
    return lostAtMillisByPostId.getOrDefault(postId, 0L);
  }

  PostStatus.@Nullable OwnerChange findOwnerChange(int shard) {
    return ownerChangesByShard.get(shard);
  }
}
