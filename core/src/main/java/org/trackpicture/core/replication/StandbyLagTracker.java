package org.trackpicture.core.replication;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.replica.Replica;

/**
 * Decides up to when a standby's own shards count as current. One that was cut off or paused may
 * have been replaced, and learns that only some time after its return.
 */
final class StandbyLagTracker {

  private final ClusterView view;
  private final Replica replica;
  private final LogReplication logs;
  private long lastPollMillis;
  private long settledAtMillis;

  /** Confirmations up to this time can be {@link #stepMillis} older than they appear. */
  private long stepEndMillis = Long.MIN_VALUE;

  private long stepMillis;

  StandbyLagTracker(ClusterView view, Replica replica, LogReplication logs) {
    this.view = view;
    this.replica = replica;
    this.logs = logs;
  }

  /** A forward step of cluster time can be a suspension in which the monotonic clock stopped. */
  void onClockStep(long newStepMillis, long nowMillis) {
    stepMillis = newStepMillis + (nowMillis <= stepEndMillis ? stepMillis : 0);
    stepEndMillis = nowMillis + TimeBase.VOTE_BOUND_MILLIS;
    for (int shard = 0; shard < replica.getShardCount(); shard++) {
      logs.confirmOwnNotice(shard, AsOfTimes.NEVER_MILLIS);
    }
  }

  /**
   * Advances the as-of time of each published shard, as far as the other members have confirmed
   * this post.
   */
  void runDueTasks(long nowMillis) {
    if (!view.hasQuorumContact()
        || (lastPollMillis != 0 && nowMillis - lastPollMillis > TimeBase.LAG_BOUND_MILLIS)) {
      // Time after an outage within which a forced recovery, which the owner also missed, is
      // learned.
      settledAtMillis = nowMillis + TimeBase.VOTE_BOUND_MILLIS;
    }
    lastPollMillis = nowMillis;

    for (int shard = 0; shard < replica.getShardCount(); shard++) {
      if (replica.getShard(shard).getPublishingEpoch() != 0
          && (nowMillis >= settledAtMillis || isGroupInLocalSite(shard))) {
        long confirmedMillis =
            Math.max(AsOfTimes.NEVER_MILLIS, view.getConfirmedUntilMillis(shard));
        long untilMillis = Math.min(nowMillis, confirmedMillis);
        logs.confirmOwnNotice(shard, untilMillis - (untilMillis <= stepEndMillis ? stepMillis : 0));
      }
    }
  }

  /** Such a group is meant to save without a quorum, and only a member can start a takeover. */
  private boolean isGroupInLocalSite(int shard) {
    Grant grant = view.getGrant(shard);
    return grant != null
        && grant.getMemberIds().stream()
            .allMatch(postId -> view.getRoster().shareSite(view.getLocalPostId(), postId));
  }
}
