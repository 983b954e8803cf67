package org.trackpicture.core.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The messages of package {@code consensus}, other than {@link Decree}. */
final class ConsensusMessages {
  private ConsensusMessages() {}

  /**
   * A prepare request if {@code voteState} has no accepted value, otherwise an accept request.
   *
   * @param previous the decision of the preceding instance, which the voter stores before it votes
   */
  record Proposal(VoteState voteState, @Nullable Decree previous) {
    void writeTo(ByteWriter writer) {
      voteState.writeTo(writer);
      writer.writeNullable(previous, Decree::writeTo);
    }

    static Proposal readFrom(ByteReader reader) {
      return new Proposal(VoteState.readFrom(reader), reader.readNullable(Decree::readFrom));
    }
  }

  record Proposals(int rosterVersion, long incarnationDigest, List<Proposal> proposals)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.PROPOSALS;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(rosterVersion)
          .writeUnsigned(incarnationDigest)
          .writeList(proposals, Proposal::writeTo);
    }

    static Proposals readFrom(ByteReader reader) {
      return new Proposals(
          reader.readUnsignedInt(), reader.readUnsigned(), reader.readList(Proposal::readFrom));
    }
  }

  /**
   * A voter's durable vote states after it handled {@link Proposals}, and its incarnation vector.
   */
  record Votes(int rosterVersion, KnownIncarnations incarnations, List<VoteState> voteStates)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.VOTES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      incarnations.writeTo(writer.writeUnsigned(rosterVersion));
      writer.writeList(voteStates, VoteState::writeTo);
    }

    static Votes readFrom(ByteReader reader) {
      return new Votes(
          reader.readUnsignedInt(),
          KnownIncarnations.readFrom(reader),
          reader.readList(VoteState::readFrom));
    }
  }

  /** Asks the receiver to send {@code decision} to the cluster in place of the sender. */
  record BroadcastRequest(Decree decision) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.BROADCAST_REQUEST;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      decision.writeTo(writer);
    }

    static BroadcastRequest readFrom(ByteReader reader) {
      return new BroadcastRequest(Decree.readFrom(reader));
    }
  }

  /**
   * Asks the receiver to propose {@code decree}, which follows {@code previous}, for the sender.
   */
  record ProposalRequest(Decree decree, Decree previous) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.PROPOSAL_REQUEST;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      decree.writeTo(writer);
      previous.writeTo(writer);
    }

    static ProposalRequest readFrom(ByteReader reader) {
      return new ProposalRequest(Decree.readFrom(reader), Decree.readFrom(reader));
    }
  }

  /** A hash of the sender's decided instances. */
  record DecisionDigest(long digest) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.DECISION_DIGEST;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(digest);
    }

    static DecisionDigest readFrom(ByteReader reader) {
      return new DecisionDigest(reader.readUnsigned());
    }
  }

  /** Requests the decisions above {@code instances}, which is indexed by register. */
  record DecisionQuery(List<Integer> instances) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.DECISION_QUERY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeNumbers(instances, writer);
    }

    static DecisionQuery readFrom(ByteReader reader) {
      return new DecisionQuery(reader.readList(ByteReader::readUnsignedInt));
    }
  }

  /**
   * Registers the sender's incarnation and requests the receiver's voter state.
   *
   * @param known the sender's decided instances, or null if it expects {@code decisionDigest} to
   *     match
   */
  record StateQuery(
      long incarnationNumber,
      int rosterVersion,
      long incarnationDigest,
      long decisionDigest,
      @Nullable DecisionQuery known)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.STATE_QUERY;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(incarnationNumber)
          .writeUnsigned(rosterVersion)
          .writeUnsigned(incarnationDigest)
          .writeUnsigned(decisionDigest)
          .writeNullable(known, DecisionQuery::writeTo);
    }

    static StateQuery readFrom(ByteReader reader) {
      return new StateQuery(
          reader.readUnsigned(),
          reader.readUnsignedInt(),
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.readNullable(DecisionQuery::readFrom));
    }
  }

  /**
   * A voter's durable state.
   *
   * @param active false if the voter has restarted and answers from its disk alone
   * @param decisions those that the requester lacks, or null if its digest alone did not tell
   * @param isRolledBack whether the disk is empty or lacks synced records, and no merge has
   *     completed it yet
   */
  record StateAnswer(
      int rosterVersion,
      boolean active,
      DiskIdentity disk,
      KnownIncarnations incarnations,
      @Nullable List<Decree> decisions,
      List<VoteState> voteStates,
      boolean isRolledBack)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.STATE_ANSWER;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeUnsigned(rosterVersion);
      disk.writeTo(writer.writeBoolean(active));
      incarnations.writeTo(writer);
      writer
          .writeNullable(decisions, (decrees, output) -> output.writeList(decrees, Decree::writeTo))
          .writeList(voteStates, VoteState::writeTo)
          .writeBoolean(isRolledBack);
    }

    static StateAnswer readFrom(ByteReader reader) {
      return new StateAnswer(
          reader.readUnsignedInt(),
          reader.readBoolean(),
          DiskIdentity.readFrom(reader),
          KnownIncarnations.readFrom(reader),
          reader.readNullable(input -> input.readList(Decree::readFrom)),
          reader.readList(VoteState::readFrom),
          reader.readBoolean());
    }
  }

  static void writeNumbers(List<? extends Number> numbers, ByteWriter writer) {
    writer.writeList(numbers, (number, output) -> output.writeUnsigned(number.longValue()));
  }
}
