package org.trackpicture.core.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.ConsensusMessages.Proposals;
import org.trackpicture.core.consensus.ConsensusMessages.Vote;
import org.trackpicture.core.consensus.ConsensusMessages.Votes;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/** Runs at most one Paxos attempt per register, and batches the attempts' messages. */
public final class Proposer {
  private static final long MIN_RETRY_MILLIS = 300;
  private static final int MAX_BACKOFF_FACTOR = 6;

  /** Six times a datagram's headers. The votes of a mass takeover wait this long to share them. */
  private static final long ROUND_SPACING_BITS = 4_000;

  private static final long MAX_COPY_WAIT_MILLIS = 1_000;

  /** A few notices or entries. */
  private static final int MAX_SMALL_QUEUE_BYTES = 200;

  private enum Phase {
    BACKING_OFF,
    PREPARING,
    PREPARED,
    ACCEPTING
  }

  private static final class Attempt {
    /** The request of the current phase. */
    private VoteState request;

    private Phase phase = Phase.BACKING_OFF;
    private byte @Nullable [] ownValue;
    private boolean hasSentValue;
    private VoteState.@Nullable Accepted highestAccepted;

    /** The incarnation number that cast each vote of the current phase, by voter id. */
    private final Map<Integer, Long> votes = new HashMap<>();

    private int rosterVersion;
    private int highestRound;
    private int rejectionCount;

    /** The voters that were sent the request of the current phase. */
    private final BitSet askedVoterIds = new BitSet();

    /** Whether the first voters have failed to make a quorum in time. */
    private boolean needsAllVoters;

    /** Without a value of its own, a rejected attempt would only defeat a running vote. */
    private boolean isSuspended;

    private long dueMillis;

    private Attempt(VoteState request) {
      this.request = request;
    }
  }

  private final Clock clock;
  private final RandomGenerator random;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;
  private final Learner learner;
  private final DecisionRouter router;
  private final VoterSelector voterSelector;
  private final Map<Integer, Attempt> attempts = new TreeMap<>();
  private long nextRoundMillis = Long.MIN_VALUE / 2;

  Proposer(
      Clock clock,
      RandomGenerator random,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      Membership membership,
      Learner learner,
      DecisionRouter router) {
    this.clock = clock;
    this.random = random;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
    this.learner = learner;
    this.router = router;
    voterSelector = new VoterSelector(links, membership);
    messenger.registerHandler(Votes.class, this::onVotes);
  }

  /**
   * Proposes {@code decree} until its instance is decided. {@code ownsFirstBallot} skips the
   * prepare phase; at most one incarnation may pass true for an instance, and only once.
   */
  public void proposeDecree(Decree decree, boolean ownsFirstBallot) {
    Attempt attempt = resumeAttempt(decree.register(), decree.instance());
    attempt.ownValue = decree.value();
    if (attempt.phase == Phase.PREPARED || (ownsFirstBallot && attempt.highestRound == 0)) {
      startPhase(attempt, attempt.request.promised(), decree.value());
    }
  }

  /**
   * Runs the prepare phase without a value, and again if {@code promised} has defeated it. A value
   * that it finds is carried to a decision. A rejected attempt continues only after another call.
   */
  void prepareInstance(int register, int instance, @Nullable Ballot promised) {
    Attempt attempt = resumeAttempt(register, instance);
    if (promised != null && promised.compareTo(attempt.request.promised()) > 0) {
      attempt.highestRound = Math.max(attempt.highestRound, promised.round());
      // Any sooner, a post that never proposes would defeat every rival between its two phases.
      if (attempt.phase == Phase.PREPARED
          && clock.getMonotonicMillis() >= attempt.dueMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS) {
        attempt.phase = Phase.BACKING_OFF;
      }
    }
  }

  /**
   * Takes back this post's value for {@code register}, unless an accept request has left. The
   * prepare phase goes on.
   */
  public boolean tryWithdrawDecree(int register) {
    Attempt attempt = attempts.get(register);
    if (attempt == null || attempt.hasSentValue) {
      return false;
    }
    attempt.ownValue = null;
    return true;
  }

  /** Returns whether a quorum has promised this post's ballot and has accepted no value. */
  boolean isPrepared(int register) {
    Attempt attempt = attempts.get(register);
    return attempt != null && attempt.phase == Phase.PREPARED;
  }

  void runDueTasks() {
    if (attempts.isEmpty()) {
      return;
    }
    attempts
        .values()
        .removeIf(
            attempt ->
                attempt.request.instance()
                    <= learner.getDecidedInstance(attempt.request.register()));
    Map<Integer, List<Proposal>> proposalsByVoter = new TreeMap<>();
    boolean isRoundDue = isRoundDue();
    for (Attempt attempt : attempts.values()) {
      boolean isDue = !attempt.isSuspended && clock.getMonotonicMillis() >= attempt.dueMillis;
      boolean isObsolete =
          attempt.rosterVersion != localPost.getRoster().version()
              || !attempt.request.promised().proposer().equals(localPost.getIncarnation());
      if (attempt.phase == Phase.BACKING_OFF ? isDue : isObsolete) {
        startPhase(attempt, new Ballot(++attempt.highestRound, localPost.getIncarnation()), null);
      }
      if (isRoundDue
          && (attempt.phase == Phase.PREPARING || attempt.phase == Phase.ACCEPTING)
          && (isDue || attempt.askedVoterIds.isEmpty())) {
        addProposals(attempt, proposalsByVoter);
      }
    }
    if (!proposalsByVoter.isEmpty()) {
      if (membership.isMassTakeoverRunning()) {
        nextRoundMillis =
            clock.getMonotonicMillis()
                + proposalsByVoter.size() * ROUND_SPACING_BITS / links.getMeasuredKbps();
      }
      int version = localPost.getRoster().version();
      long digest = KnownIncarnations.computeDigest(localPost);
      long number = localPost.getIncarnation().number();
      proposalsByVoter.forEach(
          (voterId, proposals) ->
              messenger.sendToMember(voterId, new Proposals(version, digest, number, proposals)));
    }
  }

  /** In a mass takeover, many small rounds would starve the copies for which the last one waits. */
  private boolean isRoundDue() {
    long lateMillis = clock.getMonotonicMillis() - nextRoundMillis;
    return lateMillis >= MAX_COPY_WAIT_MILLIS
        || (lateMillis >= 0
            && localPost.getPeerIds().stream()
                .noneMatch(
                    peerId ->
                        links.isHeard(peerId)
                            && links.getQueuedBytes(peerId, Channel.LOG) > MAX_SMALL_QUEUE_BYTES));
  }

  private Attempt resumeAttempt(int register, int instance) {
    Attempt attempt = attempts.get(register);
    if (attempt == null || attempt.request.instance() != instance) {
      attempt =
          new Attempt(
              new VoteState(register, instance, new Ballot(0, localPost.getIncarnation()), null));
      attempt.rosterVersion = localPost.getRoster().version();
      attempts.put(register, attempt);
    }
    attempt.isSuspended = false;
    return attempt;
  }

  private void startPhase(Attempt attempt, Ballot ballot, byte @Nullable [] value) {
    attempt.request =
        new VoteState(
            attempt.request.register(),
            attempt.request.instance(),
            ballot,
            value == null ? null : new VoteState.Accepted(ballot, value));
    attempt.phase = value == null ? Phase.PREPARING : Phase.ACCEPTING;
    attempt.hasSentValue |= value != null;
    if (value == null) {
      attempt.rosterVersion = localPost.getRoster().version();
    }
    attempt.highestAccepted = null;
    attempt.votes.clear();
    attempt.askedVoterIds.clear();
  }

  /**
   * Channels are reliable, so a repetition serves only voters that restarted or could not vote. A
   * path with a radio gets a brief request if its voter should know the previous decision.
   */
  private void addProposals(Attempt attempt, Map<Integer, List<Proposal>> proposalsByVoter) {
    int register = attempt.request.register();
    Decree previous = learner.getDecision(register);
    Proposal whole = Proposal.fromRequest(attempt.request, previous, false);
    Proposal brief = Proposal.fromRequest(attempt.request, previous, !learner.isRecent(register));
    attempt.needsAllVoters |= !attempt.askedVoterIds.isEmpty();
    IntPredicate isSelected =
        attempt.needsAllVoters ? voterId -> true : voterSelector.selectFirstVoters();
    Roster roster = localPost.getRoster();
    for (int voterId = 0; voterId < roster.posts().size(); voterId++) {
      if (roster.isVoter(voterId)
          && isSelected.test(voterId)
          && !hasVoted(attempt, voterId)
          && (!attempt.askedVoterIds.get(voterId) || membership.isReachable(voterId))) {
        boolean isBrief = membership.hasRadioEnd(voterId) && !attempt.askedVoterIds.get(voterId);
        attempt.askedVoterIds.set(voterId);
        if (attempt.needsAllVoters || !voterSelector.isLostFastVoter(voterId)) {
          proposalsByVoter
              .computeIfAbsent(voterId, unused -> new ArrayList<>())
              .add(isBrief ? brief : whole);
        }
      }
    }
    boolean hasAskedAll = attempt.askedVoterIds.cardinality() == roster.getVoterCount();
    attempt.dueMillis = clock.getMonotonicMillis() + (hasAskedAll ? 2 : 1) * getRetryMillis();
  }

  private void onVotes(int senderId, Votes message) {
    localPost.mergeIncarnations(message.incarnations().numbers());
    List<VoteState> voteStates = new ArrayList<>(message.voteStates());
    for (Vote vote : message.votes()) {
      Attempt attempt = attempts.get(vote.register());
      if (attempt != null
          && Vote.fromRequest(attempt.request).equals(vote)
          && attempt.request.promised().proposer().number() == message.proposerNumber()) {
        voteStates.add(attempt.request);
      }
    }
    for (VoteState voteState : voteStates) {
      Attempt attempt = attempts.get(voteState.register());
      if (attempt != null
          && attempt.request.instance() == voteState.instance()
          && (attempt.phase != Phase.BACKING_OFF || isAcceptance(attempt, voteState))
          && attempt.rosterVersion == message.rosterVersion()
          && attempt.rosterVersion == localPost.getRoster().version()) {
        onVote(attempt, new Incarnation(senderId, message.incarnations().voterNumber()), voteState);
      }
    }
  }

  /** One voter's rejection does not keep a quorum of the others from choosing the value. */
  private static boolean isAcceptance(Attempt attempt, VoteState voteState) {
    Ballot ballot = attempt.request.promised();
    return attempt.request.accepted() != null
        && voteState.promised().equals(ballot)
        && voteState.accepted() != null
        && voteState.accepted().ballot().equals(ballot);
  }

  private void onVote(Attempt attempt, Incarnation voter, VoteState voteState) {
    Ballot ballot = attempt.request.promised();
    VoteState.Accepted accepted = voteState.accepted();
    boolean hasAcceptedBallot = accepted != null && accepted.ballot().equals(ballot);
    if (voteState.promised().compareTo(ballot) > 0) {
      attempt.highestRound = Math.max(attempt.highestRound, voteState.promised().round());
      attempt.rejectionCount = Math.min(attempt.rejectionCount + 1, MAX_BACKOFF_FACTOR);
      attempt.phase = Phase.BACKING_OFF;
      attempt.isSuspended = attempt.ownValue == null;
      long retryMillis = getRetryMillis();
      // The local voter's first rejection is usually for a ballot that was abandoned long ago.
      boolean isStale = voter.postId() == localPost.getPostId() && attempt.rejectionCount == 1;
      // The first ballot's rival has begun earlier, so its accept request is about to leave.
      long backoffMillis =
          isStale
              ? 0
              : ballot.round() == 0
                  ? retryMillis / 4
                  : retryMillis / 2 + random.nextLong(retryMillis * attempt.rejectionCount);
      attempt.dueMillis = clock.getMonotonicMillis() + backoffMillis;
    } else if (voteState.promised().equals(ballot)
        && (attempt.phase == Phase.PREPARING || hasAcceptedBallot)) {
      attempt.highestAccepted = VoteState.Accepted.selectHigher(attempt.highestAccepted, accepted);
      attempt.votes.put(voter.postId(), voter.number());
      if (localPost.getRoster().isQuorum(voterId -> hasVoted(attempt, voterId))) {
        onQuorum(attempt);
      }
    }
  }

  /** A vote of a superseded incarnation does not count: the voter may have forgotten it. */
  private boolean hasVoted(Attempt attempt, int voterId) {
    Long number = attempt.votes.get(voterId);
    return number != null && localPost.isNewest(new Incarnation(voterId, number));
  }

  private void onQuorum(Attempt attempt) {
    VoteState request = attempt.request;
    if (request.accepted() != null) {
      attempts.remove(request.register());
      Decree decision = request.toDecree().toDecision();
      router.broadcastDecision(decision, learner.getDecision(request.register()));
      learner.learnDecision(decision);
      return;
    }
    byte[] value =
        attempt.highestAccepted != null ? attempt.highestAccepted.value() : attempt.ownValue;
    if (value == null) {
      attempt.phase = Phase.PREPARED;
    } else {
      startPhase(attempt, request.promised(), value);
    }
  }

  private long getRetryMillis() {
    return MIN_RETRY_MILLIS
        + localPost.getPeerIds().stream()
            .filter(membership.getReachability()::isHeardNeighbour)
            .filter(peerId -> !membership.isImpaired(peerId))
            .mapToLong(links::getRoundTripMillis)
            .max()
            .orElse(0);
  }
}
