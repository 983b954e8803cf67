package org.trackpicture.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** Receives versions, oldest first. */
  public interface VersionHandler {
    /**
     * Receives one version.
     *
     * @param isAfterGap whether the version was first shown at an unknown earlier time, at which
     *     the post was not recording
     */
    void handleVersion(Step step, long shownAtMillis, boolean isAfterGap);
  }

  private final List<Segment> segments;
  private final Precision precision;

  ArchiveReader(List<Segment> segments, Precision precision) {
    this.segments = segments;
    this.precision = precision;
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
      try (SegmentReader reader = new SegmentReader(segment, precision, trackId)) {
        Optional.ofNullable(reader.findIntactPart(period.untilMillis()))
            .ifPresent(intactSegments::add);
      } catch (IOException exception) {
        logDamage(segment, exception);
      }
    }
    return new ArchiveReader(intactSegments, precision);
  }

  /** Returns the parts of {@code period} that no segment covers, in order. */
  public List<Period> findGaps(Period period) {
    List<Period> recordedPeriods =
        segments.stream()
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

  /** Returns the live tracks at {@code atMillis}, or nothing if that time cannot be read. */
  public Optional<List<TrackState>> readPicture(long atMillis) {
    Optional<Segment> found =
        segments.stream()
            .filter(segment -> segment.period().containsTime(atMillis))
            .reduce((earlier, later) -> later);
    if (found.isEmpty()) {
      return Optional.empty();
    }
    try (SegmentReader reader = new SegmentReader(found.get(), precision, null)) {
      ChunkHeader header = skipChunks(reader, atMillis + 1);
      Map<String, TrackState> tracksById = new LinkedHashMap<>();
      reader.getLiveTracks().forEach(track -> tracksById.put(track.id(), track));
      for (ShownState state : header == null ? List.<ShownState>of() : reader.readChunk(header)) {
        if (state.shownAtMillis() <= atMillis) {
          tracksById.put(state.track().id(), state.track());
        }
      }
      return Optional.of(tracksById.values().stream().filter(track -> !track.dropped()).toList());
    } catch (IOException | MalformedDataException exception) {
      logDamage(found.get(), exception);
      return Optional.empty();
    }
  }

  /**
   * Passes on the versions of {@code trackId}, or of every track if that is null, that the post
   * first showed in {@code period}. The rest of a damaged or deleted file counts as a gap.
   */
  public void readVersions(@Nullable String trackId, Period period, VersionHandler handler) {
    VersionScan scan = new VersionScan(period, handler);
    long recordedUntilMillis = Long.MIN_VALUE;
    for (Segment segment : segments) {
      boolean isAfterGap = segment.period().sinceMillis() != recordedUntilMillis;
      recordedUntilMillis = segment.period().untilMillis();
      if (period.overlapsPeriod(segment.period())) {
        try (SegmentReader reader = new SegmentReader(segment, precision, trackId)) {
          scan.readSegment(reader, isAfterGap);
        } catch (IOException | MalformedDataException exception) {
          logDamage(segment, exception);
          recordedUntilMillis = Long.MIN_VALUE;
        }
      }
    }
  }

  /** Returns the header of the first chunk that reaches {@code timeMillis}, or null. */
  private static @Nullable ChunkHeader skipChunks(SegmentReader reader, long timeMillis)
      throws IOException {
    ChunkHeader header = reader.peekHeader();
    while (header != null && header.period().untilMillis() < timeMillis) {
      reader.skipChunk(header);
      header = reader.peekHeader();
    }
    return header;
  }

  static void logDamage(Segment segment, Exception cause) {
    LOGGER.warn("cannot read all of {}: {}", segment.file(), cause.toString());
  }

  /** Follows each live track's last version through the segments of one query. */
  private static final class VersionScan {
    private final Period period;
    private final VersionHandler handler;
    private Map<String, Long> versionsById = new HashMap<>();

    VersionScan(Period period, VersionHandler handler) {
      this.period = period;
      this.handler = handler;
    }

    void readSegment(SegmentReader reader, boolean isAfterGap) throws IOException {
      ChunkHeader header = skipChunks(reader, period.sinceMillis());
      if (header != null && reader.getOffset() == 0) {
        for (ShownState state : reader.readChunk(header)) {
          if (isAfterGap
              && state.track().version() != versionsById.getOrDefault(state.track().id(), 0L)) {
            handleState(state, true);
          }
        }
        header = reader.peekHeader();
      }
      versionsById = new HashMap<>();
      reader.getLiveTracks().forEach(track -> versionsById.put(track.id(), track.version()));
      while (header != null && header.period().sinceMillis() <= period.untilMillis()) {
        reader.readChunk(header).forEach(state -> handleState(state, false));
        header = reader.peekHeader();
      }
    }

    private void handleState(ShownState state, boolean isAfterGap) {
      TrackState track = state.track();
      Long previousVersion =
          track.dropped()
              ? versionsById.remove(track.id())
              : versionsById.put(track.id(), track.version());
      if (period.containsTime(state.shownAtMillis())) {
        handler.handleVersion(
            new Step(0, track, previousVersion == null ? 0 : previousVersion, null),
            state.shownAtMillis(),
            isAfterGap);
      }
    }
  }
}
