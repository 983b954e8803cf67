package org.trackpicture.core.facts;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.facts.PositionRules.Outcome;
import org.trackpicture.core.facts.PositionRules.Verdict;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;

/**
 * Decides which facts a request adds to its track. These rules depend on the order of arrival, so
 * they stay outside the join. {@link RequestLimits} and {@link PositionRules} are applied first.
 */
final class Admission {
  final RequestLimits limits;
  final PositionRules positionRules;
  final Echoes echoes;
  final IdPositions idPositions;
  final ClockLeads clockLeads;
  final Removals removals;
  private final PendingBatch batch;
  private final ClusterSettings settings;
  private final Precision precision;

  Admission(ClusterSettings settings, PendingBatch batch, ObservationHistory history) {
    this.settings = settings;
    precision = settings.precision();
    limits = new RequestLimits(settings, batch);
    positionRules = new PositionRules(settings, batch, history);
    echoes = new Echoes(precision, history);
    idPositions = new IdPositions(settings);
    clockLeads = new ClockLeads(precision);
    removals = new Removals(settings, clockLeads);
    this.batch = batch;
  }

  /** Returns whether the shard's facts must have the form of {@link LegacyRules}. */
  boolean isLegacy() {
    return batch.clusterVersion < ClusterVersions.V8;
  }

  @Nullable Position findDuePosition(TrackState held, String source) {
    return idPositions.findDuePosition(held, source, isLegacy());
  }

  /** Returns the report that carries the position of {@code request}, or null if it has none. */
  Request.@Nullable Report findReport(Request request, long nowMillis) {
    if (request instanceof Request.Report report) {
      return report.isAlert() ? RequestFacts.dateAlert(report, settings) : report;
    }
    if (request instanceof Request.ManualEntry entry) {
      return entry.report();
    }
    return request instanceof Request.Facts submitted ? findReport(submitted, nowMillis) : null;
  }

  private Request.@Nullable Report findReport(Request.Facts submitted, long nowMillis) {
    TrackFacts facts = submitted.facts().expireAlerts(nowMillis);
    Position position = facts.position();
    if (position == null) {
      return null;
    }
    TrackView view = TrackView.computeView(facts, settings);
    Description description = view.values();
    Quality quality = position.quality();
    // The position is an alert's unless a report of its source is as late.
    if (precision.toTime(facts.getLastReportMillis(position.source()))
            < position.observation().time()
        && position.enteredAtMillis() == 0) {
      Event alert =
          facts.events().stream()
              .filter(Event::isAlert)
              .reduce((earlier, later) -> later)
              .orElse(null);
      if (alert != null) {
        description = description.withValue(Field.COT_TYPE, alert.content().cotType());
        quality = quality.withValidity(alert.content().validitySeconds());
      }
    }
    Request.Report report =
        new Request.Report(
            submitted.trackId(), position.observation(), position.source(), description, quality);
    boolean isTooOld =
        !report.isAlert() && settings.isExpired(report.observation(), quality, nowMillis);
    if (isTooOld && !view.alerts().isEmpty()) {
      // An alert outlasts the reports that follow it, and keeps their position.
      Alert shown = view.alerts().get(0);
      long lifetimeSeconds = (shown.validUntilMillis() - report.getTimeMillis(precision)) / 1000;
      return new Request.Report(
          report.trackId(),
          report.observation(),
          report.source(),
          description.withValue(Field.COT_TYPE, shown.cotType()),
          quality.withValidity((int) Math.min(Integer.MAX_VALUE, lifetimeSeconds + 1)));
    }
    return isTooOld && !facts.events().isEmpty() ? null : report;
  }

  /** The {@code facts} that a request adds, and whether they make a tombstone live again. */
  record Admitted(TrackFacts facts, boolean isReturn) {}

  /** Returns null if {@code request} adds nothing to {@code heldFacts}. */
  @Nullable Admitted admitRequest(
      Request submitted,
      @Nullable TrackState held,
      TrackFacts heldFacts,
      Verdict verdict,
      long nowMillis) {
    Request request = SharedDecisions.resolveAlias(submitted, heldFacts);
    if (held != null && isDiscarded(request, held, heldFacts, verdict)) {
      return null;
    }
    if (held != null
        && request instanceof Request.Withdrawal withdrawal
        && withdrawal.drops()
        && withdrawal.source().isEmpty()) {
      // An administrator's drop lists no alerts, and ends those that the owner shows. Its stated
      // time is cluster time, whatever its receipt.
      request =
          withdrawal
              .withReceipt(Receipt.NONE)
              .withShownAlerts(
                  held.attributes().alerts().stream().map(ShownAlert::fromAlert).toList());
    }
    Request rounded =
        request instanceof Request.Report report && canOmitOffset(report, held, heldFacts)
            ? report.withTime(precision.toMillis(report.observation().time()), precision)
            : request;
    TrackFacts stated =
        RequestFacts.createFacts(rounded, settings).withPosition(verdict.position());
    stated =
        CollectedEndings.addEndings(request.trackId(), stated, batch.memberState.getCollectedIds());
    if (isLegacy()) {
      stated = LegacyRules.convertFacts(stated);
    } else if (request instanceof Request.Report report
        && IdReuse.isClientsStart(report)
        && verdict.outcome() != Outcome.STARTS_TRACK) {
      // Earlier reports can still arrive, and would make a repetition look like a reuse.
      long startMillis = precision.toMillis(report.observation().time());
      if (!IdReuse.hasStarted(heldFacts, startMillis)) {
        stated = stated.joinEvent(IdReuse.createStartMark(report.source(), startMillis));
      }
    }
    if (held == null) {
      return new Admitted(stated, false);
    }
    if (request instanceof Request.Drop || request instanceof Request.Withdrawal) {
      TrackFacts removal = removals.admitRemoval(request, stated, held, heldFacts);
      return removal == null ? null : new Admitted(removal, false);
    }
    if (request instanceof Request.Amendment) {
      return new Admitted(
          SharedDecisions.shareRequest(
              stated, Scope.getAliasId(MergeRules.getSource(request)), heldFacts),
          false);
    }
    boolean isReturn = false;
    if (held.dropped() || verdict.outcome() == Outcome.STARTS_TRACK) {
      TrackFacts ending = endEarlierTrack(request, stated, held, heldFacts, verdict, nowMillis);
      isReturn = held.dropped() && isReturn(held, heldFacts, stated.joinFacts(ending));
      if (isReturn || !held.dropped()) {
        stated = stated.joinFacts(ending);
      } else {
        // The request is superseded, so no later alert may show its position.
        stated = stated.withPosition(null);
      }
    }
    if (stated.events().stream().anyMatch(Event::isAlert)) {
      // A deferred drop applies once it no longer removes the track.
      TrackFacts facts = heldFacts.joinFacts(stated).confirmDrops(drop -> true);
      if (TrackView.computeView(facts, settings).isLive()) {
        stated = stated.withDrops(facts.drops());
      }
    }
    if (request instanceof Request.Report report && report.quality().hasCachedLabel()) {
      stated = renewCachedLabel(stated, report.source(), heldFacts);
    }
    if (request instanceof Request.ManualEntry) {
      stated = SharedDecisions.shareEntries(stated, heldFacts);
    }
    stated = IdReuse.removeLateClaims(stated, heldFacts);
    return new Admitted(
        isSuperseded(request, stated, held, heldFacts) ? stated.withPosition(null) : stated,
        isReturn);
  }

  /**
   * Returns whether {@code request} leaves its track dropped, or repeats an alert or a dropped
   * report. An alert can have revived the track since the first attempt was superseded.
   */
  private boolean isSuperseded(
      Request request, TrackFacts stated, TrackState held, TrackFacts heldFacts) {
    Position position = stated.position();
    if (position == null || request instanceof Request.Facts) {
      return false;
    }
    long droppedAtMillis = heldFacts.getDroppedAtMillis(Scope.ofSource(position.source()));
    if (stated.getLastReportMillis() > droppedAtMillis) {
      return false;
    }
    TrackFacts facts = heldFacts.joinFacts(stated.withPosition(null));
    // The limits remove an alert that has been repeated, or end it with its repetition.
    TrackFacts limited = FactLimits.limitFacts(facts, settings);
    boolean precedesDrop = precision.toMillis(position.observation().time()) <= droppedAtMillis;
    return (held.attributes().revivedAtMillis() != 0
            && (precedesDrop ? limited : facts).equals(heldFacts))
        || !TrackView.computeView(limited, settings).isLive();
  }

  /** Only an alert or a later position ends an expiry. */
  private boolean isReturn(TrackState tombstone, TrackFacts heldFacts, TrackFacts stated) {
    TrackFacts facts = heldFacts.joinFacts(stated);
    TrackView view = TrackView.computeView(FactLimits.limitFacts(facts, settings), settings);
    return !view.alerts().isEmpty()
        || (view.isLive()
            && !(tombstone.isExpired() && Objects.equals(facts.position(), heldFacts.position())));
  }

  private boolean isDiscarded(
      Request request, TrackState held, TrackFacts heldFacts, Verdict verdict) {
    if (request instanceof Request.Report report) {
      // An alert applies without its position, unless only that can tell it from a copy.
      boolean isCopy =
          verdict.outcome() == Outcome.DISCARDS
              && (!report.isAlert() || report.quality().isUndated());
      return isCopy || echoes.isEcho(report, held, heldFacts);
    }
    if (request instanceof Request.Facts submitted && submitted.canBeEcho()) {
      Request.Report report = findReport(submitted, 0);
      return report != null
          && echoes.isEcho(
              report.withReceipt(new Receipt(Receipt.Channel.COT, 0)), held, heldFacts);
    }
    if (request instanceof Request.ManualEntry entry) {
      // The track would return at a position that the operator has not entered.
      long droppedAtMillis = heldFacts.getDroppedAtMillis(Scope.OWN);
      long observedAtMillis = entry.report().getTimeMillis(precision);
      return held.dropped()
          && verdict.position() == null
          && (held.isExpired()
              || (observedAtMillis <= droppedAtMillis
                  && droppedAtMillis < entry.origin().decidedAtMillis()));
    }
    return request instanceof Request.Withdrawal withdrawal
        && !withdrawal.exclusiveSource().isEmpty()
        && (held.dropped() || !heldFacts.belongsOnlyTo(withdrawal.exclusiveSource()));
  }

  /**
   * A report that creates its track or changes no value counts from the start of its time unit, as
   * its position does. Its milliseconds would cost 7 bits on every link.
   */
  private static boolean canOmitOffset(
      Request.Report report, @Nullable TrackState held, TrackFacts heldFacts) {
    if (report.offsetMillis() == 0 || report.isAlert() || held == null) {
      return !report.isAlert();
    }
    for (Field field : Field.ALL) {
      Object value = report.description().getValue(field);
      Claim claim = heldFacts.findClaim(report.source(), field);
      if (value != null && (claim == null || !claim.value().equals(value))) {
        return false;
      }
    }
    return !held.dropped() && !held.attributes().isWithdrawn();
  }

  /**
   * An id that returns after its expiry has no earlier claim or alert. At an implausible position,
   * or as a declared new track, it is another object, to which no amendment applies either.
   */
  private TrackFacts endEarlierTrack(
      Request request,
      TrackFacts stated,
      TrackState held,
      TrackFacts heldFacts,
      Verdict verdict,
      long nowMillis) {
    Position position = verdict.position();
    boolean startsTrack = verdict.outcome() == Outcome.STARTS_TRACK;
    // The tombstone of an alias has its position from before the merge, until it is separated.
    if (!startsTrack && MergedFacts.isSeparating(heldFacts)) {
      return TrackFacts.NONE;
    }
    TrackFacts ending = TrackFacts.NONE;
    if (held.isExpired()) {
      long droppedAtMillis = heldFacts.getLastActiveMillis();
      if (stated.getLastReportMillis() != 0) {
        droppedAtMillis = Math.min(droppedAtMillis, stated.getLastReportMillis() - 1);
      }
      ending =
          RequestFacts.createDropFacts(false, droppedAtMillis, Origin.NONE)
              .withEvents(heldFacts.expireAlerts(Long.MAX_VALUE).events());
    }
    // A tombstone that is kept only for a reversal of its expiry passes no amendment on.
    boolean isOtherObject =
        startsTrack
            || (held.attributes().expiredAtMillis() != 0
                && settings.isPastRetention(settings.resolveExpiry(held, nowMillis), nowMillis))
            || (position != null
                && Objects.requireNonNull(heldFacts.position()).hasFix()
                && !Kinematics.isReachable(
                    held, position.observation(), position.quality().toStoredForm(), precision));
    if (!isOtherObject) {
      return ending;
    }
    Request.Report report = findReport(request, nowMillis);
    long startMillis = report == null ? 0 : precision.toMillis(report.observation().time());
    // What has followed an overtaken first report concerns the new object.
    boolean isOvertaken = startsTrack && position == null;
    long clearedAtMillis =
        Math.max(
            isOvertaken
                ? 0
                : held.attributes().decisions().getLastAmendment().decidedAtMillis() + 1,
            Math.min(nowMillis, startMillis));
    String client =
        request instanceof Request.Report declared
                && startsTrack
                && declared.quality().startsTrack()
                && !declared.receipt().isFromFeed()
            ? declared.source()
            : null;
    TrackFacts reused =
        IdReuse.reuseOwnId(
            heldFacts,
            client,
            nowMillis,
            isOvertaken ? startMillis : Long.MAX_VALUE,
            startsTrack ? startMillis : Long.MAX_VALUE);
    return ending
        .joinFacts(reused.withPosition(null))
        .joinFacts(startsTrack ? IdReuse.createEnding(client, startMillis - 1) : TrackFacts.NONE)
        .joinFacts(
            TrackFacts.NONE.withAmendments(
                Amendments.fromDecisions(Decisions.createCleared(clearedAtMillis))));
  }

  /** A name that a feed has cached from before a drop names the returning track too. */
  private static TrackFacts renewCachedLabel(
      TrackFacts stated, String source, TrackFacts heldFacts) {
    long droppedAtMillis =
        Math.max(stated.getDroppedAtMillis(Scope.OWN), heldFacts.getDroppedAtMillis(Scope.OWN));
    Claim cached = stated.findClaim(source, Field.LABEL);
    Claim held = heldFacts.findClaim(source, Field.LABEL);
    Claim latest = cached == null || held == null ? cached : cached.joinClaim(held);
    if (latest == null
        || latest.statedAtMillis() > droppedAtMillis
        || stated.getLastReportMillis() <= droppedAtMillis) {
      return stated;
    }
    Claim renewed = Claim.createClaim(Field.LABEL, latest.value(), droppedAtMillis + 1);
    return stated.joinFacts(TrackFacts.ofSource(source, 0, List.of(renewed)));
  }
}
