package org.trackpicture.core.ownership;

import java.util.function.IntSupplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PlacementPlanner;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.placement.Plan;

/** Decides when this post makes the moves that the {@link Plan} has for its shards. */
final class Placement {
  static final int NO_POST = Plan.NO_POST;

  /** Each move sends a whole shard, so a post starts one at a time unless a member is draining. */
  private static final long MOVE_INTERVAL_MILLIS = 500;

  private final Clock clock;
  private final ClusterSettings settings;
  private final Membership membership;
  private final PlacementPlanner planner;
  private final IntSupplier relayPredictor;
  private long nextMoveMillis;

  Placement(
      Clock clock, ClusterSettings settings, Membership membership, IntSupplier relayPredictor) {
    this.clock = clock;
    this.settings = settings;
    this.relayPredictor = relayPredictor;
    this.membership = membership;
    planner = membership.getPlanner();
  }

  /** Returns the best available standby for an epoch that this post must propose now. */
  int selectStandby(int shard) {
    // A radio that has lost its relay would otherwise send its shards twice.
    return planner.selectStandby(shard, relayPredictor.getAsInt());
  }

  /** Returns the post that should propose the first epoch of {@code shard}. */
  int selectFirstOwner(int shard) {
    return planner.selectFirstOwner(shard);
  }

  /** Returns the post to which the owner should now offer its shard, or {@link #NO_POST}. */
  int selectBetterOwner(Grant grant) {
    int ownerId = planner.getPlan().ownerIds().get(grant.shard());
    return ownerId != grant.owner().postId()
            && isMoveDue(grant.shard(), grant.owner().postId(), ownerId)
        ? ownerId
        : NO_POST;
  }

  /** Returns the standby that the owner should now propose, or {@link #NO_POST}. */
  int selectBetterStandby(Grant grant) {
    int holderId = grant.standby().postId();
    Plan plan = planner.getPlan();
    int standbyId = plan.standbyIds().get(grant.shard());
    if (membership.isDraining(holderId)) {
      standbyId = selectStandby(grant.shard());
    } else if (plan.ownerIds().get(grant.shard()) != membership.getLocalPostId()
        || membership.isDegraded(membership.getLocalPostId())) {
      // A post whose link has fallen keeps its standbys, because a new one needs the whole shard.
      return NO_POST;
    }
    return standbyId != holderId && isMoveDue(grant.shard(), holderId, standbyId)
        ? standbyId
        : NO_POST;
  }

  void recordMove() {
    nextMoveMillis = clock.getMonotonicMillis() + MOVE_INTERVAL_MILLIS;
  }

  /**
   * Returns whether this standby should take {@code shard} from an owner whose fast link has fallen
   * to a radio's rate. A handoff would send the log, which the standby already has, over that link.
   */
  boolean shouldRelieveOwner(int shard, int ownerId) {
    int localId = membership.getLocalPostId();
    return (membership.isDegraded(ownerId)
            || membership.getSelfAssessment().isPeerLinkOverflowing(ownerId))
        && !membership.isRadio(localId)
        && membership.isStable(localId)
        && !settings.shardMap().isHomeShard(shard, membership.getRoster().getPost(ownerId).name());
  }

  /** An impaired post starts no move: its view is wrong, and its partners act faster. */
  private boolean isMoveDue(int shard, int holderId, int targetId) {
    if (targetId == NO_POST || membership.isImpaired(membership.getLocalPostId())) {
      return false;
    }
    return membership.isDraining(holderId)
        ? membership.isEligible(targetId)
        : membership.isStable(targetId)
            && planner.isSettled(shard)
            && clock.getMonotonicMillis() >= nextMoveMillis;
  }
}
