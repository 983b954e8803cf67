package org.trackpicture.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.fanout.Step;

/** Queries of the segments that existed at one moment. Its methods block on the disk. */
public final class ArchiveReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveReader.class);
  private static final int PICTURE_PART_COUNT = 16;

  /** Receives versions, oldest first. */
  public interface VersionHandler {
    /**
     * Receives one version.
     *
     * @param isAfterGap whether the version was first shown at an unknown earlier time, at which
     *     the post was not recording. A track that ended then has its last version as a tombstone.
     */
    void handleVersion(Step step, long shownAtMillis, boolean isAfterGap);
  }

  /** A file has become unreadable after the gaps were listed, usually because it was deleted. */
  public static final class IncompleteReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private IncompleteReadException(Segment segment, Exception cause) {
      super(
          "the history from %d to %d became unreadable during the read"
              .formatted(segment.period().sinceMillis(), segment.period().untilMillis()),
          cause);
      logDamage(segment, cause);
    }
  }

  private final List<Segment> segments;
  private final Precision precision;
  private final LongConsumer memoryCheck;

  ArchiveReader(List<Segment> segments, Precision precision) {
    this(segments, precision, byteCount -> {});
  }

  private ArchiveReader(List<Segment> segments, Precision precision, LongConsumer memoryCheck) {
    this.segments = segments;
    this.precision = precision;
    this.memoryCheck = memoryCheck;
  }

  /** {@code newCheck} gets the bytes that a query holds as they grow, and can throw to end it. */
  public ArchiveReader withMemoryCheck(LongConsumer newCheck) {
    return new ArchiveReader(segments, precision, newCheck);
  }

  /**
   * Returns a reader without the parts of files that damage has made unreadable for a query of
   * {@code trackId}, or of every track if that is null, so that {@link #findGaps} includes them.
   */
  public ArchiveReader excludeDamage(@Nullable String trackId, Period period) {
    List<Segment> intactSegments = new ArrayList<>();
    for (Segment segment : segments) {
      if (!period.overlapsPeriod(segment.period())) {
        intactSegments.add(segment);
        continue;
      }
      try (SegmentReader reader = new SegmentReader(segment, precision, trackId, memoryCheck)) {
        Optional.ofNullable(reader.findIntactPart(period.untilMillis()))
            .ifPresent(intactSegments::add);
      } catch (IOException exception) {
        logDamage(segment, exception);
      }
    }
    return new ArchiveReader(intactSegments, precision, memoryCheck);
  }

  /** Returns the parts of {@code period} that no segment of the whole picture covers, in order. */
  public List<Period> findGaps(Period period) {
    List<Period> recordedPeriods =
        segments.stream()
            .filter(segment -> !segment.isPartial())
            .map(Segment::period)
            .filter(period::overlapsPeriod)
            .sorted(Comparator.comparingLong(Period::sinceMillis))
            .toList();
    List<Period> gaps = new ArrayList<>();
    long nextMillis = period.sinceMillis();
    for (Period recorded : recordedPeriods) {
      if (recorded.sinceMillis() > nextMillis) {
        gaps.add(new Period(nextMillis, recorded.sinceMillis() - 1));
      }
      nextMillis = Math.max(nextMillis, recorded.untilMillis() + 1);
    }
    if (nextMillis <= period.untilMillis()) {
      gaps.add(new Period(nextMillis, period.untilMillis()));
    }
    return gaps;
  }

  /**
   * Passes on the live tracks at {@code atMillis}, or returns false if that time has no readable
   * record of all shards. It holds only a part of the picture at a time.
   */
  public boolean readPicture(long atMillis, Consumer<TrackState> handler) {
    Optional<Segment> found =
        excludeDamage(null, new Period(atMillis, atMillis)).segments.stream()
            .filter(segment -> !segment.isPartial() && segment.period().containsTime(atMillis))
            .reduce((earlier, later) -> later);
    for (int part = 0; part < PICTURE_PART_COUNT && found.isPresent(); part++) {
      readPicturePart(found.get(), atMillis, part).stream()
          .filter(track -> !track.dropped())
          .forEach(handler);
    }
    return found.isPresent();
  }

  private Collection<TrackState> readPicturePart(Segment segment, long atMillis, int part) {
    try (SegmentReader reader = new SegmentReader(segment, precision, null, memoryCheck)) {
      reader.selectBuckets(bucket -> bucket % PICTURE_PART_COUNT == part);
      ChunkHeader header = reader.skipChunks(atMillis + 1, track -> {});
      Map<String, TrackState> tracksById = new LinkedHashMap<>();
      reader.getLiveTracks().forEach(track -> tracksById.put(track.id(), track));
      for (ShownState state : header == null ? List.<ShownState>of() : reader.readChunk(header)) {
        if (state.shownAtMillis() <= atMillis) {
          tracksById.put(state.track().id(), state.track());
        }
      }
      return tracksById.values();
    } catch (IOException | MalformedDataException exception) {
      throw new IncompleteReadException(segment, exception);
    }
  }

  /**
   * Passes on the versions of {@code trackId}, or of every track if that is null, that the post
   * first showed in {@code period}. Call {@link #excludeDamage} first.
   */
  public void readVersions(@Nullable String trackId, Period period, VersionHandler handler) {
    VersionScan scan = new VersionScan(period, handler);
    long recordedUntilMillis = Long.MIN_VALUE;
    for (Segment segment : segments) {
      boolean isAfterGap = segment.period().sinceMillis() != recordedUntilMillis;
      recordedUntilMillis = segment.isPartial() ? Long.MIN_VALUE : segment.period().untilMillis();
      if (period.overlapsPeriod(segment.period())) {
        try (SegmentReader reader = new SegmentReader(segment, precision, trackId, memoryCheck)) {
          scan.readSegment(reader, isAfterGap, segment.isPartial());
        } catch (IOException | MalformedDataException exception) {
          throw new IncompleteReadException(segment, exception);
        }
      }
    }
  }

  static void logDamage(Segment segment, Exception cause) {
    LOGGER.warn("cannot read all of {}: {}", segment.file(), cause.toString());
  }
}
