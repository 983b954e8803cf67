package org.trackpicture.core.consensus;

import java.util.List;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;

/** Ballots, vote states and values for the first epoch of shard 0. */
final class Decrees {
  static final int REGISTER = Decree.getRegister(0);

  private Decrees() {}

  static Decree createDecree(int ownerId) {
    return Decree.fromGrant(
        new Grant(
            0,
            1,
            new Incarnation(ownerId, 1),
            List.of(new Incarnation(4, 1)),
            0,
            Grant.Reason.BOOTSTRAP));
  }

  static VoteState createPromise(int round, int proposerId) {
    return new VoteState(REGISTER, 1, new Ballot(round, new Incarnation(proposerId, 1)), null);
  }

  /** The value names the proposer as the owner. */
  static VoteState createAcceptance(int round, int proposerId) {
    Ballot ballot = createPromise(round, proposerId).promised();
    return new VoteState(
        REGISTER, 1, ballot, new VoteState.Accepted(ballot, createDecree(proposerId).value()));
  }

  static int getAcceptedOwnerId(VoteState voteState) {
    return new Decree(REGISTER, 1, voteState.accepted().value()).toGrant().owner().postId();
  }
}
