package org.trackpicture.core.codec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes a pair of epoch and owner as its rank among the recently coded pairs. It also remembers
 * which pairs a track has left: after a takeover, the other tracks of that pair will follow.
 */
final class OwnershipCoder implements LearnedState {
  private static final int MAX_RECENT_COUNT = 63;

  private final ValueModel model;
  private final long[] recentPairs = new long[MAX_RECENT_COUNT];
  private final long[] replacedPairs = new long[64];
  private int recentCount;

  OwnershipCoder(StreamState stream) {
    model = stream.createModel();
    Arrays.fill(replacedPairs, -1);
    stream.learnedStates.add(this);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writePairs(Arrays.stream(recentPairs, 0, recentCount), writer);
    writePairs(Arrays.stream(replacedPairs).filter(pair -> pair != -1), writer);
  }

  private static void writePairs(LongStream pairs, ByteWriter writer) {
    writer.writeList(pairs.boxed().toList(), (pair, output) -> output.writeSigned(pair));
  }

  @Override
  public void readFrom(ByteReader reader) {
    List<Long> pairs = reader.readList(ByteReader::readSigned);
    if (pairs.size() > MAX_RECENT_COUNT) {
      throw new MalformedDataException(pairs.size() + " recent pairs exceed " + MAX_RECENT_COUNT);
    }
    pairs.forEach(pair -> recentPairs[recentCount++] = pair);
    reader
        .readList(ByteReader::readSigned)
        .forEach(pair -> replacedPairs[getHashIndex(pair)] = pair);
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

  boolean wasReplaced(long pair) {
    return replacedPairs[getHashIndex(pair)] == pair;
  }

  long codeReplacement(long pair, long previousPair) {
    replacedPairs[getHashIndex(previousPair)] = previousPair;
    return codePair(pair, -1);
  }

  long codePair(long pair, int context) {
    int rank = 0;
    while (rank < recentCount && recentPairs[rank] != pair) {
      rank++;
    }
    long symbol = model.selectContext(context + 3).codeUnsigned(rank == recentCount ? 0 : rank + 1);
    if (symbol < 0 || symbol > recentCount) {
      throw new MalformedDataException("ownership rank " + symbol + " exceeds " + recentCount);
    }
    long result;
    if (symbol == 0) {
      int epoch = (int) model.selectContext(0).codeSigned(getEpoch(pair));
      result = toPair(epoch, (int) model.selectContext(1).codeSigned(getOwnerId(pair)));
      recentCount = Math.min(MAX_RECENT_COUNT, recentCount + 1);
      rank = recentCount - 1;
    } else {
      rank = (int) symbol - 1;
      result = recentPairs[rank];
    }
    System.arraycopy(recentPairs, 0, recentPairs, 1, rank);
    recentPairs[0] = result;
    return result;
  }

  private static long toPair(int epoch, int ownerId) {
    return (long) epoch << 32 | Integer.toUnsignedLong(ownerId);
  }

  private static int getHashIndex(long pair) {
    return (int) ((pair * 0x9E3779B97F4A7C15L) >>> 58);
  }
}
