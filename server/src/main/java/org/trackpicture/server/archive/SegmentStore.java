package org.trackpicture.server.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.SecretFiles;

/**
 * The segment files, numbered in the order of writing, and their limits. Only the archive's thread
 * changes files.
 */
final class SegmentStore {
  /** The number in the suffix is the format's. */
  private static final String SUFFIX = ".segment1";

  /** A power loss costs at most this much. The log's syncs can wait for these, so they are rare. */
  private static final long SYNC_INTERVAL_MILLIS = 5_000;

  private final Path directory;
  private final ArchiveSettings settings;
  private final NavigableMap<Path, Segment> segmentsByFile = new ConcurrentSkipListMap<>();
  private long nextFileNumber;
  private long syncedUntilMillis;
  private @Nullable Segment openSegment;

  SegmentStore(Path directory, ArchiveSettings settings) {
    this.directory = directory;
    this.settings = settings;
  }

  /** Finds the segments of earlier processes, and deletes the files without a whole chunk. */
  void loadSegments() throws IOException {
    SecretFiles.createDirectory(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());
        if (name.matches("[0-9]{12}\\" + SUFFIX + "(" + Segment.PARTIAL_SUFFIX + ")?")) {
          nextFileNumber =
              Math.max(nextFileNumber, Long.parseLong(name.substring(0, name.indexOf(SUFFIX))) + 1);
          Segment segment = SegmentReader.inspectFile(file);
          if (segment == null) {
            Files.delete(file);
          } else {
            segmentsByFile.put(file, segment);
          }
        }
      }
    }
    deleteSegments(0);
  }

  /** Returns the segments in the order of writing. */
  List<Segment> getSegments() {
    return List.copyOf(segmentsByFile.values());
  }

  long getByteCount() {
    return segmentsByFile.values().stream().mapToLong(Segment::byteCount).sum();
  }

  /** Ends the open segment, so that the next chunk starts a file. */
  void endSegment() {
    Segment ended = openSegment;
    openSegment = null;
    if (ended != null) {
      try (FileChannel channel = FileChannel.open(ended.file(), StandardOpenOption.WRITE)) {
        channel.force(false);
      } catch (IOException exception) {
        ArchiveReader.logDamage(ended, exception);
      }
    }
  }

  /** After an exception, the caller must end the segment. */
  void appendChunk(ByteBuffer chunk, Period period, boolean isPartial) throws IOException {
    reserveSpace(chunk.remaining());
    Segment segment = openSegment;
    if (segment == null) {
      SecretFiles.createDirectory(directory);
      String name =
          String.format(
              Locale.ROOT,
              "%012d%s",
              nextFileNumber++,
              isPartial ? SUFFIX + Segment.PARTIAL_SUFFIX : SUFFIX);
      segment = new Segment(Files.createFile(directory.resolve(name)), period, 0);
    }
    try (FileChannel channel = FileChannel.open(segment.file(), StandardOpenOption.APPEND)) {
      while (chunk.hasRemaining()) {
        channel.write(chunk);
      }
      if (Math.abs(period.untilMillis() - syncedUntilMillis) >= SYNC_INTERVAL_MILLIS) {
        channel.force(false);
        syncedUntilMillis = period.untilMillis();
      }
    } catch (IOException exception) {
      if (segment.byteCount() == 0) {
        Files.deleteIfExists(segment.file());
      }
      throw exception;
    }
    openSegment =
        new Segment(
            segment.file(),
            new Period(segment.period().sinceMillis(), period.untilMillis()),
            segment.byteCount() + chunk.limit());
    segmentsByFile.put(segment.file(), openSegment);
  }

  /** Deletes old segments as far as necessary, or throws if {@code byteCount} still do not fit. */
  void reserveSpace(long byteCount) throws IOException {
    if (!deleteSegments(byteCount)) {
      throw new IOException(
          "the next "
              + byteCount
              + " bytes exceed history_max_mib, or leave less than "
              + (settings.reservedBytes() >> 20)
              + " MiB free for the log");
    }
  }

  /**
   * Returns whether {@code neededBytes} fit. Retention counts recorded time, so that a wrong clock
   * deletes nothing.
   */
  private boolean deleteSegments(long neededBytes) throws IOException {
    long excessBytes =
        neededBytes
            + Math.max(
                getByteCount() - settings.maxBytes(),
                settings.reservedBytes() - directory.toFile().getUsableSpace());
    long excessMillis =
        segmentsByFile.values().stream().mapToLong(Segment::getDurationMillis).sum()
            - settings.retentionMillis();
    for (Segment oldest : getSegments()) {
      if (oldest.equals(openSegment)
          || (excessBytes <= 0 && excessMillis < oldest.getDurationMillis())) {
        break;
      }
      Files.deleteIfExists(oldest.file());
      segmentsByFile.remove(oldest.file());
      excessBytes -= oldest.byteCount();
      excessMillis -= oldest.getDurationMillis();
    }
    return excessBytes <= 0;
  }
}
