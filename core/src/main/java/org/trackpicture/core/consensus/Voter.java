package org.trackpicture.core.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.ConsensusMessages.Proposals;
import org.trackpicture.core.consensus.ConsensusMessages.StateAnswer;
import org.trackpicture.core.consensus.ConsensusMessages.StateQuery;
import org.trackpicture.core.consensus.ConsensusMessages.Vote;
import org.trackpicture.core.consensus.ConsensusMessages.Votes;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.RecordCodec;

/** The Paxos acceptor of every register. It answers only with state that is durable. */
final class Voter {

  /** The ids are those of {@link RecordLog#getStorageId} and {@link RecordLog#getLogId}. */
  private record StoredIdentity(DiskIdentity identity, long storageId, long logId) {}

  private final Counters counters;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final VoterLog voterLog;
  private final LocalPost localPost;
  private final Learner learner;
  private final Consumer<VoteState> acceptanceListener;
  private final Map<Integer, VoteState> voteStates = new TreeMap<>();
  private DiskIdentity diskIdentity = DiskIdentity.EMPTY;
  private boolean isRolledBack;
  private long votingNumber;

  Voter(
      Counters counters,
      Messenger messenger,
      RecordLog recordLog,
      VoterLog voterLog,
      LocalPost localPost,
      Learner learner,
      Consumer<VoteState> acceptanceListener) {
    this.counters = counters;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.voterLog = voterLog;
    this.localPost = localPost;
    this.learner = learner;
    this.acceptanceListener = acceptanceListener;
    isRolledBack = recordLog.getStorage().getLogId() < 0;

    messenger.registerHandler(Proposals.class, this::onProposals);
    messenger.registerHandler(StateQuery.class, this::onStateQuery);
  }

  DiskIdentity getDiskIdentity() {
    return diskIdentity;
  }

  /** Records that the disk lacks no vote under {@code roster}. */
  void markComplete(Roster roster) {
    diskIdentity =
        new DiskIdentity(
            Math.min(diskIdentity.firstIncarnationNumber(), localPost.getIncarnation().number()),
            roster.version(),
            roster.getVoterCount());
    isRolledBack = false;
    recordLog.appendRecord(encodeDiskIdentity());
  }

  /** Returns whether the disk is empty, or known to lack records that it had synced. */
  boolean isRolledBack() {
    return isRolledBack || diskIdentity.equals(DiskIdentity.EMPTY);
  }

  /** Reports that the merge of {@code incarnation} is durable, even if the log is stalled. */
  void startVoting(Incarnation incarnation) {
    votingNumber = incarnation.number();
  }

  /** A post whose disk is full at its start votes, but does not become active. */
  boolean isVoting() {
    return localPost.isActive()
        || (votingNumber == localPost.getIncarnation().number()
            && !localPost.hasConflictingNumber());
  }

  byte[] encodeDiskIdentity() {
    // A checkpoint before the merge must keep the disk rolled back.
    long logId = isRolledBack ? 0 : recordLog.getStorage().getLogId();
    return RecordLog.encodeRecord(
        RecordType.DISK_IDENTITY,
        new StoredIdentity(diskIdentity, recordLog.getStorage().getStorageId(), logId));
  }

  void restoreDiskIdentity(ByteReader reader) {
    applyStoredIdentity(RecordCodec.read(reader, StoredIdentity.class));
  }

  /** Data formats 1 and 2 have no ids. */
  void restoreFormat3DiskIdentity(ByteReader reader) {
    applyStoredIdentity(
        new StoredIdentity(
            DiskIdentity.readFormat3(reader),
            reader.hasRemaining() ? reader.readSigned() : recordLog.getStorage().getStorageId(),
            reader.hasRemaining() ? reader.readSigned() : 0));
  }

  /**
   * A copy can be of any age, so like an empty disk it is no evidence of what earlier runs stored.
   */
  private void applyStoredIdentity(StoredIdentity stored) {
    isRolledBack =
        recordLog.getStorage().getLogId() < 0
            && stored.logId() != recordLog.getStorage().getLogId();
    diskIdentity =
        stored.storageId() != recordLog.getStorage().getStorageId() || isRolledBack
            ? new DiskIdentity(
                DiskIdentity.EMPTY.firstIncarnationNumber(),
                stored.identity().mergedRosterVersion(),
                stored.identity().mergedVoterCount())
            : stored.identity();
  }

  List<VoteState> getUndecidedVoteStates() {
    voteStates
        .values()
        .removeIf(
            voteState -> voteState.instance() <= learner.getDecidedInstance(voteState.register()));
    return List.copyOf(voteStates.values());
  }

  @Nullable Ballot findPromise(int register, int instance) {
    VoteState voteState = voteStates.get(register);
    return voteState != null && voteState.instance() == instance ? voteState.promised() : null;
  }

  VoteState restoreVoteState(VoteState voteState) {
    return voteStates.merge(voteState.register(), voteState, VoteState::mergeWith);
  }

  /** Merges {@code voteState} into this voter's state and appends the result to the log. */
  VoteState storeVoteState(VoteState voteState) {
    VoteState merged = restoreVoteState(voteState);
    recordLog.appendRecord(RecordType.VOTE_STATE, merged);
    return merged;
  }

  byte[] encodeIncarnations() {
    return RecordLog.encodeRecord(
        RecordType.INCARNATIONS,
        writer ->
            writer.writeList(
                localPost.getIncarnationNumbers(),
                (number, output) -> output.writeUnsigned(number)));
  }

  private void onProposals(int senderId, Proposals message) {
    if (!isVoting()
        || voterLog.isStalled()
        || !learner.reconcileRoster(senderId, message.rosterVersion())) {
      return;
    }
    Incarnation proposer = new Incarnation(senderId, message.proposerNumber());
    Votes answer =
        new Votes(
            message.rosterVersion(),
            KnownIncarnations.createAnswer(localPost, senderId, message.incarnationDigest()),
            proposer.number(),
            new ArrayList<>(),
            new ArrayList<>());
    for (Proposal proposal : message.proposals()) {
      if (proposal.previous() != null) {
        learner.learnDecision(proposal.previous());
      }
      Decree decision = learner.getDecision(proposal.register());
      VoteState requested = proposal.toRequest(proposer, decision);
      if (decision != null && decision.instance() >= proposal.instance()) {
        counters.incrementCounter("stale_epoch_rejections");
        messenger.sendToMember(senderId, decision);
      } else if (requested != null && canVote(requested.register(), message.rosterVersion())) {
        VoteState state = castVote(requested);
        if (state.equals(requested)) {
          answer.votes().add(Vote.fromRequest(requested));
        } else {
          answer.voteStates().add(state);
        }
      }
    }
    voterLog.runAfterSync(() -> messenger.sendToMember(senderId, answer));
  }

  /**
   * Quorums of consecutive rosters intersect, but those of rosters two apart need not. A voter
   * therefore votes on the next roster only after it has merged a quorum's state under this one.
   */
  private boolean canVote(int register, int rosterVersion) {
    return rosterVersion == localPost.getRoster().version()
        && (register != Decree.ROSTER_REGISTER
            || diskIdentity.mergedRosterVersion() == rosterVersion);
  }

  private VoteState castVote(VoteState requested) {
    VoteState current = voteStates.get(requested.register());
    if (current != null
        && current.instance() == requested.instance()
        && current.promised().compareTo(requested.promised()) > 0) {
      return current;
    }
    VoteState stored = storeVoteState(requested);
    if (requested.accepted() != null) {
      acceptanceListener.accept(requested);
    }
    return stored;
  }

  private void onStateQuery(int senderId, StateQuery query) {
    if (voterLog.isStalled() || !learner.reconcileRoster(senderId, query.rosterVersion())) {
      return;
    }
    localPost.mergeIncarnation(new Incarnation(senderId, query.incarnationNumber()));
    recordLog.appendRecord(encodeIncarnations());

    StateAnswer answer =
        new StateAnswer(
            query.rosterVersion(),
            isVoting(),
            diskIdentity,
            KnownIncarnations.createAnswer(localPost, senderId, query.incarnationDigest()),
            query.known() == null && query.decisionDigest() != learner.getDigest(),
            query.known() == null ? List.of() : learner.getNewerDecisions(query.known()),
            getUndecidedVoteStates(),
            isRolledBack());
    voterLog.runAfterSync(() -> messenger.sendToMember(senderId, answer));
  }
}
