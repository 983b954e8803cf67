package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ownership.CommitTracker.Commit;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.ownership.TransferMessages.CopyAcknowledgement;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

/**
 * This post's part in one shard: its log, and its role under the newest grant. It keeps its log
 * until it learns a grant that omits this post.
 */
final class ShardMember {
  private final Clock clock;
  private final ClusterSettings settings;
  private final Membership membership;
  private final LogReplication logs;
  private final PartnerMonitor partnerMonitor;
  private final OwnershipFactory factory;
  private final StoredLog storedLog;
  private final ShardSender sender;
  private final ShardReceiver receiver;
  private final CandidateCopies copies;
  private final GrantProposer proposer;
  private final int shard;
  private final RequestQueue waitingRequests;

  /** By sender, the last notice of an epoch that this post has yet to learn. */
  private final Map<Integer, Notice> earlyNotices = new TreeMap<>();

  /** The standbys whose stream from this owner has ended. */
  private final Set<Integer> brokenStandbyIds = new HashSet<>();

  private List<Incarnation> partners = List.of();
  private @Nullable Grant grant;

  private @Nullable OwnerRole ownerRole;
  private @Nullable StandbyRole standbyRole;
  private @Nullable CommitTracker commits;

  /** The log of this post's forced recovery, which is stored only if the proposal wins. */
  private @Nullable ShardLog proposedLog;

  // The previous epoch's, for the entries and notices that its successor's grant has overtaken.
  private @Nullable OwnerRole previousOwnerRole;
  private @Nullable StandbyRole previousStandbyRole;
  private @Nullable CommitTracker previousCommits;
  private long previousOwnerEndMillis;
  private long previousStandbyEndMillis;

  ShardMember(
      Clock clock,
      ClusterSettings settings,
      Membership membership,
      LogReplication logs,
      PartnerMonitor partnerMonitor,
      OwnershipFactory factory,
      int shard) {
    this.clock = clock;
    this.settings = settings;
    this.membership = membership;
    this.logs = logs;
    this.partnerMonitor = partnerMonitor;
    this.factory = factory;
    this.shard = shard;
    storedLog = factory.createStoredLog(shard);
    sender = factory.createShardSender(storedLog);
    receiver = factory.createShardReceiver(storedLog, this::onEpochStored);
    copies = factory.createCandidateCopies(storedLog, sender);
    proposer = factory.createGrantProposer(storedLog);
    waitingRequests = new RequestQueue(clock, this::sequenceOrRefuse);
    storedLog.setBatchListener(copies::onBatchStored);
  }

  int getShard() {
    return shard;
  }

  StoredLog getStoredLog() {
    return storedLog;
  }

  ShardReceiver getReceiver() {
    return receiver;
  }

  GrantProposer getProposer() {
    return proposer;
  }

  CandidateCopies getCopies() {
    return copies;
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

  /** Returns the other members, or none if this process is no member. */
  List<Incarnation> getPartners() {
    return partners;
  }

  /** Returns whether a standby that became the owner now would have lost keys for good. */
  boolean owesKeys() {
    sender.hasOmittedKeys &= ownerRole == null || ownerRole.isResendingTables();
    return sender.hasOmittedKeys;
  }

  boolean hasProposed() {
    return proposer.getOwnProposal() != null;
  }

  boolean isSealed() {
    return standbyRole != null && standbyRole.isSealed();
  }

  void sealLog() {
    receiver.cancelEpochStart();
    Objects.requireNonNull(standbyRole).sealLog();
    partners.stream()
        .skip(1)
        .filter(other -> partnerMonitor.assessPartner(other) == PartnerMonitor.Verdict.HEALTHY)
        .forEach(standbyRole::shareLog);
  }

  /** Returns whether the epoch can save nothing more, even if all members are healthy. */
  boolean hasBrokenStream() {
    return isSealed() || !brokenStandbyIds.isEmpty();
  }

  boolean hasGivenNotice(Incarnation standby) {
    return commits != null && commits.getNoticedIndex(standby) >= 0;
  }

  /** Returns whether this post was named by a forced recovery, whose log it has not received. */
  boolean lacksRecoveredLog() {
    return Objects.requireNonNull(grant)
        .canLackUpdatesOf(Generations.getGeneration(storedLog.getLog().getIndex()));
  }

  /** Returns whether this member still counts on the first standby of {@code shard}'s grant. */
  boolean dependsOn(int standbyId) {
    return grant != null
        && !partners.isEmpty()
        && grant.standby().postId() == standbyId
        && !hasBrokenStream()
        && !proposer.canBypass(grant.standby());
  }

  void addMonitoredIds(BitSet postIds) {
    partners.forEach(partner -> postIds.set(partner.postId()));
    copies.getCandidates().forEach(candidate -> postIds.set(candidate.postId()));
    proposer.addMonitoredIds(postIds);
  }

  /**
   * Proposes the first epoch of a shard or of a forced recovery, which starts from {@code log}.
   *
   * @param resumedIndex see {@link Grant#resumedIndex}
   */
  void proposeNewLog(
      ShardLog log, List<Integer> standbyIds, Grant.Reason reason, long resumedIndex) {
    if (!standbyIds.isEmpty()) {
      proposedLog = log;
      List<Incarnation> group = new ArrayList<>(List.of(membership.getLocalIncarnation()));
      standbyIds.forEach(postId -> group.add(membership.getIncarnation(postId)));
      proposer.runVote(proposer.createProposal(group, reason).withResumedIndex(resumedIndex));
    }
  }

  void onGrant(Grant newGrant) {
    Incarnation local = membership.getLocalIncarnation();
    if (ownerRole != null) {
      ownerRole.endEpoch();
    }
    List<Incarnation> standbysAtEnd = findStandbysAtEnd(newGrant);
    List<Incarnation> previousStandbys = grant == null ? List.of() : grant.standbys();
    // The first grant is the stored one, after which this post can have become a candidate.
    boolean isRestored = grant == null;
    if (newGrant.reason() != Grant.Reason.HANDOFF) {
      // Only another member may have seen the failure, and this one must not undo the removal.
      partners.stream()
          .filter(partner -> !newGrant.getMembers().contains(partner))
          .map(Incarnation::postId)
          .filter(membership::isStable)
          .forEach(membership::recordOutage);
    }
    endRoles(newGrant);
    grant = newGrant;

    sender.onGrant(newGrant);
    receiver.onGrant(newGrant);
    copies.onGrant(newGrant);
    boolean isMember = newGrant.getMembers().contains(local);
    partners =
        newGrant.getMembers().stream().filter(other -> isMember && !other.equals(local)).toList();
    commits = isMember ? new CommitTracker(newGrant, this::onCommit) : null;
    if (commits != null && newGrant.owner().equals(local)) {
      int logEpoch = storeEpochStart(newGrant);
      if (ownerRole == null) {
        ownerRole = factory.createOwnerRole(storedLog, sender, copies, newGrant);
      }
      ownerRole.startEpoch(newGrant, logEpoch, standbysAtEnd, previousStandbys);
    } else if (commits != null) {
      standbyRole = factory.createStandbyRole(storedLog, commits, newGrant);
    } else if (!isRestored && !mayNeedLog(newGrant, local.postId())) {
      storedLog.deleteLog();
    }
    proposer.onGrant(newGrant);
    proposedLog = null;
    Map<Integer, Notice> notices = new TreeMap<>(earlyNotices);
    earlyNotices.clear();
    notices.forEach(this::onNotice);
    if (previousCommits != null) {
      previousCommits.onNextGrant(newGrant, membership.getClusterTimeMillis());
    }
    waitingRequests.releaseFirstRequests();
  }

  /** A forced recovery can be repeated, and then reads the logs of all posts again. */
  private static boolean mayNeedLog(Grant grant, int postId) {
    return grant.getMemberIds().contains(postId)
        || grant.reason() == Grant.Reason.FORCED_RECOVERY
        || grant.formerHolders() != null;
  }

  /** Returns the standbys of {@code newGrant} whose logs probably end where this post's does. */
  private List<Incarnation> findStandbysAtEnd(Grant newGrant) {
    return newGrant.standbys().stream()
        .filter(
            standby -> {
              long noticedIndex = commits == null ? -1 : commits.getNoticedIndex(standby);
              return copies.hasSentLog(standby)
                  || noticedIndex == storedLog.getLog().getIndex()
                  || (standbyRole != null
                      && standbyRole.hasSharedLog()
                      && noticedIndex >= 0
                      && noticedIndex < storedLog.getLog().getIndex())
                  || (ownerRole == null
                      ? newGrant.reason() == Grant.Reason.HANDOFF
                      : noticedIndex >= 0 && !brokenStandbyIds.contains(standby.postId()));
            })
        .toList();
  }

  private void endRoles(Grant newGrant) {
    resignPreviousOwner();
    if (ownerRole != null && !newGrant.owner().equals(membership.getLocalIncarnation())) {
      previousOwnerRole = ownerRole;
      previousOwnerEndMillis = clock.getMonotonicMillis() + ownerRole.getRoundTripMillis();
      ownerRole = null;
      if (newGrant.reason() != Grant.Reason.HANDOFF) {
        resignPreviousOwner();
      }
    }
    if (standbyRole != null) {
      standbyRole.resignRole();
    }

    previousStandbyRole = standbyRole;
    previousStandbyEndMillis = clock.getMonotonicMillis() + TimeBase.TAKEOVER_BOUND_MILLIS;
    standbyRole = null;
    previousCommits = commits;
    brokenStandbyIds.clear();
  }

  private void resignPreviousOwner() {
    if (previousOwnerRole != null) {
      previousOwnerRole.resignRole();
      previousOwnerRole = null;
    }
  }

  /** Returns the epoch whose sequence the new one continues, or 0 in a new generation. */
  private int storeEpochStart(Grant newGrant) {
    int logEpoch = storedLog.getPosition().epoch();
    if (Generations.getGeneration(storedLog.getLog().getIndex()) >= newGrant.generation()) {
      storedLog.continueLog(newGrant.epoch());
      return logEpoch;
    }
    ShardLog log = proposedLog != null && lacksRecoveredLog() ? proposedLog : storedLog.getLog();

    ExpiryTime expiryTime = membership.getExpiryTime();
    log.dropExpiredTracks(
        state -> settings.isExpired(state, expiryTime.getMillis(state)),
        membership.getClusterTimeMillis());
    log.enterGeneration(newGrant, settings, membership.getClusterTimeMillis());
    storedLog.replaceLog(newGrant.epoch(), log);
    return 0;
  }

  /** A member gets only the log of its own epoch, and any other post only a candidate's copy. */
  void onTransferStart(int senderId, TransferStart start) {
    if (start.startsEpoch() ? standbyRole != null && !standbyRole.isSealed() : partners.isEmpty()) {
      receiver.onStart(senderId, start);
    }
  }

  private void onEpochStored() {
    // A copy that was started early follows only the batches of the replaced log.
    copies.setCandidates(List.of(), false);
    Objects.requireNonNull(standbyRole).onEpochStored();
  }

  void onAppend(int senderId, Append append) {
    StandbyRole role = append.epoch() == getEpoch() ? standbyRole : previousStandbyRole;
    if (role != null && role.getEpoch() == append.epoch()) {
      role.onAppend(senderId, append);
    }
  }

  void onNotice(int senderId, Notice notice) {
    if (notice.epoch() > getEpoch()) {
      earlyNotices.put(senderId, notice);
      return;
    }
    if (notice.epoch() == getEpoch()) {
      sender.onNotice(senderId);
    }
    CommitTracker tracker = notice.epoch() == getEpoch() ? commits : previousCommits;
    if (tracker != null) {
      tracker.addNotice(senderId, notice);
    }
  }

  private void onCommit(Commit commit) {
    storedLog.getRecentUpdates().markSaved(commit.position().index(), commit.savedAtMillis());
    if (standbyRole != null && standbyRole.getEpoch() == commit.position().epoch()) {
      standbyRole.onCommit(commit.position());
    } else {
      logs.commitEntries(shard, commit.position());
    }
    OwnerRole owner = ownerRole != null ? ownerRole : previousOwnerRole;
    if (owner != null) {
      owner.onCommit(commit);
    }
  }

  void onCopyAcknowledgement(int senderId, CopyAcknowledgement message) {
    if (message.epoch() == getEpoch()) {
      copies.onAcknowledgement(senderId, message);
      if (standbyRole != null) {
        standbyRole.onCopyAcknowledgement(senderId, message.position());
      }
    }
  }

  void onTransferRejection(int senderId, TransferRejection rejection) {
    if (ownerRole != null) {
      // A new attempt takes the log as it is now.
      ownerRole.flushChanges();
    }
    sender.onRejection(senderId, rejection);
    if (sender.hasFailed(senderId)) {
      onStreamEnded(senderId);
    }
  }

  /** The standby has sealed, or messages between it and this owner were discarded. */
  void onStreamEnded(int standbyId) {
    if (ownerRole != null && Objects.requireNonNull(grant).getMemberIds().contains(standbyId)) {
      brokenStandbyIds.add(standbyId);
      ownerRole.stopSequencing();
    }
  }

  void onSessionReset(int peerId) {
    receiver.onSessionReset(peerId);
    onStreamEnded(peerId);
    if (standbyRole != null) {
      standbyRole.onSessionReset(peerId);
    }
    copies.onSessionReset(peerId);
  }

  void runDueTasks(long nowMillis) {
    if (!waitingRequests.isEmpty()) {
      boolean isPaced = ownerRole != null && membership.hasRadioEnd(partners.get(0).postId());
      waitingRequests.releaseRequests(isPaced || mustRequestsWait());
      if (ownerRole != null && isPaced && !mustRequestsWait()) {
        waitingRequests.releaseNewestRequests(
            ownerRole.isInstalled() && !sender.isLinkBusy(partners.get(0).postId()));
      }
    }
    if (ownerRole != null) {
      ownerRole.runDueTasks(nowMillis);
    }
    sender.runDueTasks();
    copies.runDueTasks(nowMillis);
    if (nowMillis >= previousOwnerEndMillis) {
      resignPreviousOwner();
    }
    if (nowMillis >= previousStandbyEndMillis) {
      // It holds a decoder with every track of the shard.
      previousStandbyRole = null;
    }
  }

  /** Samples the shard's progress, for placement and for transfers. */
  void recordProgress() {
    sender.getEstimator().sampleWatermark();
    if (ownerRole != null) {
      membership
          .getShardRates()
          .recordIndex(shard, storedLog.getLog().getIndex(), membership.getClusterTimeMillis());
    }
  }

  /** Requests that have followed a proposal wait at its owner until the vote ends. */
  void submitRequests(ShardRequests requests, Consumer<List<Result>> onResults) {
    if ((!waitingRequests.isEmpty() || mustRequestsWait()) && membership.hasQuorumContact()) {
      waitingRequests.addRequests(requests, onResults);
    } else {
      sequenceOrRefuse(requests, onResults);
    }
  }

  private boolean mustRequestsWait() {
    return (proposer.expectsOwnership() || awaitsCandidate()) && !isSequencing();
  }

  /** Updates that are sequenced now would have to be copied too, and be saved no sooner. */
  private boolean awaitsCandidate() {
    return ownerRole != null && sender.areCopiesUrgent();
  }

  private boolean isSequencing() {
    if (ownerRole == null || ownerRole.isStopped() || awaitsCandidate()) {
      return false;
    }
    long silenceMillis = 0;
    for (Incarnation standby : partners) {
      silenceMillis = Math.max(silenceMillis, partnerMonitor.getSuspectedMillis(standby));
    }
    // An owner keeps sequencing for this long while it replaces a silent standby.
    return silenceMillis == 0
        || ((hasProposed() || ownerRole.isReplacingStandby())
            && silenceMillis < TimeBase.VOTE_BOUND_MILLIS);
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
    onResults.accept(requests.repeatResult(refusal));
  }
}
