package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.Arrays;
import java.util.List;

/**
 * The load that a set of roles puts on each post. It is calculated from the shards' rates and not
 * measured, so a move does not change the input of the next decision.
 */
final class LoadModel {
  private static final double KBITS_PER_UPDATE = 0.025;

  /** The frames between radios hold few updates, and so compress less. */
  private static final double KBITS_PER_RADIO_UPDATE = 0.05;

  private static final double KBITS_PER_REQUEST = 0.4;

  private final List<Candidate> posts;
  private final double totalWeight;
  private final long fastCount;
  private final long radioCount;

  // By post id.
  private final double[] baseKbps;
  private final double[] standbyKbps;
  private final int[] secondRoleCounts;
  private final long[] ownedWeights;
  private final long[] standbyWeights;
  private final long[] secondWeights;
  private final int[] relayedRadioCounts;

  /** By two post ids, the number of roles that connect them. */
  private final int[][] sharedRoleCounts;

  LoadModel(ClusterState state) {
    posts = state.posts();
    totalWeight = state.shards().stream().mapToDouble(ShardDemand::getWeight).sum();
    radioCount = posts.stream().filter(post -> post.isAvailable() && post.radio()).count();
    fastCount = posts.stream().filter(Candidate::isAvailable).count() - radioCount;
    baseKbps = new double[posts.size()];
    standbyKbps = new double[posts.size()];
    secondRoleCounts = new int[posts.size()];
    ownedWeights = new long[posts.size()];
    standbyWeights = new long[posts.size()];
    secondWeights = new long[posts.size()];
    relayedRadioCounts = new int[posts.size()];
    sharedRoleCounts = new int[posts.size()][posts.size()];
  }

  /** Adds the pair's load {@code count} times: 1 to assign it, and -1 to remove it. */
  void addPair(ShardDemand shard, int ownerId, int standbyId, int count) {
    if (ownerId == NO_POST) {
      return;
    }
    baseKbps[ownerId] += count * getOwnerKbps(shard, ownerId);
    ownedWeights[ownerId] += (long) count * shard.getWeight();
    if (standbyId != NO_POST) {
      standbyKbps[standbyId] += count * getStandbyKbps(shard, standbyId);
      standbyWeights[standbyId] += (long) count * shard.getWeight();
      addSharedRole(ownerId, standbyId, count);
    }
  }

  void addSecondStandby(ShardDemand shard, int ownerId, int standbyId, int postId) {
    if (postId != NO_POST) {
      addSharedRole(standbyId, postId, 1);
      secondWeights[postId] += shard.getWeight();
      secondRoleCounts[postId]++;
      addSharedRole(ownerId, postId, 1);
    }
  }

  /** Returns the used fraction of a fast link with one more role of a second standby. */
  double getNoticeLinkUse(int postId) {
    return getLinkUse(postId, (secondRoleCounts[postId] + 1) * RoleCosts.getNoticeKbps(fastCount));
  }

  long getSecondWeight(int postId) {
    return secondWeights[postId];
  }

  /** Returns the used fraction of a radio's link if it is also the second standby of a shard. */
  double getSecondLinkUse(int radioId, ShardDemand shard) {
    return getLinkUse(
        radioId, (secondWeights[radioId] + shard.getWeight()) * KBITS_PER_RADIO_UPDATE);
  }

  /** See {@link #addPair}. */
  void addRelay(int radioId, int relayId, int count) {
    if (relayId != NO_POST) {
      baseKbps[relayId] += count * getRelayKbps(radioId);
      relayedRadioCounts[relayId] += count;
      addSharedRole(radioId, relayId, count);
    }
  }

  /** An owner sends to two standbys. Only a home post has the sensors itself. */
  double getOwnerKbps(ShardDemand shard, int postId) {
    return shard.getWeight()
            * (2 * KBITS_PER_UPDATE + (postId == shard.homeId() ? 0 : KBITS_PER_REQUEST))
        + (posts.get(postId).radio() ? 0 : RoleCosts.OWNER_KBPS);
  }

  /** A radio must be able to take the shard over, and to publish it without a relay. */
  double getStandbyKbps(ShardDemand shard, int postId) {
    return posts.get(postId).radio()
        ? shard.getWeight() * (KBITS_PER_REQUEST + radioCount * KBITS_PER_RADIO_UPDATE)
        : shard.getWeight() * (fastCount * KBITS_PER_UPDATE)
            + RoleCosts.getNoticeKbps(fastCount)
            + RoleCosts.getEntryHeaderKbps(fastCount);
  }

  double getRelayKbps(int radioId) {
    return RoleCosts.getRelayKbps(posts.get(radioId).linkKbps(), totalWeight * KBITS_PER_UPDATE);
  }

  /** Returns the used fraction of the link of {@code postId}, with {@code addedKbps} more. */
  double getLinkUse(int postId, double addedKbps) {
    return getBaseLinkUse(postId, standbyKbps[postId] + addedKbps);
  }

  /** Returns the same as {@link #getLinkUse}, without the post's standby roles. */
  double getBaseLinkUse(int postId, double addedKbps) {
    return (baseKbps[postId] + addedKbps) / posts.get(postId).linkKbps();
  }

  /** Returns the share of all reports that the post's loss would interrupt, with one more role. */
  double getShare(int postId, long addedWeight) {
    return getOwnedShare(postId, standbyWeights[postId] + addedWeight);
  }

  /** Returns the same as {@link #getShare}, without the post's standby roles. */
  double getOwnedShare(int postId, long addedWeight) {
    return (ownedWeights[postId] + addedWeight) / totalWeight;
  }

  /**
   * Returns the share of each fast post, or else of each radio, if the pairs were spread evenly.
   */
  double getMeanShare() {
    return 2.0 / Math.max(2, fastCount >= 2 ? fastCount : fastCount + radioCount);
  }

  int getRelayedRadioCount(int postId) {
    return relayedRadioCounts[postId];
  }

  /** Returns the number of roles that connect {@code postId} with any other post. */
  int getRoleCount(int postId) {
    return Arrays.stream(sharedRoleCounts[postId]).sum();
  }

  int getSharedRoleCount(int firstId, int secondId) {
    return sharedRoleCounts[firstId][secondId];
  }

  private void addSharedRole(int firstId, int secondId, int count) {
    sharedRoleCounts[firstId][secondId] += count;
    sharedRoleCounts[secondId][firstId] += count;
  }
}
