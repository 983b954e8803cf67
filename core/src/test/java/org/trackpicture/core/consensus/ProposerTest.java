package org.trackpicture.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.consensus.Decrees.createAcceptance;
import static org.trackpicture.core.consensus.Decrees.createDecree;
import static org.trackpicture.core.consensus.Decrees.createPromise;
import static org.trackpicture.core.consensus.Decrees.getAcceptedOwnerId;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.ScriptedPost;
import org.trackpicture.core.consensus.ConsensusMessages.Proposals;
import org.trackpicture.core.consensus.ConsensusMessages.Vote;
import org.trackpicture.core.consensus.ConsensusMessages.Votes;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.RecordCodec;

/** Post 0 proposes, and three of the five voters are a quorum. */
class ProposerTest {
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  private final ScriptedPost post = new ScriptedPost(0);
  private final List<Integer> decidedOwnerIds = new ArrayList<>();
  private final Learner learner =
      new Learner(
          post.clock,
          post.settings,
          post.messenger,
          post.recordLog,
          post.membership,
          decision -> decidedOwnerIds.add(decision.toGrant().owner().postId()));
  private final Proposer proposer =
      new Proposer(
          post.clock,
          post.random,
          post.links,
          post.messenger,
          post.localPost,
          post.membership,
          learner,
          new DecisionRouter(post.messenger, post.localPost, post.membership));

  private List<VoteState> takeRequests() {
    proposer.runDueTasks();
    return post
        .takeMessages(1, MessageType.PROPOSALS, reader -> RecordCodec.read(reader, Proposals.class))
        .stream()
        .flatMap(message -> message.proposals().stream())
        .map(proposal -> proposal.toRequest(post.localPost.getIncarnation(), null))
        .toList();
  }

  private VoteState takeRequest() {
    List<VoteState> requests = takeRequests();
    assertThat(requests).hasSize(1);
    return requests.get(0);
  }

  private void castVotes(VoteState vote, int... voterIds) {
    for (int voterId : voterIds) {
      post.receiveMessage(
          voterId,
          new Votes(1, new KnownIncarnations(1, 0, List.of()), 0, List.of(), List.of(vote)));
    }
  }

  private void castBriefVotes(VoteState request, long proposerNumber) {
    KnownIncarnations incarnations = new KnownIncarnations(1, 0, List.of());
    List<Vote> votes = List.of(Vote.fromRequest(request));
    for (int voterId = 1; voterId <= 3; voterId++) {
      post.receiveMessage(voterId, new Votes(1, incarnations, proposerNumber, votes, List.of()));
    }
  }

  @Test
  void briefVoteCountsOnlyForItsPhaseAndItsIncarnation() {
    long number = post.localPost.getIncarnation().number();
    proposer.proposeDecree(createDecree(0), false);
    VoteState preparation = takeRequest();
    castBriefVotes(preparation, number);
    VoteState request = takeRequest();

    castBriefVotes(preparation, number);
    castBriefVotes(request, number - 1);
    assertThat(decidedOwnerIds).isEmpty();

    castBriefVotes(request, number);
    assertThat(decidedOwnerIds).containsExactly(0);
  }

  @Test
  void firstBallotDecidesInOneRoundWithAQuorumOfDistinctVoters() {
    proposer.proposeDecree(createDecree(0), true);
    VoteState request = takeRequest();
    assertThat(request.promised().round()).isZero();

    castVotes(request, 1, 2, 2);
    assertThat(decidedOwnerIds).isEmpty();

    castVotes(request, 3);
    assertThat(decidedOwnerIds).containsExactly(0);
  }

  @Test
  void otherProposerPreparesFirstAndLatePromisesAreNoAcceptances() {
    proposer.proposeDecree(createDecree(0), false);
    VoteState preparation = takeRequest();
    assertThat(preparation.accepted()).isNull();

    castVotes(preparation, 1, 2, 3);
    VoteState request = takeRequest();
    castVotes(request, 1, 2);
    castVotes(preparation, 4);

    assertThat(getAcceptedOwnerId(request)).isZero();
    assertThat(decidedOwnerIds).isEmpty();
  }

  @Test
  void rejectedProposerRetriesAboveItsRivalWithTheHighestAcceptedValue() {
    proposer.proposeDecree(createDecree(0), false);
    takeRequest();
    castVotes(createPromise(7, 3), 1);
    assertThat(takeRequests()).isEmpty();

    post.clock.advanceMillis(MAX_BACKOFF_MILLIS);
    VoteState preparation = takeRequest();
    castVotes(preparation.mergeWith(createAcceptance(6, 2)), 1);
    castVotes(preparation.mergeWith(createAcceptance(5, 1)), 2, 3);
    castVotes(takeRequest(), 1, 2, 3);

    assertThat(preparation.promised().round()).isEqualTo(8);
    assertThat(decidedOwnerIds).containsExactly(2);
  }

  @Test
  void quorumOfAcceptancesDecidesAfterARejection() {
    proposer.proposeDecree(createDecree(0), true);
    VoteState request = takeRequest();

    castVotes(createPromise(7, 4), 4);
    castVotes(request, 1, 2, 3);

    assertThat(decidedOwnerIds).containsExactly(0);
  }

  @Test
  void voteOfARestartedVoterDoesNotCount() {
    proposer.proposeDecree(createDecree(0), true);
    VoteState request = takeRequest();
    castVotes(request, 1, 2);

    post.localPost.mergeIncarnation(new Incarnation(1, 2));
    castVotes(request, 3);
    assertThat(decidedOwnerIds).isEmpty();

    castVotes(request, 4);
    assertThat(decidedOwnerIds).containsExactly(0);
  }

  @Test
  void newRosterDiscardsTheVotesAndRestartsWithAPreparation() {
    proposer.proposeDecree(createDecree(0), true);
    VoteState request = takeRequest();

    post.localPost.setRoster(new Roster(2, post.localPost.getRoster().posts(), List.of()));
    castVotes(request, 1, 2, 3);

    assertThat(decidedOwnerIds).isEmpty();
    assertThat(takeRequest().accepted()).isNull();
  }

  @Test
  void preparedInstanceNeedsOneMoreRound() {
    proposer.prepareInstance(Decrees.REGISTER, 1, null);
    castVotes(takeRequest(), 1, 2, 3);
    assertThat(proposer.isPrepared(Decrees.REGISTER)).isTrue();

    proposer.proposeDecree(createDecree(0), false);
    castVotes(takeRequest(), 1, 2, 3);

    assertThat(decidedOwnerIds).containsExactly(0);
  }

  @Test
  void promiseThatTheLocalVoterAlreadyHeldCausesNoBackoff() {
    proposer.proposeDecree(createDecree(0), false);
    takeRequest();

    castVotes(createPromise(7, 3), 0);

    assertThat(takeRequest().promised().round()).isEqualTo(8);
  }

  @Test
  void rejectedEarlyPreparationWaitsForAProposal() {
    proposer.prepareInstance(Decrees.REGISTER, 1, null);
    takeRequest();
    castVotes(createPromise(7, 3), 0);
    post.clock.advanceMillis(MAX_BACKOFF_MILLIS);
    assertThat(takeRequests()).isEmpty();

    proposer.proposeDecree(createDecree(0), false);

    assertThat(takeRequest().promised().round()).isEqualTo(8);
  }

  @Test
  void preparedAttemptLeavesARivalTheTimeForItsVote() {
    proposer.prepareInstance(Decrees.REGISTER, 1, null);
    castVotes(takeRequest(), 1, 2, 3);
    Ballot rival = createPromise(7, 3).promised();

    proposer.prepareInstance(Decrees.REGISTER, 1, rival);
    assertThat(takeRequests()).isEmpty();

    post.clock.advanceMillis(2 * MAX_BACKOFF_MILLIS);
    proposer.prepareInstance(Decrees.REGISTER, 1, rival);
    assertThat(takeRequest().promised().round()).isEqualTo(8);
  }

  @Test
  void attemptEndsWhenAnotherDecisionIsLearned() {
    proposer.proposeDecree(createDecree(0), false);

    learner.learnDecision(createDecree(3));

    assertThat(takeRequests()).isEmpty();
  }
}
