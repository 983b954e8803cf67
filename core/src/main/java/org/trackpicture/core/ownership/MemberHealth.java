package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Set;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;

/** Reduces all that this post knows about another member of one grant to a {@link Verdict}. */
final class MemberHealth {
  /** From best to worst. */
  enum Verdict {
    HEALTHY,
    /** It has missed heartbeats, which an outage of this post can explain. */
    SILENT,
    /** It will probably fail, so the reversible steps of its replacement can start. */
    SUSPECT,
    /** It is lost, or it cannot do its work and another post can. */
    FAILED
  }

  private static final long MAX_IDLE_QUEUE_MILLIS = 100;
  private static final long OVERDUE_SYNC_MILLIS = 750;

  private final Links links;
  private final RecordLog recordLog;
  private final Membership membership;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final Grant grant;

  MemberHealth(
      Links links,
      RecordLog recordLog,
      Membership membership,
      Placement placement,
      PartnerMonitor partnerMonitor,
      Grant grant) {
    this.links = links;
    this.recordLog = recordLog;
    this.membership = membership;
    this.placement = placement;
    this.partnerMonitor = partnerMonitor;
    this.grant = grant;
  }

  Verdict assessMember(Incarnation member) {
    int postId = member.postId();
    if (partnerMonitor.isLost(member) || isReplaceable(member) || limitsGroup(member)) {
      return Verdict.FAILED;
    }
    long sinceOutageMillis = partnerMonitor.getSinceOutageMillis();
    boolean isSuspect =
        links.isOverdue(postId)
            ? sinceOutageMillis >= PartnerMonitor.OUTAGE_SPREAD_MILLIS
                && membership
                    .getReachability()
                    .hearsQuorumSince(
                        links.getLastHeardMillis(postId) + PartnerMonitor.OUTAGE_SPREAD_MILLIS)
            : links.isUnheardBy(postId) && sinceOutageMillis > TimeBase.VOTE_BOUND_MILLIS;
    if (isSuspect) {
      return Verdict.SUSPECT;
    }
    return links.isSilent(postId) ? Verdict.SILENT : Verdict.HEALTHY;
  }

  /**
   * Returns whether the link or the disk of {@code standby} shows a sign that often precedes its
   * failure, and as often passes.
   *
   * @param noticeWaitMillis how long a result of this owner has waited for it, or 0
   */
  boolean isStrained(Incarnation standby, long noticeWaitMillis) {
    return membership.getSelfAssessment().isPeerLinkFull(standby.postId())
        || isSyncOverdue(standby.postId(), noticeWaitMillis);
  }

  /** Returns whether this owner's entries queue for one of two fast standbys, and not for both. */
  private boolean limitsGroup(Incarnation standby) {
    boolean isLimiting =
        grant.standbys().size() > 1
            && grant.getMemberIds().stream().allMatch(membership.getRoster()::isMember)
            && grant.owner().postId() == membership.getLocalPostId()
            && grant.standbys().stream()
                .allMatch(
                    other ->
                        !membership.hasRadioEnd(other.postId())
                            && !links.isSilent(other.postId())
                            && (other.equals(standby)
                                ? links.getQueuedBytes(other.postId(), Channel.LOG)
                                    > membership.getPathBytesPerSecond(other.postId())
                                : links.getQueuedBytes(other.postId(), Channel.LOG)
                                    <= Network.MAX_DATAGRAM_BYTES));
    if (isLimiting) {
      membership.recordOutage(standby.postId());
    }
    return isLimiting;
  }

  boolean isFailing(Incarnation member) {
    return partnerMonitor.isFailing(member);
  }

  /** See {@link PartnerMonitor#mayBeCutOffWith}. */
  boolean mayBeCutOffWith(Incarnation member) {
    return partnerMonitor.mayBeCutOffWith(member.postId());
  }

  /** Returns whether {@code candidate} cannot complete its copy soon. */
  boolean isUnusable(Incarnation candidate) {
    return partnerMonitor.isLost(candidate)
        || !membership.isAvailable(candidate.postId())
        || partnerMonitor.hasStalledDisk(candidate.postId());
  }

  /** A member that is heard keeps its role unless another post can do the work. */
  private boolean isReplaceable(Incarnation member) {
    int postId = member.postId();
    boolean isSlow =
        membership.isDegraded(postId)
            || membership.getSelfAssessment().isPeerLinkOverflowing(postId);
    boolean isOwner = member.equals(grant.owner());
    if (isSlow && isOwner && placement.shouldRelieveOwner(grant)) {
      return true;
    }
    boolean isFailing = partnerMonitor.isFailing(member);
    if (!isFailing && (!isSlow || isOwner || membership.isDegraded(membership.getLocalPostId()))) {
      return false;
    }
    List<Integer> standbyIds = placement.selectStandbys(grant.shard(), Set.of());
    if (standbyIds.isEmpty() || standbyIds.contains(postId)) {
      return false;
    }
    int otherId = standbyIds.get(0);
    // A post that has just started cannot catch up while a stalled standby confirms nothing.
    if (isFailing && partnerMonitor.hasStalledDisk(postId)) {
      return !membership.isDraining(otherId) && !membership.isImpaired(otherId);
    }
    return membership.isEligible(otherId) && (isFailing || !membership.isRadio(otherId));
  }

  /** Neither the path nor this post explains the wait. The standby announces a stall later. */
  private boolean isSyncOverdue(int standbyId, long noticeWaitMillis) {
    long timeoutMillis = links.getRoundTripMillis(standbyId) + OVERDUE_SYNC_MILLIS;
    if (noticeWaitMillis <= timeoutMillis) {
      return false;
    }
    PathMeasurement path = links.getPathMeasurement(standbyId);
    return !membership.hasRadioEnd(standbyId)
        && (path == null
            || links.getRoundTripMillis(standbyId)
                <= path.minRoundTripMillis() + MAX_IDLE_QUEUE_MILLIS)
        && links.getQueuedBytes(standbyId, Channel.LOG) == 0
        && links.getUnacknowledgedMillis(standbyId) < timeoutMillis - OVERDUE_SYNC_MILLIS / 2
        && recordLog.getSyncWaitMillis() < OVERDUE_SYNC_MILLIS / 2
        && !recordLog.isSlow()
        && !membership.getSelfAssessment().isOverloaded();
  }
}
