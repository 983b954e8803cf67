package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.consensus.Proposer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

/**
 * This post's part in one shard: its log, its role under the current grant, and its proposal for
 * the next epoch.
 *
 * <p>A post proposes only itself as the owner, and only with a log that holds every saved update.
 * It keeps its log for as long as a grant names it, as a member or as a predecessor.
 */
final class ShardMember {

  private static final int MAX_WAITING_REQUEST_COUNT = 100_000;

  /** Sequencing this many requests takes about 5 ms. */
  private static final int RELEASED_REQUESTS_PER_POLL = 5_000;

  /** Data formats 1 and 2 truncated the predecessors of a grant to this count. */
  static final int MAX_PREDECESSOR_COUNT = 16;

  /** The log with which this post has proposed itself for the next epoch, and its transfer. */
  private record Proposal(int epoch, ShardLog log, int standbyId, StandbyStream stream) {}

  private record WaitingRequests(
      ShardRequests requests, Consumer<List<Result>> onResults, long deadlineMillis) {}

  private final Clock clock;
  private final RecordLog recordLog;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final PartnerMonitor partnerMonitor;
  private final OwnershipFactory factory;
  private final int shard;
  private final StoredLog storedLog;
  private final ProposedLogs proposedLogs;
  private final ArrayDeque<WaitingRequests> waitingRequests = new ArrayDeque<>();

  /** This owner's earlier epochs whose standby has left them without their log. */
  private final Set<Pair> uninstalledPairs = new HashSet<>();

  private int waitingRequestCount;
  private @Nullable Grant grant;

  private @Nullable OwnerRole ownerRole;
  private @Nullable StandbyRole standbyRole;

  private @Nullable Proposal proposal;

  ShardMember(
      Clock clock,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership,
      Consensus consensus,
      PartnerMonitor partnerMonitor,
      OwnershipFactory factory,
      int shard) {
    this.clock = clock;
    this.recordLog = recordLog;
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.partnerMonitor = partnerMonitor;
    this.factory = factory;
    this.shard = shard;
    storedLog = new StoredLog(shard, recordLog, clock);
    proposedLogs = factory.createProposedLogs();
  }

  /** Returns the pair of {@code grant}, followed by its predecessors. */
  static List<Pair> getLineage(Grant grant) {
    List<Pair> lineage = new ArrayList<>(List.of(grant.pair()));
    lineage.addAll(grant.predecessors());
    return lineage;
  }

  /**
   * A lineage that is full or ends in a fence may omit the last installed pair, whose logs a forced
   * recovery reads.
   */
  static boolean mayNeedLog(Grant grant, int postId) {
    return grant.getLineagePostIds().get(postId)
        || getLineage(grant).stream().anyMatch(Pair::isFence)
        || grant.predecessors().size() >= MAX_PREDECESSOR_COUNT;
  }

  /** Returns the predecessors of the epoch after {@code grant}. */
  static List<Pair> getNextPredecessors(Grant grant, boolean isInstalled) {
    return isInstalled ? List.of(grant.pair()) : getLineage(grant);
  }

  int getShard() {
    return shard;
  }

  StoredLog getStoredLog() {
    return storedLog;
  }

  @Nullable Grant getGrant() {
    return grant;
  }

  int getEpoch() {
    return grant == null ? 0 : grant.epoch();
  }

  @Nullable OwnerRole getOwnerRole() {
    return ownerRole;
  }

  @Nullable StandbyRole getStandbyRole() {
    return standbyRole;
  }

  boolean hasProposed() {
    return proposal != null;
  }

  /** Returns the other member of this post's pair, or {@link Placement#NO_POST}. */
  int getPartnerId() {
    if (grant == null || (ownerRole == null && standbyRole == null)) {
      return Placement.NO_POST;
    }
    return (ownerRole != null ? grant.standby() : grant.owner()).postId();
  }

  /** A proposed standby can be lost during the vote, so it is monitored from the start. */
  void addMonitoredIds(BitSet postIds) {
    if (getPartnerId() != Placement.NO_POST) {
      postIds.set(getPartnerId());
    }
    if (proposal != null) {
      postIds.set(proposal.standbyId());
    }
  }

  /** Proposes this post as the owner of the next epoch, which starts from {@code log}. */
  void proposeOwnership(ShardLog log, int standbyId, Grant.Reason reason, List<Pair> predecessors) {
    if (standbyId == Placement.NO_POST || hasProposed()) {
      return;
    }
    if (standbyRole != null) {
      standbyRole.sealLog();
    }

    if (ownerRole != null) {
      if (reason.endsSavingAtProposal()) {
        ownerRole.detachStandby();
      }
      // A reference can name only the end of an entry.
      ownerRole.flushChanges();
    }
    int instance = getEpoch() + 1;
    Pair pair =
        new Pair(
            instance,
            localPost.getIncarnation(),
            new Incarnation(standbyId, localPost.getIncarnationNumber(standbyId)));
    Grant proposedGrant =
        new Grant(
            shard,
            pair,
            (grant == null ? 0 : grant.generation()) + getGenerationStep(reason),
            reason,
            predecessors.stream()
                .filter(predecessor -> !uninstalledPairs.contains(predecessor))
                .toList(),
            getNextDiskRecoveryCount(reason));
    proposal =
        new Proposal(
            pair.epoch(),
            log,
            standbyId,
            factory.createStandbyStream(
                proposedGrant, log, getLogEpoch(log, reason), storedLog.getRecentUpdates()));
    Proposer proposer = consensus.getProposer();
    Decree decree = Decree.fromGrant(proposedGrant).withInstance(instance);
    if (standbyRole != null) {
      proposer.proposeDecree(decree, true);
    } else {
      proposer.proposeDecreeThrough(decree, standbyId);
    }
  }

  private static int getGenerationStep(Grant.Reason reason) {
    return reason == Grant.Reason.FORCED_RECOVERY || reason == Grant.Reason.DISK_RECOVERY ? 1 : 0;
  }

  private int getNextDiskRecoveryCount(Grant.Reason reason) {
    return grant == null || reason == Grant.Reason.FORCED_RECOVERY
        ? 0
        : grant.diskRecoveryCount() + getGenerationStep(reason);
  }

  /** Returns the epoch whose sequence {@code log} is a prefix of, or 0 for a new or merged one. */
  private int getLogEpoch(ShardLog log, Grant.Reason reason) {
    if (log.equals(storedLog.getLog())) {
      return storedLog.getSequenceEpoch();
    }
    return reason == Grant.Reason.HANDOFF ? getEpoch() : 0;
  }

  /** Returns the proposal for the next epoch that this post could continue without its proposer. */
  @Nullable Grant findHeldProposal() {
    return proposedLogs.findContinuableProposal(getEpoch() + 1);
  }

  void onProposedLog(ProposedLog message) {
    if (grant == null || !grant.supersedes(message.proposal().pair())) {
      proposedLogs.addPart(message);
    }
  }

  void onSnapshotRejection(int senderId, int epoch) {
    if (proposal != null) {
      proposal.stream().onRejection(senderId, epoch);
    }
    if (ownerRole != null) {
      ownerRole.getStream().onRejection(senderId, epoch);
    }
  }

  void onSessionReset(int peerId) {
    proposedLogs.onSessionReset(peerId);
  }

  void runDueTasks(long nowMillis) {
    releaseWaitingRequests();
    if (ownerRole != null) {
      ownerRole.runDueTasks(nowMillis);
    }
  }

  void onGrant(Grant newGrant) {
    Incarnation local = localPost.getIncarnation();
    if (standbyRole != null) {
      standbyRole.resignRole();
    }
    if (ownerRole != null) {
      ownerRole.flushChanges();
      ownerRole.getStream().stopSending();
      if (!newGrant.owner().equals(local)) {
        ownerRole.resignRole();
        ownerRole = null;
      }
    }
    updateLog(newGrant);
    grant = newGrant;

    recordLog.recordGeneration(newGrant.generation());
    uninstalledPairs.retainAll(newGrant.predecessors());
    proposedLogs.onGrant(newGrant);
    standbyRole =
        newGrant.standby().equals(local)
            ? factory.createStandbyRole(storedLog, proposedLogs, newGrant)
            : null;
    if (newGrant.owner().equals(local)) {
      StandbyStream stream = Objects.requireNonNull(proposal).stream();
      if (ownerRole != null) {
        ownerRole.startEpoch(newGrant, stream);
      } else {
        ownerRole = factory.createOwnerRole(storedLog, newGrant, stream);
      }
    } else if (proposal != null) {
      proposal.stream().stopSending();
    }
    proposal = null;
    releaseWaitingRequests();
  }

  private void releaseWaitingRequests() {
    int endCount = waitingRequestCount - RELEASED_REQUESTS_PER_POLL;
    while (!waitingRequests.isEmpty() && waitingRequestCount > endCount && !hasProposed()) {
      WaitingRequests waiting = removeWaitingRequests();
      sequenceOrRefuse(waiting.requests(), waiting.onResults());
    }
  }

  void submitRequests(ShardRequests requests, Consumer<List<Result>> onResults) {
    if ((hasProposed() ? !isSequencing() : !waitingRequests.isEmpty())
        && waitingRequestCount < MAX_WAITING_REQUEST_COUNT
        && membership.hasQuorumContact()) {
      // Requests wait this long for a proposal of this post to be decided.
      waitingRequests.add(
          new WaitingRequests(
              requests, onResults, clock.getMonotonicMillis() + TimeBase.VOTE_BOUND_MILLIS));
      waitingRequestCount += requests.getCount();
    } else {
      sequenceOrRefuse(requests, onResults);
    }
  }

  void expireWaitingRequests() {
    while (!waitingRequests.isEmpty()
        && waitingRequests.getFirst().deadlineMillis() <= clock.getMonotonicMillis()) {
      WaitingRequests waiting = removeWaitingRequests();
      sequenceOrRefuse(waiting.requests(), waiting.onResults());
    }
  }

  /** A search would skip these epochs, so the next proposal omits them. */
  void recordUninstalledEpochs(int senderId, LogSummary summary) {
    Incarnation sender = new Incarnation(senderId, summary.incarnationNumber());
    getOwnedPredecessors().stream()
        .filter(pair -> pair.standby().equals(sender) && summary.logEpoch() < pair.epoch())
        .forEach(uninstalledPairs::add);
  }

  List<Pair> getOwnedPredecessors() {
    return Objects.requireNonNull(grant).predecessors().stream()
        .filter(pair -> pair.owner().equals(localPost.getIncarnation()))
        .toList();
  }

  LogSummary createSummary() {
    return new LogSummary(
        shard,
        getEpoch(),
        localPost.getIncarnation().number(),
        consensus.getDiskIdentity().firstIncarnationNumber(),
        standbyRole == null || standbyRole.isSealed(),
        storedLog.getEpoch(),
        storedLog.getLog().getIndex(),
        factory
            .getCleanStops()
            .findEpochs(grant == null ? List.of() : getLineage(grant), localPost.getPostId()));
  }

  /** This post can learn that its proposal won from a later grant's predecessors. */
  private void updateLog(Grant newGrant) {
    int proposedEpoch = proposal == null ? 0 : proposal.epoch();
    Incarnation local = localPost.getIncarnation();
    if (proposal != null
        && getLineage(newGrant).stream()
            .anyMatch(pair -> pair.epoch() == proposedEpoch && pair.owner().equals(local))) {
      boolean hasNewVersions =
          newGrant.epoch() == proposedEpoch
              && proposal
                  .log()
                  .enterGeneration(
                      newGrant, factory.getSettings(), membership.getClusterTimeMillis());
      if (!hasNewVersions && storedLog.isStored(proposal.log())) {
        storedLog.continueLog(proposedEpoch);
      } else {
        storedLog.replaceLog(proposedEpoch, proposal.log());
      }
    } else if (!mayNeedLog(newGrant, local.postId())) {
      storedLog.deleteLog();
    }
  }

  private boolean isSequencing() {
    if (ownerRole == null || grant == null || ownerRole.isStopped()) {
      return false;
    }
    long silenceMillis = partnerMonitor.getSuspectedMillis(grant.standby());
    // An owner keeps sequencing for this long while it replaces a silent standby.
    return silenceMillis == 0 || (hasProposed() && silenceMillis < TimeBase.VOTE_BOUND_MILLIS);
  }

  private void sequenceOrRefuse(ShardRequests requests, Consumer<List<Result>> onResults) {
    if (ownerRole != null && isSequencing()) {
      ownerRole.sequenceRequests(requests, onResults);
      return;
    }
    Result refusal =
        ownerRole != null
            ? RefusalDetail.Template.NO_STANDBY.createRefusal(
                RefusalReason.STANDBY_UNREACHABLE, shard, getEpoch())
            : RefusalDetail.Template.NO_OWNER.createRefusal(
                RefusalReason.OWNER_UNREACHABLE, shard, getEpoch());
    onResults.accept(Collections.nCopies(requests.getCount(), refusal));
  }

  private WaitingRequests removeWaitingRequests() {
    WaitingRequests waiting = waitingRequests.removeFirst();
    waitingRequestCount -= waiting.requests().getCount();
    return waiting;
  }
}
