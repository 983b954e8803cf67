package org.trackpicture.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.consensus.Decrees.createAcceptance;
import static org.trackpicture.core.consensus.Decrees.createDecree;
import static org.trackpicture.core.consensus.Decrees.createPromise;
import static org.trackpicture.core.consensus.Decrees.getAcceptedOwnerId;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ScriptedPost;
import org.trackpicture.core.consensus.ConsensusMessages.Proposals;
import org.trackpicture.core.consensus.ConsensusMessages.StateAnswer;
import org.trackpicture.core.consensus.ConsensusMessages.StateQuery;
import org.trackpicture.core.consensus.ConsensusMessages.Vote;
import org.trackpicture.core.consensus.ConsensusMessages.Votes;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.RecordCodec;

class VoterTest {
  private static final int SENDER_ID = 1;

  private final ScriptedPost post = new ScriptedPost(0);
  private final Learner learner =
      new Learner(
          post.clock,
          post.settings,
          post.messenger,
          post.recordLog,
          post.membership,
          decision -> {});
  private final List<Decree> acceptedDecrees = new ArrayList<>();
  private final Voter voter =
      new Voter(
          post.counters,
          post.messenger,
          post.recordLog,
          new VoterLog(post.clock, post.recordLog),
          post.localPost,
          learner,
          request -> acceptedDecrees.add(request.toDecree()));

  private void sendRequest(VoteState request) {
    post.receiveMessage(
        request.promised().proposer().postId(),
        new Proposals(1, 0, 1, List.of(Proposal.fromRequest(request, null, false))));
  }

  private List<Votes> takeVotes() {
    return takeVotes(SENDER_ID);
  }

  private List<Votes> takeVotes(int proposerId) {
    return post.takeMessages(
        proposerId, MessageType.VOTES, reader -> RecordCodec.read(reader, Votes.class));
  }

  private VoteState requestVote(VoteState request) {
    post.localPost.activateIncarnation();
    sendRequest(request);
    post.syncDisk();
    Votes answer = takeVotes(request.promised().proposer().postId()).get(0);
    return answer.votes().contains(Vote.fromRequest(request))
        ? request
        : answer.voteStates().get(0);
  }

  @Test
  void voteLeavesOnlyAfterItIsSynced() {
    post.localPost.activateIncarnation();

    sendRequest(createPromise(1, 1));
    assertThat(takeVotes()).isEmpty();

    post.syncDisk();
    assertThat(takeVotes())
        .flatMap(Votes::votes)
        .containsExactly(Vote.fromRequest(createPromise(1, 1)));
  }

  @Test
  void restartedVoterIsSilentUntilItIsActive() {
    sendRequest(createAcceptance(0, 1));
    post.syncDisk();

    assertThat(takeVotes()).isEmpty();
    assertThat(voter.getUndecidedVoteStates()).isEmpty();
  }

  @Test
  void promiseRejectsALowerBallot() {
    requestVote(createPromise(2, 2));

    assertThat(requestVote(createAcceptance(1, 1))).isEqualTo(createPromise(2, 2));
    assertThat(acceptedDecrees).isEmpty();
  }

  @Test
  void higherPromiseReportsTheAcceptedValue() {
    requestVote(createAcceptance(0, 1));

    VoteState vote = requestVote(createPromise(1, 2));

    assertThat(vote.promised()).isEqualTo(createPromise(1, 2).promised());
    assertThat(getAcceptedOwnerId(vote)).isEqualTo(1);
    assertThat(acceptedDecrees).hasSize(1);
  }

  @Test
  void requestForADecidedEpochIsNotAccepted() {
    post.localPost.activateIncarnation();
    learner.learnDecision(createDecree(2));

    sendRequest(createAcceptance(5, 1));

    assertThat(post.takeMessages(SENDER_ID, MessageType.DECISION, Decree::readFrom))
        .map(Decree::toGrant)
        .containsExactly(createDecree(2).toGrant());
    assertThat(acceptedDecrees).isEmpty();
  }

  @Test
  void restartedPeerGetsTheUndecidedVoteStatesAndLaterVotesNameItsIncarnation() {
    requestVote(createPromise(3, 1));

    post.receiveMessage(2, new StateQuery(77, 1, 0, 0, null));
    post.syncDisk();
    assertThat(
            post.takeMessages(
                2, MessageType.STATE_ANSWER, reader -> RecordCodec.read(reader, StateAnswer.class)))
        .flatMap(StateAnswer::voteStates)
        .containsExactly(createPromise(3, 1));

    sendRequest(createAcceptance(3, 1));
    post.syncDisk();
    assertThat(takeVotes().get(0).incarnations().numbers()).element(2).isEqualTo(77L);
  }
}
