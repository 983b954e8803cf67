package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;

/**
 * Measures by how much each source has dated its reports after their arrival. A report that is
 * dated later than that after a drop cannot have been shown to the drop's operator. Only the owner
 * keeps this, in memory.
 */
final class ClockLeads {
  /** Covers the difference between the cluster times of the owner and of the operator's client. */
  private static final long TOLERANCE_MILLIS = 500;

  private static final int MAX_SOURCE_COUNT = 1_000;

  private final Precision precision;

  /** Holds only the sources that have had a lead. */
  private final Map<String, Long> leadMillisBySource = new HashMap<>();

  private long measuredSinceMillis = Long.MAX_VALUE;

  ClockLeads(Precision precision) {
    this.precision = precision;
  }

  void addRequest(Request request, long nowMillis) {
    measuredSinceMillis = Math.min(measuredSinceMillis, nowMillis);
    if (request instanceof Request.Report report && report.getTimeMillis(precision) > nowMillis) {
      if (leadMillisBySource.size() >= MAX_SOURCE_COUNT) {
        leadMillisBySource.clear();
        measuredSinceMillis = nowMillis;
      }
      leadMillisBySource.merge(
          Scope.getSourceName(report.source()),
          report.getTimeMillis(precision) - nowMillis,
          Math::max);
    }
  }

  /**
   * Returns whether the last report of {@code source} has certainly arrived after {@code
   * timeMillis}.
   */
  boolean isReportedAfter(SourceFacts source, long timeMillis) {
    long leadMillis = leadMillisBySource.getOrDefault(Scope.getSourceName(source.source()), 0L);
    // The reports of a federate or of an alias can have arrived in another form, or at another
    // owner.
    return source.scope().equals(Scope.OWN)
        && source.lastReportAtMillis() - ClusterSettings.MAX_FUTURE_MILLIS > measuredSinceMillis
        && source.lastReportAtMillis() - leadMillis > timeMillis + TOLERANCE_MILLIS;
  }
}
