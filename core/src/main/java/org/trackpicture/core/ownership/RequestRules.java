package org.trackpicture.core.ownership;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ChangeTimes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/**
 * Computes a track's contents after a request of any kind, with the times by which {@link
 * RequestOrder} orders later arrivals. The result of a superseded request is the held state.
 */
final class RequestRules {
  private final Precision precision;
  private final RequestOrder order;
  private final ReportRules reportRules;
  private final AlertRules alertRules;
  private final ObservationHistory history;

  RequestRules(
      ClusterSettings settings,
      RequestOrder order,
      ReportRules reportRules,
      ObservationHistory history) {
    this.history = history;
    precision = settings.precision();
    this.order = order;
    this.reportRules = reportRules;
    alertRules = new AlertRules(settings);
  }

  /** Returns the attributes of a track that {@code report} creates. */
  Attributes createAttributes(Request.Report report) {
    Attributes attributes = addCachedNameTime(ReportRules.createAttributes(report), report);
    return report.isAlert()
        ? DeviceClockRules.addCorrection(
            alertRules.raiseAlert(null, attributes, report), report, precision)
        : attributes;
  }

  /**
   * A name is refused while its track does not exist, so only a cached label can save its time.
   * That is 1 ms less, because the feed's next name can have the same time.
   */
  private static Attributes addCachedNameTime(Attributes attributes, Request.Report report) {
    return report.quality().hasCachedLabel() && attributes.label().equals(report.label())
        ? attributes.withTimes(
            attributes.times().withName(report.quality().cachedLabelMillis() - 1, true))
        : attributes;
  }

  /**
   * Returns the tombstone of an unknown id, whose reports can still be on their way. Its
   * observation has expired, so no client gets a delete for it.
   */
  TrackState createTombstone(Request.Withdrawal withdrawal) {
    long time = precision.toTime(withdrawal.timeMillis() - ClusterSettings.MAX_VALIDITY_MILLIS);
    Observation observation =
        new Observation(time, 0, 0, Observation.UNKNOWN, Observation.UNKNOWN, Observation.UNKNOWN);
    Attributes attributes =
        createAttributes(
            new Request.Report(
                withdrawal.trackId(),
                observation,
                withdrawal.source(),
                Description.NONE,
                Quality.NONE));
    TrackState expired =
        new TrackState(withdrawal.trackId(), 0, 0, 0, observation, attributes, true);
    return Objects.requireNonNull(
        addCorrection(expired, applyWithdrawal(expired, withdrawal), withdrawal));
  }

  /** Returns null if the position of {@code request} is implausible. */
  @Nullable TrackState applyRequest(TrackState held, Request request, long clusterTimeMillis) {
    history.addAlert(held);
    if (request instanceof Request.Report report) {
      if (isEchoedAlert(held, report)) {
        return held;
      }
      TrackState reported = applyReport(held, report, clusterTimeMillis);
      if (reported != null && reported.observation().time() != held.observation().time()) {
        history.addAlertSource(reported, report.source());
      }
      if (reported != null
          && report.quality().hasCachedLabel()
          && !reported.dropped()
          && (held.dropped() || !reported.attributes().label().equals(held.attributes().label()))) {
        reported = reported.withAttributes(addCachedNameTime(reported.attributes(), report));
      }
      return addCorrection(held, reported, report);
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return addCorrection(held, applyWithdrawal(held, withdrawal), withdrawal);
    }
    Request.Dated dated = (Request.Dated) request;
    if (held.attributes().times().operations().containsId(dated.operationId())) {
      return held;
    }
    TrackState next = applyDatedRequest(held, dated, clusterTimeMillis);
    return next == null || next.equals(held)
        ? next
        : next.withAttributes(addOperation(next.attributes(), dated));
  }

  /** An alert is sent with the time of its latest position, so its echo would be a later alert. */
  private boolean isEchoedAlert(TrackState held, Request.Report report) {
    return report.isAlert()
        && report.offsetMillis() == 0
        && history.containsEchoedAlert(
            report, held.attributes().sources().includesSource(report.source()));
  }

  private @Nullable TrackState addCorrection(
      TrackState held, @Nullable TrackState next, Request request) {
    return next == null || next.equals(held)
        ? next
        : next.withAttributes(
            DeviceClockRules.addCorrection(next.attributes(), request, precision));
  }

  private static Attributes addOperation(Attributes attributes, Request.Dated request) {
    return request.operationId() == Request.Naming.NO_OPERATION_ID
        ? attributes
        : attributes.withTimes(attributes.times().withOperation(request));
  }

  private @Nullable TrackState applyDatedRequest(
      TrackState held, Request.Dated request, long clusterTimeMillis) {
    if (request instanceof Request.Amendment amendment) {
      Attributes attributes = held.attributes();
      return held.withAttributes(
          attributes.withDecisions(attributes.decisions().applyAmendment(amendment)));
    }
    if (order.isSuperseded(held, request)) {
      return held;
    }
    if (request instanceof Request.ManualEntry entry) {
      return applyEntry(held, entry, clusterTimeMillis);
    }
    return request instanceof Request.Naming naming
        ? applyName(held, naming, clusterTimeMillis)
        : dropTrack(held, request.origin(), "");
  }

  /**
   * Returns whether {@code held} or an earlier version can have only the alert or description of
   * {@code report}.
   */
  boolean mayHaveAppliedWithoutPosition(TrackState held, Request.Report report) {
    RequestTimes times = held.attributes().times();
    return precision.toMillis(report.observation().time())
        <= (report.isAlert()
            ? times.alertedAtMillis()
            : times.getDescribedAtMillis(report.source()));
  }

  /** Returns whether applying {@code report} can have produced {@code state}. */
  boolean isEffect(TrackState state, Request.Report report) {
    Attributes attributes = state.attributes();
    RequestTimes times = attributes.times();
    long timeMillis = precision.toMillis(report.observation().time());
    if (state.dropped()) {
      return false;
    }
    if (report.isAlert()) {
      return times.alertedAtMillis() == report.getTimeMillis(precision)
          && attributes.cotType().equals(report.description().cotType())
          && attributes.sources().cotType().equals(report.source())
          && attributes.quality().cotDetail().equals(report.quality().cotDetail());
    }
    if (times.getDescribedAtMillis(report.source()) == report.getTimeMillis(precision)) {
      Attributes base = alertRules.removeAlert(state);
      return DescriptionMerge.mergeDescription(
              base, report.source(), removeRenamedLabel(times, report), false)
          .equals(base);
    }
    return (report.observation().time() > state.observation().time()
            && times.getDescribedAtMillis(report.source()) == timeMillis
            && DescriptionMerge.mergeDescription(
                    alertRules.removeAlert(state), report.source(), report.description(), false)
                .equals(alertRules.removeAlert(state)))
        || (AccuracyRounding.canRoundTo(report, state.observation(), precision)
            && ReportRules.showsReport(
                alertRules.removeAlert(state),
                order.removeReplacedValues(state, order.getTimes(state), report)));
  }

  private @Nullable TrackState applyReport(
      TrackState held, Request.Report report, long clusterTimeMillis) {
    RequestTimes times = order.getTimes(held);
    if (order.isReportSuperseded(held, times, report)) {
      if (report.isAlert() && AlertRules.hasOtherSourcesAlert(held, report)) {
        order.setUnstoredTimes(
            held.id(),
            times.withOtherAlert(new Origin(report.source(), report.getTimeMillis(precision))));
      }
      return applyOvertakenDescription(held, times, report, clusterTimeMillis);
    }
    if (report.isAlert()) {
      return applyAlert(held, order.removeReplacedValues(held, times, report), clusterTimeMillis);
    }
    TrackState next =
        applyPosition(held, order.removeReplacedValues(held, times, report), clusterTimeMillis);
    if (next == null || next.dropped()) {
      return next;
    }
    boolean statesNamedLabel =
        times.isLabelNamed()
            && !report.quality().hasCachedLabel()
            && report.observation().time() >= precision.toTime(times.namedAtMillis())
            && next.attributes().label().equals(report.label());
    if (statesNamedLabel) {
      times = times.withName(times.namedAtMillis(), false);
    }
    boolean isMoved = next.observation().time() != held.observation().time();
    if (!isMoved) {
      times =
          times.withDescription(
              new Origin(report.source(), precision.toMillis(report.observation().time())));
      if (next.equals(held)) {
        // The time of an undated copy is only that of its receipt.
        if (!report.quality().isUndated()) {
          order.addUnstoredDescription(report);
        }
        return held;
      }
    }
    return isMoved && !statesNamedLabel ? next : replaceTimes(next, times);
  }

  /** A description is ordered against its own source's, and not against the track's position. */
  private TrackState applyOvertakenDescription(
      TrackState held, RequestTimes times, Request.Report report, long clusterTimeMillis) {
    long timeMillis = report.getTimeMillis(precision);
    if (held.dropped()
        || report.isAlert()
        || timeMillis
            <= Math.max(times.getDescribedAtMillis(report.source()), times.enteredAtMillis())
        || timeMillis
            <= Math.max(times.drop().decidedAtMillis(), times.withdrawal().decidedAtMillis())
        || !reportRules.isLatestDescription(held, report)) {
      return held;
    }
    TrackState base = held.withAttributes(alertRules.removeAlert(held));
    Attributes next =
        reportRules.mergeDescription(
            base, report.source(), removeRenamedLabel(times, report), clusterTimeMillis);
    if (next.equals(base.attributes())) {
      return held;
    }
    return held.withAttributes(
        (AlertRules.hasAlert(held) ? alertRules.keepAlert(held, next) : next)
            .withTimes(times.withDescription(new Origin(report.source(), timeMillis))));
  }

  private Description removeRenamedLabel(RequestTimes times, Request.Report report) {
    return report.getTimeMillis(precision) > times.namedAtMillis()
        ? report.description()
        : new Description(
            report.domain(), report.affiliation(), null, report.description().cotType());
  }

  /** An alert whose position is overtaken, absent or implausible is raised at the held one. */
  private @Nullable TrackState applyAlert(
      TrackState held, Request.Report report, long clusterTimeMillis) {
    Observation observation = report.observation();
    boolean hasFix =
        report.hasFix()
            || (held.dropped()
                && held.observation().latitude() == 0
                && held.observation().longitude() == 0);
    TrackState next =
        (hasFix && observation.time() > held.observation().time())
            ? applyPosition(held, report, clusterTimeMillis)
            : null;
    if (next != null) {
      return next;
    }
    return held.dropped()
        ? applyPosition(
            held, replaceObservation(report, held.observation()), report, clusterTimeMillis)
        : held.withAttributes(alertRules.raiseAlert(held, held.attributes(), report));
  }

  private @Nullable TrackState applyPosition(
      TrackState held, Request.Report report, long clusterTimeMillis) {
    return applyPosition(held, report, report, clusterTimeMillis);
  }

  /**
   * Applies {@link ReportRules} to the track without its alert, and keeps its times and alert. An
   * alert gets the time of {@code original}, whose observation {@code report} can have replaced.
   */
  private @Nullable TrackState applyPosition(
      TrackState held, Request.Report report, Request.Report original, long clusterTimeMillis) {
    boolean hasAlert = AlertRules.hasAlert(held);
    TrackState base =
        hasAlert && !report.isAlert() ? held.withAttributes(alertRules.removeAlert(held)) : held;
    TrackState next = reportRules.decideState(base, report, clusterTimeMillis);
    if (next == null || !(hasAlert || held.dropped() || report.isAlert())) {
      return next;
    }
    if (next.equals(base)) {
      return held;
    }
    Attributes attributes = next.attributes().withTimes(order.getTimes(held));
    if (report.isAlert()) {
      attributes = alertRules.raiseAlert(held, attributes, original);
    } else if (hasAlert) {
      attributes = alertRules.keepAlert(held, attributes);
    }
    return next.withAttributes(attributes);
  }

  private @Nullable TrackState applyEntry(
      TrackState held, Request.ManualEntry entry, long clusterTimeMillis) {
    TrackState next = applyPosition(held, entry.report(), clusterTimeMillis);
    return next == null ? null : next.withAttributes(addEntryTime(next.attributes(), entry));
  }

  static Attributes addEntryTime(Attributes attributes, Request.ManualEntry entry) {
    long timeMillis = entry.origin().decidedAtMillis();
    ChangeTimes stated =
        ChangeTimes.fromStatedValues(attributes, entry.report().description(), timeMillis);
    return addOperation(
        attributes.withTimes(attributes.times().withEntry(timeMillis).withChanges(stated)), entry);
  }

  private TrackState applyName(TrackState held, Request.Naming naming, long clusterTimeMillis) {
    Attributes base = alertRules.removeAlert(held);
    Attributes named =
        reportRules.mergeDescription(
            held.withAttributes(base),
            naming.source(),
            Description.ofLabel(naming.label()),
            clusterTimeMillis);
    Attributes attributes = named.equals(base) ? held.attributes() : named;
    if (AlertRules.hasAlert(held) && !named.equals(base)) {
      Alert alert = held.attributes().alert();
      attributes = alertRules.keepAlert(held, named);
      attributes =
          alert.isStandalone()
              ? attributes.withCotType(attributes.cotType(), attributes.sources().cotType(), alert)
              : attributes;
    }
    RequestTimes times = order.getTimes(held);
    long timeMillis = naming.origin().decidedAtMillis();
    if (naming.isPeriodic() && attributes.equals(held.attributes())) {
      order.setUnstoredTimes(held.id(), times.withName(timeMillis, times.isLabelNamed()));
      return held;
    }
    return held.withAttributes(
        attributes.withTimes(
            times.withName(timeMillis, attributes.label().equals(naming.label()))));
  }

  private TrackState applyWithdrawal(TrackState held, Request.Withdrawal withdrawal) {
    if (withdrawal.effect() == Request.Withdrawal.Effect.CANCELLATION
        && !AlertRules.hasAlert(held)) {
      return held;
    }
    Origin origin = new Origin(withdrawal.source(), withdrawal.timeMillis());
    RequestTimes times = order.getTimes(held).withWithdrawal(origin);
    boolean isSuperseded =
        order.isWithdrawalSuperseded(
            held, withdrawal, reportRules.getMaxReportMillis(held, withdrawal.source()));
    order.updateWithdrawalGap(held, withdrawal);
    if (isSuperseded) {
      // The alert that this withdrawal cancels can still be on its way.
      if (!withdrawal.drops()) {
        order.setUnstoredTimes(held.id(), times);
      }
      return held;
    }
    Attributes withdrawn = held.attributes().withQuality(held.attributes().quality(), true);
    if (withdrawal.drops()) {
      return dropTrack(held.withAttributes(withdrawn), origin, withdrawal.source());
    }
    boolean hasAlert = AlertRules.hasAlert(held);
    return hasAlert && !alertRules.getAlert(held).isStandalone()
        ? held.withAttributes(alertRules.removeAlert(held).withTimes(times))
        : held.withContents(
            held.observation(), withdrawn.withTimes(times), hasAlert || held.dropped());
  }

  /**
   * {@code clockSource} is the source whose clock dates {@code origin}, or empty for cluster time.
   */
  private TrackState dropTrack(TrackState held, Origin origin, String clockSource) {
    Attributes attributes = held.attributes();
    return held.withContents(
        held.observation(),
        attributes
            .withDecisions(attributes.decisions().withDropOrigin(origin))
            .withTimes(
                order.getTimes(held).withDrop(new Origin(clockSource, origin.decidedAtMillis()))),
        true);
  }

  private static TrackState replaceTimes(TrackState state, RequestTimes times) {
    return state.withAttributes(state.attributes().withTimes(times));
  }

  private static Request.Report replaceObservation(Request.Report report, Observation observation) {
    return new Request.Report(
        report.trackId(), observation, report.source(), report.description(), report.quality());
  }
}
