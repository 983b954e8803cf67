package org.trackpicture.server.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.LogEncoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/** Encodes the chunks of one segment. Each bucket is a codec stream of its own. */
final class ChunkEncoder {
  /** A chunk with more states rounds their times up, to 4 bits each. */
  static final int MAX_EXACT_STATE_COUNT = 4_000;

  /** Each bucket takes 0.1 MB of heap. journal/track-history.md has the trade-off with reads. */
  private static final int MAX_BUCKET_COUNT = 256;

  private static final int MIN_BUCKET_COUNT = 16;
  private static final int TRACKS_PER_BUCKET = 100;
  private static final int ROUNDED_TIME_COUNT = 16;
  private static final Comparator<ShownState> FRAME_ORDER =
      Comparator.comparing(ShownState::track, ShownState.TIME_INDEX_ORDER);

  private final Precision precision;
  private final @Nullable LogEncoder[] encoders;

  ChunkEncoder(Precision precision, int trackCount) {
    encoders =
        new LogEncoder
            [Math.max(
                MIN_BUCKET_COUNT, Math.min(MAX_BUCKET_COUNT, trackCount / TRACKS_PER_BUCKET))];
    this.precision = precision;
  }

  /** The times of {@code states} must be in {@code period}. */
  ByteBuffer encodeChunk(List<ShownState> states, Period period) {
    long durationMillis = period.untilMillis() - period.sinceMillis();
    int stepMillis =
        states.size() <= MAX_EXACT_STATE_COUNT
            ? 1
            : Math.toIntExact(durationMillis / ROUNDED_TIME_COUNT + 1);
    List<List<ShownState>> buckets = new ArrayList<>(encoders.length);
    for (int bucket = 0; bucket < encoders.length; bucket++) {
      buckets.add(new ArrayList<>(states.size() / encoders.length * 3 / 2));
    }
    // Sorting numbers leaves only equal hashes to FRAME_ORDER, whose comparisons miss the cache.
    long[] keys = new long[states.size()];
    Arrays.setAll(keys, index -> (long) states.get(index).track().id().hashCode() << 32 | index);
    Arrays.sort(keys);
    for (long key : keys) {
      ShownState state = states.get((int) key);
      buckets.get(ChunkHeader.getBucket(state.track().id(), encoders.length)).add(state);
    }
    ByteWriter index = new ByteWriter();
    ByteWriter frames = new ByteWriter();
    int previousBucket = 0;
    for (int bucket = 0; bucket < encoders.length; bucket++) {
      if (!buckets.get(bucket).isEmpty()) {
        byte[] frame = encodeFrame(bucket, buckets.get(bucket), period, stepMillis);
        index.writeUnsigned((long) bucket - previousBucket).writeUnsigned(frame.length);
        frames.writeRemainingBytes(frame);
        previousBucket = bucket;
      }
    }
    byte[] indexBytes = ChunkHeader.appendChecksum(index.toByteArray());
    ChunkHeader header =
        new ChunkHeader(period, encoders.length, stepMillis, indexBytes.length, frames.getLength());
    return ByteBuffer.allocate(Math.toIntExact(header.getChunkBytes()))
        .put(header.encodeHeader())
        .put(indexBytes)
        .put(frames.toByteArray())
        .put(header.encodeHeader())
        .flip();
  }

  private byte[] encodeFrame(int bucket, List<ShownState> states, Period period, int stepMillis) {
    LogEncoder encoder = encoders[bucket];
    if (encoder == null) {
      encoder = new LogEncoder(precision, List.of());
      encoders[bucket] = encoder;
    }
    states.sort(FRAME_ORDER);
    int bitCount = ChunkHeader.getTimeBitCount(period, stepMillis);
    BitSet timeBits = new BitSet(states.size() * bitCount);
    List<TrackState> tracks = new ArrayList<>(states.size());
    for (ShownState state : states) {
      long stepCount = (period.untilMillis() - state.shownAtMillis()) / stepMillis;
      for (long bits = stepCount; bits != 0; bits &= bits - 1) {
        timeBits.set(tracks.size() * bitCount + Long.numberOfTrailingZeros(bits));
      }
      tracks.add(state.track());
    }
    return ChunkHeader.appendChecksum(
        new ByteWriter()
            .writeBytes(timeBits.toByteArray())
            .writeRemainingBytes(encoder.encodeFrame(tracks))
            .toByteArray());
  }
}
