package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;

/**
 * Measures by how much each source has dated its reports after their arrival. A report that is
 * dated later than that after a drop cannot have been shown to the drop's operator. A source's
 * smallest delay also bounds how slow its clock is, and so when it has made a withdrawal. An owner
 * and an ingress each keep this, in memory.
 */
public final class ClockLeads {
  /** Covers the difference between the cluster times of the owner and of the operator's client. */
  private static final long TOLERANCE_MILLIS = 500;

  private static final int MAX_SOURCE_COUNT = 1_000;

  /** A clock can step back, so a measured delay is replaced after this time, and ends after two. */
  private static final long DELAY_WINDOW_MILLIS = 60_000;

  /** The smallest time from a report's stated time to its arrival. */
  private static final class Delay {
    private long minMillis;
    private long measuredAtMillis;
  }

  private final Precision precision;
  private final Map<String, Delay> delaysBySource = new HashMap<>();

  /** Holds only the sources that have had a lead. */
  private final Map<String, Long> leadMillisBySource = new HashMap<>();

  private long measuredSinceMillis = Long.MAX_VALUE;
  private long lastRequestMillis;

  public ClockLeads(Precision precision) {
    this.precision = precision;
  }

  public void addRequest(Request request, long nowMillis) {
    measuredSinceMillis = Math.min(measuredSinceMillis, nowMillis);
    lastRequestMillis = nowMillis;
    if (request instanceof Request.Report report) {
      if (!report.quality().isUndated()) {
        addDelay(report.source(), nowMillis - report.getTimeMillis(precision), nowMillis);
      }
      addLead(report.source(), report.getTimeMillis(precision), nowMillis);
    } else if (request instanceof Request.Facts submitted) {
      addLeads(submitted.facts(), nowMillis);
    } else if (request instanceof Request.MergeStep step) {
      addLeads(step.facts(), nowMillis);
    }
  }

  private void addLeads(TrackFacts facts, long nowMillis) {
    facts
        .sources()
        .forEach(source -> addLead(source.source(), source.lastReportAtMillis(), nowMillis));
  }

  private void addLead(String source, long reportMillis, long nowMillis) {
    if (reportMillis > nowMillis) {
      if (leadMillisBySource.size() >= MAX_SOURCE_COUNT) {
        leadMillisBySource.clear();
        measuredSinceMillis = nowMillis;
      }
      leadMillisBySource.merge(Scope.getSourceName(source), reportMillis - nowMillis, Math::max);
    }
  }

  private void addDelay(String source, long delayMillis, long nowMillis) {
    Delay delay = delaysBySource.get(source);
    if (delay == null) {
      if (!Scope.getAliasId(source).isEmpty()) {
        addDelay(Scope.getSourceName(source), delayMillis, nowMillis);
        return;
      }
      if (delaysBySource.size() >= MAX_SOURCE_COUNT) {
        delaysBySource.clear();
      }
      delay = delaysBySource.computeIfAbsent(source, unused -> new Delay());
    }
    if (delayMillis <= delay.minMillis
        || nowMillis - delay.measuredAtMillis > DELAY_WINDOW_MILLIS) {
      delay.minMillis = delayMillis;
      delay.measuredAtMillis = nowMillis;
    }
  }

  boolean knowsClock(Request.Withdrawal withdrawal) {
    return findDelay(withdrawal) != null;
  }

  /**
   * Returns by how much the clock of {@code submitted} is measured to be slow, at most, or 0. An
   * API request gets its receipt only when it is forwarded.
   */
  public long getSlownessMillis(Request.Withdrawal submitted) {
    Request.Withdrawal withdrawal =
        submitted.receipt().timeMillis() != 0
            ? submitted
            : submitted.withReceipt(new Receipt(Receipt.Channel.API, lastRequestMillis));
    return knowsClock(withdrawal)
        ? Math.max(0, getMaxDecidedMillis(withdrawal) - withdrawal.getDecidedAtMillis())
        : 0;
  }

  /** Returns the latest cluster time at which {@code withdrawal} can have been made. */
  long getMaxDecidedMillis(Request.Withdrawal withdrawal) {
    long receivedMillis = withdrawal.receipt().timeMillis();
    Delay delay = findDelay(withdrawal);
    return delay == null
        ? receivedMillis
        : Math.min(receivedMillis, withdrawal.timeMillis() + delay.minMillis);
  }

  private @Nullable Delay findDelay(Request.Withdrawal withdrawal) {
    Delay delay = delaysBySource.get(Scope.getSourceName(withdrawal.source()));
    // A CoT sender can relay devices with different clocks.
    return delay == null
            || withdrawal.receipt().channel() == Receipt.Channel.COT
            || withdrawal.receipt().timeMillis() - delay.measuredAtMillis > 2 * DELAY_WINDOW_MILLIS
        ? null
        : delay;
  }

  /**
   * Returns whether the last report of {@code source} has certainly arrived after {@code
   * timeMillis}.
   */
  boolean isReportedAfter(SourceFacts source, long timeMillis) {
    long leadMillis = leadMillisBySource.getOrDefault(Scope.getSourceName(source.source()), 0L);
    return source.lastReportAtMillis() - ClusterSettings.MAX_FUTURE_MILLIS > measuredSinceMillis
        && source.lastReportAtMillis() - leadMillis > timeMillis + TOLERANCE_MILLIS;
  }
}
