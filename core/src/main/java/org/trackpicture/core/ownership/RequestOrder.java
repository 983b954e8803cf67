package org.trackpicture.core.ownership;

import static org.trackpicture.core.cluster.ClusterSettings.MAX_FUTURE_MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.Sources;
import org.trackpicture.core.track.TrackState;

/**
 * Decides whether a request precedes one that a track has already had. Times of one clock are
 * compared exactly. Between two clocks, an observation can be dated too late by the permitted lead
 * of a sensor's clock.
 */
final class RequestOrder {
  /** No withdrawal of {@code source} with a time between the two bounds has reached the track. */
  private record WithdrawalGap(String source, long startMillis, long endMillis) {
    boolean containsWithdrawal(Request.Withdrawal withdrawal) {
      return source.equals(withdrawal.source())
          && startMillis < withdrawal.timeMillis()
          && withdrawal.timeMillis() < endMillis;
    }
  }

  private static final int MAX_GAP_COUNT = 8;

  private final Precision precision;

  /** Without a gap, as at a new owner, an earlier withdrawal counts as a repetition. */
  private final Map<String, List<WithdrawalGap>> withdrawalGapsByTrack = new HashMap<>();

  /**
   * The times of sensors' requests that changed nothing and so made no version. They are not
   * replicated: a new owner orders requests by the saved ones alone.
   */
  private final Map<String, RequestTimes> unstoredTimesByTrack = new HashMap<>();

  /** These never enter a version, where they would credit a retry with an effect that it lacks. */
  private final Map<String, RequestTimes> unstoredDescriptionsByTrack = new HashMap<>();

  RequestOrder(Precision precision) {
    this.precision = precision;
  }

  /** Returns the stored and unstored times of {@code held}, with those that format 2 implies. */
  RequestTimes getTimes(TrackState held) {
    Attributes attributes = held.attributes();
    RequestTimes times = attributes.times();
    if (attributes.decisions().dropOrigin().isAfter(times.drop())) {
      times = times.withDrop(new Origin("", attributes.decisions().dropOrigin().decidedAtMillis()));
    }
    if (times.alertedAtMillis() == 0 && Attributes.isAlertType(attributes.cotType())) {
      times = times.withAlert(precision.toMillis(held.observation().time() + 1) - 1);
    }
    RequestTimes unstored = unstoredTimesByTrack.get(held.id());
    return unstored == null ? times : times.mergeTimes(unstored);
  }

  void setUnstoredTimes(String trackId, RequestTimes times) {
    unstoredTimesByTrack.put(trackId, times);
  }

  void addUnstoredDescription(Request.Report report) {
    Origin origin = new Origin(report.source(), precision.toMillis(report.observation().time()));
    unstoredDescriptionsByTrack.merge(
        report.trackId(), RequestTimes.NONE.withDescription(origin), RequestTimes::mergeTimes);
  }

  private RequestTimes getUnstoredDescriptions(TrackState held) {
    return unstoredDescriptionsByTrack.getOrDefault(held.id(), RequestTimes.NONE);
  }

  private long getDescribedAtMillis(TrackState held, RequestTimes times, String source) {
    return Math.max(
        times.getDescribedAtMillis(source),
        getUnstoredDescriptions(held).getDescribedAtMillis(source));
  }

  /** Records the arrival of {@code withdrawal}, whose time {@code held} does not have yet. */
  void updateWithdrawalGap(TrackState held, Request.Withdrawal withdrawal) {
    long latestMillis = getLatestRemovalMillis(getTimes(held), withdrawal.source());
    List<WithdrawalGap> gaps =
        withdrawalGapsByTrack.computeIfAbsent(held.id(), unused -> new ArrayList<>());
    gaps.removeIf(gap -> gap.containsWithdrawal(withdrawal));
    if (withdrawal.timeMillis() > latestMillis) {
      gaps.add(new WithdrawalGap(withdrawal.source(), latestMillis, withdrawal.timeMillis()));
    }
    if (gaps.size() > MAX_GAP_COUNT) {
      gaps.remove(0);
    }
  }

  private boolean isInWithdrawalGap(Request.Withdrawal withdrawal) {
    return withdrawalGapsByTrack.getOrDefault(withdrawal.trackId(), List.of()).stream()
        .anyMatch(gap -> gap.containsWithdrawal(withdrawal));
  }

  private static long getLatestRemovalMillis(RequestTimes times, String source) {
    return times.getRemovals().stream()
        .filter(removal -> removal.operator().equals(source))
        .mapToLong(Origin::decidedAtMillis)
        .reduce(0, Math::max);
  }

  void onCollected(String trackId) {
    withdrawalGapsByTrack.remove(trackId);
    unstoredDescriptionsByTrack.remove(trackId);
    unstoredTimesByTrack.remove(trackId);
  }

  /** An alert is ordered against alerts and removals, but not against positions. */
  boolean isReportSuperseded(TrackState held, RequestTimes times, Request.Report report) {
    long time = report.observation().time();
    if (report.isAlert()) {
      return report.getTimeMillis(precision) <= times.alertedAtMillis()
          || times.getRemovals().stream().anyMatch(removal -> precedesRemoval(report, removal));
    }
    return time <= held.observation().time()
        || precision.toMillis(time) == getDescribedAtMillis(held, times, report.source())
        || precedesRemoval(report, times.drop())
        || (isRemoved(held) && precedesRemoval(report, times.withdrawal()));
  }

  /** Returns {@code report} without the values that a later name or coarse report has replaced. */
  Request.Report removeReplacedValues(TrackState held, RequestTimes times, Request.Report report) {
    long time = report.observation().time();
    boolean isDescribed =
        time <= precision.toTime(getDescribedAtMillis(held, times, report.source()));
    boolean isNamed =
        time < precision.toTime(times.namedAtMillis())
            || isCachedLabelReplaced(held, times, report);
    if (held.dropped() || !(isDescribed || isNamed)) {
      return report;
    }
    Sources sources = isDescribed ? held.attributes().sources() : Sources.NONE;
    return new Request.Report(
        report.trackId(),
        report.observation(),
        report.source(),
        new Description(
            sources.domain().isEmpty() ? report.domain() : null,
            sources.affiliation().isEmpty() ? report.affiliation() : null,
            sources.label().isEmpty() && !isNamed ? report.label() : null,
            sources.cotType().isEmpty() || report.isAlert()
                ? report.description().cotType()
                : null),
        report.quality(),
        report.offsetMillis());
  }

  /**
   * Returns {@code report} without a cached label that the track's name makes obsolete. If it
   * revives the track, it gets that name instead.
   */
  Request.Report resolveCachedLabel(@Nullable TrackState held, Request.Report report) {
    if (held == null || !report.quality().hasCachedLabel()) {
      return report;
    }
    RequestTimes times = getTimes(held);
    if (!isCachedLabelReplaced(held, times, report) || (held.dropped() && !times.isLabelNamed())) {
      return report;
    }
    return new Request.Report(
        report.trackId(),
        report.observation(),
        report.source(),
        new Description(
            report.domain(),
            report.affiliation(),
            held.dropped() ? held.attributes().label() : null,
            report.description().cotType()),
        report.quality(),
        report.offsetMillis());
  }

  /** A cached label is ordered by the time of its name, and not by that of its report. */
  private static boolean isCachedLabelReplaced(
      TrackState held, RequestTimes times, Request.Report report) {
    String label = held.attributes().label();
    // Another source's later name can have made only a conflict, which leaves the label's time.
    long labelMillis =
        times.isLabelNamed()
            ? times.namedAtMillis()
            : Math.min(times.namedAtMillis(), times.changes().labelMillis());
    return report.quality().hasCachedLabel()
        && !label.isEmpty()
        && (report.quality().cachedLabelMillis() < labelMillis
            || (!held.dropped() && times.isLabelNamed() && label.equals(report.label())));
  }

  /** {@code maxReportMillis} is an upper bound of the times of the same source's reports. */
  boolean isWithdrawalSuperseded(
      TrackState held, Request.Withdrawal withdrawal, long maxReportMillis) {
    RequestTimes times = getTimes(held);
    long timeMillis = withdrawal.timeMillis();
    String source = withdrawal.source();
    Sources sources = held.attributes().sources();
    long latestMillis = getObservedMillis(held, times);
    long ownMillis =
        source.isEmpty()
            ? 0
            : Math.max(
                held.dropped() ? latestMillis : maxReportMillis,
                times.getDescribedAtMillis(source));
    // A feed corrects a delete at a lead at which the same clock's positions are still saved.
    long correctionMillis =
        withdrawal.clockErrorMillis() <= MAX_FUTURE_MILLIS
            ? Math.max(0, withdrawal.clockErrorMillis())
            : 0;
    long observedMillis =
        Math.max(
            latestMillis - MAX_FUTURE_MILLIS,
            Math.min(precision.toMillis(precision.toTime(latestMillis) + 1) - 1, ownMillis)
                - correctionMillis);
    if (AlertRules.hasAlert(held)
        && !source.isEmpty()
        && times.otherAlerts().stream()
            .anyMatch(
                alert -> alert.operator().equals(source) && timeMillis < alert.decidedAtMillis())) {
      return true;
    }
    // A stored removal has not ended an alert that its clock's lag or the tolerance raised later.
    boolean followsOwnAlert =
        AlertRules.hasAlert(held)
            && !source.isEmpty()
            && source.equals(sources.cotType())
            && timeMillis > times.alertedAtMillis();
    if (withdrawal.drops()) {
      boolean ignoresStoredDrop = followsOwnAlert && timeMillis >= latestMillis;
      return (timeMillis <= times.drop().decidedAtMillis() && !ignoresStoredDrop)
          || timeMillis < getMinDropMillis(held, times, observedMillis)
          || (!source.isEmpty()
              && source.equals(sources.cotType())
              && timeMillis < times.alertedAtMillis());
    }
    long previousMillis = times.withdrawal().decidedAtMillis();
    if (AlertRules.hasAlert(held)) {
      // A copy of an earlier cancellation can come through another feed, and so another source.
      boolean isExact = source.equals(sources.cotType()) || timeMillis < previousMillis;
      boolean isRepeated =
          timeMillis == previousMillis
              || (timeMillis <= getLatestRemovalMillis(times, source)
                  && !isInWithdrawalGap(withdrawal));
      return (isRepeated && !followsOwnAlert)
          || timeMillis < times.alertedAtMillis() - getToleranceMillis(isExact);
    }
    return timeMillis <= Math.max(previousMillis, times.drop().decidedAtMillis())
        || timeMillis < Math.max(times.enteredAtMillis(), observedMillis);
  }

  /**
   * Returns whether the entry, name or drop {@code request} precedes a request that it would
   * reverse.
   */
  boolean isSuperseded(TrackState held, Request.Dated request) {
    return request.origin().decidedAtMillis() < getMinMillis(held, request);
  }

  /** Returns whether the effect of {@code request} depends on its time within its uncertainty. */
  boolean isAmbiguous(TrackState held, Request.Dated request) {
    if (request instanceof Request.Amendment amendment) {
      Decisions decisions = held.attributes().decisions();
      return (amendment.setsAffiliation()
              && isWithinUncertainty(request, decisions.affiliationOrigin().decidedAtMillis()))
          || (amendment.setsLabel()
              && isWithinUncertainty(request, decisions.labelOrigin().decidedAtMillis()));
    }
    return !(held.dropped() && request instanceof Request.Drop)
        && isWithinUncertainty(request, getMinMillis(held, request));
  }

  /** Returns whether {@code entry} states no observation time other than that of its decision. */
  private boolean isObservedAtDecision(Request.ManualEntry entry) {
    return entry.report().observation().time()
        == precision.toTime(entry.origin().decidedAtMillis());
  }

  /** Returns the earliest time at which the entry, name or drop {@code request} takes effect. */
  private long getMinMillis(TrackState held, Request.Dated request) {
    RequestTimes times = getTimes(held);
    long observedMillis = getObservedMillis(held, times) - MAX_FUTURE_MILLIS;
    if (request instanceof Request.ManualEntry entry) {
      return findMaximum(
          times.enteredAtMillis() + 1,
          times.drop().decidedAtMillis(),
          isRemoved(held) || entry.report().isAlert() ? times.withdrawal().decidedAtMillis() : 0,
          getMinPositionMillis(held, entry));
    }
    if (request instanceof Request.Naming) {
      // The time of each report's label is not stored, so the latest report counts as stating it.
      boolean isLabelReported = !times.isLabelNamed() && !held.attributes().label().isEmpty();
      return findMaximum(
          times.namedAtMillis() + 1,
          times.drop().decidedAtMillis(),
          isLabelReported ? observedMillis : 0);
    }
    return Math.max(
        times.drop().decidedAtMillis() + 1, getMinDropMillis(held, times, observedMillis));
  }

  private long getMinPositionMillis(TrackState held, Request.ManualEntry entry) {
    if (isObservedAtDecision(entry)) {
      return precision.toMillis(held.observation().time());
    }
    Request.Report report = entry.report();
    boolean isCorrection =
        report.observation().time() == held.observation().time()
            && !(report.observation().equals(held.observation())
                && ReportRules.showsReport(held.attributes(), report));
    return isCorrection || report.observation().time() > held.observation().time()
        ? 0
        : Long.MAX_VALUE;
  }

  /** Returns the earliest time at which a drop reverses no report, entry or amendment. */
  private static long getMinDropMillis(TrackState held, RequestTimes times, long observedMillis) {
    return findMaximum(
        times.alertedAtMillis() - MAX_FUTURE_MILLIS,
        times.enteredAtMillis(),
        held.attributes().decisions().getLastAmendment().decidedAtMillis(),
        observedMillis);
  }

  /** Returns the time of the latest report, whether or not it replaced the position. */
  private long getObservedMillis(TrackState held, RequestTimes times) {
    return times.mergeTimes(getUnstoredDescriptions(held)).descriptions().stream()
        .mapToLong(Origin::decidedAtMillis)
        .reduce(precision.toMillis(held.observation().time()), Math::max);
  }

  private boolean precedesRemoval(Request.Report report, Origin removal) {
    if (report.isAlert() && removal.operator().equals(UndatedRemovals.UPPER_BOUND_SOURCE)) {
      return false;
    }
    return report.precedesRemoval(removal, precision);
  }

  private static boolean isRemoved(TrackState held) {
    return held.dropped() || held.attributes().isWithdrawn();
  }

  private static boolean isWithinUncertainty(Request.Dated request, long timeMillis) {
    long delayMillis = timeMillis - request.origin().decidedAtMillis();
    return delayMillis > 0 && delayMillis <= request.uncertaintyMillis();
  }

  private static long getToleranceMillis(boolean isExact) {
    return isExact ? 0 : MAX_FUTURE_MILLIS;
  }

  private static long findMaximum(long... values) {
    return LongStream.of(values).max().orElseThrow();
  }
}
