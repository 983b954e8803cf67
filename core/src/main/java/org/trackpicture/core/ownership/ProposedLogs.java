package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;

/**
 * The copies of one shard that proposers have sent to this post as their proposed standby. They are
 * kept in memory only, one per proposer, and mean nothing unless that proposal wins.
 */
final class ProposedLogs {
  private record Transfer(Grant proposal, SnapshotAssembler assembler) {}

  private final ClusterSettings settings;
  private final Map<Integer, Transfer> transfersByProposer = new HashMap<>();

  ProposedLogs(ClusterSettings settings) {
    this.settings = settings;
  }

  void addChunk(ProposedLog message) {
    int proposerId = message.proposal().owner().postId();
    if (message.chunk().index() == 0) {
      transfersByProposer.put(
          proposerId,
          new Transfer(
              message.proposal(), new SnapshotAssembler(new TrackDecoder(settings.precision()))));
    }
    Transfer transfer = transfersByProposer.get(proposerId);
    if (transfer != null && transfer.proposal().equals(message.proposal())) {
      transfer.assembler().addChunk(message.chunk());
    }
  }

  @Nullable Grant findContinuableProposal(int epoch) {
    return transfersByProposer.values().stream()
        .filter(
            transfer ->
                transfer.proposal().pair().epoch() == epoch && transfer.assembler().isComplete())
        .map(Transfer::proposal)
        .filter(proposal -> proposal.reason().endsSavingAtProposal())
        .findFirst()
        .orElse(null);
  }

  /** Removes and returns the copy that the owner of {@code pair} sent, if all of it arrived. */
  @Nullable SnapshotAssembler takeLog(Pair pair) {
    Transfer transfer = transfersByProposer.get(pair.owner().postId());
    if (transfer == null || !transfer.proposal().pair().equals(pair)) {
      return null;
    }
    transfersByProposer.remove(pair.owner().postId());
    return transfer.assembler().isComplete() ? transfer.assembler() : null;
  }

  /** Discards the copies of the proposals that have lost against {@code grant}. */
  void onGrant(Grant grant) {
    transfersByProposer.values().removeIf(transfer -> grant.supersedes(transfer.proposal().pair()));
  }
}
