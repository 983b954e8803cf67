package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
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
 *   <li>The planned owner, when no reachable member can write to its disk: the same search.
 * </ul>
 */
final class Succession {
  /** A stopped owner leaves this long to the standby's or the successor's proposal. */
  private static final long STOPPED_OWNER_DELAY_MILLIS = 2_000;

  private static final long SEARCH_INTERVAL_MILLIS = 1_000;

  /** A standby that has not heard its owner for this long gives up waiting for the log. */
  private static final long OWNER_SILENCE_MILLIS = 1_000;

  /** An owner that reports silence any later had learned its grant, and has sent the log. */
  private static final long SILENCE_REPORT_MILLIS = 650;

  private static final long OVERDUE_SYNC_MILLIS = 750;

  /** A shorter lineage is not worth the queries that shorten it. */
  private static final int MIN_PRUNED_PREDECESSOR_COUNT = 8;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final Membership membership;
  private final Consensus consensus;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final LinkDegradation linkDegradation;
  private final OwnershipFactory factory;
  private final ShardMember member;
  private final Grant grant;
  private final Handoff handoff;
  private final EpochPreparer preparer;
  private final Map<Integer, LogSummary> summariesByPost = new HashMap<>();
  private @Nullable ReplicaMerge replicaMerge;

  /** Whether the grant is the proposal of a partner that was already silent when it was learned. */
  private final boolean followsLostOwner;

  /** The owner's former partner has the only other log until the new standby is installed. */
  private final boolean wasPartnerOfOwner;

  private final long startMillis;
  private boolean standbyEnded;
  private boolean hasQueriedFormerStandbys;
  private long forcedRecoveryDueMillis;
  private long ownerAliveMillis;
  private long nextSearchMillis;
  private long diskWorkingAtMillis;

  Succession(
      Clock clock,
      Links links,
      Messenger messenger,
      RecordLog recordLog,
      Membership membership,
      Consensus consensus,
      Placement placement,
      PartnerMonitor partnerMonitor,
      LinkDegradation linkDegradation,
      OwnershipFactory factory,
      ShardMember member,
      Grant grant) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.membership = membership;
    this.consensus = consensus;
    this.placement = placement;
    this.partnerMonitor = partnerMonitor;
    this.linkDegradation = linkDegradation;
    this.factory = factory;
    this.member = member;
    this.grant = grant;
    handoff = factory.createHandoff(member, grant);

    preparer = new EpochPreparer(links, membership, consensus, grant);
    startMillis = clock.getMonotonicMillis();
    ownerAliveMillis = startMillis;
    wasPartnerOfOwner =
        member.getPartnerId() != Placement.NO_POST
            && member.getPartnerId() == grant.owner().postId();
    followsLostOwner =
        (member.hasProposed() && partnerMonitor.isLost(grant.owner()))
            || (wasPartnerOfOwner && links.isOverdue(grant.owner().postId()));
  }

  Handoff getHandoff() {
    return handoff;
  }

  /** Reacts to the loss of the partner. This is on the critical path of a takeover. */
  void checkPartner() {
    handoff.runDueTasks();
    queryFormerStandbys();
    preparer.detectOutage(member.getPartnerId(), clock.getMonotonicMillis());
    OwnerRole owner = member.getOwnerRole();

    if (!canPropose()) {
      return;
    }
    StandbyRole standby = member.getStandbyRole();
    if ((standby != null && links.isOverdue(grant.owner().postId()))
        || followsPlannedVote()
        || (handoff.isAccepted() && links.isOverdue(handoff.getSuccessorId()))) {
      consensus.completeProposal(grant.shard());
    }
    if (owner != null && needsNewEpoch(owner)) {
      handoff.withdrawOffer();
      int standbyId = placement.selectStandby(grant.shard());
      proposeOwnLog(
          standbyId,
          standbyEnded || !owner.isStopped()
              ? Grant.Reason.STANDBY_REPLACEMENT
              : Grant.Reason.HANDOFF,
          owner.isInstalled());
    } else if (standby != null
        && (standby.isSealed()
            || partnerMonitor.isLost(grant.owner())
            || (!standby.hasLog() && isNewOwnerLost())
            || (standby.isInstalled() && shouldRelieveOwner()))) {
      if (standby.hasLog()) {
        proposeOwnLog(
            placement.selectStandby(grant.shard()), Grant.Reason.TAKEOVER, standby.isInstalled());
      } else {
        standby.sealLog();
      }
    } else if (isOwnerStillLost()) {
      // The prepare phase runs beside the search, which saves a round trip. It would defeat the
      // first ballot of a standby that takes over from the proposed copy.
      if ((!grant.hasFinalProposedLog() || membership.isRadio(grant.standby().postId()))
          && (!isUnheardByOwner()
              || clock.getMonotonicMillis() - startMillis < SILENCE_REPORT_MILLIS)) {
        prepareNextEpoch();
      }
      searchLog();
    } else if (owner != null && !owner.isStopped()) {
      preparer.prepareReplacement(handoff, isStandbySyncOverdue(owner));
    } else if (standby != null) {
      preparer.prepareTakeover(clock.getMonotonicMillis());
    }
  }

  /**
   * Returns whether this post would continue after the loss of the proposer of a move. It collects
   * the votes too, because that takes too long once the loss is detected.
   */
  private boolean followsPlannedVote() {
    return !membership.hasRadioEnd(grant.owner().postId())
        && (member.getStandbyRole() != null || handoff.findSuccessorProposal() != null);
  }

  /** Makes planned changes, and recovers a shard whose pair cannot act. */
  void checkPlacement() {
    if (member.getOwnerRole() != null) {
      membership
          .getShardRates()
          .recordIndex(
              grant.shard(),
              member.getStoredLog().getLog().getIndex(),
              membership.getClusterTimeMillis());
    }
    if (membership.isAlive(grant.owner())) {
      ownerAliveMillis = clock.getMonotonicMillis();
    }
    // Resumed later, a recovery would replace a pair that has returned, with a state that is old.
    if (replicaMerge != null
        && (replicaMerge.hasFailed()
            || !membership.hasQuorumContact()
            || membership.isAlive(grant.owner()))) replicaMerge = null;
    if (!canPropose()) {
      return;
    }
    OwnerRole owner = member.getOwnerRole();
    if (owner != null) {
      improvePlacement(owner);
    } else if (replicaMerge != null) {
      if (clock.getMonotonicMillis() >= forcedRecoveryDueMillis) {
        replicaMerge.proposeIfComplete();
      }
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
    if (proposed != null && hasLostPair() && !membership.isAlive(proposed.owner())) {
      consensus.getProposer().proposeDecree(Decree.fromGrant(proposed), false);
    }
  }

  private void prepareNextEpoch() {
    consensus.getProposer().prepareInstance(Decree.getRegister(grant.shard()), grant.epoch() + 1);
  }

  private void startEra() {
    if (placement.selectFirstOwner(grant.shard()) == membership.getLocalPostId()
        && consensus.getRosterSurvey().pollRosterAdoption()) {
      replicaMerge = factory.startForcedRecovery(member, grant, /* isUnanimous= */ true);
      replicaMerge.startMerge(Placement.NO_POST, null);
    }
  }

  private boolean canPropose() {
    return !member.hasProposed()
        && membership.hasQuorumContact()
        && !linkDegradation.defersToPartner(grant);
  }

  private void searchLog() {
    if (isSearching() && clock.getMonotonicMillis() >= nextSearchMillis) {
      nextSearchMillis = clock.getMonotonicMillis() + SEARCH_INTERVAL_MILLIS;
      GrantOnlyMessage query = new GrantOnlyMessage(MessageType.LOG_QUERY, grant);
      BitSet postIds = grant.getLineagePostIds();
      postIds.set(membership.getLocalPostId());
      postIds.stream()
          .filter(membership::isReachable)
          .forEach(postId -> messenger.sendToMember(postId, query));
    }
  }

  /** Keeps a run of epochs that were never installed from enlarging each next grant. */
  private void queryFormerStandbys() {
    if (!hasQueriedFormerStandbys
        && member.getOwnerRole() != null
        && grant.predecessors().size() >= MIN_PRUNED_PREDECESSOR_COUNT) {
      hasQueriedFormerStandbys = true;
      GrantOnlyMessage query = new GrantOnlyMessage(MessageType.LOG_QUERY, grant);
      member.getOwnedPredecessors().stream()
          .map(Pair::standby)
          .distinct()
          .filter(membership::isAlive)
          .forEach(standby -> messenger.sendToMember(standby.postId(), query));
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
        && membership.hasQuorumContact()
        && (!membership.isAlive(grant.owner())
            || isUnheardByOwner()
            || clock.getMonotonicMillis() - getOwnerHeardMillis() > OWNER_SILENCE_MILLIS)) {
      standby.sealLog();
    }
    return member.createSummary();
  }

  void onSummary(int senderId, LogSummary summary) {
    member.recordUninstalledEpochs(senderId, summary);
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
            ShardMember.getLineage(grant),
            summariesByPost,
            membership.getLocalIncarnation(),
            this::isAbsent,
            partnerMonitor::hasStalledDisk);
    if (finding != null && finding.reliesOnDisks()) {

      replicaMerge = factory.startDiskRecovery(member, grant, finding.predecessors());
      replicaMerge.startMerge(finding.holderId(), summariesByPost.get(finding.holderId()));
    } else if (finding != null) {
      member.proposeOwnership(
          finding.isEmptyShard() ? new ShardLog() : member.getStoredLog().getLog(),
          placement.selectStandby(grant.shard()),
          Grant.Reason.TAKEOVER,
          finding.predecessors());
    }
  }

  /** The delay lets posts that start together recover from both disks, without a duel. */
  private boolean isAbsent(int postId) {
    return !membership.isReachable(postId)
        && clock.getMonotonicMillis() - ownerAliveMillis >= TimeBase.VOTE_BOUND_MILLIS;
  }

  void onReplicaAnswer(int senderId, ReplicaAnswer answer) {
    if (replicaMerge != null) {
      replicaMerge.onAnswer(senderId, answer);
    }
  }

  boolean hasLostPair() {
    // A live standby that has not taken over after this long never installed its epoch.
    return !membership.isAlive(grant.owner())
        && (!membership.isAlive(grant.standby())
            || clock.getMonotonicMillis() - ownerAliveMillis > TimeBase.TAKEOVER_BOUND_MILLIS);
  }

  void forceRecovery() {
    if (replicaMerge == null) {
      // A pair that is only cut off counts its shard as current until it misses the quorum.
      forcedRecoveryDueMillis = ownerAliveMillis + TimeBase.TAKEOVER_BOUND_MILLIS;
      replicaMerge = factory.startForcedRecovery(member, grant, /* isUnanimous= */ false);
      replicaMerge.startMerge(Placement.NO_POST, null);
    }
  }

  private boolean isSearching() {
    return !member.hasProposed()
        && (isOwnerStillLost()
            || clock.getMonotonicMillis() - ownerAliveMillis >= SEARCH_INTERVAL_MILLIS)
        && (grant.getLineagePostIds().get(membership.getLocalPostId()) || replacesStalledPair());
  }

  /** A member that starts with a full disk can send its log, but cannot propose it. */
  private boolean replacesStalledPair() {
    int ownerId = grant.owner().postId();
    int standbyId = grant.standby().postId();
    return (partnerMonitor.hasStalledDisk(ownerId)
            ? partnerMonitor.hasStalledDisk(standbyId) || isAbsent(standbyId)
            : isAbsent(ownerId) && partnerMonitor.hasStalledDisk(standbyId))
        && !membership.isAlive(grant.standby())
        && placement.selectFirstOwner(grant.shard()) == membership.getLocalPostId();
  }

  /** The partner's timeout is shorter than the one after which the whole cluster sees a loss. */
  private boolean isOwnerStillLost() {
    boolean isSilent =
        (followsLostOwner || (wasPartnerOfOwner && links.isOverdue(grant.owner().postId())))
            && getOwnerHeardMillis() < startMillis;
    return (isSilent || (wasPartnerOfOwner && !grant.hasFinalProposedLog() && isUnheardByOwner()))
        && clock.getMonotonicMillis() - startMillis < TimeBase.TAKEOVER_BOUND_MILLIS;
  }

  /** An owner that only sends stays reachable, but never learns the grant that it proposed. */
  private boolean isUnheardByOwner() {
    return preparer.isUnheardBy(grant.owner().postId());
  }

  /**
   * The timeout of a new pair starts only after a round trip, however long the owner was silent.
   */
  private boolean isNewOwnerLost() {
    return !membership.hasRadioEnd(grant.owner().postId())
        && clock.getMonotonicMillis() - getOwnerHeardMillis() > OWNER_SILENCE_MILLIS
        && preparer.isOverdueAlone(grant.owner().postId());
  }

  private long getOwnerHeardMillis() {
    return links.getLastHeardMillis(grant.owner().postId());
  }

  private boolean shouldRelieveOwner() {
    return shouldReplace(grant.owner())
        || placement.shouldRelieveOwner(grant.shard(), grant.owner().postId());
  }

  /** A partner that is heard keeps its role unless another post can do the work. */
  private boolean shouldReplace(Incarnation partner) {
    if (!partnerMonitor.isFailing(partner)) {
      return false;
    }
    int standbyId = placement.selectStandby(grant.shard());
    // A post that has just started cannot catch up while a stalled standby confirms nothing.
    return standbyId != Placement.NO_POST
        && (membership.isEligible(standbyId)
            || (partnerMonitor.hasStalledDisk(partner.postId())
                && membership.isAvailable(standbyId)
                && !membership.isDraining(standbyId)
                && !membership.isImpaired(standbyId)));
  }

  private boolean hasStandbyFailed() {
    return partnerMonitor.isLost(grant.standby())
        || shouldReplace(grant.standby())
        || (membership.getSelfAssessment().isPeerLinkOverflowing(grant.standby().postId())
            && hasFastReplacement())
        || (membership.isDegraded(grant.standby().postId())
            && (standbyEnded || hasFastReplacement()));
  }

  /** Neither the path nor this post explains the wait. The standby announces a stall later. */
  private boolean isStandbySyncOverdue(OwnerRole owner) {
    int standbyId = grant.standby().postId();
    long timeoutMillis = links.getRoundTripMillis(standbyId) + OVERDUE_SYNC_MILLIS;
    return owner.getResultWaitMillis() > timeoutMillis
        && owner.isInstalled()
        && !membership.hasRadioEnd(standbyId)
        && links.getQueuedBytes(standbyId, Channel.LOG) == 0
        && links.getUnacknowledgedMillis(standbyId) < timeoutMillis - OVERDUE_SYNC_MILLIS / 2
        && recordLog.getSyncWaitMillis() < OVERDUE_SYNC_MILLIS / 2
        && !recordLog.isSlow()
        && !membership.getOwnMeasurements().overloaded();
  }

  /** A takeover is faster than a handoff, whose prepare phase would defeat it. */
  private boolean awaitsTakeover(OwnerRole owner) {
    return recordLog.isStalled()
        && clock.getMonotonicMillis() - diskWorkingAtMillis < TimeBase.VOTE_BOUND_MILLIS
        && owner.isInstalled()
        && membership.isEligible(grant.standby().postId())
        && membership.getPeerIds().stream().filter(membership::isEligible).count() >= 2;
  }

  private boolean hasFastReplacement() {
    if (membership.isDegraded(membership.getLocalPostId())) {
      return false;
    }
    int standbyId = placement.selectStandby(grant.shard());
    return standbyId != Placement.NO_POST
        && standbyId != grant.standby().postId()
        && !membership.isRadio(standbyId)
        && membership.isEligible(standbyId);
  }

  private boolean needsNewEpoch(OwnerRole owner) {
    int successorId = handoff.getSuccessorId();
    if (hasStandbyFailed()) {
      standbyEnded = true;
      // A second proposer would only duel with the successor, whose vote is under way.
      return !handoff.isAccepted()
          || successorId == grant.standby().postId()
          || clock.getMonotonicMillis() - owner.getStoppedAtMillis() >= STOPPED_OWNER_DELAY_MILLIS;
    }
    if (handoff.isAccepted() && partnerMonitor.hasTimedOut(successorId)) {
      return true;
    }
    boolean awaitsSuccessor =
        successorId != Placement.NO_POST && membership.isAvailable(successorId);
    return owner.isStopped()
        && clock.getMonotonicMillis() - owner.getStoppedAtMillis()
            >= (awaitsSuccessor ? 2 * TimeBase.TAKEOVER_BOUND_MILLIS : STOPPED_OWNER_DELAY_MILLIS);
  }

  private void improvePlacement(OwnerRole owner) {
    boolean isUrgent =
        membership.isDraining(membership.getLocalPostId())
            || membership.isDraining(grant.standby().postId());
    diskWorkingAtMillis = recordLog.isStalled() ? diskWorkingAtMillis : clock.getMonotonicMillis();
    if (owner.isStopped() || !(owner.isInstalled() || isUrgent) || awaitsTakeover(owner)) {
      return;
    }
    int ownerId = placement.selectBetterOwner(grant);
    if (ownerId != Placement.NO_POST) {
      handoff.offerShard(ownerId);
      return;
    }
    int standbyId = placement.selectBetterStandby(grant);
    if (standbyId != Placement.NO_POST
        && !recordLog.isStalled()
        && handoff.prepareMove(standbyId)) {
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
