package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Sources;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The time of each source's latest report of each live track, as far as this owner knows it. */
final class SourceTimes {
  private static final int MAX_SOURCES_PER_TRACK = 16;

  private static final class TrackTimes {
    private final Map<String, Long> millisBySource = new HashMap<>(2);
    private long latestMillis;

    /** Up to this time the track can have had requests that {@code millisBySource} lacks. */
    private long unknownUntilMillis;
  }

  /** The times of one track, which are complete while its position is of {@code positionTime}. */
  record Entry(String trackId, long positionTime, long unknownUntilMillis, List<Origin> reports) {
    /** The size with two sources. */
    static final int TYPICAL_BITS = 500;

    void writeTo(ByteWriter writer) {
      writer.writeString(trackId).writeSigned(positionTime).writeSigned(unknownUntilMillis);
      writer.writeList(reports, Origin::writeTo);
    }

    static Entry readFrom(ByteReader reader) {
      return new Entry(
          reader.readString(),
          reader.readSigned(),
          reader.readSigned(),
          reader.readList(Origin::readFrom));
    }
  }

  private final Precision precision;
  private final Map<String, TrackTimes> timesByTrack = new HashMap<>();

  /** The tracks with several sources whose times have changed since they were last taken. */
  private final Set<String> changedTrackIds = new LinkedHashSet<>();

  SourceTimes(Precision precision) {
    this.precision = precision;
  }

  /** Returns whether {@code report} is certainly later than all others of its source. */
  boolean isLatest(TrackState held, Request.Report report) {
    String source = report.source();
    long maxMillis =
        mayHaveSavedReport(held.attributes(), source)
            ? getMaxReportMillis(held, source)
            : getTimes(held.id(), held).millisBySource.getOrDefault(source, 0L);
    return report.getTimeMillis(precision) > maxMillis;
  }

  private static boolean mayHaveSavedReport(Attributes held, String source) {
    String primarySource = held.sources().getPrimarySource();
    return primarySource.isEmpty()
        || primarySource.equals(source)
        || !held.belongsOnlyTo(primarySource)
        || held.times().alertedAtMillis() != 0
        || held.times().getDescribedAtMillis(source) != 0;
  }

  /** Returns an upper bound of the times at which {@code source} has reported the live track. */
  long getMaxReportMillis(TrackState held, String source) {
    TrackTimes times = getTimes(held.id(), held);
    return Math.max(times.unknownUntilMillis, times.millisBySource.getOrDefault(source, 0L));
  }

  /**
   * Like {@link #getMaxReportMillis}, but an unknown report counts from the start of its time unit.
   */
  long getLastReportMillis(TrackState held, String source) {
    TrackTimes times = getTimes(held.id(), held);
    long unknownMillis = precision.toMillis(precision.toTime(times.unknownUntilMillis));
    return Math.max(
        Math.min(unknownMillis, getMaxPositionMillis(held.attributes(), source)),
        times.millisBySource.getOrDefault(source, 0L));
  }

  /** Only an alert can move another source's track without marking it as shared. */
  private static long getMaxPositionMillis(Attributes held, String source) {
    Sources sources = held.sources();
    if (sources.getPrimarySource().isEmpty()
        || sources.isShared()
        || sources.includesSource(source)) {
      return Long.MAX_VALUE;
    }
    return held.isAlert() ? 0 : held.times().alertedAtMillis();
  }

  /** {@code held} is the state before {@code report}. */
  void addReport(@Nullable TrackState held, Request.Report report) {
    TrackTimes times = getTimes(report.trackId(), held);
    times.latestMillis = Math.max(times.latestMillis, report.getTimeMillis(precision));
    times.millisBySource.merge(report.source(), report.getTimeMillis(precision), Math::max);
    markChanged(report.trackId(), times);
    if (times.millisBySource.size() > MAX_SOURCES_PER_TRACK) {
      times.millisBySource.clear();
      times.unknownUntilMillis = times.latestMillis;
    }
  }

  /** Makes {@link #takeChanges} return every track that has several sources. */
  void markAllChanged() {
    timesByTrack.forEach(this::markChanged);
  }

  private void markChanged(String trackId, TrackTimes times) {
    if (times.millisBySource.size() > 1) {
      changedTrackIds.add(trackId);
    }
  }

  boolean hasChanges() {
    return !changedTrackIds.isEmpty();
  }

  /** Returns the entries of at most {@code maxCount} changed tracks of {@code log}. */
  List<Entry> takeChanges(ShardLog log, long maxCount) {
    List<Entry> entries = new ArrayList<>();
    Iterator<String> trackIds = changedTrackIds.iterator();
    while (trackIds.hasNext() && entries.size() < maxCount) {
      TrackState held = Objects.requireNonNull(log.getTrack(trackIds.next()));
      trackIds.remove();
      TrackTimes times = getTimes(held.id(), held);
      List<Origin> reports = new ArrayList<>();
      times.millisBySource.forEach((source, millis) -> reports.add(new Origin(source, millis)));
      entries.add(
          new Entry(held.id(), held.observation().time(), times.unknownUntilMillis, reports));
    }
    return entries;
  }

  /** Adopts the previous owner's {@code entry}, unless the track has moved since. */
  void addEntry(ShardLog log, Entry entry) {
    TrackState held = log.getTrack(entry.trackId());
    if (held == null || held.dropped() || held.observation().time() != entry.positionTime()) {
      return;
    }
    TrackTimes times = new TrackTimes();
    times.unknownUntilMillis = entry.unknownUntilMillis();
    times.latestMillis = entry.unknownUntilMillis();
    for (Origin report : entry.reports()) {
      times.millisBySource.put(report.operator(), report.decidedAtMillis());
      times.latestMillis = Math.max(times.latestMillis, report.decidedAtMillis());
    }
    timesByTrack.put(held.id(), times);
  }

  void removeTrack(String trackId) {
    changedTrackIds.remove(trackId);
    timesByTrack.remove(trackId);
  }

  /** A position that no known report explains is an earlier owner's, restored, or entered. */
  private TrackTimes getTimes(String trackId, @Nullable TrackState held) {
    TrackTimes times = timesByTrack.computeIfAbsent(trackId, unused -> new TrackTimes());
    if (held != null && precision.toMillis(held.observation().time()) > times.latestMillis) {
      times.latestMillis = precision.toMillis(held.observation().time() + 1) - 1;
      times.unknownUntilMillis = times.latestMillis;
    }
    return times;
  }
}
