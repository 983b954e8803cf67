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
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes a segment's chunks in order. Damage throws {@link MalformedDataException}. */
final class SegmentReader implements Closeable {
  private interface FrameHandler {
    void handleFrame(int bucket, byte[] timeBytes, byte[] frame);
  }

  private final Segment segment;
  private final Precision precision;
  private final @Nullable String trackId;
  private final FileChannel channel;
  private final Map<Integer, LogDecoder> decodersByBucket = new HashMap<>();
  private long offset;

  /** Reads only {@code trackId}, or every track if that is null. */
  SegmentReader(Segment segment, Precision precision, @Nullable String trackId) throws IOException {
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

  /** Applies the next chunk to {@link #getLiveTracks}. */
  void skipChunk(ChunkHeader header) throws IOException {
    readFrames(
        header,
        (bucket, timeBytes, frame) -> getDecoder(bucket).decodeFrame(frame, (slot, t) -> {}));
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

  /** As {@link #skipChunk}, and returns the states in the order of their times. */
  List<ShownState> readChunk(ChunkHeader header) throws IOException {
    List<ShownState> states = new ArrayList<>();
    List<TrackState> tracks = new ArrayList<>();
    readFrames(
        header,
        (bucket, timeBytes, frame) -> {
          tracks.clear();
          getDecoder(bucket).decodeFrame(frame, (slot, track) -> tracks.add(track));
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
      if (trackId == null || bucket == selectedBucket) {
        ByteBuffer source = trackId == null ? frames : readBytes(channel, frameOffset, byteCount);
        ByteReader frame = new ByteReader(ChunkHeader.readChecked(source, byteCount));
        handler.handleFrame(bucket, frame.readBytes(), frame.readRemainingBytes());
      }
      frameOffset += byteCount;
    }
    offset += header.getChunkBytes();
  }

  private LogDecoder getDecoder(int bucket) {
    return decodersByBucket.computeIfAbsent(bucket, unused -> new LogDecoder(precision, List.of()));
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
