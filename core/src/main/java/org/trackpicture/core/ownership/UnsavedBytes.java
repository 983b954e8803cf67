package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * The bytes that this post has sequenced and that are not yet saved, by the access link that must
 * carry them: its own, and each standby's. All shards share those links.
 */
final class UnsavedBytes {
  /** A shard with less than this part of a link's limit is not refused for the others' backlog. */
  private static final int MIN_SHARE_DIVISOR = 32;

  private record Batch(long endIndex, int byteCount, List<Integer> memberIds) {}

  private final IntUnaryOperator getLinkKbps;
  private final Map<Integer, Long> byteCountsByPost = new HashMap<>();

  UnsavedBytes(IntUnaryOperator getLinkKbps) {
    this.getLinkKbps = getLinkKbps;
  }

  Account createAccount() {
    return new Account();
  }

  /** The part of one shard. Each list of members starts with the owner. */
  final class Account {
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long byteCount;
    private long releasedIndex = -1;

    void addBatch(long endIndex, int batchByteCount, List<Integer> memberIds) {
      if (endIndex > releasedIndex) {
        batches.add(new Batch(endIndex, batchByteCount, memberIds));
        countBatch(batches.getLast(), 1);
      }
    }

    void releaseBatches(long savedIndex) {
      releasedIndex = savedIndex;
      while (!batches.isEmpty() && batches.getFirst().endIndex() <= savedIndex) {
        countBatch(batches.removeFirst(), -1);
      }
    }

    private void countBatch(Batch batch, int sign) {
      long change = (long) sign * batch.byteCount();
      byteCount += change;
      for (int standbyId : batch.memberIds().subList(1, batch.memberIds().size())) {
        byteCountsByPost.merge(standbyId, change, Long::sum);
        byteCountsByPost.merge(batch.memberIds().get(0), change, Long::sum);
      }
    }

    /** Returns the longest time that the link of one of {@code memberIds} needs for its backlog. */
    long getBacklogMillis(List<Integer> memberIds) {
      long maxMillis = 0;
      for (int postId : memberIds) {
        long linkByteCount =
            Math.min(byteCountsByPost.getOrDefault(postId, 0L), MIN_SHARE_DIVISOR * byteCount);
        int linkKbps = Math.max(1, getLinkKbps.applyAsInt(postId));
        maxMillis = Math.max(maxMillis, Byte.SIZE * linkByteCount / linkKbps);
      }
      return maxMillis;
    }
  }
}
