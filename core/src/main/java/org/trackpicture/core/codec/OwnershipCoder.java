package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkRange;

import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/**
 * Codes a pair of epoch and owner. It is usually the newest of the track's shard. Any other is
 * coded as its rank among the recent ones.
 */
final class OwnershipCoder {
  private static final int RECENT_COUNT = 63;

  private enum Field {
    IS_ADOPTED,
    IS_NEWEST,
    RANK,
    EPOCH,
    OWNER
  }

  private final ValueModel model;

  // Each pair takes two ints.
  private final int[] newestPairs;
  private final int[] recentPairs;

  OwnershipCoder(StreamState stream) {
    model = stream.createModel();
    ShardMap shardMap = stream.dictionary.shardMap;
    newestPairs = stream.createLearnedArray(shardMap == null ? 2 : 2 * shardMap.getShardCount(), 0);
    recentPairs = stream.createLearnedArray(2 * RECENT_COUNT, 0);
  }

  static long getPair(TrackState state) {
    return toPair(state.epoch(), state.ownerId());
  }

  static int getEpoch(long pair) {
    return (int) (pair >> 32);
  }

  static int getOwnerId(long pair) {
    return (int) pair;
  }

  /** Returns whether another track of {@code shard} has moved on from {@code pair}. */
  private boolean isOutdated(long pair, int shard) {
    return getEpoch(pair) < newestPairs[2 * shard];
  }

  /** Returns the newest pair of {@code shard} if that is {@code pair}, or else {@code previous}. */
  long codeAdoption(long pair, long previous, int shard) {
    long newest = loadPair(newestPairs, shard);
    return isOutdated(previous, shard)
            && model.selectField(Field.IS_ADOPTED, 0).codeFlag(pair == newest)
        ? newest
        : previous;
  }

  /** {@code context} is the class of a new track's id, or negative for a change. */
  long codePair(long pair, int shard, int context) {
    long newest = loadPair(newestPairs, shard);
    if (model.selectField(Field.IS_NEWEST, Math.min(0, context)).codeFlag(pair == newest)) {
      return newest;
    }
    int rank = 0;
    while (rank < RECENT_COUNT && loadPair(recentPairs, rank) != pair) {
      rank++;
    }
    rank =
        model.selectField(Field.RANK, context).codeCount(rank == RECENT_COUNT ? 0 : rank + 1) - 1;
    checkRange("ownership rank", rank, -1, RECENT_COUNT - 1);
    long result =
        rank >= 0
            ? loadPair(recentPairs, rank)
            : toPair(
                getEpoch(newest)
                    + (int)
                        model
                            .selectField(Field.EPOCH, 0)
                            .codeSigned(getEpoch(pair) - getEpoch(newest)),
                (int) model.selectField(Field.OWNER, 0).codeSigned(getOwnerId(pair)));
    System.arraycopy(recentPairs, 0, recentPairs, 2, 2 * (rank >= 0 ? rank : RECENT_COUNT - 1));
    storePair(recentPairs, 0, result);
    if (!isOutdated(result, shard)) {
      storePair(newestPairs, shard, result);
    }
    return result;
  }

  private static long loadPair(int[] pairs, int index) {
    return toPair(pairs[2 * index], pairs[2 * index + 1]);
  }

  private static void storePair(int[] pairs, int index, long pair) {
    pairs[2 * index] = getEpoch(pair);
    pairs[2 * index + 1] = getOwnerId(pair);
  }

  static long toPair(int epoch, int ownerId) {
    return (long) epoch << 32 | Integer.toUnsignedLong(ownerId);
  }
}
