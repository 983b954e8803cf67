package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.placement.MoveSchedule;

/**
 * Delays planned moves where the radios are a quorum, so that every vote takes every radio's link.
 * A handoff pauses its shard for three round trips, and each datagram that a full link drops adds
 * two more. The shard keeps saving while its move waits.
 */
final class RadioMovePacer {
  /** A link that is still full after this time is not merely catching up. */
  private static final long MAX_DELAY_MILLIS = TimeBase.CONVERGENCE_BOUND_MILLIS / 3;

  private static final class WaitingMove {
    private final int epoch;
    private final long sinceMillis;
    private long busyAtMillis;

    private WaitingMove(int epoch, long nowMillis) {
      this.epoch = epoch;
      sinceMillis = nowMillis;
      busyAtMillis = nowMillis;
    }
  }

  private final Clock clock;
  private final Membership membership;
  private final PartnerMonitor partnerMonitor;
  private final Map<Integer, WaitingMove> movesByShard = new HashMap<>();
  private List<Integer> lastGroupIds = List.of();
  private long lastStartMillis = Long.MIN_VALUE / 2;

  RadioMovePacer(Clock clock, Membership membership, PartnerMonitor partnerMonitor) {
    this.clock = clock;
    this.membership = membership;
    this.partnerMonitor = partnerMonitor;
  }

  /** Returns whether this owner can now move the shard of {@code grant} to {@code groupIds}. */
  boolean tryStartMove(Grant grant, List<Integer> groupIds) {
    if (!membership.getRoster().hasRadioQuorum()
        || grant.getMemberIds().stream().anyMatch(membership::isDraining)) {
      return true;
    }
    long nowMillis = clock.getMonotonicMillis();
    WaitingMove move =
        movesByShard.merge(
            grant.shard(),
            new WaitingMove(grant.epoch(), nowMillis),
            (held, added) -> held.epoch == added.epoch ? held : added);
    if (nowMillis - move.sinceMillis < MAX_DELAY_MILLIS
        && (awaitsFastPost() || grant.getMemberIds().stream().anyMatch(this::isBusy))) {
      move.busyAtMillis = nowMillis;
    }
    // Moves that start together to one group share their datagrams.
    boolean isTurn =
        nowMillis - lastStartMillis >= TimeBase.VOTE_BOUND_MILLIS
            || (nowMillis == lastStartMillis && groupIds.equals(lastGroupIds));
    if (!isTurn || nowMillis - move.busyAtMillis < MoveSchedule.SETTLING_MILLIS) {
      return false;
    }
    cancelMove(grant.shard());
    lastGroupIds = groupIds;
    lastStartMillis = nowMillis;
    return true;
  }

  void cancelMove(int shard) {
    movesByShard.remove(shard);
  }

  /** Posts that return together become stable one by one, and each would change the plan. */
  private boolean awaitsFastPost() {
    return membership.getPeerIds().stream()
        .anyMatch(
            id ->
                !membership.isRadio(id)
                    && membership.isAvailable(id)
                    && !membership.isDraining(id)
                    && !membership.isStable(id));
  }

  private boolean isBusy(int memberId) {
    return (membership.isRadio(memberId) && membership.isBehind(memberId))
        || (memberId != membership.getLocalPostId() && partnerMonitor.isPathQueued(memberId));
  }
}
