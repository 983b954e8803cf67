package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.GrantOnlyMessage;
import org.trackpicture.core.ownership.ShardMessages.HandoffLog;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.replication.log.LogPosition;

/**
 * A planned change of owner within one epoch. The owner offers the shard; the successor runs the
 * prepare phase, which shows that it reaches a quorum, and accepts; the owner stops and sends its
 * log; the successor proposes itself. If it fails to, the stopped owner proposes itself again.
 */
final class Handoff {
  private static final long OFFER_INTERVAL_MILLIS = 5_000;

  /**
   * The successor cannot tell the results of the owner's last updates, so the standby gets this
   * long to acknowledge them before the epoch ends.
   */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 500;

  /** Slightly longer than the heartbeat interval of a pair. */
  private static final long MAX_STANDBY_SILENCE_MILLIS = 100;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final OwnershipFactory factory;
  private final Placement placement;
  private final PrecopySender precopySender;
  private final PrecopyReceiver precopyReceiver;
  private final ShardMember member;
  private final Grant grant;
  private @Nullable SnapshotSender outgoingLog;
  private @Nullable SnapshotAssembler incomingLog;
  private int successorId = Placement.NO_POST;
  private @Nullable Runnable delayedProposal;
  private long nextOfferMillis;
  private boolean hasOffer;
  private boolean isLogDue;
  private boolean isAccepted;

  Handoff(
      Clock clock,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      Membership membership,
      Consensus consensus,
      OwnershipFactory factory,
      Placement placement,
      PrecopySender precopySender,
      PrecopyReceiver precopyReceiver,
      ShardMember member,
      Grant grant) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.factory = factory;
    this.placement = placement;
    this.precopySender = precopySender;
    this.precopyReceiver = precopyReceiver;
    this.member = member;
    this.grant = grant;
  }

  /** Returns the post that was last offered the shard, or {@link Placement#NO_POST}. */
  int getSuccessorId() {
    return successorId;
  }

  /** Returns whether the owner has stopped, so that the successor can propose itself. */
  boolean isAccepted() {
    return isAccepted;
  }

  /** A stopped shard depends on its successor, which is therefore monitored like a partner. */
  void addMonitoredIds(BitSet postIds) {
    if (isAccepted || isOfferOpen()) {
      postIds.set(successorId);
    }
    Grant proposal = findSuccessorProposal();
    if (proposal != null) {
      postIds.set(proposal.owner().postId());
    }
  }

  /** Returns the proposal of a successor whose copy this post holds as the next standby. */
  @Nullable Grant findSuccessorProposal() {
    Grant proposal = member.findHeldProposal();
    return proposal != null && proposal.reason() == Grant.Reason.HANDOFF ? proposal : null;
  }

  /** See {@link PrecopySender#prepareMove}. */
  boolean prepareMove(int postId) {
    return precopySender.prepareMove(grant, member.getStoredLog().getLog(), postId);
  }

  void offerShard(int postId) {
    if (prepareMove(postId) && clock.getMonotonicMillis() >= nextOfferMillis) {
      nextOfferMillis = clock.getMonotonicMillis() + OFFER_INTERVAL_MILLIS;
      successorId = postId;
      placement.recordMove();
      messenger.sendToMember(postId, new GrantOnlyMessage(MessageType.HANDOFF_OFFER, grant));
    }
  }

  /**
   * Ends an open offer before the owner's own vote, whose ballot then exceeds the successor's. The
   * local voter may not have seen that ballot yet.
   */
  void withdrawOffer() {
    if (isOfferOpen() && !isAccepted) {
      successorId = Placement.NO_POST;
      int epoch = grant.epoch() + 1;
      consensus
          .getProposer()
          .prepareAboveNextRound(
              Decree.getRegister(grant.shard()),
              epoch,
              consensus.getForeignRound(grant.shard(), epoch));
    }
  }

  void onOffer() {
    if (membership.isEligible(localPost.getPostId())) {
      hasOffer = true;
      consensus.prepareEpoch(grant.shard(), grant.epoch() + 1);
    }
  }

  void runDueTasks() {
    precopySender.runDueTasks(grant);
    precopyReceiver.runDueTasks(grant.shard());
    OwnerRole owner = member.getOwnerRole();
    if (isLogDue && owner != null && !awaitsAcknowledgement(owner)) {
      isLogDue = false;
      sendLog(owner);
    }
    if (delayedProposal != null) {
      delayedProposal.run();
    }
    if (hasOffer && consensus.getProposer().isPrepared(Decree.getRegister(grant.shard()))) {
      hasOffer = false;
      messenger.sendToMember(
          grant.owner().postId(),
          new Notice(MessageType.HANDOFF_ACCEPTANCE, grant.shard(), grant.epoch()));
    }
  }

  void onAcceptance(int senderId) {
    OwnerRole owner = member.getOwnerRole();
    if (owner != null
        && isPromptSuccessor(senderId)
        && !owner.isStopped()
        && !member.hasProposed()) {
      owner.stopSequencing();
      isLogDue = true;
      isAccepted = true;
    }
  }

  /** The rest of the handoff takes as long as the acceptance did, and stops the shard meanwhile. */
  private boolean isPromptSuccessor(int postId) {
    return postId == successorId && membership.isEligible(postId) && isOfferOpen();
  }

  boolean isOfferOpen() {
    long offerAgeMillis = clock.getMonotonicMillis() - (nextOfferMillis - OFFER_INTERVAL_MILLIS);
    return successorId != Placement.NO_POST
        && offerAgeMillis <= 2 * TimeBase.ROUND_TRIP_BOUND_MILLIS;
  }

  /** The vote gives the acknowledgement at least one more round trip. */
  private boolean awaitsAcknowledgement(OwnerRole owner) {
    long roundTripMillis = links.getRoundTripMillis(successorId);
    return owner.hasPendingResults()
        && clock.getMonotonicMillis() - owner.getStoppedAtMillis()
            < ACKNOWLEDGEMENT_TIMEOUT_MILLIS - roundTripMillis;
  }

  private void sendLog(OwnerRole owner) {
    boolean installed = owner.isInstalled();
    LogPosition end = new LogPosition(grant.epoch(), member.getStoredLog().getLog().getIndex());
    // The successor stores the log itself, so a stalled disk does not block a handoff.
    outgoingLog = factory.createSnapshotSender(grant.shard(), successorId, Runnable::run);
    outgoingLog.sendTail(end);
    outgoingLog.sendSnapshot(
        member.getStoredLog().getLog().createSnapshot(),
        grant.epoch(),
        part -> new HandoffLog(grant.shard(), grant.epoch(), installed, part));
  }

  void onRejection() {
    if (outgoingLog != null) {
      outgoingLog.onRejection();
    }
  }

  void onLog(HandoffLog message) {
    if (incomingLog == null || message.part().isFirst()) {
      incomingLog =
          factory.createSnapshotAssembler(
              grant.owner().postId(),
              new Notice(MessageType.HANDOFF_REJECTION, grant.shard(), grant.epoch()));
    }
    incomingLog.addPart(message.part());
    incomingLog.prepareIfComplete(
        Function.identity(), log -> proposeOwnership(log, message.installed()));
  }

  private void proposeOwnership(ShardLog log, boolean isInstalled) {
    delayedProposal = null;
    if (member.getEpoch() != grant.epoch() || !localPost.isActive()) {
      return;
    }
    int standbyId = selectStandby(log);
    if (awaitsHeartbeat(standbyId)) {
      delayedProposal = () -> proposeOwnership(log, isInstalled);
    } else {
      member.proposeOwnership(
          log,
          standbyId,
          Grant.Reason.HANDOFF,
          ShardMember.getNextPredecessors(grant, isInstalled));
    }
  }

  /** A standby that was just lost would cost a second vote. The plan avoids it only later. */
  private boolean awaitsHeartbeat(int standbyId) {
    if (standbyId == Placement.NO_POST || membership.hasRadioEnd(standbyId)) {
      return false;
    }
    long silenceMillis = clock.getMonotonicMillis() - links.getLastHeardMillis(standbyId);
    return silenceMillis > MAX_STANDBY_SILENCE_MILLIS
        && silenceMillis < 3 * TimeBase.HEARTBEAT_MILLIS;
  }

  /**
   * The previous owner needs no copy, so it is the standby until the planned one has its precopy.
   */
  private int selectStandby(ShardLog log) {
    int plannedId = placement.selectStandby(grant.shard());
    int previousId = grant.owner().postId();
    return plannedId != Placement.NO_POST
            && precopySender.needsPrecopy(log, plannedId)
            && canKeepPreviousOwner()
            && !precopySender.needsPrecopy(log, previousId)
        ? previousId
        : plannedId;
  }

  /** The interim pair must survive the loss of a failure domain, and keep a radio if it had one. */
  private boolean canKeepPreviousOwner() {
    int previousId = grant.owner().postId();
    Roster roster = membership.getRoster();
    Announcement announcement = membership.getAnnouncement(previousId);
    return membership.isAlive(grant.owner())
        && announcement != null
        && !announcement.storageStalled()
        && !membership.isImpaired(previousId)
        && !membership.isRadio(grant.standby().postId())
        && !roster
            .getPost(previousId)
            .failureDomain()
            .equals(roster.getPost(localPost.getPostId()).failureDomain());
  }
}
