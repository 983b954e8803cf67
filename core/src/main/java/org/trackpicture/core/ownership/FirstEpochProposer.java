package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Set;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;

/** Proposes the first epoch of the shards that a new cluster places at this post. */
final class FirstEpochProposer {
  /** A new cluster waits this long for absent posts before it places their shards elsewhere. */
  private static final long BOOTSTRAP_DELAY_MILLIS = 8_000;

  private final Membership membership;
  private final Placement placement;
  private long bootstrapDeadlineMillis;

  FirstEpochProposer(Membership membership, Placement placement) {
    this.membership = membership;
    this.placement = placement;
  }

  void proposeFirstEpochs(List<ShardMember> members, long nowMillis) {
    if (bootstrapDeadlineMillis == 0) {
      bootstrapDeadlineMillis = nowMillis + BOOTSTRAP_DELAY_MILLIS;
    }
    if (members.stream().allMatch(member -> member.getGrant() != null)
        || !membership.hasQuorumContact()
        || (nowMillis < bootstrapDeadlineMillis
            && !membership.getPeerIds().stream().allMatch(membership::isAvailable))) {
      return;
    }
    for (ShardMember member : members) {
      if (member.getGrant() == null
          && !member.hasProposed()
          && membership.getPlanner().selectFirstOwner(member.getShard())
              == membership.getLocalPostId()) {
        member.proposeNewLog(
            new ShardLog(),
            placement.selectStandbys(member.getShard(), Set.of()),
            Grant.Reason.BOOTSTRAP,
            0);
      }
    }
  }
}
