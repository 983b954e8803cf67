package org.trackpicture.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.wire.RecordCodec;

class ProposalTest {
  private static final long NUMBER = 1L << 46;
  private static final Incarnation OWNER = new Incarnation(0, NUMBER);
  private static final Incarnation STANDBY = new Incarnation(1, NUMBER + 1);
  private static final Incarnation SECOND_STANDBY = new Incarnation(2, NUMBER + 2);
  private static final Decree PREVIOUS = createDecree(1, 0, OWNER, STANDBY, SECOND_STANDBY);

  private static Decree createDecree(
      int epoch, int generation, Incarnation owner, Incarnation... standbys) {
    return Decree.fromGrant(
        new Grant(5, epoch, owner, List.of(standbys), generation, Grant.Reason.TAKEOVER));
  }

  private static Proposal createProposal(Decree decree) {
    Ballot ballot = new Ballot(0, STANDBY);
    VoteState request =
        new VoteState(
            decree.register(),
            decree.instance(),
            ballot,
            new VoteState.Accepted(ballot, decree.value()));
    return Proposal.fromRequest(request, PREVIOUS, true);
  }

  @Test
  void removalOfAMemberTakesAtMostTwentyBytes() {
    Decree removal = createDecree(2, 0, SECOND_STANDBY, STANDBY);
    Proposal proposal = createProposal(removal);

    assertThat(RecordCodec.encode(proposal)).hasSizeLessThanOrEqualTo(20);
    assertThat(proposal.toRequest(STANDBY, PREVIOUS).accepted().value()).isEqualTo(removal.value());
  }

  @Test
  void restartedMemberKeepsItsNewNumber() {
    Decree decree = createDecree(2, 0, STANDBY, new Incarnation(OWNER.postId(), NUMBER + 9));

    assertThat(createProposal(decree).toRequest(STANDBY, PREVIOUS).accepted().value())
        .isEqualTo(decree.value());
  }

  @Test
  void voterWithoutThePreviousDecisionCannotVoteOnABriefRequest() {
    Proposal proposal = createProposal(createDecree(2, 0, SECOND_STANDBY, STANDBY));

    assertThat(proposal.toRequest(STANDBY, null)).isNull();
    assertThat(proposal.toRequest(STANDBY, createDecree(1, 0, STANDBY, SECOND_STANDBY))).isNull();
  }

  @Test
  void newGenerationIsSentWhole() {
    Decree recovery = createDecree(2, 1, SECOND_STANDBY, STANDBY);
    Proposal proposal = createProposal(recovery);

    assertThat(proposal.previous()).isEqualTo(PREVIOUS);
    assertThat(proposal.value()).isEqualTo(recovery.value());
  }
}
