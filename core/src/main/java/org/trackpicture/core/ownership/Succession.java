package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.ownership.ShardMessages.GrantOnlyMessage;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;

/**
 * Decides when this post proposes the epoch after one grant.
 *
 * <ul>
 *   <li>The standby, when the owner is lost, makes no progress or has a degraded link: seal, then
 *       take over.
 *   <li>The owner, when the standby is lost, makes no progress or has sealed, or a better one
 *       exists: replace it.
 *   <li>The owner, when a better owner exists: {@link Handoff}.
 *   <li>Any post of the lineage, when neither member can act: {@link LogSearch}.
 * </ul>
 */
final class Succession {
  /** A stopped owner leaves this long to the standby's or the successor's proposal. */
  private static final long STOPPED_OWNER_DELAY_MILLIS = 2_000;

  private static final long HANDOFF_TIMEOUT_MILLIS = 10_000;
  private static final long SEARCH_INTERVAL_MILLIS = 1_000;

  /** A live standby that has not taken over after this long never installed its epoch. */
  private static final long TAKEOVER_TIMEOUT_MILLIS = 5_000;

  /** A standby that has not heard its owner for this long gives up waiting for the log. */
  private static final long OWNER_SILENCE_MILLIS = 1_000;

  private final ShardServices services;
  private final ShardMember member;
  private final Grant grant;
  private final Handoff handoff;
  private final Map<Integer, LogSummary> summariesByPost = new HashMap<>();
  private @Nullable ReplicaMerge replicaMerge;

  /** Whether the grant is the proposal of a partner that was already silent when it was learned. */
  private final boolean followsLostOwner;

  private final long startMillis;
  private boolean standbyEnded;
  private long ownerAliveMillis;
  private long nextSearchMillis;

  Succession(ShardServices services, ShardMember member, Grant grant) {
    this.services = services;
    this.member = member;
    this.grant = grant;
    handoff = new Handoff(services, member, grant);

    startMillis = services.getNowMillis();
    ownerAliveMillis = startMillis;
    followsLostOwner =
        (member.hasProposed() && services.partnerMonitor().isLost(grant.owner()))
            || (member.getPartnerId() == grant.owner().postId()
                && services.context().links().isOverdue(grant.owner().postId()));
  }

  Handoff getHandoff() {
    return handoff;
  }

  /** Reacts to the loss of the partner. This is on the critical path of a takeover. */
  void checkPartner() {
    handoff.runDueTasks();
    OwnerRole owner = member.getOwnerRole();

    if (!canPropose()) {
      return;
    }
    StandbyRole standby = member.getStandbyRole();
    if (standby != null && services.context().links().isOverdue(grant.owner().postId())) {
      services.consensus().completeProposal(grant.shard());
    }
    if (owner != null && needsNewEpoch(owner)) {
      int standbyId = services.placement().selectStandby(grant.shard());
      proposeOwnLog(
          standbyId,
          standbyEnded || !owner.isStopped()
              ? Grant.Reason.STANDBY_REPLACEMENT
              : Grant.Reason.HANDOFF,
          owner.isInstalled());
    } else if (standby != null
        && (standby.isSealed()
            || services.partnerMonitor().isLost(grant.owner())
            || (standby.isInstalled() && shouldRelieveOwner()))) {
      if (standby.hasLog()) {
        proposeOwnLog(
            services.placement().selectStandby(grant.shard()),
            Grant.Reason.TAKEOVER,
            standby.isInstalled());
      } else {
        standby.sealLog();
      }
    } else if (isOwnerStillLost()) {
      // The prepare phase runs beside the search, which saves a round trip.
      prepareNextEpoch();
      searchLog();
    }
  }

  /** Makes planned changes, and recovers a shard whose pair cannot act. */
  void checkPlacement() {
    if (member.getOwnerRole() != null) {
      services
          .membership()
          .getShardRates()
          .recordIndex(
              grant.shard(),
              member.getStoredLog().getLog().getIndex(),
              services.membership().getClusterTimeMillis());
    }
    if (services.membership().isAlive(grant.owner())) {
      ownerAliveMillis = services.getNowMillis();
    }
    // Resumed later, a recovery would replace a pair that has returned, with a state that is old.
    if (replicaMerge != null
        && (replicaMerge.hasFailed()
            || !services.membership().hasQuorumContact()
            || services.membership().isAlive(grant.owner()))) replicaMerge = null;
    if (!canPropose()) {
      return;
    }
    OwnerRole owner = member.getOwnerRole();
    if (owner != null) {
      improvePlacement(owner);
    } else if (replicaMerge != null) {
      replicaMerge.proposeIfComplete();
    } else if (grant.isFence()) {
      startEra();
    } else {
      searchLog();
      settleProposal();
    }
  }

  /** A proposed standby that holds the shard completes the vote of a proposer that is lost. */
  private void settleProposal() {
    Grant proposed = member.findHeldProposal();
    if (proposed != null && hasLostPair() && !services.membership().isAlive(proposed.owner())) {
      services.consensus().getProposer().proposeDecree(Decree.fromGrant(proposed), false);
    }
  }

  private void prepareNextEpoch() {
    services
        .consensus()
        .getProposer()
        .prepareInstance(Decree.getRegister(grant.shard()), grant.epoch() + 1);
  }

  private void startEra() {
    if (services.placement().selectFirstOwner(grant.shard()) == services.context().getPostId()
        && services.consensus().getRosterSurvey().pollRosterAdoption()) {
      replicaMerge = ReplicaMerge.startUnanimousMerge(services, member, grant);
    }
  }

  private boolean canPropose() {
    return !member.hasProposed()
        && services.membership().hasQuorumContact()
        && !services.linkDegradation().defersToPartner(grant);
  }

  private void searchLog() {
    if (isSearching() && services.getNowMillis() >= nextSearchMillis) {
      nextSearchMillis = services.getNowMillis() + SEARCH_INTERVAL_MILLIS;
      GrantOnlyMessage query = new GrantOnlyMessage(MessageType.LOG_QUERY, grant);
      grant.getLineagePostIds().stream()
          .filter(services.membership()::isReachable)
          .forEach(postId -> services.context().sendMessage(postId, query));
    }
  }

  void onSessionReset(int peerId) {
    if (replicaMerge != null) {
      replicaMerge.onSessionReset(peerId);
    }
    if (member.getPartnerId() == peerId) {
      onPairBroken();
    }
  }

  /** The stream between the pair has ended: the standby has sealed, or messages were discarded. */
  void onPairBroken() {
    standbyEnded = true;
    OwnerRole owner = member.getOwnerRole();
    StandbyRole standby = member.getStandbyRole();
    if (owner != null) {
      owner.stopSequencing();
    } else if (standby != null) {
      standby.onSessionReset();
    }
  }

  /** A standby that has no log and sees no owner seals first, so that its answer is conclusive. */
  LogSummary answerLogQuery() {
    StandbyRole standby = member.getStandbyRole();
    if (standby != null
        && !standby.hasLog()
        && services.membership().hasQuorumContact()
        && (!services.membership().isAlive(grant.owner())
            || services.getNowMillis() - getOwnerHeardMillis() > OWNER_SILENCE_MILLIS)) {
      standby.sealLog();
    }
    return member.createSummary();
  }

  void onSummary(int senderId, LogSummary summary) {
    summariesByPost.merge(
        senderId,
        summary,
        (held, received) ->
            received.incarnationNumber() >= held.incarnationNumber() ? received : held);
    if (!isSearching() || replicaMerge != null) {
      return;
    }
    LogSearch.Finding finding =
        LogSearch.findOwnLog(
            ShardMember.getLineage(grant), summariesByPost, services.getIncarnation());
    if (finding != null && finding.reliesOnDisks()) {
      replicaMerge =
          new ReplicaMerge(
              services, member, grant, Grant.Reason.DISK_RECOVERY, finding.predecessors());
    } else if (finding != null) {
      member.proposeOwnership(
          finding.isEmptyShard() ? new ShardLog() : member.getStoredLog().getLog(),
          services.placement().selectStandby(grant.shard()),
          Grant.Reason.TAKEOVER,
          finding.predecessors());
    }
  }

  void onReplicaAnswer(int senderId, ReplicaAnswer answer) {
    if (replicaMerge != null) {
      replicaMerge.onAnswer(senderId, answer);
    }
  }

  boolean hasLostPair() {
    Membership membership = services.membership();
    return !membership.isAlive(grant.owner())
        && (!membership.isAlive(grant.standby())
            || services.getNowMillis() - ownerAliveMillis > TAKEOVER_TIMEOUT_MILLIS);
  }

  void forceRecovery() {
    if (replicaMerge == null) {
      replicaMerge =
          new ReplicaMerge(
              services, member, grant, Grant.Reason.FORCED_RECOVERY, ShardMember.getLineage(grant));
    }
  }

  private boolean isSearching() {
    return !member.hasProposed()
        && (isOwnerStillLost()
            || services.getNowMillis() - ownerAliveMillis >= SEARCH_INTERVAL_MILLIS)
        && grant.getLineagePostIds().get(services.context().getPostId());
  }

  /** The partner's timeout is shorter than the one after which the whole cluster sees a loss. */
  private boolean isOwnerStillLost() {
    return followsLostOwner
        && getOwnerHeardMillis() < startMillis
        && services.getNowMillis() - startMillis < TAKEOVER_TIMEOUT_MILLIS;
  }

  private long getOwnerHeardMillis() {
    return services.context().links().getLastHeardMillis(grant.owner().postId());
  }

  private boolean shouldRelieveOwner() {
    return shouldReplace(grant.owner())
        || services.placement().shouldRelieveOwner(grant.shard(), grant.owner().postId());
  }

  /** A partner that is heard keeps its role unless another post can do the work. */
  private boolean shouldReplace(Incarnation partner) {
    if (!services.partnerMonitor().isFailing(partner)) {
      return false;
    }
    int standbyId = services.placement().selectStandby(grant.shard());
    return standbyId != Placement.NO_POST && services.membership().isEligible(standbyId);
  }

  private boolean hasStandbyFailed() {
    return services.partnerMonitor().isLost(grant.standby())
        || shouldReplace(grant.standby())
        || (services.membership().isDegraded(grant.standby().postId())
            && (standbyEnded || hasFastReplacement()));
  }

  private boolean hasFastReplacement() {
    if (services.membership().isDegraded(services.context().getPostId())) {
      return false;
    }
    int standbyId = services.placement().selectStandby(grant.shard());
    return standbyId != Placement.NO_POST
        && !services.membership().isRadio(standbyId)
        && services.membership().isEligible(standbyId);
  }

  private boolean needsNewEpoch(OwnerRole owner) {
    int successorId = handoff.getSuccessorId();
    if (hasStandbyFailed()) {
      standbyEnded = true;
      // A second proposer would only duel with the successor, whose vote is under way.
      return !handoff.isAccepted()
          || successorId == grant.standby().postId()
          || services.getNowMillis() - owner.getStoppedAtMillis() >= STOPPED_OWNER_DELAY_MILLIS;
    }
    boolean awaitsSuccessor =
        successorId != Placement.NO_POST && services.membership().isAvailable(successorId);
    return owner.isStopped()
        && services.getNowMillis() - owner.getStoppedAtMillis()
            >= (awaitsSuccessor ? HANDOFF_TIMEOUT_MILLIS : STOPPED_OWNER_DELAY_MILLIS);
  }

  private void improvePlacement(OwnerRole owner) {
    Placement placement = services.placement();
    boolean isUrgent =
        services.membership().isDraining(services.context().getPostId())
            || services.membership().isDraining(grant.standby().postId());
    if (owner.isStopped() || !(owner.isInstalled() || isUrgent)) {
      return;
    }
    int ownerId = placement.selectBetterOwner(grant);
    if (ownerId != Placement.NO_POST) {
      handoff.offerShard(ownerId);
      return;
    }
    int standbyId = placement.selectBetterStandby(grant);
    if (standbyId != Placement.NO_POST && !services.context().recordLog().isStalled()) {
      placement.recordMove();
      proposeOwnLog(standbyId, Grant.Reason.HANDOFF, owner.isInstalled());
    }
  }

  private void proposeOwnLog(int standbyId, Grant.Reason reason, boolean isInstalled) {
    member.proposeOwnership(
        member.getStoredLog().getLog(),
        standbyId,
        reason,
        ShardMember.getNextPredecessors(grant, isInstalled));
  }
}
