package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.Arrays;
import java.util.List;

/**
 * The load that a set of roles puts on each post. It is calculated from the shards' rates and not
 * measured, so a move does not change the input of the next decision. It omits the entries that an
 * owner sends to the followers, because forwarders take what exceeds its link.
 */
final class LoadModel {
  private static final double KBITS_PER_UPDATE = 0.025;

  /** The frames between radios hold few updates, and so compress less. */
  private static final double KBITS_PER_RADIO_UPDATE = 0.05;

  private static final double KBITS_PER_REQUEST = 0.4;

  /** An owner's uplink carries only the results of the requests that it receives. */
  private static final double KBITS_PER_RESULT = 0.15;

  private final List<Candidate> posts;
  private final double totalWeight;
  private final long fastCount;
  private final long radioCount;
  private final int groupSize;

  // By post id.
  private final double[] baseKbps;
  private final double[] standbyKbps;
  private final long[] ownedWeights;
  private final long[] standbyWeights;
  private final int[] relayedRadioCounts;

  /** By two post ids, the number of roles that connect them. */
  private final int[][] sharedRoleCounts;

  LoadModel(ClusterState state) {
    posts = state.posts();
    groupSize = 1 + state.standbyCount();
    totalWeight = state.shards().stream().mapToDouble(ShardDemand::getWeight).sum();
    radioCount = posts.stream().filter(post -> post.isAvailable() && post.radio()).count();
    fastCount = posts.stream().filter(Candidate::isAvailable).count() - radioCount;
    baseKbps = new double[posts.size()];
    standbyKbps = new double[posts.size()];
    ownedWeights = new long[posts.size()];
    standbyWeights = new long[posts.size()];
    relayedRadioCounts = new int[posts.size()];
    sharedRoleCounts = new int[posts.size()][posts.size()];
  }

  /** Adds the role's load {@code count} times: 1 to assign it, and -1 to remove it. */
  void addRole(ShardDemand shard, int[] groupIds, int roleIndex, int count) {
    int postId = groupIds[roleIndex];
    if (postId == NO_POST) {
      return;
    }
    (roleIndex == 0 ? baseKbps : standbyKbps)[postId] +=
        count * getRoleKbps(shard, postId, roleIndex);
    (roleIndex == 0 ? ownedWeights : standbyWeights)[postId] += (long) count * shard.getWeight();
  }

  /** Counts {@code count} times that each two posts of {@code groupIds} share a role. */
  void addPartners(int[] groupIds, int count) {
    for (int firstId : groupIds) {
      for (int secondId : groupIds) {
        if (firstId != secondId && firstId != NO_POST && secondId != NO_POST) {
          sharedRoleCounts[firstId][secondId] += count;
        }
      }
    }
  }

  /** See {@link #addRole}. */
  void addRelay(int radioId, int relayId, int count) {
    if (relayId != NO_POST) {
      baseKbps[relayId] += count * getRelayKbps(radioId);
      relayedRadioCounts[relayId] += count;
      addPartners(new int[] {radioId, relayId}, count);
    }
  }

  /**
   * An owner sends to two standbys, and only a home post has the sensors itself. A radio that is
   * the first standby must be able to take the shard over, and to publish it without a relay.
   */
  double getRoleKbps(ShardDemand shard, int postId, int roleIndex) {
    boolean isRadio = posts.get(postId).radio();
    if (roleIndex == 0) {
      double requestKbits =
          postId == shard.homeId() ? 0 : isRadio ? KBITS_PER_REQUEST : KBITS_PER_RESULT;
      return shard.getWeight() * (2 * KBITS_PER_UPDATE + requestKbits)
          + (isRadio ? 0 : RoleCosts.OWNER_KBPS);
    }
    if (!isRadio) {
      return RoleCosts.getNoticeKbps((int) fastCount, posts.get(postId).linkKbps());
    }
    return shard.getWeight()
        * (roleIndex == 1
            ? KBITS_PER_REQUEST + radioCount * KBITS_PER_RADIO_UPDATE
            : KBITS_PER_RADIO_UPDATE);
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
   * Returns the share of each fast post, or else of each radio, if the groups were spread evenly.
   */
  double getMeanShare() {
    return (double) groupSize
        / Math.max(groupSize, fastCount >= 2 ? fastCount : fastCount + radioCount);
  }

  int getRelayedRadioCount(int postId) {
    return relayedRadioCounts[postId];
  }

  /** Returns the number of posts that share a role with {@code postId}. */
  int countPartners(int postId) {
    return (int) Arrays.stream(sharedRoleCounts[postId]).filter(count -> count > 0).count();
  }

  int getSharedRoleCount(int firstId, int secondId) {
    return sharedRoleCounts[firstId][secondId];
  }
}
