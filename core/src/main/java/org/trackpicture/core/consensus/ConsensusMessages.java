package org.trackpicture.core.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.SentAs;

/** The messages of package {@code consensus}, other than {@link Decree}. */
final class ConsensusMessages {
  private ConsensusMessages() {}

  @SentAs(MessageType.PROPOSALS)
  record Proposals(
      int rosterVersion, long incarnationDigest, long proposerNumber, List<Proposal> proposals)
      implements Message {}

  /** The voter's state is exactly the {@link Proposal} with these numbers. */
  record Vote(int register, int instance, int round, boolean hasValue) {
    static Vote fromRequest(VoteState request) {
      return new Vote(
          request.register(),
          request.instance(),
          request.promised().round(),
          request.accepted() != null);
    }
  }

  /**
   * A voter's durable state after it handled {@link Proposals}, and its incarnation vector.
   *
   * @param voteStates those that differ from their request
   */
  @SentAs(MessageType.VOTES)
  record Votes(
      int rosterVersion,
      KnownIncarnations incarnations,
      long proposerNumber,
      List<Vote> votes,
      List<VoteState> voteStates)
      implements Message {}

  /** A hash of the sender's decided instances. */
  @SentAs(MessageType.DECISION_DIGEST)
  record DecisionDigest(long digest) implements Message {}

  /** Requests the decisions above {@code instances}, which is indexed by register. */
  @SentAs(MessageType.DECISION_QUERY)
  record DecisionQuery(List<Integer> instances) implements Message {}

  /**
   * Registers the sender's incarnation and requests the receiver's voter state.
   *
   * @param known the sender's decided instances, or null if it expects {@code decisionDigest} to
   *     match
   */
  @SentAs(MessageType.STATE_QUERY)
  record StateQuery(
      long incarnationNumber,
      int rosterVersion,
      long incarnationDigest,
      long decisionDigest,
      @Nullable DecisionQuery known)
      implements Message {}

  /**
   * A voter's durable state.
   *
   * @param active false if the voter has restarted and answers from its disk alone
   * @param needsInstances whether the requester's digest alone did not tell what it lacks
   * @param decisions those that the requester lacks
   * @param isRolledBack whether the disk is empty or lacks synced records, and no merge has
   *     completed it yet
   */
  @SentAs(MessageType.STATE_ANSWER)
  record StateAnswer(
      int rosterVersion,
      boolean active,
      DiskIdentity disk,
      KnownIncarnations incarnations,
      boolean needsInstances,
      List<Decree> decisions,
      List<VoteState> voteStates,
      boolean isRolledBack)
      implements Message {}
}
