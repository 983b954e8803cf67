package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.PrepareRequest;
import org.trackpicture.core.ownership.ShardMessages.ProposalNotice;
import org.trackpicture.core.placement.PlacementPolicy;
import org.trackpicture.core.replication.log.LogPosition;

/**
 * This post's proposal for the next epoch of one shard, and the last one that it was told of.
 * Members that all proposed would defeat each other's ballots, so they leave the vote to one
 * <em>runner</em>.
 */
final class GrantProposer {
  /** Two requests and a decision for two shards, each of which is sent twice. */
  private static final long BITS_PER_VOTER = 12_000;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final Membership membership;
  private final Consensus consensus;
  private final StoredLog storedLog;
  private final int shard;
  private @Nullable Grant grant;
  private @Nullable Grant ownProposal;
  private @Nullable ProposalNotice foreignProposal;

  /** The other post that is to run the vote on {@code ownProposal}. */
  private @Nullable Incarnation delegate;

  private @Nullable Incarnation askedRunner;
  private long ownProposalMillis;
  private long foreignProposalMillis;

  GrantProposer(
      Clock clock,
      Links links,
      Messenger messenger,
      Membership membership,
      Consensus consensus,
      StoredLog storedLog) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.membership = membership;
    this.consensus = consensus;
    this.storedLog = storedLog;
    shard = storedLog.getShard();
  }

  void onGrant(Grant newGrant) {
    grant = newGrant;
    ownProposal = null;
    foreignProposal = null;
    delegate = null;
    askedRunner = null;
  }

  @Nullable Grant getOwnProposal() {
    return ownProposal;
  }

  @Nullable Incarnation getDelegate() {
    return delegate;
  }

  /**
   * A delegated proposal of present members binds its author to nothing, and another can follow.
   */
  boolean isProposalFinal() {
    return ownProposal != null
        && (delegate == null || !getGrant().getMembers().containsAll(ownProposal.getMembers()));
  }

  /** Each of {@code members} must hold every saved update, unless {@code reason} loses them. */
  Grant createProposal(List<Incarnation> members, Grant.Reason reason) {
    boolean isForced = reason == Grant.Reason.FORCED_RECOVERY;
    int generationStep = isForced || reason == Grant.Reason.DISK_RECOVERY ? 1 : 0;
    int clusterVersion =
        Math.max(
            membership.getRoster().clusterVersion(), grant == null ? 0 : grant.clusterVersion());
    LogPosition resumed = LogPosition.NONE;
    if (reason == Grant.Reason.DISK_RECOVERY && clusterVersion >= ClusterVersions.V8) {
      resumed = storedLog.getPosition();
    } else if (grant != null && generationStep == 0) {
      resumed = new LogPosition(grant.resumedEpoch(), grant.resumedIndex());
    }
    return new Grant(
        shard,
        getNextEpoch(),
        members.get(0),
        members.subList(1, members.size()),
        grant == null ? 0 : grant.generation() + generationStep,
        reason,
        grant == null || isForced ? 0 : grant.diskRecoveryCount() + generationStep,
        clusterVersion,
        membership.isRadio(members.get(1).postId()),
        null,
        resumed.epoch(),
        resumed.index());
  }

  /**
   * Returns the holder of the highest ballot, which needs no prepare phase, or else the nearest of
   * {@code usableMembers} and {@code candidates}. A vote fills a radio's link, so a radio comes
   * last. If saving waits for a quorum of radios, the first of those posts is as near as any.
   */
  Incarnation selectRunner(
      List<Incarnation> usableMembers, List<Incarnation> candidates, boolean isUrgent) {
    Incarnation holder = consensus.getBallotHolder(getGrant());
    boolean avoidsRadios = !(isUrgent && membership.getRoster().hasRadioQuorum());
    return Stream.concat(usableMembers.stream(), candidates.stream().filter(this::isWorthDetour))
        .min(
            Comparator.comparing(
                    (Incarnation runner) -> avoidsRadios && membership.isRadio(runner.postId()))
                .thenComparing(runner -> !runner.equals(holder))
                .thenComparingInt(runner -> avoidsRadios ? getDelayClass(runner.postId()) : 0))
        .orElseThrow();
  }

  private int getDelayClass(int postId) {
    float delayMillis = membership.isRadio(postId) ? 0 : membership.getLinkDelayMillis(postId);
    return Math.round(delayMillis / PlacementPolicy.DELAY_CLASS_MILLIS);
  }

  /** A radio reaches a few voters sooner by itself. */
  private boolean isWorthDetour(Incarnation candidate) {
    return !membership.isRadio(membership.getLocalPostId())
        || membership.getRoster().getVoterCount() * BITS_PER_VOTER / links.getMeasuredKbps()
            > links.getRoundTripMillis(candidate.postId());
  }

  /** Starts the prepare phase at {@code runner}, and returns whether this post need not wait. */
  boolean prepareVote(Incarnation runner) {
    if (runner.equals(membership.getLocalIncarnation())) {
      return consensus.prepareNextEpoch(getGrant());
    }
    if (!runner.equals(askedRunner) && !runner.equals(consensus.getBallotHolder(getGrant()))) {
      askedRunner = runner;
      messenger.sendToMember(runner.postId(), new PrepareRequest(getGrant()));
    }
    return true;
  }

  void onPrepareRequest(int senderId, PrepareRequest request) {
    if (ownProposal == null && membership.isAvailable(membership.getLocalPostId())) {
      consensus.prepareNextEpoch(request.grant());
    }
  }

  /** Leaves the vote to {@code runner}, unless earlier delegates have had the time for it. */
  void proposeThrough(Grant proposal, Incarnation runner) {
    if (runner.equals(membership.getLocalIncarnation()) || isDelegateOverdue()) {
      runVote(proposal);
    } else if (!proposal.equals(ownProposal) || !runner.equals(delegate)) {
      announceProposal(proposal, runner);
    }
  }

  /** Only the first call of an epoch has an effect, because the first ballot has one value. */
  void runVote(Grant proposal) {
    if (ownProposal == null || delegate != null) {
      boolean ownsFirstBallot =
          grant != null && grant.getBallotOwner().equals(membership.getLocalIncarnation());
      consensus.getProposer().proposeDecree(Decree.fromGrant(proposal), ownsFirstBallot);
      announceProposal(proposal, null);
    }
  }

  private void announceProposal(Grant proposal, @Nullable Incarnation newDelegate) {
    ownProposalMillis = ownProposal == null ? clock.getMonotonicMillis() : ownProposalMillis;
    ownProposal = proposal;
    delegate = newDelegate;
    Stream.concat(proposal.getMembers().stream(), Stream.ofNullable(delegate))
        .distinct()
        .filter(receiver -> receiver.postId() != membership.getLocalPostId())
        .forEach(
            receiver ->
                messenger.sendToMember(
                    receiver.postId(), new ProposalNotice(proposal, receiver.equals(delegate))));
    // The voters hear of it two hops later, when a request that they have repeated here is too old.
    if (newDelegate != null
        && membership.isRadio(membership.getLocalPostId())
        && membership.getRoster().hasRadioQuorum()
        && proposal.reason() == Grant.Reason.HANDOFF
        && !proposal.owner().equals(getGrant().owner())) {
      membership.getPeerIds().stream()
          .filter(
              peerId ->
                  !membership.isRadio(peerId)
                      && links.isHeard(peerId)
                      && !proposal.getMemberIds().contains(peerId)
                      && peerId != newDelegate.postId())
          .forEach(peerId -> messenger.sendToMember(peerId, new ProposalNotice(proposal, false)));
    }
  }

  /** A delegate tells the named posts of its vote. One that lacks processor time is still heard. */
  boolean isDelegateSilent() {
    return foreignProposal == null
        && !membership.isRadio(membership.getLocalPostId())
        && Objects.requireNonNull(ownProposal)
            .getMembers()
            .contains(membership.getLocalIncarnation())
        && clock.getMonotonicMillis() - ownProposalMillis > TimeBase.ROUND_TRIP_BOUND_MILLIS;
  }

  /** A delegate whose first ballot was defeated needs a further phase, which a rival would undo. */
  boolean isDelegateOverdue() {
    if (delegate == null) {
      return false;
    }
    boolean isRetrying =
        foreignProposal != null
            && !foreignProposal.isDelegated()
            && delegate.equals(getGrant().getBallotOwner())
            && consensus.hasPrepared(delegate, getGrant());
    return clock.getMonotonicMillis() - ownProposalMillis
        > TimeBase.VOTE_BOUND_MILLIS + (isRetrying ? TimeBase.ROUND_TRIP_BOUND_MILLIS : 0);
  }

  /** Takes back a proposal of present members whose vote is still in its prepare phase. */
  void tryWithdrawProposal() {
    if (delegate == null
        && getGrant().getMembers().containsAll(Objects.requireNonNull(ownProposal).getMembers())
        && consensus.getProposer().tryWithdrawDecree(Decree.getRegister(shard))) {
      ownProposal = null;
    }
  }

  /** Forgets a proposal that is not final, once its delegate has declined it. */
  void expireProposal() {
    if (isDelegateOverdue()) {
      ownProposal = null;
      delegate = null;
    }
  }

  /** A delegate that is only a candidate monitors no member, so it has no verdicts to compare. */
  void onProposalNotice(int senderId, ProposalNotice notice) {
    if (notice.proposal().epoch() != getNextEpoch()) {
      return;
    }
    Incarnation local = membership.getLocalIncarnation();
    if (!notice.isDelegated() && !notice.proposal().getMemberIds().contains(local.postId())) {
      consensus.reportProposal(notice.proposal());
      return;
    }
    foreignProposal = notice;
    foreignProposalMillis = clock.getMonotonicMillis();
    if (notice.isDelegated()
        && notice.proposal().getMembers().contains(local)
        && !getGrant().getMembers().contains(local)) {
      runVote(notice.proposal());
    }
  }

  /**
   * Runs the vote of a lost group, if its last proposal adds this post. Such a proposal is final,
   * so this is as safe as its delegation. A recovery is left to the post that has found its log.
   */
  void completeAbandonedVote() {
    Grant proposal = foreignProposal == null ? null : foreignProposal.proposal();
    if (proposal != null
        && proposal.generation() == getGrant().generation()
        && proposal.getMembers().contains(membership.getLocalIncarnation())
        && getGrant().getMembers().stream().noneMatch(membership::isAlive)) {
      runVote(proposal);
    }
  }

  /** Returns another member's proposal, while its vote can be running. */
  private @Nullable Grant findForeignProposal() {
    return foreignProposal != null
            && clock.getMonotonicMillis() - foreignProposalMillis < TimeBase.VOTE_BOUND_MILLIS
        ? foreignProposal.proposal()
        : null;
  }

  /** Returns the proposal whose vote another member has left to this post. */
  @Nullable Grant findDelegatedProposal() {
    return foreignProposal != null && foreignProposal.isDelegated() ? findForeignProposal() : null;
  }

  /** Returns whether a running vote would make this post the owner. */
  boolean expectsOwnership() {
    Grant proposal = ownProposal != null ? ownProposal : findForeignProposal();
    return proposal != null && proposal.owner().equals(membership.getLocalIncarnation());
  }

  /** Returns whether this post's proposal can lead to updates that {@code standby} never gets. */
  boolean canBypass(Incarnation standby) {
    return ownProposal != null
        && (!ownProposal.getMembers().contains(standby)
            || clock.getMonotonicMillis() - ownProposalMillis > TimeBase.ROUND_TRIP_BOUND_MILLIS);
  }

  /** A proposed member can be lost during the vote, so it is monitored from the start. */
  void addMonitoredIds(BitSet postIds) {
    Stream.of(ownProposal, findForeignProposal())
        .filter(Objects::nonNull)
        .forEach(proposal -> proposal.getMemberIds().forEach(postIds::set));
  }

  private Grant getGrant() {
    return Objects.requireNonNull(grant);
  }

  private int getNextEpoch() {
    return grant == null ? 1 : grant.epoch() + 1;
  }
}
