package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;

/**
 * The copies of one shard that proposers have sent to this post as their proposed standby. They are
 * kept in memory only, one per proposer, and mean nothing unless that proposal wins.
 */
final class ProposedLogs {
  private record Transfer(Grant proposal, SnapshotAssembler assembler) {}

  private final OwnershipFactory factory;
  private final Map<Integer, Transfer> transfersByProposer = new HashMap<>();

  ProposedLogs(OwnershipFactory factory) {
    this.factory = factory;
  }

  void addPart(ProposedLog message) {
    Grant proposal = message.proposal();
    int proposerId = proposal.owner().postId();
    if (message.part().isFirst()) {
      Notice rejection =
          new Notice(MessageType.SNAPSHOT_REJECTION, proposal.shard(), proposal.epoch());
      transfersByProposer.put(
          proposerId,
          new Transfer(proposal, factory.createSnapshotAssembler(proposerId, rejection)));
    }
    Transfer transfer = transfersByProposer.get(proposerId);
    if (transfer != null && transfer.proposal().equals(proposal)) {
      transfer.assembler().addPart(message.part());
    }
  }

  @Nullable Grant findContinuableProposal(int epoch) {
    return transfersByProposer.values().stream()
        .filter(
            transfer ->
                transfer.proposal().pair().epoch() == epoch
                    && transfer.assembler().findCompleteLog() != null)
        .map(Transfer::proposal)
        .filter(Grant::hasFinalProposedLog)
        .findFirst()
        .orElse(null);
  }

  /** Returns the copy that the owner of {@code pair} has sent or is sending. */
  @Nullable SnapshotAssembler findCopy(Pair pair) {
    Transfer transfer = transfersByProposer.get(pair.owner().postId());
    return transfer != null && transfer.proposal().pair().equals(pair)
        ? transfer.assembler()
        : null;
  }

  void removeCopy(Pair pair) {
    transfersByProposer.values().removeIf(transfer -> transfer.proposal().pair().equals(pair));
  }

  /** The reset can have discarded a rejection or its answer, so no chunks need follow. */
  void onSessionReset(int peerId) {
    transfersByProposer.computeIfPresent(
        peerId, (unused, transfer) -> transfer.assembler().isRejected() ? null : transfer);
  }

  /** Discards the copies of the proposals that have lost against {@code grant}. */
  void onGrant(Grant grant) {
    transfersByProposer.values().removeIf(transfer -> grant.supersedes(transfer.proposal().pair()));
  }
}
