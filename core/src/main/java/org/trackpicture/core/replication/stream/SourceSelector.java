package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;

/**
 * Chooses the source of each shard. In order of preference: the relay of a radio, the standby (or
 * the relay of a standby that is a radio), and another replica.
 *
 * <p>The first two form a tree. Other replicas are tried in turn until one delivers current
 * updates, so two posts that choose each other move on, and the replicas of a lost pair converge to
 * the newest one among them.
 */
final class SourceSelector {
  static final int NONE = -1;

  /** A takeover names a new standby within this time, so no other replica is needed before. */
  private static final long STANDBY_REPLACEMENT_MILLIS = 4_000;

  /**
   * Least time for which a standby that its owner hears must be silent before another replica is
   * used.
   */
  private static final long PATH_FAILURE_MILLIS = 500;

  private final StreamContext context;
  private final Links links;
  private final ClusterView view;
  private final Replica replica;
  private final int firstCandidateOffset;

  /** Per shard, when its preferred source became unusable, or 0. */
  private final long[] unusableSinceMillis;

  private final long[] trialEndMillis;
  private boolean hadQuorumContact;
  private long quorumRegainedMillis;

  /** Per shard, the preferred source that was found silent, or {@link #NONE}. */
  private final int[] silentSourceIds;

  SourceSelector(StreamContext context, Links links, ClusterView view, RandomGenerator random) {
    this.links = links;
    this.context = context;
    this.view = view;
    replica = context.replica();
    firstCandidateOffset = random.nextInt(1 << 16);
    unusableSinceMillis = new long[replica.getShardCount()];
    trialEndMillis = new long[replica.getShardCount()];
    silentSourceIds = new int[replica.getShardCount()];
    Arrays.fill(silentSourceIds, NONE);
  }

  /** Notes the end of an outage: it restarts the timeouts, because peers return one by one. */
  void runDueTasks(long nowMillis) {
    boolean hasQuorumContact = view.hasQuorumContact();
    quorumRegainedMillis = hasQuorumContact && !hadQuorumContact ? nowMillis : quorumRegainedMillis;
    hadQuorumContact = hasQuorumContact;
  }

  /**
   * Returns the source for {@code shard}, or {@link #NONE}.
   *
   * @param isLoading whether {@code currentId} is sending the first states of the subscription
   */
  int selectSource(int shard, int relayId, int currentId, boolean isLoading) {
    // A post whose link has just fallen loses its standby roles, and need not wait for those
    // grants.
    boolean isLeaving = relayId != NONE && view.hasLinkJustFallen(view.getLocalPostId());
    if (replica.getShard(shard).getPublishingEpoch() > 0 && !isLeaving) {
      return NONE;
    }
    if (relayId != NONE) {
      return relayId;
    }
    int keptId = view.getRoster().isMember(currentId) ? currentId : NONE;
    Grant grant = view.getGrant(shard);
    if (grant == null || view.isMassTakeoverRunning()) {
      return keptId;
    }
    boolean isStandbyAlive = view.isAlive(grant.standby());
    int preferredId = view.getPreferredSource(grant.standby().postId());
    if (isStandbyAlive && view.requiresRelayTo(preferredId)) {
      return keptId;
    }
    if (isStandbyAlive && preferredId != view.getLocalPostId() && isUsable(shard, preferredId)) {
      unusableSinceMillis[shard] = 0;
      return preferredId;
    }
    long nowMillis = context.clock().getMonotonicMillis();
    if (unusableSinceMillis[shard] == 0 || nowMillis - quorumRegainedMillis < PATH_FAILURE_MILLIS) {
      unusableSinceMillis[shard] = nowMillis;
    }
    // A lost standby counts as alive until every beacon has changed. Its owner's is the first.
    boolean isPathFailure =
        isStandbyAlive
            && preferredId != view.getLocalPostId()
            && !view.isSuspectedBy(grant.standby().postId(), grant.owner().postId());
    if (nowMillis - unusableSinceMillis[shard]
        < (isPathFailure ? getPathFailureMillis(preferredId) : STANDBY_REPLACEMENT_MILLIS)) {
      return keptId;
    }
    return selectReplica(shard, keptId, preferredId, isLoading);
  }

  /** Leaves the owner's beacon time to arrive, also if its timeout is longer than this post's. */
  private long getPathFailureMillis(int sourceId) {
    long beaconMillis = links.getRoundTripMillis(sourceId) * 3 / 2;
    return Math.min(STANDBY_REPLACEMENT_MILLIS, Math.max(PATH_FAILURE_MILLIS, beaconMillis));
  }

  /** A peer that is no longer monitored is not suspected, so a silent one must be heard again. */
  private boolean isUsable(int shard, int peerId) {
    boolean isSilent =
        links.isSuspected(peerId) || (silentSourceIds[shard] == peerId && !links.isHeard(peerId));
    silentSourceIds[shard] = isSilent ? peerId : NONE;
    return !isSilent;
  }

  private int selectReplica(int shard, int currentId, int preferredId, boolean isLoading) {
    long nowMillis = context.clock().getMonotonicMillis();
    if (currentId != NONE && currentId != preferredId && isCandidate(currentId)) {
      boolean isDelivering =
          nowMillis - replica.getShard(shard).getAsOfMillis() < SourceMonitor.SOURCE_TRIAL_MILLIS;
      if (isDelivering || isLoading || nowMillis < trialEndMillis[shard]) {
        return currentId;
      }
    }
    int postCount = view.getRoster().posts().size();
    int firstId =
        currentId == NONE || currentId == preferredId ? firstCandidateOffset : currentId + 1;
    int radioId = NONE;
    for (int offset = 0; offset < postCount; offset++) {
      int postId = (firstId + offset) % postCount;
      if (postId == preferredId || !isCandidate(postId)) {
        continue;
      }
      if (!view.isRadio(postId)) {
        trialEndMillis[shard] = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
        return postId;
      }
      radioId = radioId == NONE && view.getRelayId(postId) == NONE ? postId : radioId;
    }
    trialEndMillis[shard] = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
    return radioId != NONE ? radioId : currentId;
  }

  private boolean isCandidate(int postId) {
    return postId != view.getLocalPostId()
        && view.getRoster().isMember(postId)
        && view.isReachable(postId)
        && !links.isSuspected(postId);
  }
}
