package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.Install;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;

/**
 * What the owner of one epoch sends to its standby: the shard as of the proposal, while the vote
 * runs; the changes since then, once the grant is decided; and then each new segment.
 */
final class StandbyStream {
  private final Grant proposal;
  private final SegmentQueue segments;
  private final TrackEncoder encoder;
  private @Nullable LogSegment proposedSnapshot;
  private long sentIndex;

  StandbyStream(ShardServices services, Grant proposal, ShardLog log) {
    this.proposal = proposal;
    PostContext context = services.context();
    // The standby publishes what it receives, so nothing leaves before it is on this disk.
    segments =
        new SegmentQueue(
            (standbyId, message) ->
                context.recordLog().runAfterSync(() -> context.sendMessage(standbyId, message)));
    encoder = services.createEncoder();
    proposedSnapshot = log.createSnapshot();
    segments.addSnapshot(
        proposal.standby().postId(),
        proposedSnapshot,
        encoder,
        chunk -> new ProposedLog(proposal.shard(), proposal.pair(), chunk));
  }

  /** Completes the standby's copy of {@code log}. Call it once, after the proposal has won. */
  void sendInstall(ShardLog log) {
    segments.addSnapshot(
        proposal.standby().postId(),
        log.createSegmentSince(Objects.requireNonNull(proposedSnapshot)),
        encoder,
        chunk -> new Install(proposal, chunk));
    proposedSnapshot = null;
    sentIndex = log.getIndex();
  }

  void sendSegment(LogSegment segment, List<Integer> tags) {
    long previousIndex = sentIndex;
    segments.addSegment(
        proposal.standby().postId(),
        segment,
        encoder,
        bytes -> new Append(proposal.shard(), proposal.epoch(), previousIndex, bytes, tags));
    sentIndex = segment.index();
  }

  void runDueTasks() {
    segments.sendSegments();
  }
}
