package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PlacementPlanner;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.placement.Plan;
import org.trackpicture.core.track.Generations;

/** Decides when this post makes the moves that the {@link Plan} has for its shards. */
final class Placement {
  static final int NO_POST = Plan.NO_POST;

  /**
   * Each move costs every follower a new epoch, so a post starts one at a time unless a member is
   * draining.
   */
  private static final long MOVE_INTERVAL_MILLIS = 500;

  private final Clock clock;
  private final ClusterSettings settings;
  private final RecordLog recordLog;
  private final Membership membership;
  private final PartnerMonitor partnerMonitor;
  private final PlacementPlanner planner;
  private final IntSupplier relayPredictor;
  private final IntToLongFunction watermarkByShard;
  private final RadioMovePacer radioMovePacer;
  private long nextMoveMillis;

  Placement(
      Clock clock,
      ClusterSettings settings,
      RecordLog recordLog,
      Membership membership,
      PartnerMonitor partnerMonitor,
      IntSupplier relayPredictor,
      IntToLongFunction watermarkByShard) {
    this.watermarkByShard = watermarkByShard;
    this.clock = clock;
    this.settings = settings;
    this.recordLog = recordLog;
    this.relayPredictor = relayPredictor;
    this.membership = membership;
    this.partnerMonitor = partnerMonitor;
    planner = membership.getPlanner();
    radioMovePacer = new RadioMovePacer(clock, membership, partnerMonitor);
  }

  /** Returns the best available standbys for an epoch of which this post is the owner. */
  List<Integer> selectStandbys(int shard, Set<Integer> excludedIds) {
    // A radio that has lost its relay would otherwise send its shards twice.
    return planner.selectStandbys(shard, relayPredictor.getAsInt(), excludedIds);
  }

  /**
   * Returns the group to which this owner should now move the shard, with the owner first, or an
   * empty list.
   *
   * @param isInstalled whether every standby of {@code grant} has given notice
   */
  List<Integer> selectNextGroup(Grant grant, boolean isInstalled) {
    List<Integer> groupIds = findNextGroup(grant, isInstalled);
    if (groupIds.isEmpty()) {
      radioMovePacer.cancelMove(grant.shard());
    } else if (!radioMovePacer.tryStartMove(grant, groupIds)) {
      return List.of();
    } else if (groupIds.get(0) == membership.getLocalPostId()
        || !shouldLeaveRadio(groupIds.get(0))) {
      nextMoveMillis = clock.getMonotonicMillis() + MOVE_INTERVAL_MILLIS;
    }
    return groupIds;
  }

  private List<Integer> findNextGroup(Grant grant, boolean isInstalled) {
    int localId = membership.getLocalPostId();
    boolean isDraining = grant.getMemberIds().stream().anyMatch(membership::isDraining);
    // After a forced recovery, only a commit shows that the standbys hold the log.
    int savedGeneration = Generations.getGeneration(watermarkByShard.applyAsLong(grant.shard()));
    boolean canMove = isInstalled || (isDraining && !grant.canLackUpdatesOf(savedGeneration));
    // An impaired post's view is wrong, and its partners act faster.
    if (!canMove || membership.isImpaired(localId) || awaitsTakeover(grant)) {
      return List.of();
    }
    if (grant.clusterVersion() < membership.getRoster().clusterVersion()) {
      // A shard changes its format only with its epoch.
      return grant.getMemberIds();
    }
    Plan plan = planner.getPlan();
    int ownerId = plan.ownerIds().get(grant.shard());
    List<Integer> standbyIds = plan.getStandbyIds(grant.shard());
    if (ownerId != NO_POST && !isDraining && shouldLeaveRadio(ownerId)) {
      return selectFastOwnerGroup(grant, ownerId);
    }
    boolean isDue =
        planner.isSettled(grant.shard()) && clock.getMonotonicMillis() >= nextMoveMillis;
    boolean movesOwner =
        ownerId != localId
            && ownerId != NO_POST
            && (membership.isDraining(localId)
                ? membership.isEligible(ownerId)
                : isDue && membership.isStable(ownerId) && !membership.isRadioCatchingUp(ownerId));
    if (!movesOwner) {
      boolean isUrgent =
          grant.standbys().stream().anyMatch(standby -> membership.isDraining(standby.postId()))
              || standbyIds.size() > grant.standbys().size()
              || (grant.standbys().size() > 1
                  && !canStaySecond(
                      grant.shard(), grant.getMemberIds(), grant.getLastStandby().postId()));
      // A post whose link has just fallen keeps its standbys, because a new one needs a copy.
      if (recordLog.isStalled()
          || !(isUrgent || (isDue && ownerId == localId))
          || (membership.hasLinkJustFallen(localId) && !isDraining)) {
        return List.of();
      }
      Set<Integer> cutOffIds = findCutOffIds(grant.getMemberIds());
      if (ownerId != localId || (isUrgent && !Collections.disjoint(standbyIds, cutOffIds))) {
        standbyIds = selectStandbys(grant.shard(), cutOffIds);
      }
      if (standbyIds.size() > grant.standbys().size()) {
        standbyIds = replaceUnstablePosts(grant, standbyIds, cutOffIds);
      }
    }
    List<Integer> groupIds =
        completeGroup(grant, movesOwner ? ownerId : localId, standbyIds, isDraining);
    // A third radio would only stand in for a fast post that is not yet stable.
    if (groupIds.equals(grant.getMemberIds())
        || groupIds.size() < 2
        || groupIds.stream().filter(membership::isRadio).count() > 2
        || hasCutPath(groupIds)) {
      return List.of();
    }
    return groupIds;
  }

  /** A group that lacks a member does not wait for the post that its constraints prefer. */
  private List<Integer> replaceUnstablePosts(
      Grant grant, List<Integer> standbyIds, Set<Integer> cutOffIds) {
    Set<Integer> excludedIds = new HashSet<>(membership.getPeerIds());
    excludedIds.removeIf(
        postId -> grant.getMemberIds().contains(postId) || membership.isStable(postId));
    if (Collections.disjoint(standbyIds, excludedIds)) {
      return standbyIds;
    }
    excludedIds.addAll(cutOffIds);
    List<Integer> stableIds = selectStandbys(grant.shard(), excludedIds);
    return stableIds.size() == standbyIds.size() ? stableIds : standbyIds;
  }

  /** Returns whether this radio has only stood in for the fast posts. */
  private boolean shouldLeaveRadio(int plannedOwnerId) {
    int localId = membership.getLocalPostId();
    return membership.isRadio(localId)
        && !membership.hasLinkJustFallen(localId)
        && !membership.isRadio(plannedOwnerId);
  }

  /** The returning posts' reports overload a radio, so this move awaits no settled plan. */
  private List<Integer> selectFastOwnerGroup(Grant grant, int plannedOwnerId) {
    List<Integer> groupIds = new ArrayList<>(grant.getMemberIds());
    int ownerId =
        groupIds.stream().filter(id -> !membership.isRadio(id)).findFirst().orElse(plannedOwnerId);
    groupIds.removeIf(id -> id == ownerId);
    groupIds.add(0, ownerId);
    return membership.isStable(ownerId) && !hasCutPath(groupIds)
        ? groupIds.stream().limit(1 + settings.standbyCount()).toList()
        : List.of();
  }

  /** Returns the other posts whose path to one of {@code memberIds} is known to be cut. */
  private Set<Integer> findCutOffIds(List<Integer> memberIds) {
    return membership.getPeerIds().stream()
        .filter(
            postId ->
                !memberIds.contains(postId)
                    && memberIds.stream()
                        .anyMatch(memberId -> hasCutPath(List.of(postId, memberId))))
        .collect(Collectors.toSet());
  }

  private boolean hasCutPath(List<Integer> postIds) {
    return postIds.stream()
        .anyMatch(
            firstId ->
                postIds.stream()
                    .anyMatch(
                        secondId ->
                            !firstId.equals(secondId)
                                && membership.isSuspectedBy(firstId, secondId)));
  }

  /** A present member keeps its role until the post that is planned for it is ready. */
  private List<Integer> completeGroup(
      Grant grant, int ownerId, List<Integer> standbyIds, boolean isDraining) {
    List<Integer> memberIds = new ArrayList<>(grant.getMemberIds());
    Collections.rotate(memberIds, -1);
    List<Integer> spareIds = new ArrayList<>(memberIds);
    spareIds.removeIf(postId -> postId == ownerId || standbyIds.contains(postId));
    List<Integer> groupIds = new ArrayList<>(List.of(ownerId));
    for (int postId : standbyIds) {
      boolean isReady = isDraining ? membership.isEligible(postId) : membership.isStable(postId);
      if (memberIds.contains(postId) || isReady) {
        groupIds.add(postId);
      } else if (!spareIds.isEmpty()) {
        groupIds.add(spareIds.remove(0));
      }
    }
    if (groupIds.size() == 2 && grant.standbys().size() > 1) {
      spareIds.stream()
          .filter(postId -> canStaySecond(grant.shard(), groupIds, postId))
          .findFirst()
          .ifPresent(groupIds::add);
    }
    return groupIds;
  }

  /** Any other reason to drop a second standby is a failure, which its group must confirm. */
  private boolean canStaySecond(int shard, List<Integer> groupIds, int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return settings.standbyCount() > 1
        && !planner.isOnlyMemberOutsideSite(shard, groupIds.get(0), groupIds.get(1), postId)
        && (announcement == null
            || planner.getPlan().secondStandbyIds().get(shard) == postId
            || !(announcement.draining() || announcement.measurements().takesStreams()));
  }

  /** A takeover is faster than a handoff, whose prepare phase would defeat it. */
  private boolean awaitsTakeover(Grant grant) {
    return recordLog.isStalled()
        && recordLog.getSyncWaitMillis() < TimeBase.LAG_BOUND_MILLIS + TimeBase.VOTE_BOUND_MILLIS
        && membership.isEligible(grant.getLastStandby().postId())
        && membership.getPeerIds().stream().filter(membership::isEligible).count() >= 2;
  }

  /** Returns whether {@code member} cannot do its work in {@code grant}, and another post can. */
  boolean shouldReplace(Grant grant, Incarnation member, boolean hadFastOwner) {
    int localId = membership.getLocalPostId();
    int postId = member.postId();
    boolean isOwner = member.equals(grant.owner());
    boolean isSlow =
        membership.isDegraded(postId)
            || membership.getSelfAssessment().isPeerLinkOverflowing(postId);
    // A handoff would run its vote over the slow link. The plan can return a home shard later.
    if (isSlow
        && isOwner
        && hadFastOwner
        && !membership.isRadio(localId)
        && membership.isStable(localId)) {
      return true;
    } else if (grant.owner().postId() == localId
        && grant.standbys().stream()
            .anyMatch(other -> partnerMonitor.isSlowerStandby(postId, other.postId()))) {
      membership.recordOutage(postId);
      return true;
    }
    boolean isFailing = partnerMonitor.isFailing(member);
    if (!isFailing && (!isSlow || isOwner || membership.isDegraded(localId))) {
      return false;
    }
    List<Integer> standbyIds = selectStandbys(grant.shard(), Set.of());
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
}
