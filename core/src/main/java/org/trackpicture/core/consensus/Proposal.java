package org.trackpicture.core.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * A request to a voter, whose ballot is {@code round} of the sender.
 *
 * @param value empty in a prepare request
 * @param previous the decision of the preceding instance, which the voter stores before it votes
 * @param previousHash not 0 in a <em>brief</em> request, which has a sixth of the size. That omits
 *     {@code previous}, and has only the changes of the grant as its {@code value}.
 */
record Proposal(
    int register,
    int instance,
    int round,
    byte[] value,
    @Nullable Decree previous,
    int previousHash) {
  /** Those {@code members} that the previous grant has too have the number 0. */
  record Changes(List<Incarnation> members, Grant.Reason reason, boolean firstStandbyOwnsBallot) {}

  /** The result is brief only if it {@code canBeBrief}, and if that gives the voter equal bytes. */
  static Proposal fromRequest(VoteState request, @Nullable Decree previous, boolean canBeBrief) {
    int register = request.register();
    int round = request.promised().round();
    byte[] value = request.accepted() == null ? new byte[0] : request.accepted().value();
    if (canBeBrief && previous != null && register != Decree.ROSTER_REGISTER) {
      byte[] changes =
          value.length == 0
              ? value
              : encodeChanges(previous.toGrant(), request.toDecree().toGrant());
      Proposal brief =
          new Proposal(register, request.instance(), round, changes, null, computeHash(previous));
      if (Arrays.equals(brief.decodeValue(previous), value)) {
        return brief;
      }
    }
    return new Proposal(register, request.instance(), round, value, previous, 0);
  }

  /** Returns null if this request is brief, and the voter's {@code decision} is not its base. */
  @Nullable VoteState toRequest(Incarnation proposer, @Nullable Decree decision) {
    Ballot ballot = new Ballot(round, proposer);
    byte[] wholeValue = decodeValue(decision);
    return wholeValue == null
        ? null
        : new VoteState(
            register,
            instance,
            ballot,
            wholeValue.length == 0 ? null : new VoteState.Accepted(ballot, wholeValue));
  }

  /** After a rollback that no disk reveals, two posts can know different grants of one epoch. */
  private static int computeHash(Decree decision) {
    return 1 + Math.floorMod(Arrays.hashCode(decision.value()), 16_381);
  }

  private static byte[] encodeChanges(Grant base, Grant grant) {
    List<Incarnation> members =
        grant.getMembers().stream()
            .map(member -> base.getMembers().contains(member) ? omitNumber(member) : member)
            .toList();
    ByteWriter writer = new ByteWriter();
    PackedCodec.write(new Changes(members, grant.reason(), grant.firstStandbyOwnsBallot()), writer);
    return writer.toByteArray();
  }

  private static Incarnation omitNumber(Incarnation member) {
    return new Incarnation(member.postId(), 0);
  }

  private byte @Nullable [] decodeValue(@Nullable Decree decision) {
    if (previousHash == 0) {
      return value;
    } else if (decision == null
        || decision.instance() != instance - 1
        || computeHash(decision) != previousHash) {
      return null;
    }
    return value.length == 0 ? value : Decree.fromGrant(applyChanges(decision.toGrant())).value();
  }

  private Grant applyChanges(Grant base) {
    Changes changes = PackedCodec.read(new ByteReader(value), Changes.class);
    List<Incarnation> members = new ArrayList<>(changes.members());
    base.getMembers()
        .forEach(member -> Collections.replaceAll(members, omitNumber(member), member));
    return new Grant(
        base.shard(),
        instance,
        members.get(0),
        members.subList(1, members.size()),
        base.generation(),
        changes.reason(),
        base.diskRecoveryCount(),
        base.clusterVersion(),
        changes.firstStandbyOwnsBallot(),
        null);
  }
}
