package org.trackpicture.core.ownership;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ownership.PartnerMonitor.Verdict;
import org.trackpicture.core.placement.PlacementPolicy;

/**
 * Decides which grant this post proposes after the present one. Any member can propose a grant of
 * present members at once. A post that it adds must hold the log first; see {@link
 * CandidateCopies}. A new grant ends every state, and the next instance starts in {@code ACTIVE}.
 *
 * <ul>
 *   <li>{@code ACTIVE} to {@code PROPOSED}: a member has failed, or a stream has ended, and another
 *       member is healthy. Or the plan only exchanges roles.
 *   <li>{@code ACTIVE} to {@code COPYING}: no other member is healthy, or the plan adds a post.
 *   <li>{@code ACTIVE} to {@code SEALED}: this standby has lost entries, or {@link ShardRecovery}
 *       has found the log of a group without a running member.
 *   <li>{@code SEALED} to {@code PROPOSED}: another member is healthy.
 *   <li>{@code SEALED} to {@code COPYING}: none is.
 *   <li>{@code COPYING} to {@code PROPOSED}: the candidates hold all that the epoch can save.
 *   <li>{@code COPYING} to {@code ACTIVE} or {@code SEALED}: a candidate has failed, or the suspect
 *       member is healthy again.
 *   <li>Any state to {@code PROPOSED}: a forced recovery has merged the reachable logs.
 * </ul>
 */
final class Reconfiguration {
  enum State {
    ACTIVE,
    SEALED,
    COPYING,
    PROPOSED
  }

  /** The pause after a failed copy, and the age at which another post's ballot is abandoned. */
  private static final long RETRY_DELAY_MILLIS = TimeBase.TAKEOVER_BOUND_MILLIS;

  /** An owner that hands off waits this long for its last results, less the vote's round trip. */
  private static final long RESULT_TIMEOUT_MILLIS = 500;

  /** The first datagrams of a radio's new session arrive within this time. */
  private static final long ANNOUNCEMENT_DELAY_MILLIS = 150;

  private final Clock clock;
  private final Membership membership;
  private final Consensus consensus;
  private final Placement placement;
  private final LinkDegradation linkDegradation;
  private final PartnerMonitor partnerMonitor;
  private final ShardRecovery recovery;
  private final ShardMember member;
  private final CandidateCopies copies;
  private final GrantProposer proposer;
  private final Grant grant;
  private final Incarnation local;
  private final List<Incarnation> partners;
  private final @Nullable OwnerRole owner;
  private final Set<Integer> avoidedIds = new HashSet<>();

  /** The group of a planned move with its owner first, or the standbys of a recovery; or empty. */
  private List<Integer> plannedIds = List.of();

  private boolean hasFailure;
  private long retryMillis = Long.MIN_VALUE;
  private int foreignRound;
  private long foreignRoundSinceMillis;

  Reconfiguration(
      Clock clock,
      Membership membership,
      Consensus consensus,
      Placement placement,
      LinkDegradation linkDegradation,
      PartnerMonitor partnerMonitor,
      ShardRecovery recovery,
      ShardMember member,
      Grant grant) {
    this.clock = clock;
    this.membership = membership;
    this.consensus = consensus;
    this.placement = placement;
    this.linkDegradation = linkDegradation;
    this.partnerMonitor = partnerMonitor;
    this.recovery = recovery;
    this.member = member;
    this.grant = grant;
    copies = member.getCopies();
    proposer = member.getProposer();
    local = membership.getLocalIncarnation();
    partners = member.getPartners();
    owner = member.getOwnerRole();
  }

  ShardRecovery getRecovery() {
    return recovery;
  }

  private State getState() {
    if (member.hasProposed()) {
      return State.PROPOSED;
    } else if (!copies.isEmpty()) {
      return State.COPYING;
    }
    return member.isSealed() || recovery.hasRecoveredLog() ? State.SEALED : State.ACTIVE;
  }

  /** Reacts to failed members, and continues a copy. This is on the critical path of a takeover. */
  void checkMembers() {
    State state = getState();
    if (state == State.PROPOSED && proposer.getDelegateId() != Placement.NO_POST) {
      watchDelegate();
    }
    if (state == State.PROPOSED || (state == State.ACTIVE && partners.isEmpty())) {
      return;
    }
    dropFailedCandidates();
    if (!membership.hasQuorumContact() || linkDegradation.defersToPartner(grant)) {
      hasFailure = false;
      setCandidates(List.of(), false);
    } else if (partners.isEmpty()) {
      continueRecovery();
    } else {
      checkPartners();
    }
    if (owner != null) {
      owner.setReplacingStandby(hasFailure || (plannedIds.isEmpty() && !copies.isEmpty()));
    }
  }

  private Map<Incarnation, Verdict> assessPartners() {
    Map<Incarnation, Verdict> verdicts = new LinkedHashMap<>();
    for (Incarnation partner : partners) {
      Verdict verdict = partnerMonitor.assessPartner(partner);
      boolean hasFailed = verdict == Verdict.FAILED || placement.shouldReplace(grant, partner);
      verdicts.put(partner, hasFailed ? Verdict.FAILED : verdict);
    }
    // A jammed radio misses another radio first. The fast member hears both, and sees which it is.
    if (membership.isRadio(local.postId())
        && partners.stream()
            .anyMatch(
                other ->
                    !membership.isRadio(other.postId())
                        && verdicts.get(other) == Verdict.HEALTHY)) {
      verdicts.replaceAll(
          (other, verdict) -> partnerMonitor.isNewlySuspected(other) ? Verdict.SUSPECT : verdict);
    }
    // The copy itself can make its candidate look too busy to replace a failing owner.
    if (member.isSealed() && !copies.isEmpty() && partnerMonitor.isFailing(grant.owner())) {
      verdicts.put(grant.owner(), Verdict.FAILED);
    }
    return verdicts;
  }

  private void checkPartners() {
    Map<Incarnation, Verdict> verdicts = assessPartners();
    Verdict worst = Collections.max(verdicts.values());
    if (worst != Verdict.HEALTHY && !leavesVotesToFastPosts()) {
      // The silent member can have started a vote, which a prepare phase would only defeat.

      consensus.completeProposal(grant.shard());
    }
    if (worst.compareTo(Verdict.SUSPECT) >= 0 && needsPreparePhase(verdicts)) {
      prepareEpoch();
    }

    if (worst == Verdict.HEALTHY
        && member.hasBrokenStream()
        && (awaitsTakeover() || awaitsIncarnation())) {
      return;
    }
    boolean isHandoffAbandoned = owner != null && owner.isStopped() && plannedIds.isEmpty();
    if (worst == Verdict.FAILED || member.hasBrokenStream() || isHandoffAbandoned) {
      hasFailure = true;
      plannedIds = List.of();
      replaceFailedMembers(verdicts);
      return;
    }
    hasFailure = false;
    Grant delegated = proposer.findDelegatedProposal();
    if (delegated != null && canAdoptProposal(delegated, verdicts)) {
      proposer.proposeGrant(delegated);
    } else if (owner != null && !plannedIds.isEmpty()) {
      if (worst == Verdict.HEALTHY) {
        continuePlannedMove(owner, verdicts);
      }
    } else if (worst == Verdict.SUSPECT
        && !verdicts.containsValue(Verdict.HEALTHY)
        && !membership.getSelfAssessment().isOverloaded()
        && !leavesVotesToFastPosts()) {
      // Any earlier, a radio would choose its candidate before it knows which posts are lost.
      copyToReplacement();
    } else if (verdicts.containsValue(Verdict.HEALTHY)) {
      setCandidates(List.of(), false);
      keepBallotReady();
    }
  }

  /** An impaired or degraded owner that renews its grant would outrun the copy of each takeover. */
  private boolean awaitsTakeover() {
    return owner != null
        && (membership.isImpaired(local.postId()) || membership.isDegraded(local.postId()))
        && proposer.findDelegatedProposal() == null
        && clock.getMonotonicMillis() - owner.getStoppedAtMillis() < TimeBase.VOTE_BOUND_MILLIS;
  }

  /** A renewal before the announcement of a restarted radio would name its dead process. */
  private boolean awaitsIncarnation() {
    return owner != null
        && membership.isRadio(grant.standby().postId())
        && clock.getMonotonicMillis() - owner.getStoppedAtMillis() < ANNOUNCEMENT_DELAY_MILLIS;
  }

  /** A proposal that names a doubtful member would only precede that member's removal. */
  private static boolean canAdoptProposal(Grant proposal, Map<Incarnation, Verdict> verdicts) {
    return proposal.getMembers().stream()
        .allMatch(named -> verdicts.getOrDefault(named, Verdict.HEALTHY) == Verdict.HEALTHY);
  }

  /**
   * Returns the member that runs the group's votes. The holder of the highest ballot comes first,
   * because it needs no prepare phase, and then the nearest member. A radio's vote would be slow,
   * unless the radios are the quorum.
   */
  private Incarnation selectVoteRunner(Map<Incarnation, Verdict> verdicts) {
    Incarnation holder = consensus.getBallotHolder(grant);
    return Stream.of(holder, grant.owner(), grant.getLastStandby(), grant.standby())
        .filter(other -> other.equals(local) || verdicts.get(other) == Verdict.HEALTHY)
        .min(Comparator.comparingInt(other -> rankVoteRunner(other.postId(), other.equals(holder))))
        .orElseThrow();
  }

  private int rankVoteRunner(int postId, boolean holdsBallot) {
    if (membership.isRadio(postId) && !(holdsBallot && membership.getRoster().hasRadioQuorum())) {
      return Integer.MAX_VALUE;
    }
    float delayMillis = membership.getLinkDelayMillis(postId);
    return holdsBallot ? -1 : Math.round(delayMillis / PlacementPolicy.DELAY_CLASS_MILLIS);
  }

  private boolean needsPreparePhase(Map<Incarnation, Verdict> verdicts) {
    return selectVoteRunner(verdicts).equals(local)
        && !(local.equals(grant.getBallotOwner())
            && local.equals(consensus.getBallotHolder(grant)));
  }

  private void proposeGrant(
      Incarnation nextOwner,
      List<Incarnation> standbys,
      Grant.Reason reason,
      Map<Incarnation, Verdict> verdicts) {
    Grant proposal = proposer.createProposal(nextOwner, standbys, reason);
    Incarnation runner = selectVoteRunner(verdicts);
    if (runner.equals(local) || member.hasProposed()) {
      proposer.proposeGrant(proposal);
    } else {
      proposer.delegateProposal(proposal, runner.postId());
    }
  }

  /**
   * A member takes its vote back from a delegate that fails, or that does not decide it in time.
   */
  private void watchDelegate() {
    Map<Incarnation, Verdict> verdicts = assessPartners();
    Verdict verdict = verdicts.get(getIncarnations(List.of(proposer.getDelegateId())).get(0));
    // While an announcement is on its way, two members can each leave the vote to the other.
    boolean isMutual =
        proposer.findDelegatedProposal() != null && selectVoteRunner(verdicts).equals(local);
    if (verdict == Verdict.FAILED
        || isMutual
        || proposer.getProposalAgeMillis() > TimeBase.VOTE_BOUND_MILLIS) {
      if (verdicts.containsValue(Verdict.HEALTHY)
          && verdicts.containsValue(Verdict.FAILED)
          && !member.lacksRecoveredLog()) {
        proposeSurvivors(verdicts);
      } else {
        proposer.proposeGrant(
            removeFailedStandbys(Objects.requireNonNull(proposer.getOwnProposal()), verdicts));
      }
    } else if (verdict == Verdict.SUSPECT) {
      consensus.completeProposal(grant.shard());
      if (needsPreparePhase(verdicts)) {
        prepareEpoch();
      }
    }
  }

  private Grant removeFailedStandbys(Grant proposal, Map<Incarnation, Verdict> verdicts) {
    List<Incarnation> standbys =
        proposal.standbys().stream()
            .filter(standby -> verdicts.get(standby) != Verdict.FAILED)
            .toList();
    return standbys.isEmpty()
        ? proposal
        : proposer.createProposal(proposal.owner(), standbys, proposal.reason());
  }

  private void replaceFailedMembers(Map<Incarnation, Verdict> verdicts) {
    boolean hasHealthyPartner = verdicts.containsValue(Verdict.HEALTHY);
    boolean hasOwnerFailed = verdicts.get(grant.owner()) == Verdict.FAILED;
    if (hasOwnerFailed) {
      member.sealLog();
    }
    if (hasOwnerFailed && member.lacksRecoveredLog()) {
      recovery.repeatForcedRecovery();
    } else if (hasHealthyPartner) {
      setCandidates(List.of(), false);
      proposeSurvivors(verdicts);
    } else {
      // A partner that is only silent is dropped too, if a candidate has the log before its return.
      copyToReplacement();
      if ((owner != null || hasOwnerFailed) && !copies.isEmpty() && copies.isComplete()) {
        proposeGrant(
            local,
            copies.getCandidates(),
            hasOwnerFailed ? Grant.Reason.TAKEOVER : Grant.Reason.STANDBY_REPLACEMENT,
            verdicts);
      }
    }
  }

  private void proposeSurvivors(Map<Incarnation, Verdict> verdicts) {
    boolean hasOwnerFailed = verdicts.get(grant.owner()) == Verdict.FAILED;
    // The first standby stays the publisher if the last one is known to hold this epoch's log.
    Incarnation last = grant.getLastStandby();
    Incarnation successor =
        verdicts.get(last) == Verdict.HEALTHY && member.hasGivenNotice(last) ? last : local;
    Incarnation nextOwner = hasOwnerFailed ? successor : grant.owner();
    proposeGrant(
        nextOwner,
        grant.standbys().stream()
            .filter(
                standby -> !standby.equals(nextOwner) && verdicts.get(standby) != Verdict.FAILED)
            .toList(),
        hasOwnerFailed ? Grant.Reason.TAKEOVER : Grant.Reason.STANDBY_REPLACEMENT,
        verdicts);
  }

  /** Keeps one candidate, which is enough to save again. A third member is added afterwards. */
  private void copyToReplacement() {
    List<Integer> candidateIds = copies.getCandidates().stream().map(Incarnation::postId).toList();
    if (candidateIds.isEmpty()) {
      candidateIds = selectCandidates();
    }
    setCandidates(candidateIds.stream().limit(1).toList(), true);
    if (owner != null && !copies.isEmpty()) {
      copies.closeGate();
    }
  }

  private List<Integer> selectCandidates() {
    if (clock.getMonotonicMillis() >= retryMillis) {
      avoidedIds.clear();
    }
    Set<Integer> excludedIds = new HashSet<>();
    partners.stream()
        .filter(membership::isAlive)
        .forEach(partner -> excludedIds.add(partner.postId()));
    Set<Integer> undesiredIds = new HashSet<>(excludedIds);
    undesiredIds.addAll(avoidedIds);
    List<Integer> postIds = placement.selectStandbys(grant.shard(), undesiredIds);
    return postIds.isEmpty() && !avoidedIds.isEmpty()
        ? placement.selectStandbys(grant.shard(), excludedIds)
        : postIds;
  }

  private void dropFailedCandidates() {
    List<Integer> failedIds =
        copies.getCandidates().stream()
            .filter(
                candidate ->
                    copies.hasFailed(candidate.postId()) || partnerMonitor.isUnusable(candidate))
            .map(Incarnation::postId)
            .toList();
    if (!failedIds.isEmpty()) {
      avoidedIds.addAll(failedIds);
      retryMillis = clock.getMonotonicMillis() + RETRY_DELAY_MILLIS;
      setCandidates(List.of(), false);
    }
  }

  private void setCandidates(List<Integer> postIds, boolean isUrgent) {
    if (postIds.isEmpty() && !copies.isEmpty()) {
      plannedIds = List.of();
    }
    if (!postIds.isEmpty() || !copies.isEmpty()) {
      if (owner != null && copies.addsCandidate(postIds)) {
        // A position names the end of a batch.
        owner.flushChanges();
      }
      copies.setCandidates(postIds, isUrgent);
    }
  }

  /** A restarted member holds the log that {@link ShardRecovery} has found. */
  private void continueRecovery() {
    if (!recovery.hasRecoveredLog()) {
      setCandidates(List.of(), false);
      return;
    }
    if (copies.isEmpty()) {
      List<Integer> standbyIds = selectCandidates();
      setCandidates(standbyIds, true);
      plannedIds = standbyIds;
    }
    prepareEpoch();
    if (!copies.isEmpty() && copies.isComplete()) {
      proposer.proposeGrant(
          proposer.createProposal(local, getIncarnations(plannedIds), Grant.Reason.DISK_RECOVERY));
    }
  }

  /** Starts planned moves, and recovers a shard without a running member. */
  void checkPlacement() {
    recovery.recordLiveness();
    if (getState() == State.PROPOSED
        || !membership.hasQuorumContact()
        || linkDegradation.defersToPartner(grant)) {
      return;
    }
    recovery.runDueTasks();
    if (getState() == State.ACTIVE
        && !hasFailure
        && plannedIds.isEmpty()
        && clock.getMonotonicMillis() >= retryMillis
        && owner != null
        && partners.stream()
            .noneMatch(
                partner ->
                    partnerMonitor.mayBeCutOffWith(partner.postId())
                        || partnerMonitor.assessPartner(partner) != Verdict.HEALTHY)) {
      plannedIds = placement.selectNextGroup(grant, owner.isInstalled());
      setCandidates(
          plannedIds.stream().filter(postId -> !grant.getMemberIds().contains(postId)).toList(),
          false);
    }
  }

  private void continuePlannedMove(OwnerRole owner, Map<Incarnation, Verdict> verdicts) {
    if (!owner.isStopped()) {
      if (!copies.isCurrent()
          || copies.getCandidates().stream()
              .anyMatch(candidate -> partnerMonitor.assessPartner(candidate) != Verdict.HEALTHY)) {
        copies.openGate();
        return;
      }
      copies.closeGate();
      if ((needsPreparePhase(verdicts) && !prepareEpoch()) || !copies.isComplete()) {
        return;
      }
    }
    List<Incarnation> group = getIncarnations(plannedIds);
    if (!group.get(0).equals(local)) {
      // The successor cannot tell the results of this owner's last updates.
      owner.stopSequencing();
      if (owner.hasPendingResults()
          && clock.getMonotonicMillis() - owner.getStoppedAtMillis()
              < RESULT_TIMEOUT_MILLIS - owner.getRoundTripMillis()) {
        return;
      }
    }
    proposeGrant(group.get(0), group.subList(1, group.size()), Grant.Reason.HANDOFF, verdicts);
  }

  /** Returns the members and candidates that run at {@code postIds}. */
  private List<Incarnation> getIncarnations(List<Integer> postIds) {
    Map<Integer, Incarnation> holdersByPost = new HashMap<>();
    Stream.concat(grant.getMembers().stream(), copies.getCandidates().stream())
        .forEach(holder -> holdersByPost.put(holder.postId(), holder));
    return postIds.stream()
        .map(postId -> Objects.requireNonNull(holdersByPost.get(postId)))
        .toList();
  }

  private boolean leavesVotesToFastPosts() {
    return membership.isRadio(local.postId()) && membership.getPlanner().hearsFastPost();
  }

  /** Returns whether this post need not wait for a prepare phase. */
  private boolean prepareEpoch() {
    boolean isVoteLocal =
        copies.isUrgent()
            && copies.getCandidates().stream()
                .anyMatch(
                    candidate -> !consensus.getProposer().isFasterThrough(candidate.postId()));
    if (leavesVotesToFastPosts() && !isVoteLocal) {
      return true;
    }
    consensus.prepareEpoch(grant.shard(), grant.epoch() + 1);
    return consensus.getProposer().isPrepared(Decree.getRegister(grant.shard()));
  }

  /**
   * The owner prepares while the standby with the first ballot is strained. That standby needs no
   * prepare phase, unless another post's has defeated its ballot.
   */
  private void keepBallotReady() {
    if (owner != null
        && partnerMonitor.isStrained(
            grant.getBallotOwner().postId(), owner.getNoticeWaitMillis(grant.getBallotOwner()))) {
      prepareEpoch();
    } else if (local.equals(grant.getBallotOwner())) {
      long nowMillis = clock.getMonotonicMillis();
      int round = consensus.getForeignRound(grant.shard(), grant.epoch() + 1);
      if (round != foreignRound) {
        foreignRound = round;
        foreignRoundSinceMillis = nowMillis;
      }
      if (round > 0 && nowMillis - foreignRoundSinceMillis >= RETRY_DELAY_MILLIS) {
        prepareEpoch();
      }
    }
  }
}
