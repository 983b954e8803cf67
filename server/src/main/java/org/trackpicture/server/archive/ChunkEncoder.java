package org.trackpicture.server.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.LogEncoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/** Encodes the chunks of one segment. Each bucket is a codec stream of its own. */
final class ChunkEncoder {
  /** A chunk with more states rounds their times up, to 4 bits each. */
  static final int MAX_EXACT_STATE_COUNT = 4_000;

  /**
   * Each bucket takes about 30 KB of heap. journal/track-history.md has the trade-off with reads.
   */
  private static final int MAX_BUCKET_COUNT = 256;

  private static final int MIN_BUCKET_COUNT = 16;
  private static final int TRACKS_PER_BUCKET = 100;
  private static final int ROUNDED_TIME_COUNT = 16;

  private final Precision precision;
  private final @Nullable LogEncoder[] encoders;

  ChunkEncoder(Precision precision, int trackCount) {
    encoders =
        new LogEncoder
            [Math.max(
                MIN_BUCKET_COUNT, Math.min(MAX_BUCKET_COUNT, trackCount / TRACKS_PER_BUCKET))];
    this.precision = precision;
  }

  /**
   * The times of {@code states} must be in {@code period}. The models that a segment's first
   * picture has trained would be most of the encoders' memory, so {@code isPicture} discards them.
   */
  ByteBuffer encodeChunk(ShownStates states, Period period, boolean isPicture) {
    long durationMillis = period.untilMillis() - period.sinceMillis();
    int stepMillis =
        states.getCount() <= MAX_EXACT_STATE_COUNT
            ? 1
            : Math.toIntExact(durationMillis / ROUNDED_TIME_COUNT + 1);
    IntArrayList[] buckets = new IntArrayList[encoders.length];
    Arrays.setAll(
        buckets, bucket -> new IntArrayList(states.getCount() / buckets.length * 3 / 2, -1));
    for (int index = 0; index < states.getCount(); index++) {
      buckets[ChunkHeader.getBucket(states.idHashes.getInt(index), buckets.length)].addInt(index);
    }
    ByteWriter index = new ByteWriter();
    ByteWriter frames = new ByteWriter();
    int previousBucket = 0;
    for (int bucket = 0; bucket < encoders.length; bucket++) {
      if (!buckets[bucket].isEmpty()) {
        LogEncoder encoder = getEncoder(bucket);
        byte[] frame = encodeFrame(encoder, states, buckets[bucket], period, stepMillis);
        if (isPicture) {
          encoder.resetModels();
        }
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

  private LogEncoder getEncoder(int bucket) {
    LogEncoder encoder = encoders[bucket];
    if (encoder == null) {
      encoder = new LogEncoder(precision, List.of());
      encoders[bucket] = encoder;
    }
    return encoder;
  }

  private static byte[] encodeFrame(
      LogEncoder encoder, ShownStates states, IntArrayList indexes, Period period, int stepMillis) {
    List<TrackState> tracks = new ArrayList<>(indexes.size());
    indexes.forEachInt(index -> tracks.add(states.tracks.get(index)));
    IntArrayList order = new IntArrayList(indexes.size(), -1);
    byte[] frame = encoder.encodeFrame(tracks, index -> order.addInt(indexes.getInt(index)));
    int bitCount = ChunkHeader.getTimeBitCount(period, stepMillis);
    // The last long takes the part of a time that does not fit the one before.
    long[] timeBits = new long[order.size() * bitCount / Long.SIZE + 2];
    for (int rank = 0; rank < order.size(); rank++) {
      long stepCount =
          (period.untilMillis() - states.shownAtMillis.getLong(order.getInt(rank))) / stepMillis;
      int offset = rank * bitCount;
      timeBits[offset / Long.SIZE] |= stepCount << offset;
      timeBits[offset / Long.SIZE + 1] |= stepCount >>> 1 >>> ~offset;
    }
    return ChunkHeader.appendChecksum(
        new ByteWriter()
            .writeBytes(BitSet.valueOf(timeBits).toByteArray())
            .writeRemainingBytes(frame)
            .toByteArray());
  }
}
