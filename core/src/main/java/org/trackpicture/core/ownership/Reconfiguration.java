package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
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
 *       member is healthy. Or the plan only exchanges roles. Or this candidate's group was lost
 *       during the vote.
 *   <li>{@code ACTIVE} to {@code COPYING}: no other member is healthy, or the plan adds a post.
 *   <li>{@code ACTIVE} to {@code SEALED}: this standby has lost entries, or {@link ShardRecovery}
 *       has found the log of a group without a running member.
 *   <li>{@code SEALED} to {@code PROPOSED}: another member is healthy.
 *   <li>{@code SEALED} to {@code COPYING}: none is.
 *   <li>{@code COPYING} to {@code PROPOSED}: the candidates hold all that the epoch can save.
 *   <li>{@code COPYING} to {@code ACTIVE} or {@code SEALED}: a candidate has failed, or the suspect
 *       member is healthy again.
 *   <li>{@code PROPOSED} to {@code ACTIVE} or {@code SEALED}: a proposed member becomes suspect
 *       before any voter is asked to accept it.
 *   <li>Any state to {@code PROPOSED}: a forced recovery has merged the reachable logs.
 * </ul>
 *
 * <p>A member that leaves the vote on a grant of present members to another stays in its state.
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

  /**
   * The partners that have failed, and have been at least suspect since. One datagram over a detour
   * would otherwise delay the proposal of a post whose prepare phase has already defeated a rival.
   */
  private final Set<Incarnation> lostPartners = new HashSet<>();

  /** The group of a planned move with its owner first, or empty. */
  private List<Integer> plannedIds = List.of();

  private long localFastMillis = Long.MIN_VALUE;
  private boolean hadFastOwner;
  private boolean hasFailure;
  private boolean hasTakenBallot;
  private long retryMillis = Long.MIN_VALUE;
  private long ballotHeldMillis;
  private long preparedAtMillis = Long.MIN_VALUE / 2;

  /** When the fault of a failed partner began, or the maximum. */
  private long faultMillis = Long.MAX_VALUE;

  Reconfiguration(
      Clock clock,
      Membership membership,
      Consensus consensus,
      Placement placement,
      PartnerMonitor partnerMonitor,
      ShardRecovery recovery,
      ShardMember member,
      Grant grant) {
    this.clock = clock;
    this.membership = membership;
    this.consensus = consensus;
    this.placement = placement;

    this.partnerMonitor = partnerMonitor;
    this.recovery = recovery;
    this.member = member;
    this.grant = grant;
    copies = member.getCopies();
    proposer = member.getProposer();
    local = membership.getLocalIncarnation();
    partners = member.getPartners();
    owner = member.getOwnerRole();
    ballotHeldMillis = clock.getMonotonicMillis();
    // A copy would take a radio's link from the reports and updates that the loss has delayed.
    if (membership.isRadio(local.postId()) && grant.reason() == Grant.Reason.STANDBY_REPLACEMENT) {
      retryMillis = ballotHeldMillis + RETRY_DELAY_MILLIS;
    }
  }

  ShardRecovery getRecovery() {
    return recovery;
  }

  private State getState() {
    if (proposer.isProposalFinal()) {
      return State.PROPOSED;
    } else if (!copies.isEmpty()) {
      return State.COPYING;
    }
    return member.isSealed() || recovery.hasRecoveredLog() ? State.SEALED : State.ACTIVE;
  }

  /** Reacts to failed members, and continues a copy. This is on the critical path of a takeover. */
  void checkMembers() {
    hadFastOwner |= !membership.isRadio(grant.owner().postId());
    localFastMillis =
        membership.isRadio(local.postId()) ? localFastMillis : clock.getMonotonicMillis();
    if (getState() == State.PROPOSED && hasFailure && namesSuspectPartner()) {
      // That grant would save nothing, and the copy and the second vote would have to follow it.
      proposer.tryWithdrawProposal();
    }
    State state = getState();
    Incarnation delegate = proposer.getDelegate();
    if (state == State.PROPOSED && delegate != null) {
      watchDelegate(delegate);
    }
    if (state == State.PROPOSED || (state == State.ACTIVE && partners.isEmpty())) {
      return;
    }
    dropFailedCandidates();
    if (!membership.hasQuorumContact() || defersToPartner()) {
      hasFailure = false;
      faultMillis = Long.MAX_VALUE;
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

  private boolean namesSuspectPartner() {
    return Objects.requireNonNull(proposer.getOwnProposal()).getMembers().stream()
        .filter(partners::contains)
        .anyMatch(named -> partnerMonitor.assessPartner(named).compareTo(Verdict.SUSPECT) >= 0);
  }

  /** A post whose link has just become slow has ended its sessions, and its partners replace it. */
  private boolean defersToPartner() {
    return membership.isRadio(local.postId())
        && localFastMillis > clock.getMonotonicMillis() - PartnerMonitor.DEFERRAL_MILLIS
        && ((localFastMillis > clock.getMonotonicMillis() - TimeBase.ROUND_TRIP_BOUND_MILLIS
                && !membership.hasLostFastPosts())
            || membership.getPlanner().hearsFastPost())
        && partners.stream()
            .anyMatch(
                partner ->
                    !membership.isRadio(partner.postId())
                        && (membership.isAlive(partner)
                            || partnerMonitor.assessPartner(partner) != Verdict.FAILED));
  }

  private Map<Incarnation, Verdict> assessPartners() {
    Map<Incarnation, Verdict> verdicts = new LinkedHashMap<>();
    for (Incarnation partner : partners) {
      Verdict verdict = partnerMonitor.assessPartner(partner);
      if (verdict == Verdict.FAILED) {
        lostPartners.add(partner);
      } else if (verdict != Verdict.SUSPECT) {
        lostPartners.remove(partner);
      }
      boolean hasFailed =
          lostPartners.contains(partner) || placement.shouldReplace(grant, partner, hadFastOwner);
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
    // A grant that keeps a second jammed radio would only precede that radio's removal.
    if (verdicts.containsValue(Verdict.FAILED)) {
      verdicts.replaceAll(
          (other, verdict) ->
              verdict == Verdict.HEALTHY && mayBeJammed(other) ? Verdict.SUSPECT : verdict);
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
    if (awaitsAnswerFromOutsideSite(verdicts)) {
      return;
    }
    if (worst == Verdict.HEALTHY
        && member.hasBrokenStream()
        && (awaitsTakeover() || awaitsIncarnation())) {
      return;
    }
    if (member.hasBrokenStream() && awaitsOtherRadios(worst)) {
      return;
    }
    boolean isHandoffAbandoned = owner != null && owner.isStopped() && plannedIds.isEmpty();
    hasFailure = worst == Verdict.FAILED || member.hasBrokenStream() || isHandoffAbandoned;
    Grant delegated = proposer.findDelegatedProposal();
    if (hasFailure) {
      plannedIds = List.of();
      replaceFailedMembers(verdicts);
    } else if (delegated != null && canAdoptProposal(delegated, verdicts)) {
      proposer.runVote(delegated);
    } else if (owner != null && !plannedIds.isEmpty()) {
      if (worst == Verdict.HEALTHY) {
        continuePlannedMove(owner, verdicts);
      }
    } else if (verdicts.containsValue(Verdict.HEALTHY)) {
      setCandidates(List.of(), false);
      proposer.expireProposal();
      if (worst == Verdict.HEALTHY) {
        regainBallot();
        takeBallotFromJammedRadio();
      }
    } else if (worst == Verdict.SUSPECT
        && !membership.getSelfAssessment().isOverloaded()
        && !isRadioNearFastPosts()) {
      // Any earlier, a radio would choose its candidate before it knows which posts are lost.
      copyToReplacement();
    }
    if (worst.compareTo(Verdict.SUSPECT) >= 0 && !proposer.isProposalFinal()) {
      preparedAtMillis = clock.getMonotonicMillis();
      prepareVote(selectRunner(verdicts));
    }
  }

  /**
   * Members that would continue inside one site first rule out that it is cut off. Nothing undoes a
   * seal, and a site that only sends could remove the member that the quorum still reaches.
   */
  private boolean awaitsAnswerFromOutsideSite(Map<Incarnation, Verdict> verdicts) {
    Predicate<Incarnation> isInSite =
        partner -> membership.getRoster().shareSite(local.postId(), partner.postId());
    if (!verdicts.containsValue(Verdict.FAILED)
        || member.hasBrokenStream()
        || partners.stream().noneMatch(isInSite)
        || partners.stream()
            .anyMatch(isInSite.negate().and(partner -> verdicts.get(partner) != Verdict.FAILED))) {
      faultMillis = Long.MAX_VALUE;
      return false;
    }
    for (Incarnation partner : partners) {
      if (verdicts.get(partner) == Verdict.FAILED) {
        faultMillis = Math.min(faultMillis, partnerMonitor.getFaultMillis(partner));
      }
    }
    return partnerMonitor.mayBeSiteCutOffSince(faultMillis);
  }

  /**
   * The loss of every fast post has ended all streams. A renewal now could name the lost posts
   * again, and all copies would go to the few radios that were heard first.
   */
  private boolean awaitsOtherRadios(Verdict worst) {
    return !membership.hearsFastPost()
        && (worst == Verdict.SILENT || membership.awaitsRadioSessions());
  }

  /** An impaired or degraded owner that renews its grant would outrun the copy of each takeover. */
  private boolean awaitsTakeover() {
    return owner != null
        && (membership.isImpaired(local.postId()) || membership.hasLinkJustFallen(local.postId()))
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
   * A proposer needs no disk, so a member whose disk has stalled can run the vote that removes it.
   */
  private Incarnation selectRunner(Map<Incarnation, Verdict> verdicts) {
    return proposer.selectRunner(
        Stream.of(grant.owner(), grant.getLastStandby(), grant.standby())
            .filter(
                other ->
                    other.equals(local)
                        || verdicts.get(other) == Verdict.HEALTHY
                        || (partnerMonitor.hasStalledDisk(other.postId())
                            && partnerMonitor.assessPartner(other) == Verdict.HEALTHY))
            .toList(),
        copies.getCandidates(),
        plannedIds.isEmpty() || verdicts.containsValue(Verdict.SUSPECT));
  }

  private void proposeGroup(
      List<Incarnation> group, Grant.Reason reason, Map<Incarnation, Verdict> verdicts) {
    proposer.proposeThrough(proposer.createProposal(group, reason), selectRunner(verdicts));
  }

  /** Takes a final proposal back from a delegate that fails, or that does not decide it in time. */
  private void watchDelegate(Incarnation delegate) {
    Map<Incarnation, Verdict> verdicts = assessPartners();
    Verdict verdict = verdicts.getOrDefault(delegate, partnerMonitor.assessPartner(delegate));
    // While an announcement is on its way, two members can each leave the vote to the other.
    if (verdict == Verdict.FAILED
        || proposer.isDelegateOverdue()
        || proposer.findDelegatedProposal() != null) {
      Grant proposal = Objects.requireNonNull(proposer.getOwnProposal());
      // A grant that only removes a standby saves the waiting updates at once.
      boolean onlyRemoves =
          owner != null
              && verdicts.containsValue(Verdict.FAILED)
              && verdicts.containsValue(Verdict.HEALTHY);
      List<Incarnation> group = new ArrayList<>((onlyRemoves ? grant : proposal).getMembers());
      if (group.removeIf(named -> verdicts.get(named) == Verdict.FAILED)
          && !group.contains(local)) {
        group.add(0, local);
      }
      Grant.Reason reason = onlyRemoves ? Grant.Reason.STANDBY_REPLACEMENT : proposal.reason();
      proposer.runVote(group.size() < 2 ? proposal : proposer.createProposal(group, reason));
    } else if (verdict == Verdict.SUSPECT || proposer.isDelegateSilent()) {
      prepareVote(local);
    }
  }

  private void replaceFailedMembers(Map<Incarnation, Verdict> verdicts) {
    boolean hasOwnerFailed = verdicts.get(grant.owner()) == Verdict.FAILED;
    Grant.Reason reason = hasOwnerFailed ? Grant.Reason.TAKEOVER : Grant.Reason.STANDBY_REPLACEMENT;
    if (hasOwnerFailed) {
      member.sealLog();
    }
    if (hasOwnerFailed && member.lacksRecoveredLog()) {
      recovery.repeatForcedRecovery();
    } else if (verdicts.containsValue(Verdict.HEALTHY)) {
      setCandidates(List.of(), false);
      // The first standby stays the publisher if the last one is known to hold this epoch's log.
      Incarnation last = grant.getLastStandby();
      Incarnation successor =
          verdicts.get(last) == Verdict.HEALTHY && member.hasGivenNotice(last) ? last : local;
      proposeGroup(
          Stream.concat(
                  Stream.of(hasOwnerFailed ? successor : grant.owner()), grant.standbys().stream())
              .filter(other -> verdicts.get(other) != Verdict.FAILED)
              .distinct()
              .toList(),
          reason,
          verdicts);
    } else {
      // A partner that is only silent is dropped too, if a candidate has the log before its return.
      copyToReplacement();
      if ((owner != null || hasOwnerFailed) && !copies.isEmpty() && copies.isComplete()) {
        proposeGroup(List.of(local, copies.getCandidates().get(0)), reason, verdicts);
      }
    }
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
    // A post that has followed the logs until its satellite failed lacks the fewest states.
    if (membership.isBusyWithMassTakeover(local.postId())) {
      membership.getPeerIds().stream()
          .filter(postId -> !membership.hasLinkJustFallen(postId))
          .forEach(undesiredIds::add);
    }
    if (membership.isRadio(local.postId()) && !partners.isEmpty()) {
      undesiredIds.addAll(findDistantIds(undesiredIds));
    }
    List<Integer> postIds = placement.selectStandbys(grant.shard(), undesiredIds);
    return postIds.isEmpty() && !undesiredIds.equals(excludedIds)
        ? placement.selectStandbys(grant.shard(), excludedIds)
        : postIds;
  }

  /**
   * Returns the fast posts that are more distant than the nearest possible candidate. A radio's
   * candidate also runs the vote, so its delay counts ten times, and outweighs its load.
   */
  private List<Integer> findDistantIds(Set<Integer> excludedIds) {
    List<Integer> fastIds =
        membership.getPeerIds().stream()
            .filter(postId -> !membership.isRadio(postId) && !excludedIds.contains(postId))
            .filter(postId -> !grant.getMemberIds().contains(postId))
            .toList();
    int minDelayMillis =
        fastIds.stream()
            .filter(membership::isEligible)
            .mapToInt(membership::getLinkDelayMillis)
            .filter(delayMillis -> delayMillis >= 0)
            .min()
            .orElse(Integer.MAX_VALUE);
    return fastIds.stream()
        .filter(
            postId ->
                membership.getLinkDelayMillis(postId) - PlacementPolicy.DELAY_CLASS_MILLIS
                    >= minDelayMillis)
        .toList();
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
      setCandidates(selectCandidates(), true);
    }
    Incarnation runner = proposer.selectRunner(List.of(local), copies.getCandidates(), true);
    prepareVote(runner);
    if (!copies.isEmpty() && copies.isComplete()) {
      List<Incarnation> group =
          Stream.concat(Stream.of(local), copies.getCandidates().stream()).toList();
      proposer.proposeThrough(proposer.createProposal(group, Grant.Reason.DISK_RECOVERY), runner);
    }
  }

  /** Starts planned moves, and recovers a shard without a running member. */
  void checkPlacement() {
    recovery.recordLiveness();
    if (getState() == State.PROPOSED || !membership.hasQuorumContact() || defersToPartner()) {
      return;
    }
    recovery.runDueTasks();
    if (getState() == State.ACTIVE) {
      proposer.completeAbandonedVote();
    }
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
      // A radio or a draining post cannot keep the shard for that long.
      if (member.owesKeys()
          && partners.stream().anyMatch(partner -> plannedIds.indexOf(partner.postId()) == 0)
          && !membership.isDraining(local.postId())
          && !membership.isRadio(local.postId())) {
        plannedIds = List.of();
      }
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
      if (!prepareVote(selectRunner(verdicts)) || !copies.isComplete()) {
        return;
      }
    }
    if (plannedIds.get(0) != local.postId()) {
      // The successor cannot tell the results of this owner's last updates.
      owner.stopSequencing();
      if (owner.hasPendingResults()
          && clock.getMonotonicMillis() - owner.getStoppedAtMillis()
              < RESULT_TIMEOUT_MILLIS - owner.getRoundTripMillis()) {
        return;
      }
    }
    Map<Integer, Incarnation> holdersByPost = new HashMap<>();
    Stream.concat(grant.getMembers().stream(), copies.getCandidates().stream())
        .forEach(holder -> holdersByPost.put(holder.postId(), holder));
    proposeGroup(
        plannedIds.stream().map(holdersByPost::get).toList(), Grant.Reason.HANDOFF, verdicts);
  }

  private boolean isRadioNearFastPosts() {
    return membership.isRadio(local.postId()) && membership.getPlanner().hearsFastPost();
  }

  /** A radio that has no candidate yet will probably find a faster runner. */
  private boolean prepareVote(Incarnation runner) {
    return (copies.isEmpty() && isRadioNearFastPosts()) || proposer.prepareVote(runner);
  }

  /**
   * The removal of a radio that holds the ballot takes two phases, so a fast member runs the first
   * on early evidence. It does so once, or the two would keep taking the ballot from each other.
   */
  private void takeBallotFromJammedRadio() {
    Incarnation holder = consensus.getBallotHolder(grant);
    // The prepare phase of a runner that this post has just asked would defeat this one.
    boolean mayHaveRunner =
        clock.getMonotonicMillis() - preparedAtMillis < TimeBase.ROUND_TRIP_BOUND_MILLIS;
    if (!hasTakenBallot && !mayHaveRunner && partners.contains(holder) && mayBeJammed(holder)) {
      hasTakenBallot = true;
      prepareVote(local);
    }
  }

  private boolean mayBeJammed(Incarnation partner) {
    return !membership.isRadio(local.postId())
        && membership.getRoster().hasRadioQuorum()
        && membership.getSelfAssessment().mayRadioPathBeJammed(partner.postId());
  }

  /** A false suspicion leaves the highest ballot with a member whose loss would need two phases. */
  private void regainBallot() {
    if (!local.equals(grant.getBallotOwner()) || consensus.getBallotHolder(grant).equals(local)) {
      ballotHeldMillis = clock.getMonotonicMillis();
    } else if (clock.getMonotonicMillis() - ballotHeldMillis >= RETRY_DELAY_MILLIS) {
      prepareVote(local);
    }
  }
}
