package org.trackpicture.core.codec;

import org.trackpicture.core.track.ShardMap;

/**
 * Codes which of its shard's last epochs an update has, from the time of its observation. A loss
 * gives a shard several epochs within seconds, and a stream that is behind sends states of all of
 * them together. A <i>pair</i> is an epoch with its owner, as in {@link OwnershipCoder}.
 */
final class EpochTimeCoder {
  private static final int EPOCHS_PER_SHARD = 4;

  // The ints of an entry. The start is the estimated observation time in milliseconds, and wraps.
  private static final int EPOCH = 0;
  private static final int OWNER = 1;
  private static final int START = 2;
  private static final int ENTRY_SIZE = 3;

  private static final int MAX_TIME_CLASS = 9;

  /** Limits the effect of one late report on the start of an epoch. */
  private static final int MAX_CORRECTION_MILLIS = 400;

  private final ValueModel model;
  private final int unitMillis;

  /** For each shard, its entries from the highest pair to the lowest. Unused ones are 0. */
  private final int[] entries;

  EpochTimeCoder(StreamState stream) {
    model = stream.createModel();
    unitMillis = stream.precision.millisPerTimeUnit;
    ShardMap shardMap = stream.dictionary.shardMap;
    entries =
        stream.createLearnedArray(getOffset(shardMap == null ? 1 : shardMap.getShardCount()), 0);
  }

  /**
   * Returns whether {@link #codePair} can code the change from {@code previous} to {@code pair}.
   */
  boolean canCodePair(long pair, long previous, int shard) {
    return pair == previous || (pair > previous && containsPair(pair, shard));
  }

  /** {@code time} is that of the update's observation, which {@code isNewObservation} or not. */
  long codePair(long pair, long previous, int shard, long time, boolean isNewObservation) {
    for (int offset = getOffset(shard);
        offset < getOffset(shard + 1) && loadPair(offset) > previous;
        offset += ENTRY_SIZE) {
      int sinceMillis = (int) time * unitMillis - entries[offset + START];
      int timeClass = Quantizers.toSignedRealClass(sinceMillis / 100f, MAX_TIME_CLASS);
      boolean isEqual =
          model
              .selectContext(isNewObservation ? timeClass : MAX_TIME_CLASS + 1)
              .codeFlag(pair == loadPair(offset));
      if (isNewObservation && isEqual == sinceMillis < 0) {
        entries[offset + START] +=
            Quantizers.limitMagnitude(sinceMillis / 2 + (isEqual ? 0 : 1), MAX_CORRECTION_MILLIS);
      }
      if (isEqual) {
        return loadPair(offset);
      }
    }
    return previous;
  }

  /** Learns {@code pair} from an update at {@code time} that had to name it. */
  void addPair(long pair, int shard, long time) {
    int endOffset = getOffset(shard + 1);
    int offset = findOffset(pair, shard);
    if (offset < endOffset && loadPair(offset) != pair) {
      System.arraycopy(
          entries, offset, entries, offset + ENTRY_SIZE, endOffset - offset - ENTRY_SIZE);
      entries[offset + EPOCH] = OwnershipCoder.getEpoch(pair);
      entries[offset + OWNER] = OwnershipCoder.getOwnerId(pair);
      entries[offset + START] = (int) time * unitMillis;
    }
  }

  private boolean containsPair(long pair, int shard) {
    int offset = findOffset(pair, shard);
    return offset < getOffset(shard + 1) && loadPair(offset) == pair;
  }

  /** Returns the first entry of {@code shard} that is not above {@code pair}, or their end. */
  private int findOffset(long pair, int shard) {
    int offset = getOffset(shard);
    while (offset < getOffset(shard + 1) && loadPair(offset) > pair) {
      offset += ENTRY_SIZE;
    }
    return offset;
  }

  private static int getOffset(int shard) {
    return shard * EPOCHS_PER_SHARD * ENTRY_SIZE;
  }

  private long loadPair(int offset) {
    return OwnershipCoder.toPair(entries[offset + EPOCH], entries[offset + OWNER]);
  }
}
