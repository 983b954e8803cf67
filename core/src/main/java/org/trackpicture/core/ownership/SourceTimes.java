package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** The time of each source's latest report of each live track, as far as this owner knows it. */
final class SourceTimes {
  private static final int MAX_SOURCES_PER_TRACK = 16;

  private static final class TrackTimes {
    private final Map<String, Long> millisBySource = new HashMap<>(2);
    private long latestMillis;

    /** Up to this time the track can have had requests that {@code millisBySource} lacks. */
    private long unknownUntilMillis;
  }

  private final Precision precision;
  private final Map<String, TrackTimes> timesByTrack = new HashMap<>();

  SourceTimes(Precision precision) {
    this.precision = precision;
  }

  /** Returns whether {@code report} is certainly later than all others of its source. */
  boolean isLatest(TrackState held, Request.Report report) {
    return report.getTimeMillis(precision) > getMaxReportMillis(held, report.source());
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
    return Math.max(
        precision.toMillis(precision.toTime(times.unknownUntilMillis)),
        times.millisBySource.getOrDefault(source, 0L));
  }

  /** {@code held} is the state before {@code report}. */
  void addReport(@Nullable TrackState held, Request.Report report) {
    TrackTimes times = getTimes(report.trackId(), held);
    times.latestMillis = Math.max(times.latestMillis, report.getTimeMillis(precision));
    times.millisBySource.merge(report.source(), report.getTimeMillis(precision), Math::max);
    if (times.millisBySource.size() > MAX_SOURCES_PER_TRACK) {
      times.millisBySource.clear();
      times.unknownUntilMillis = times.latestMillis;
    }
  }

  void removeTrack(String trackId) {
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
