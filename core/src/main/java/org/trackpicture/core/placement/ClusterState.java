package org.trackpicture.core.placement;

import java.util.List;
import java.util.Set;

/**
 * The whole input of the {@link PlacementPolicy}.
 *
 * @param posts by post id
 * @param radiosAreQuorum whether the radios can decide grants without any fast post
 * @param streamSubscriberIds the posts whose links cannot carry the logs
 */
public record ClusterState(
    List<Candidate> posts,
    List<ShardDemand> shards,
    boolean radiosAreQuorum,
    int standbyCount,
    Set<Integer> streamSubscriberIds) {
  public ClusterState withPostsAndShards(List<Candidate> newPosts, List<ShardDemand> newShards) {
    return new ClusterState(
        newPosts, newShards, radiosAreQuorum, standbyCount, streamSubscriberIds);
  }

  /** Returns whether {@code shard} has a home post with a site. */
  boolean hasHomeSite(ShardDemand shard) {
    return shard.homeId() != Plan.NO_POST && !posts.get(shard.homeId()).site().isEmpty();
  }

  boolean isInHomeSite(ShardDemand shard, int postId) {
    return hasHomeSite(shard) && posts.get(shard.homeId()).sharesSiteWith(posts.get(postId));
  }

  /**
   * Returns whether {@code secondId} would be the only member of {@code shard} outside its home
   * site. Every commit waits for it, so the site could not save while it is cut off.
   */
  public boolean isOnlyMemberOutsideSite(
      ShardDemand shard, int ownerId, int standbyId, int secondId) {
    return isInHomeSite(shard, ownerId)
        && isInHomeSite(shard, standbyId)
        && !isInHomeSite(shard, secondId);
  }
}
