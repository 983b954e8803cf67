package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.ProposalNotice;

/** This post's proposal for the next epoch of one shard, and the last one that it was told of. */
final class GrantProposer {
  private final Clock clock;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final ClusterView view;
  private final Consensus consensus;
  private final int shard;
  private @Nullable Grant grant;
  private @Nullable Grant ownProposal;
  private @Nullable ProposalNotice foreignProposal;
  private int ownDelegateId = Placement.NO_POST;
  private boolean hasRunVote;
  private long ownProposalMillis;
  private long foreignProposalMillis;

  GrantProposer(
      Clock clock,
      Messenger messenger,
      LocalPost localPost,
      ClusterView view,
      Consensus consensus,
      int shard) {
    this.clock = clock;
    this.messenger = messenger;
    this.localPost = localPost;
    this.view = view;
    this.consensus = consensus;
    this.shard = shard;
  }

  void onGrant(Grant newGrant) {
    grant = newGrant;
    hasRunVote = false;
    ownProposal = null;
    foreignProposal = null;
    ownDelegateId = Placement.NO_POST;
  }

  @Nullable Grant getOwnProposal() {
    return ownProposal;
  }

  /** Each post that is named must hold every saved update, unless {@code reason} loses them. */
  Grant createProposal(Incarnation owner, List<Incarnation> standbys, Grant.Reason reason) {
    boolean isForced = reason == Grant.Reason.FORCED_RECOVERY;
    int generationStep = isForced || reason == Grant.Reason.DISK_RECOVERY ? 1 : 0;
    return new Grant(
        shard,
        grant == null ? 1 : grant.epoch() + 1,
        owner,
        standbys,
        grant == null ? 0 : grant.generation() + generationStep,
        reason,
        grant == null || isForced ? 0 : grant.diskRecoveryCount() + generationStep,
        Math.max(
            localPost.getRoster().clusterVersion(), grant == null ? 0 : grant.clusterVersion()),
        view.isRadio(standbys.get(0).postId()),
        null);
  }

  /** Runs the vote. A second proposal replaces the first, unless a voter has accepted that. */
  void proposeGrant(Grant proposal) {
    Incarnation local = localPost.getIncarnation();
    Decree decree = Decree.fromGrant(proposal);
    if (grant != null && grant.getBallotOwner().equals(local)) {
      consensus.getProposer().proposeDecree(decree, !hasRunVote);
    } else {
      consensus
          .getProposer()
          .proposeDecreeThrough(
              decree,
              (proposal.owner().equals(local) ? proposal.standby() : proposal.owner()).postId());
    }
    hasRunVote = true;
    announceProposal(proposal, Placement.NO_POST);
  }

  /** Leaves the vote to the member {@code delegateId}, so that the two do not compete. */
  void delegateProposal(Grant proposal, int delegateId) {
    announceProposal(proposal, delegateId);
  }

  private void announceProposal(Grant proposal, int delegateId) {
    ownProposal = proposal;
    ownProposalMillis = clock.getMonotonicMillis();
    ownDelegateId = delegateId;
    Stream.concat(proposal.getMemberIds().stream(), Stream.of(delegateId))
        .distinct()
        .filter(postId -> postId != localPost.getPostId() && postId != Placement.NO_POST)
        .forEach(
            postId ->
                messenger.sendToMember(postId, new ProposalNotice(proposal, postId == delegateId)));
  }

  /**
   * Returns the member that is to run the vote on this post's proposal, or {@link
   * Placement#NO_POST}.
   */
  int getDelegateId() {
    return ownDelegateId;
  }

  long getProposalAgeMillis() {
    return clock.getMonotonicMillis() - ownProposalMillis;
  }

  void onProposalNotice(ProposalNotice notice) {
    if (notice.proposal().epoch() == (grant == null ? 1 : grant.epoch() + 1)) {
      foreignProposal = notice;
      foreignProposalMillis = clock.getMonotonicMillis();
    }
  }

  /** Returns another member's proposal, while its vote can be running. */
  @Nullable Grant findForeignProposal() {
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
    return proposal != null && proposal.owner().equals(localPost.getIncarnation());
  }

  /** Returns whether this post's proposal can lead to updates that {@code standby} never gets. */
  boolean canBypass(Incarnation standby) {
    return ownProposal != null
        && (!ownProposal.getMembers().contains(standby)
            || getProposalAgeMillis() > TimeBase.ROUND_TRIP_BOUND_MILLIS);
  }

  /** A proposed member can be lost during the vote, so it is monitored from the start. */
  void addMonitoredIds(BitSet postIds) {
    Stream.of(ownProposal, findForeignProposal())
        .filter(Objects::nonNull)
        .forEach(proposal -> proposal.getMemberIds().forEach(postIds::set));
  }
}
