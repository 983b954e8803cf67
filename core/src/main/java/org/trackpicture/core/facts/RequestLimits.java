package org.trackpicture.core.facts;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalDetail.Template;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * The part of admission that refuses a request for its time, or because its track does not exist.
 */
final class RequestLimits {
  /**
   * A console gives each new track such an id, and can drop it while its entry is still waiting.
   */
  private static final String MANUAL_ID_PREFIX = "manual/";

  private final ClusterSettings settings;
  private final Precision precision;
  private final PendingBatch batch;

  RequestLimits(ClusterSettings settings, PendingBatch batch) {
    this.settings = settings;
    precision = settings.precision();
    this.batch = batch;
  }

  /** Returns the refusal of {@code request}, or null. {@code report} is its position, if any. */
  @Nullable Result checkRequest(
      Request request, Request.@Nullable Report report, @Nullable TrackState held, long nowMillis) {
    boolean needsLiveTrack =
        request instanceof Request.Amendment amendment
            ? amendment.operationId() != MergedFacts.COPY_OPERATION_ID
            : request instanceof Request.Naming;
    if (held == null
        ? report == null && !createsTombstone(request)
        : held.dropped() && needsLiveTrack) {
      return refuseUnknownTrack(request.trackId());
    }
    Result refusal = null;
    if (request instanceof Request.Dated dated) {
      refusal = checkDecision(dated, held, nowMillis);
    } else if (request instanceof Request.Withdrawal withdrawal) {
      long timeMillis = RequestFacts.dateWithdrawal(withdrawal);
      refusal = checkLead(Template.FUTURE_WITHDRAWAL, timeMillis, nowMillis, nowMillis);
    } else if (request instanceof Request.Facts submitted) {
      TrackFacts facts = submitted.facts();
      long timeMillis = Math.max(facts.getLastActiveMillis(), facts.getLastRemovalMillis());
      timeMillis =
          Math.max(
              timeMillis, TrackView.selectAmendments(facts).getLastAmendment().decidedAtMillis());
      refusal = checkLead(Template.FUTURE_OBSERVATION, timeMillis, nowMillis, nowMillis);
    }
    return refusal != null || report == null
        ? refusal
        : checkReport(request, report, held, nowMillis);
  }

  static Result refuseUnknownTrack(String trackId) {
    return new Result.Refused(RefusalReason.INVALID, "track_id " + trackId + " does not exist");
  }

  /** A feed's sender cannot learn of a refusal, and its reports can still wait at another post. */
  private static boolean createsTombstone(Request request) {
    return (request instanceof Request.Withdrawal withdrawal && withdrawal.receipt().isFromFeed())
        || (request instanceof Request.Drop && request.trackId().startsWith(MANUAL_ID_PREFIX))
        || (request instanceof Request.Facts submitted
            && submitted.facts().getLastRemovalMillis() != 0);
  }

  private static @Nullable Result checkLead(
      Template template, long timeMillis, long baseMillis, long nowMillis) {
    long maxLeadMillis = ClusterSettings.MAX_FUTURE_MILLIS;
    return timeMillis > baseMillis + maxLeadMillis
        ? template.createRefusal(
            RefusalReason.FUTURE_TIMESTAMP, timeMillis, maxLeadMillis, nowMillis)
        : null;
  }

  private @Nullable Result checkReport(
      Request request, Request.Report report, @Nullable TrackState held, long nowMillis) {
    long timeMillis = precision.toMillis(report.observation().time());
    if (settings.isObservedAfter(report.observation(), nowMillis)) {
      return checkLead(Template.FUTURE_OBSERVATION, timeMillis, 0, nowMillis);
    }
    long lifetimeMillis =
        report.isAlert()
            ? RequestFacts.getAlertLifetimeMillis(report, settings)
            : settings.getLifetimeMillis(report.quality());
    if (report.observation().time() < precision.toTime(nowMillis - lifetimeMillis)) {
      return Template.OLD_OBSERVATION.createRefusal(
          RefusalReason.TOO_OLD, timeMillis, lifetimeMillis, nowMillis);
    }
    // An entry is decided now, and a copy of an alert expires before its tombstone is collected.
    if (held != null
        || request instanceof Request.ManualEntry
        || (report.isAlert() && report.receipt().isFromFeed())) {
      return null;
    }
    long endedAtMillis = batch.memberState.getCollectedIds().findTimeMillis(report.trackId());
    if (!report.isAlert()) {
      endedAtMillis = Math.max(endedAtMillis, batch.memberState.getFloors().collectedMillis());
    }
    return report.getTimeMillis(precision) <= endedAtMillis
        ? Template.ENDED_TRACK.createRefusal(RefusalReason.TOO_OLD, timeMillis, endedAtMillis)
        : null;
  }

  private @Nullable Result checkDecision(
      Request.Dated request, @Nullable TrackState held, long nowMillis) {
    long timeMillis = request.origin().decidedAtMillis();
    // The tombstone that would order such a decision against a new track may be collected.
    if (timeMillis < nowMillis - settings.expiryMillis()) {
      return Template.OLD_DECISION.createRefusal(
          RefusalReason.TOO_OLD, timeMillis, settings.expiryMillis(), nowMillis);
    }
    // An operator must be able to replace an amendment that a wrong clock has dated ahead.
    long amendedAtMillis =
        held == null ? 0 : held.attributes().decisions().getLastAmendment().decidedAtMillis();
    Result refusal =
        checkLead(
            Template.FUTURE_DECISION, timeMillis, Math.max(nowMillis, amendedAtMillis), nowMillis);
    if (refusal != null || held == null || request.uncertaintyMillis() == 0) {
      return refusal;
    }
    return getMinEffectiveTimes(request, held)
            .anyMatch(
                minMillis ->
                    minMillis > timeMillis && minMillis <= timeMillis + request.uncertaintyMillis())
        ? Template.AMBIGUOUS_ORDER.createRefusal(
            RefusalReason.AMBIGUOUS_ORDER, request.uncertaintyMillis())
        : null;
  }

  /** Returns for each effect of {@code request} the earliest decision time at which it has it. */
  private LongStream getMinEffectiveTimes(Request.Dated request, TrackState held) {
    Decisions decisions = held.attributes().decisions();
    if (request instanceof Request.Amendment amendment) {
      return LongStream.of(
          amendment.setsAffiliation() ? decisions.affiliationOrigin().decidedAtMillis() : 0,
          amendment.setsLabel() ? decisions.labelOrigin().decidedAtMillis() : 0);
    }
    TrackFacts facts = batch.getFacts(held);
    if (request instanceof Request.Merge) {
      return MergeRules.getOwnMerges(facts).mapToLong(merge -> merge.origin().decidedAtMillis());
    }
    long afterDropMillis = facts.getDroppedAtMillis(Scope.OWN) + 1;
    long enteredAtMillis = facts.getLastEntryMillis();
    if (request instanceof Request.Naming naming) {
      Claim claim = facts.findClaim(naming.source(), Field.LABEL);
      return claim == null || claim.value().equals(naming.label())
          ? LongStream.of(afterDropMillis)
          : LongStream.of(Math.max(afterDropMillis, claim.statedAtMillis() + 1));
    }
    if (request instanceof Request.ManualEntry entry) {
      boolean isObservedAtDecision =
          entry.report().observation().time() == precision.toTime(entry.origin().decidedAtMillis());
      long positionMillis =
          isObservedAtDecision ? precision.toMillis(held.observation().time()) : 0;
      return LongStream.of(
          Math.max(Math.max(afterDropMillis, enteredAtMillis + 1), positionMillis));
    }
    long minDropMillis =
        Math.max(
            Math.max(enteredAtMillis, decisions.getLastAmendment().decidedAtMillis()),
            facts.getLastReportMillis() - ClusterSettings.MAX_FUTURE_MILLIS);
    // An alert that its device keeps repeating returns anyway.
    LongStream alertTimes =
        facts.events().stream()
            .filter(Event::isAlert)
            .mapToLong(alert -> alert.receipts().firstMillis());
    return held.dropped()
        ? LongStream.empty()
        : LongStream.concat(LongStream.of(minDropMillis), alertTimes);
  }
}
