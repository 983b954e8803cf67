package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.ShardRecord.Relocation;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AccuracyHysteresis;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.UndatedObservations;

/** The part of admission that decides whether a report moves its track, and to where. */
final class PositionRules {
  /** A track moves to an implausible position once this many consecutive reports agree on it. */
  static final int RELOCATION_REPORT_COUNT = 3;

  /**
   * A position outranks coarser ones and other sources for this long: the AIS interval of an
   * anchored vessel.
   */
  private static final long GOOD_POSITION_MILLIS = 180_000;

  /** The copies of one undated message from several receivers arrive within this time. */
  private static final long MAX_RECEIVER_SPREAD_MILLIS = 5_000;

  /** A feed's plausible position that is this recent is of the object that it declares as new. */
  private static final long NEW_TRACK_REPETITION_MILLIS = 10_000;

  enum Outcome {
    MOVES,
    /** The report is of another object than the earlier ones of its id. */
    STARTS_TRACK,
    /** The track keeps its position, and the rest of the report applies. */
    KEEPS,
    /** The report is an undated copy, or is too far from a later position. */
    DISCARDS,
    IMPLAUSIBLE
  }

  /** {@code position} is the track's next one, or null if it does not move. */
  record Verdict(Outcome outcome, @Nullable Position position) {
    static final Verdict KEEPS = new Verdict(Outcome.KEEPS, null);
    static final Verdict DISCARDS = new Verdict(Outcome.DISCARDS, null);
    static final Verdict IMPLAUSIBLE = new Verdict(Outcome.IMPLAUSIBLE, null);
  }

  private final ClusterSettings settings;
  private final Precision precision;
  private final PendingBatch batch;
  private final UndatedObservations undatedObservations;
  private final AccuracyRounding rounding;
  private final AccuracyHysteresis hysteresis;
  private final ReportingSources reportingSources;

  PositionRules(ClusterSettings settings, PendingBatch batch, ObservationHistory history) {
    this.settings = settings;
    precision = settings.precision();
    this.batch = batch;
    undatedObservations = new UndatedObservations(precision, settings.expiryMillis(), history);
    rounding = new AccuracyRounding(precision);
    hysteresis = new AccuracyHysteresis(precision);
    reportingSources = new ReportingSources(precision);
  }

  void onRefused(TrackState held) {
    reportingSources.retainSources(held.id(), batch.getFacts(held));
  }

  void onDropped(String trackId) {
    hysteresis.removeTrack(trackId);
    reportingSources.removeTrack(trackId);
  }

  Verdict judgePosition(
      @Nullable TrackState held,
      Request.Report report,
      long enteredAtMillis,
      Supplier<Domain> getNextDomain) {
    return judgePosition(held, report, enteredAtMillis, 0, getNextDomain);
  }

  /**
   * @param enteredAtMillis the decision time if {@code report} is a manual entry, or 0
   * @param statedStartMillis when the object began by a federate's statement, or 0
   * @param getNextDomain returns the track's domain once the report's claims have joined
   */
  Verdict judgePosition(
      @Nullable TrackState held,
      Request.Report report,
      long enteredAtMillis,
      long statedStartMillis,
      Supplier<Domain> getNextDomain) {
    Position position = RequestFacts.createPosition(report, enteredAtMillis);
    if (held == null) {
      return new Verdict(Outcome.MOVES, position);
    }
    Attributes attributes = held.attributes();
    boolean isExact = report.isAlert() || report.quality().isManual();
    boolean isOwnId = Scope.getAliasId(report.source()).isEmpty();
    boolean isImport = Scope.isFederateSource(report.source());
    // A feed that has restarted cannot know that its sensor has reused a number meanwhile.
    boolean isTrackNumber = !isExact && !isImport && isTrackNumber(held, report, isOwnId);
    if ((report.quality().startsTrack()
            && isOwnId
            && !isImport
            && declaresReuse(held, report, position))
        || (isTrackNumber && followsWithdrawal(held, report))) {
      return new Verdict(Outcome.STARTS_TRACK, isOvertaken(held, position) ? null : position);
    }
    long intervalMillis =
        precision.toMillis(report.observation().time() - held.observation().time());
    if (!hasFix(held)) {
      return position.hasFix() || intervalMillis > 0
          ? new Verdict(Outcome.MOVES, position.withMinTime(held.observation().time()))
          : Verdict.KEEPS;
    }
    if (!position.hasFix()) {
      return Verdict.KEEPS;
    }
    // A federate's new object can have been observed before the last position of the earlier one.
    if (report.quality().startsTrack()
        && isOwnId
        && intervalMillis <= 0
        && report.source().equals(attributes.source())
        && statedStartMillis - 1
            > FederatedFacts.getStatedDropMillis(batch.getFacts(held), report.source())
        && ImportAdmission.canEndObject(report.source(), held, batch)) {
      return new Verdict(Outcome.STARTS_TRACK, position);
    }
    if (!isExact && !held.dropped()) {
      reportingSources.addReport(held, report);
    }
    boolean isReachable = isReachable(held, attributes.domain(), report);
    if (intervalMillis < 0
        || (intervalMillis == 0 && enteredAtMillis <= attributes.lineage().enteredAtMillis())) {
      return isReachable ? Verdict.KEEPS : Verdict.DISCARDS;
    }
    if (report.quality().startsTrack()
        && isOwnId
        && isImport
        // A repetition finds a position of the new object.
        && (precision.toTime(statedStartMillis) > held.observation().time()
            || intervalMillis > NEW_TRACK_REPETITION_MILLIS
            || !isReachable)
        && ImportAdmission.canEndObject(report.source(), held, batch)) {
      return new Verdict(Outcome.STARTS_TRACK, position);
    }
    if (report.quality().isUndated()
        && !isJudgedByFederate(attributes, report)
        && undatedObservations.isCopyOrEarlier(report, held)) {
      return Verdict.DISCARDS;
    }
    if (held.dropped()) {
      return new Verdict(isReachable || isOwnId ? Outcome.MOVES : Outcome.STARTS_TRACK, position);
    }
    if (!isReachable
        && !isJudgedByFederate(attributes, report)
        && !isReachableInNextDomain(held, report, getNextDomain.get())) {
      if (!confirmRelocation(held, report)) {
        return Verdict.IMPLAUSIBLE;
      }
      if (isTrackNumber) {
        return new Verdict(Outcome.STARTS_TRACK, position);
      }
    }
    if (ImportAdmission.mustYield(attributes, report, isReachable, intervalMillis)
        || (!isExact
            && intervalMillis < getGoodPositionMillis(attributes)
            && mustWait(held, report, isReachable))
        || (!isExact && intervalMillis < settings.expiryMillis() / 2 && stepsBack(held, report))) {
      return Verdict.KEEPS;
    }
    Accuracy accuracy = hysteresis.selectAccuracy(report, attributes.getAccuracy());
    Quality quality = position.quality().withAccuracy(accuracy);
    return new Verdict(
        Outcome.MOVES,
        position.withObservation(
            // The copies of an undated report are recognized by its exact values.
            // A federate has rounded its positions already.
            isExact || quality.isUndated() || Scope.isFederateSource(report.source())
                ? report.observation()
                : rounding.roundObservation(report.observation(), accuracy, held.observation()),
            // The track keeps its own validity for the time after the alert.
            report.isAlert()
                ? quality.withValidity(attributes.quality().validitySeconds())
                : quality));
  }

  /**
   * A federate sends a confirmed jump only once, and its position cannot refute a local source.
   * Between merged ids, a jump ends a false merge.
   */
  private static boolean isJudgedByFederate(Attributes held, Request.Report report) {
    return (Scope.isFederateSource(report.source()) || Scope.isFederateSource(held.source()))
        && (report.source().equals(held.source()) || held.getMergedIds().isEmpty());
  }

  private static boolean isTrackNumber(TrackState held, Request.Report report, boolean isOwnId) {
    return (isOwnId ? held.id() : Scope.getAliasId(report.source()))
        .startsWith(TrackState.TRACK_NUMBER_PREFIX);
  }

  /**
   * A repetition finds its record, or nothing that precedes it. The feeds of several posts can each
   * declare one start, with their own times.
   */
  private boolean declaresReuse(TrackState held, Request.Report report, Position position) {
    TrackFacts facts = batch.getFacts(held);
    Position own = IdPositions.findLatest(facts, String::isEmpty);
    long startMillis = precision.toMillis(report.observation().time());
    return IdReuse.hasFactsBefore(facts, startMillis)
        && !IdReuse.hasStarted(facts, startMillis)
        && (!report.receipt().isFromFeed()
            || own == null
            || precision.toMillis(report.observation().time() - own.observation().time())
                > NEW_TRACK_REPETITION_MILLIS
            || !IdPositions.areConsistent(own, position, held.attributes().domain(), settings));
  }

  /** Returns whether the new object's next report has arrived before its first {@code position}. */
  private boolean isOvertaken(TrackState held, Position position) {
    Position shown = Objects.requireNonNull(batch.getFacts(held).position());
    return Scope.getAliasId(shown.source()).isEmpty()
        && shown.observation().time() >= position.observation().time()
        && IdPositions.areConsistent(shown, position, held.attributes().domain(), settings);
  }

  /** Returns whether a sensor of the id of {@code report} has ended that id's track before it. */
  private boolean followsWithdrawal(TrackState held, Request.Report report) {
    Attributes attributes = held.attributes();
    if (!attributes.isWithdrawn()
        && (attributes.getMerges().isEmpty()
            || Objects.requireNonNullElse(
                    batch.memberState.getHiddenFacts(held.id()), attributes.facts())
                .explicitFacts()
                .events()
                .isEmpty())) {
      return false;
    }
    TrackFacts facts = batch.getFacts(held);
    Scope scope = Scope.ofSource(report.source());
    long timeMillis = precision.toMillis(report.observation().time());
    return facts.sources().stream()
        .filter(source -> source.scope().equals(scope) && source.lastReportAtMillis() != 0)
        .max(Comparator.comparingLong(SourceFacts::lastReportAtMillis))
        .stream()
        .flatMap(source -> TrackView.findStaleMarks(facts, source))
        .filter(
            mark -> mark.sources().stream().anyMatch(name -> facts.getLastReportMillis(name) != 0))
        .anyMatch(
            mark -> mark.untilMillis() < timeMillis && !new AlertOrder(facts).isCancellation(mark));
  }

  /**
   * A live local source outranks a federate, so that a cluster has its own positions to export. If
   * it is behind the course, the federate waits too, so that its next report is ahead.
   */
  private boolean mustWait(TrackState held, Request.Report report, boolean isReachable) {
    boolean isImport = Scope.isFederateSource(report.source());
    if (!isImport && Scope.isFederateSource(held.attributes().source())) {
      return isReachable
          && Kinematics.isBehindCourse(precision, held.observation(), report.observation());
    }
    return (isImport && reportingSources.hasLiveLocalSource(report))
        || Kinematics.isCoarseCopy(precision, held, report)
        || !isReportingSource(held, report, isReachable);
  }

  /** A confirmed relocation takes the track over too. */
  private boolean isReportingSource(TrackState held, Request.Report report, boolean isReachable) {
    return !changesSource(held, report)
        || !isReachable
        || reportingSources.canTakeOver(held, report);
  }

  /**
   * A track rather becomes stale than steps back to a source that is catching up. {@link #mustWait}
   * decides when a local source replaces a federate, because only its positions are exported.
   */
  private boolean stepsBack(TrackState held, Request.Report report) {
    return changesSource(held, report)
        && (Scope.isFederateSource(report.source())
            || !Scope.isFederateSource(held.attributes().source()))
        && reportingSources.isBehindByBias(held, report);
  }

  /** The position of a former alias has no source that could continue it. */
  private static boolean changesSource(TrackState held, Request.Report report) {
    String source = held.attributes().source();
    return !report.source().equals(source)
        && MergedFacts.isMerged(
            held.attributes().facts().explicitFacts(), Scope.getAliasId(source));
  }

  private boolean hasFix(TrackState held) {
    return held.observation().hasFix(held.attributes().quality())
        || Objects.requireNonNull(batch.getFacts(held).position()).hasFix();
  }

  /**
   * A track must not become stale or expire while coarse reports or those of another source arrive,
   * unless these would {@link #stepsBack step it back}.
   */
  private long getGoodPositionMillis(Attributes held) {
    int validitySeconds = held.quality().validitySeconds();
    long staleAfterMillis =
        validitySeconds > 0 ? validitySeconds * 1000L : held.domain().getStaleAfterMillis();
    return held.isWithdrawn()
        ? 0
        : Math.min(GOOD_POSITION_MILLIS, Math.min(staleAfterMillis, settings.expiryMillis()) / 2);
  }

  /** A sensor can correct the domain in the same report. */
  private boolean isReachableInNextDomain(TrackState held, Request.Report report, Domain domain) {
    return domain != Domain.UNKNOWN && isReachable(held, domain, report);
  }

  private boolean isReachable(TrackState held, Domain domain, Request.Report report) {
    return Kinematics.isReachable(held, domain, report.observation(), report.quality(), precision);
  }

  /** Counts {@code report}, unless it is a repetition, and returns whether enough reports agree. */
  private boolean confirmRelocation(TrackState held, Request.Report report) {
    Relocation last = batch.memberState.getRelocation(held.id());
    Observation observation = report.observation();
    int reportCount = 1;
    if (last != null && last.heldTime() == held.observation().time()) {
      boolean canBeCopy =
          report.quality().isUndated()
              && UndatedObservations.haveEqualValues(observation, last.observation());
      if (precision.toMillis(observation.time() - last.observation().time())
          <= (canBeCopy ? MAX_RECEIVER_SPREAD_MILLIS : 0)) {
        return false;
      }
      Domain domain = held.attributes().domain();
      if (Kinematics.isReachable(
          precision, domain, last.observation(), last.quality(), observation, report.quality())) {
        reportCount += last.reportCount();
      }
    }
    if (reportCount < RELOCATION_REPORT_COUNT) {
      Quality quality = report.quality().toStoredForm();
      batch.addRecord(
          new Relocation(held.id(), held.observation().time(), observation, quality, reportCount));
      batch.addBarrier();
    }
    return reportCount >= RELOCATION_REPORT_COUNT;
  }
}
