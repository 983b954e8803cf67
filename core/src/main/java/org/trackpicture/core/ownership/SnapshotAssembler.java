package org.trackpicture.core.ownership;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackDecoder;

/**
 * Rebuilds a shard from its chunks. A complete series of chunks can be followed by another, which
 * holds later changes. After a missing chunk it never completes.
 */
final class SnapshotAssembler {
  private final TrackDecoder decoder;
  private final ShardLog log = new ShardLog();
  private int nextIndex;
  private boolean complete;
  private boolean broken;

  SnapshotAssembler(TrackDecoder decoder) {
    this.decoder = decoder;
  }

  ShardLog getLog() {
    return log;
  }

  boolean isComplete() {
    return complete;
  }

  /** Returns the shard if {@code chunk} completes a series. */
  @Nullable ShardLog addChunk(SnapshotChunk chunk) {
    broken |= chunk.index() != nextIndex;
    if (!broken) {
      log.applyBatch(LogBatch.decompressBatch(chunk.batch(), decoder));
      nextIndex = (nextIndex + 1) % chunk.count();
    }
    complete = !broken && nextIndex == 0;
    return complete ? log : null;
  }
}
