package org.trackpicture.core.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.replica.Replica;

/**
 * Decides when each shard has caught up after the process started: its grant is current, and the
 * replica has reached an index that the installed standby of that epoch or a later one confirmed.
 */
final class CatchUpTracker {
  /** Time for which a shard without a reachable member delays the post, while peers appear. */
  private static final long UNREACHABLE_PAIR_TIMEOUT_MILLIS = 2_500;

  /**
   * Time for which a shard that is between pairs delays the post. It is finite because that shard
   * may need a post that has caught up as its next standby.
   */
  private static final long RECOVERY_TIMEOUT_MILLIS = 8_000;

  private static final class Progress {
    /** The epoch of the grant when it became current, or -1 before that. */
    int requiredEpoch = -1;

    int confirmedEpoch;
    long confirmedIndex;
    long pairLastAliveMillis;
    long currentSinceMillis;

    boolean isConfirmed() {
      return requiredEpoch >= 0 && confirmedEpoch >= Math.max(1, requiredEpoch);
    }
  }

  private final ClusterView view;
  private final Replica replica;
  private final ShownPicture shown;
  private final Map<Integer, Progress> progressByWithheldShard = new TreeMap<>();
  private boolean isCaughtUp;

  CatchUpTracker(ClusterView view, Replica replica, ShownPicture shown) {

    this.replica = replica;
    this.shown = shown;
    this.view = view;
    for (int shard = 0; shard < replica.getShardCount(); shard++) {
      progressByWithheldShard.put(shard, new Progress());
    }
  }

  /** Returns whether no shard delays the post. Once true, it stays true. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  void onConfirmation(int shard, int epoch, long index) {
    Progress progress = progressByWithheldShard.get(shard);
    if (progress != null && !progress.isConfirmed() && epoch > progress.confirmedEpoch) {
      progress.confirmedEpoch = epoch;
      progress.confirmedIndex = index;
    }
  }

  void runDueTasks(Confirmer confirmer, long nowMillis) {
    boolean isDelayed = false;
    for (int shard : List.copyOf(progressByWithheldShard.keySet())) {
      Progress progress = Objects.requireNonNull(progressByWithheldShard.get(shard));
      Grant grant = view.getGrant(shard);
      if (grant == null || !view.isGrantCurrent(shard)) {
        isDelayed = true;
        continue;
      }
      if (progress.requiredEpoch < 0) {
        progress.requiredEpoch = grant.epoch();
        progress.currentSinceMillis = nowMillis;
        confirmer.requestConfirmation(shard, grant.epoch());
        progress.pairLastAliveMillis = nowMillis;
      }
      // Cluster time decides which stored tracks have ended. Two clocks may never agree on it.
      if (view.getExpiryTime().equals(ExpiryTime.UNVERIFIED)
          && nowMillis - progress.currentSinceMillis < Links.MAX_CLOCK_READING_AGE_MILLIS) {
        isDelayed = true;
        continue;
      }
      if (progress.isConfirmed()
          && replica.getShard(shard).getWatermark() >= progress.confirmedIndex) {
        if (shown.hasDoubtfulState(shard, replica)) {
          isDelayed |= nowMillis - progress.currentSinceMillis < RECOVERY_TIMEOUT_MILLIS;
        } else {
          progressByWithheldShard.remove(shard);
          shown.releaseShard(shard, replica);
        }
        continue;
      }
      isDelayed |= delaysPost(grant, progress, nowMillis);
    }
    isCaughtUp |= !isDelayed;
  }

  private boolean delaysPost(Grant grant, Progress progress, long nowMillis) {
    // Without quorum contact this post is probably the one that is cut off.
    if (!view.hasQuorumContact()
        || (view.isAlive(grant.standby())
            && (progress.isConfirmed() || view.isAlive(grant.owner())))) {
      progress.pairLastAliveMillis = nowMillis;
      return true;
    }
    boolean canRecover =
        grant.getMembers().stream().anyMatch(view::isAlive)
            || grant.getMemberIds().stream().filter(view::isReachable).count() >= 2;
    return nowMillis - progress.pairLastAliveMillis
        < (canRecover ? RECOVERY_TIMEOUT_MILLIS : UNREACHABLE_PAIR_TIMEOUT_MILLIS);
  }
}
