package org.trackpicture.server.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes a segment's chunks in order. Damage throws {@link MalformedDataException}. */
final class SegmentReader implements Closeable {
  private interface FrameHandler {
    void handleFrame(int bucket, byte[] timeBytes, byte[] frame);
  }

  /** The models of one decoder. */
  private static final int BYTES_PER_BUCKET = 100_000;

  /** A decoder's track, and the copy of it that a query keeps across segments. */
  private static final int MIN_BYTES_PER_TRACK = 1_100;

  /** A track with more texts or facts takes this part of its weight. */
  private static final int WEIGHT_DIVISOR = 2;

  private static final int CHECK_INTERVAL_BYTES = 1 << 20;

  private final Segment segment;
  private final Precision precision;
  private final @Nullable String trackId;
  private final FileChannel channel;
  private final Map<Integer, LogDecoder> decodersByBucket = new HashMap<>();
  private final Map<Integer, Integer> slotCountsByBucket = new HashMap<>();
  private final LongConsumer memoryCheck;
  private IntPredicate isSelectedBucket = bucket -> true;
  private long heldByteCount;
  private long checkedByteCount;
  private long offset;

  /** Reads only {@code trackId}, or every track if that is null. */
  SegmentReader(
      Segment segment, Precision precision, @Nullable String trackId, LongConsumer memoryCheck)
      throws IOException {
    this.memoryCheck = memoryCheck;
    this.segment = segment;
    this.precision = precision;
    this.trackId = trackId;
    channel = FileChannel.open(segment.file());
  }

  /** Returns the whole chunks at the start of {@code file}, or null if it has none. */
  static @Nullable Segment inspectFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long size = channel.size();
      ChunkHeader first = findHeader(channel, 0);
      if (first == null || first.getChunkBytes() > size) {
        return null;
      }
      long sinceMillis = first.period().sinceMillis();
      ChunkHeader last = findHeader(channel, size - ChunkHeader.BYTES);
      // A chunk that ends after its first header only looks like a whole one.
      if (last != null && last.equals(findHeader(channel, size - last.getChunkBytes()))) {
        return new Segment(file, new Period(sinceMillis, last.period().untilMillis()), size);
      }
      long byteCount = 0;
      long untilMillis = sinceMillis;
      for (ChunkHeader header = first;
          header != null && byteCount + header.getChunkBytes() <= size;
          header = findHeader(channel, byteCount)) {
        byteCount += header.getChunkBytes();
        untilMillis = header.period().untilMillis();
      }
      return new Segment(file, new Period(sinceMillis, untilMillis), byteCount);
    }
  }

  /** Returns the header of the next chunk without advancing, or null at the end. */
  @Nullable ChunkHeader peekHeader() throws IOException {
    return offset < segment.byteCount()
        ? ChunkHeader.readFrom(readBytes(channel, offset, ChunkHeader.BYTES))
        : null;
  }

  /** Limits a read of every track to some buckets. */
  void selectBuckets(IntPredicate isSelected) {
    isSelectedBucket = isSelected;
  }

  /**
   * Applies the chunks that end before {@code timeMillis} to {@link #getLiveTracks}, and returns
   * the next one's header, or null. {@code onTrack} gets their states, in order within each track.
   */
  @Nullable ChunkHeader skipChunks(long timeMillis, Consumer<TrackState> onTrack)
      throws IOException {
    ChunkHeader header = peekHeader();
    while (header != null && header.period().untilMillis() < timeMillis) {
      readFrames(header, (bucket, timeBytes, frame) -> decodeFrame(bucket, frame, onTrack));
      header = peekHeader();
    }
    return header;
  }

  /**
   * Returns the part of the segment before its first damaged chunk, or null if that is empty. It
   * checks the chunks up to {@code untilMillis}, and decodes none.
   */
  @Nullable Segment findIntactPart(long untilMillis) throws IOException {
    long intactMillis = 0;
    try {
      ChunkHeader header = peekHeader();
      while (header != null && header.period().sinceMillis() <= untilMillis) {
        readFrames(header, (bucket, timeBytes, frame) -> {});
        intactMillis = header.period().untilMillis();
        header = intactMillis > untilMillis ? null : peekHeader();
      }
      return segment;
    } catch (IOException | MalformedDataException exception) {
      ArchiveReader.logDamage(segment, exception);
      return offset == 0
          ? null
          : new Segment(
              segment.file(), new Period(segment.period().sinceMillis(), intactMillis), offset);
    }
  }

  /** Applies the next chunk, and returns its states in the order of their times. */
  List<ShownState> readChunk(ChunkHeader header) throws IOException {
    List<ShownState> states = new ArrayList<>();
    List<TrackState> tracks = new ArrayList<>();
    readFrames(
        header,
        (bucket, timeBytes, frame) -> {
          tracks.clear();
          decodeFrame(bucket, frame, tracks::add);
          addStates(header, tracks, BitSet.valueOf(timeBytes), states);
        });
    states.sort(Comparator.comparingLong(ShownState::shownAtMillis));
    return states;
  }

  List<TrackState> getLiveTracks() {
    List<TrackState> tracks = new ArrayList<>();
    for (LogDecoder decoder : decodersByBucket.values()) {
      decoder.getStates().stream().filter(this::isSelected).forEach(tracks::add);
    }
    return tracks;
  }

  /** Returns the length of the chunks that have been decoded. */
  long getOffset() {
    return offset;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean isSelected(TrackState track) {
    return trackId == null || trackId.equals(track.id());
  }

  private void addStates(
      ChunkHeader header, List<TrackState> tracks, BitSet timeBits, List<ShownState> states) {
    int bitCount = ChunkHeader.getTimeBitCount(header.period(), header.stepMillis());
    for (int index = 0; index < tracks.size(); index++) {
      if (isSelected(tracks.get(index))) {
        long stepCount = 0;
        for (int bit = 0; bit < bitCount; bit++) {
          stepCount |= timeBits.get(index * bitCount + bit) ? 1L << bit : 0;
        }
        long shownAtMillis = header.period().untilMillis() - stepCount * header.stepMillis();
        states.add(new ShownState(tracks.get(index), shownAtMillis));
      }
    }
  }

  private void readFrames(ChunkHeader header, FrameHandler handler) throws IOException {
    long frameOffset = offset + ChunkHeader.BYTES + header.indexBytes();
    ByteReader index =
        new ByteReader(
            ChunkHeader.readChecked(
                readBytes(channel, offset + ChunkHeader.BYTES, header.indexBytes()),
                header.indexBytes()));
    int selectedBucket =
        trackId == null ? -1 : ChunkHeader.getBucket(trackId.hashCode(), header.bucketCount());
    ByteBuffer frames = readBytes(channel, frameOffset, trackId == null ? header.frameBytes() : 0);
    int bucket = 0;
    while (index.hasRemaining() && (trackId == null || bucket <= selectedBucket)) {
      bucket += index.readUnsignedInt();
      int byteCount = index.readUnsignedInt();
      if (trackId == null && !isSelectedBucket.test(bucket)) {
        frames.position(Math.min(frames.limit(), frames.position() + byteCount));
      } else if (trackId == null || bucket == selectedBucket) {
        ByteBuffer source = trackId == null ? frames : readBytes(channel, frameOffset, byteCount);
        ByteReader frame = new ByteReader(ChunkHeader.readChecked(source, byteCount));
        handler.handleFrame(bucket, frame.readBytes(), frame.readRemainingBytes());
      }
      frameOffset += byteCount;
    }
    offset += header.getChunkBytes();
  }

  private void decodeFrame(int bucket, byte[] frame, Consumer<TrackState> onTrack) {
    heldByteCount += decodersByBucket.containsKey(bucket) ? 0 : BYTES_PER_BUCKET;
    int knownSlotCount = slotCountsByBucket.getOrDefault(bucket, 0);
    decodersByBucket
        .computeIfAbsent(bucket, unused -> new LogDecoder(precision, List.of()))
        .decodeFrame(
            frame,
            (slot, track) -> {
              if (slot >= knownSlotCount && slot >= slotCountsByBucket.getOrDefault(bucket, 0)) {
                slotCountsByBucket.put(bucket, slot + 1);
                heldByteCount +=
                    Math.max(
                        MIN_BYTES_PER_TRACK, TrackWeight.computeWeight(track) / WEIGHT_DIVISOR);
              }
              onTrack.accept(track);
            });
    if (heldByteCount > checkedByteCount) {
      checkedByteCount = heldByteCount + CHECK_INTERVAL_BYTES;
      memoryCheck.accept(checkedByteCount);
    }
  }

  private static @Nullable ChunkHeader findHeader(FileChannel channel, long position)
      throws IOException {
    try {
      return position < 0
          ? null
          : ChunkHeader.readFrom(readBytes(channel, position, ChunkHeader.BYTES));
    } catch (MalformedDataException exception) {
      return null;
    }
  }

  /** Returns fewer bytes at the end of the file. */
  private static ByteBuffer readBytes(FileChannel channel, long position, int byteCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    int readCount = 0;
    while (buffer.hasRemaining() && readCount >= 0) {
      readCount = channel.read(buffer, position + buffer.position());
    }
    return buffer.flip();
  }
}
