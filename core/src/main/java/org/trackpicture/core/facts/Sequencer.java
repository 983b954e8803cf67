package org.trackpicture.core.facts;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.facts.PositionRules.Outcome;
import org.trackpicture.core.facts.PositionRules.Verdict;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.ownership.LogBatch;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalDetail.Template;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * The owner's rules for one shard. A request passes admission, its facts join those of its track,
 * and a changed view or position makes a version. Any other change is logged without one.
 */
public final class Sequencer {
  // Sending the tables again takes about 25 kbit/s.
  private static final int RESENT_RECORDS_PER_STEP = 50;
  private static final long RESEND_INTERVAL_MILLIS = 250;

  private static final Set<RefusalReason> STATE_DEPENDENT_REASONS =
      Set.of(RefusalReason.INVALID, RefusalReason.IMPLAUSIBLE, RefusalReason.AMBIGUOUS_ORDER);

  private final ClusterSettings settings;
  private final Precision precision;
  private final ShardLog log;
  private final MemberState memberState;
  private final PendingBatch batch;
  private final Admission admission;
  private final VersionWriter versions;
  private final TrackExpiry expiry;
  private final MergeSequencer merges;
  private final RequestKeys keys;
  private final Interval resendInterval = new Interval();
  private Iterator<ShardRecord> unsentRecords = Collections.emptyIterator();
  private boolean isResending;

  public Sequencer(
      ClusterSettings settings,
      ShardLog log,
      int epoch,
      int ownerId,
      IntSupplier freePictureTrackCount,
      ObservationHistory history) {
    this.settings = settings;
    precision = settings.precision();
    this.log = log;
    memberState = log.getMemberState();
    batch = new PendingBatch(log, precision);
    admission = new Admission(settings, batch, history);
    TrackQuota quota = new TrackQuota(settings, log, freePictureTrackCount);
    versions = new VersionWriter(settings, batch, quota, admission, ownerId);
    versions.epoch = epoch;
    expiry = new TrackExpiry(settings, versions);
    merges = new MergeSequencer(settings, admission, versions);
    keys = new RequestKeys(batch, admission);
  }

  public void setEpoch(int newEpoch, int clusterVersion) {
    versions.epoch = newEpoch;
    batch.clusterVersion = clusterVersion;
  }

  /** Returns the result that holds once the log is saved, with a {@code savedAtMillis} of 0. */
  public Result sequenceRequest(Request request, long clusterTimeMillis) {
    versions.nowMillis = clusterTimeMillis;
    admission.clockLeads.addRequest(request, clusterTimeMillis);
    TrackState held = log.getTrack(request.trackId());
    if (held != null && settings.isPrematureExpiry(held, clusterTimeMillis)) {
      versions.reverseExpiry(held, clusterTimeMillis);
      held = log.getTrack(request.trackId());
    }
    if (request instanceof Request.Restoration restoration) {
      return restoration.isSpurious()
          ? overrideVersion(restoration.state(), held)
          : sequenceRestoration(restoration, held, clusterTimeMillis);
    }
    TrackState state = held;
    if (request instanceof Request.Withdrawal withdrawal
        && withdrawal.drops()
        && held != null
        && RequestFacts.dateWithdrawal(withdrawal)
            < held.attributes().decisions().getLastAmendment().decidedAtMillis()) {
      return keys.sequenceOutrankedDrop(
          withdrawal, clusterTimeMillis, next -> sequenceFacts(next, state, clusterTimeMillis));
    }
    return request instanceof Request.Dated dated
        ? keys.sequenceOnce(
            dated, clusterTimeMillis, next -> sequenceFacts(next, state, clusterTimeMillis))
        : sequenceFacts(request, held, clusterTimeMillis);
  }

  private Result sequenceFacts(Request submitted, @Nullable TrackState before, long nowMillis) {
    TrackState held = before;
    if (held != null && held.isExpired() && TrackExpiry.hasAliases(held)) {
      expiry.releaseAliases(held);
      held = log.getTrack(held.id());
    }
    if (held == null || !MergeTree.hasAliases(held.attributes().getMerges())) {
      return sequenceTrackRequest(submitted, held, nowMillis);
    }
    Request request =
        SharedDecisions.resolveAlias(submitted, held.attributes().facts().explicitFacts());
    return sequenceTrackRequest(request, held, nowMillis);
  }

  private Result sequenceTrackRequest(Request request, @Nullable TrackState held, long nowMillis) {
    boolean isMerge = request instanceof Request.Merge || request instanceof Request.MergeStep;
    Request.Report report = admission.findReport(request, nowMillis);
    Result redirection = isMerge ? null : MergeRules.checkRoute(request, held);
    // The reuse of an alias's id ends its merge.
    if (redirection != null
        && (held == null || report == null || !report.quality().startsTrack())) {
      return redirection;
    }
    Result refusal = admission.limits.checkRequest(request, report, held, nowMillis);
    if (refusal == null && held != null && request instanceof Request.Withdrawal withdrawal) {
      refusal = admission.removals.checkOrder(withdrawal, held, batch.getFacts(held));
    }
    if (refusal != null) {
      return refusal;
    }
    if (isMerge) {
      return merges.sequenceRequest(request, Objects.requireNonNull(held), nowMillis);
    }
    Verdict verdict =
        report == null
            ? Verdict.KEEPS
            : admission.positionRules.judgePosition(
                held,
                report,
                getEnteredAtMillis(request),
                ImportAdmission.getStatedStartMillis(request),
                () -> computeNextDomain(request, held));
    if (redirection != null && verdict.outcome() != Outcome.STARTS_TRACK) {
      return redirection;
    }
    if (held == null || report == null || !MergeTree.hasAliases(held.attributes().getMerges())) {
      return sequenceJudged(request, held, report, verdict, nowMillis);
    }
    String aliasId = Scope.getAliasId(report.source());
    if (verdict.outcome() == Outcome.STARTS_TRACK && !aliasId.isEmpty()) {
      merges.releaseAlias(held, aliasId);
      return MergeRules.createRedirection("");
    }
    if (verdict.position() == null && verdict.outcome() != Outcome.STARTS_TRACK) {
      admission.idPositions.addPosition(
          held,
          RequestFacts.createPosition(report, getEnteredAtMillis(request)),
          verdict.outcome() == Outcome.KEEPS || report.isAlert());
    }
    Result result = sequenceJudged(request, held, report, verdict, nowMillis);
    if (contradictsPosition(held, report, verdict)) {
      merges.separateContradictingIds(
          Objects.requireNonNull(log.getTrack(held.id())),
          report.source(),
          held.attributes().source());
    }
    return result;
  }

  /**
   * The two can have any order in time, and an object of no known domain is at most an aircraft.
   */
  private boolean contradictsPosition(TrackState held, Request.Report report, Verdict verdict) {
    Domain shown = held.attributes().domain();
    Domain domain = shown == Domain.UNKNOWN ? Domain.AIR : shown;
    boolean isUnreachable =
        (verdict.outcome() != Outcome.MOVES || shown == Domain.UNKNOWN)
            && !Kinematics.isReachable(
                held, domain, report.observation(), report.quality(), precision);
    // Their motion was the only evidence for a merge of ids without a common address.
    return (isUnreachable
            || (!Kinematics.isExplainedByBias(precision, held, domain, report)
                && !MergeChecks.haveOneAddress(held, report.source())))
        && verdict.outcome() != Outcome.STARTS_TRACK
        && !held.dropped()
        && report.hasFix()
        && held.observation().hasFix(held.attributes().quality());
  }

  private Result sequenceJudged(
      Request request,
      @Nullable TrackState held,
      Request.@Nullable Report report,
      Verdict verdict,
      long nowMillis) {
    if (held != null && report != null) {
      Result ordinary =
          request instanceof Request.Report ? sequenceOrdinaryReport(held, report, verdict) : null;
      if (ordinary != null) {
        return ordinary;
      }
      boolean hasEvent =
          report.isAlert()
              || (request instanceof Request.Facts submitted
                  && !submitted.facts().events().isEmpty());
      if (verdict.outcome() == Outcome.IMPLAUSIBLE && !hasEvent) {
        return refuseAsImplausible(held, report.observation());
      }
    }
    Result result = joinRequest(request, held, verdict, nowMillis);
    if (!(result instanceof Result.Saved saved)) {
      TrackState state = log.getTrack(request.trackId());
      return result instanceof Result.Superseded && state != null && isInForce(request, state)
          ? state.toSaved()
          : result;
    }
    TrackState state = Objects.requireNonNull(log.getTrack(request.trackId()));
    boolean isMoved =
        report != null && verdict.position() != null && state.hasPositionOf(report, precision);
    // A request that precedes a removal can end an alert, and so make a tombstone.
    if ((request instanceof Request.Report || request instanceof Request.ManualEntry)
        && state.dropped()) {
      return state.toSuperseded();
    }
    if (!isMoved || !(request instanceof Request.Report) || report == null || report.isAlert()) {
      batch.addEffect(request, saved.version());
    }
    // A version for a gateway can show nothing new; see TrackVersions.
    if (held != null
        && !isMoved
        && (FederatedFacts.hasFederate(state.attributes().facts().explicitFacts())
            || !FormerMarkings.haveEqualPeriods(
                held.attributes().facts().explicitFacts(),
                state.attributes().facts().explicitFacts()))
        && state.dropped() == held.dropped()
        && state.attributes().view().equals(held.attributes().view())) {
      return state.toSuperseded();
    }
    return omitsPosition(request, report, state, precision) ? saved.withoutPosition() : saved;
  }

  /**
   * Returns {@link Result.Saved#omitsPosition} for {@code request}, which has made {@code state}.
   */
  public static boolean omitsPosition(
      Request request, Request.@Nullable Report report, TrackState state, Precision precision) {
    return report == null
        ? request.isDrop() && !state.dropped()
        : !AccuracyRounding.canRoundTo(report, state.observation(), precision);
  }

  private static long getEnteredAtMillis(Request request) {
    Position position =
        request instanceof Request.Facts submitted ? submitted.facts().position() : null;
    return request instanceof Request.ManualEntry entry
        ? entry.origin().decidedAtMillis()
        : position == null ? 0 : position.enteredAtMillis();
  }

  private Domain computeNextDomain(Request request, @Nullable TrackState held) {
    TrackFacts facts = batch.getFacts(held).joinFacts(RequestFacts.createFacts(request, settings));
    return Objects.requireNonNullElse(
        TrackView.computeView(facts, settings).values().domain(), Domain.UNKNOWN);
  }

  /**
   * Nearly every report states the same values as the previous one of its source. The join and the
   * view need not be computed for it. Returns null for any other report.
   */
  private @Nullable Result sequenceOrdinaryReport(
      TrackState held, Request.Report report, Verdict verdict) {
    Attributes attributes = held.attributes();
    StoredFacts stored =
        Objects.requireNonNullElse(memberState.getHiddenFacts(held.id()), attributes.facts());
    if (held.dropped()
        || report.isAlert()
        || attributes.isAlert()
        || attributes.isWithdrawn()
        || attributes.isUnconfirmed()
        || verdict.outcome() == Outcome.STARTS_TRACK
        || IdReuse.isClientsStart(report)
        || attributes.lineage().enteredAtMillis() != 0
        || !stored.isRepeatedBy(report, settings)
        || !stored.keepsSupport(held, report, settings)) {
      return null;
    }
    Position due = admission.findDuePosition(held, report.source());
    if (!attributes.source().equals(report.source())) {
      return verdict.outcome() == Outcome.KEEPS && tryRestateReport(report, due)
          ? held.toSuperseded()
          : null;
    }
    if (due != null) {
      return null;
    }
    Position position = verdict.position();
    if (verdict.outcome() == Outcome.MOVES
        && position != null
        // The facts that the version carries must still give its view.
        && attributes.facts().keepsSupport(held, report, settings)) {
      Attributes moved = attributes.withQuality(position.quality().toStoredForm());
      return versions.appendVersion(held, held.withContents(position.observation(), moved, false));
    }
    long time = held.observation().time();
    return report.observation().time() <= time && stored.observationTime() < time
        ? held.toSuperseded()
        : null;
  }

  private boolean tryRestateReport(Request.Report report, @Nullable Position due) {
    if (due == null) {
      return batch.tryRestateReport(report, null);
    }
    boolean isLogged =
        !admission.isLegacy()
            && due.source().equals(report.source())
            && batch.tryRestateReport(report, due);
    if (isLogged) {
      admission.idPositions.markStored(report.trackId(), report.source());
    }
    return isLogged;
  }

  private Result joinRequest(
      Request request, @Nullable TrackState held, Verdict verdict, long nowMillis) {
    TrackFacts loggedFacts = batch.getFacts(held);
    boolean startsTrack = verdict.outcome() == Outcome.STARTS_TRACK;
    TrackFacts heldFacts =
        held != null
                && (startsTrack
                    || held.dropped()
                    || admission.findDuePosition(held, MergeRules.getSource(request)) != null)
            ? versions.storePositions(held, loggedFacts)
            : loggedFacts;
    Admission.Admitted admitted =
        admission.admitRequest(request, held, heldFacts, verdict, nowMillis);
    TrackFacts facts = admitted == null ? heldFacts : heldFacts.joinFacts(admitted.facts());
    // The new object can have been observed before the last position of the earlier one.
    if (startsTrack && admitted != null && admitted.facts().position() != null) {
      facts = facts.withPosition(admitted.facts().position());
    }
    boolean endsObject = held != null && (held.isExpired() || startsTrack);
    facts = ImportAdmission.confineImport(request, heldFacts, facts, endsObject, nowMillis);
    if (admitted != null && !admission.isLegacy()) {
      facts = FormerMarkings.updateRecords(facts, heldFacts, admitted.facts());
    }
    if (facts.position() == null) {
      facts = facts.withPosition(createPlaceholder(facts));
    }
    if (held != null && facts.equals(loggedFacts)) {
      return held.toSuperseded();
    }
    facts = versions.completeFacts(held, heldFacts, facts);
    TrackView view = TrackView.computeView(facts, settings);
    // Only a return or a later drop changes what a tombstone shows.
    if (held != null
        && held.dropped()
        && (held.isExpired()
            ? view.isLive() && !(admitted != null && admitted.isReturn())
            : !view.isLive()
                && facts.getDroppedAtMillis(Scope.OWN) == held.attributes().getDroppedAtMillis())) {
      return versions.writeFacts(held, held, facts, nowMillis);
    }
    TrackState contents =
        TrackVersions.createContents(request.trackId(), held, facts, view, settings);
    boolean isRevived =
        held != null
            ? held.dropped()
            : request instanceof Request.ManualEntry
                || memberState.getCollectedIds().findTimeMillis(request.trackId()) != 0;
    if (isRevived && view.isLive()) {
      contents = TrackVersions.markRevival(contents, facts, held, precision);
    }
    return versions.writeFacts(held, contents, facts, nowMillis);
  }

  /**
   * The observation of an unknown id's tombstone has expired, so no client gets a delete for it.
   */
  private Position createPlaceholder(TrackFacts facts) {
    long time =
        precision.toTime(facts.getLastRemovalMillis() - ClusterSettings.MAX_VALIDITY_MILLIS);
    return new Position(
        new Observation(time, 0, 0, Observation.UNKNOWN, Observation.UNKNOWN, Observation.UNKNOWN),
        Quality.NONE,
        facts.events().isEmpty() ? TrackFacts.MANUAL_ENTRY : facts.events().get(0).sources().get(0),
        0,
        false);
  }

  /** Returns whether {@code request} is the repetition of a decision that {@code state} shows. */
  private static boolean isInForce(Request request, TrackState state) {
    Decisions decisions = state.attributes().decisions();
    if (request instanceof Request.Amendment amendment) {
      Decisions amended = Decisions.fromAmendment(amendment);
      return amended.inheritFrom(decisions).equals(decisions.withDropOrigin(Origin.NONE));
    }
    if (request instanceof Request.ManualEntry entry) {
      return !state.dropped()
          && state.attributes().lineage().enteredAtMillis() == entry.origin().decidedAtMillis()
          && state.observation().equals(entry.report().observation());
    }
    return request instanceof Request.Drop drop
        && state.dropped()
        && decisions.dropOrigin().equals(drop.origin());
  }

  private Result sequenceRestoration(
      Request.Restoration restoration, @Nullable TrackState held, long nowMillis) {
    Restorations.Joined joined =
        Restorations.joinStates(
            restoration, held, batch.getFacts(held), settings, nowMillis, admission.isLegacy());
    TrackState earlier = restoration.state();
    long observedAtMillis = precision.toMillis(earlier.observation().time());
    if (joined == null) {
      long lifetimeMillis = settings.getLifetimeMillis(earlier.attributes());
      return held != null
          ? held.toSuperseded()
          : Template.OLD_OBSERVATION.createRefusal(
              RefusalReason.TOO_OLD, observedAtMillis, lifetimeMillis, nowMillis);
    }
    TrackState contents = joined.contents();
    if (held == null) {
      // The post that holds the state shows it until a tombstone replaces it.
      long endedAtMillis = memberState.getCollectedIds().findTimeMillis(earlier.id());
      boolean hasEnded =
          Math.max(observedAtMillis, joined.facts().getLastActiveMillis()) <= endedAtMillis;
      return versions.writeFacts(
          null, contents.withDropped(contents.dropped() || hasEnded), joined.facts(), nowMillis);
    }
    // A new time keeps an expiry reversible.
    if (contents.isExpired()
        && held.attributes().expiredAtMillis() != 0
        && !contents.equals(held)) {
      contents =
          contents.withAttributes(
              contents
                  .attributes()
                  .withExpiredAt(Math.max(nowMillis, held.attributes().expiredAtMillis() + 1)));
    }
    if (held.dropped() && !contents.dropped()) {
      contents = TrackVersions.markRevival(contents, joined.facts(), held, precision);
    }
    batch.setFacts(contents, joined.facts());
    batch.addBarrier();
    return contents.equals(held) ? held.toSuperseded() : versions.appendVersion(held, contents);
  }

  /**
   * Repairs a replica that holds {@code spurious}, which this log never had. Versions cannot go
   * back, so the true state, or a tombstone, gets a higher one.
   */
  private Result overrideVersion(TrackState spurious, @Nullable TrackState held) {
    if (held != null && (held.version() > spurious.version() || held.equals(spurious))) {
      return held.toSuperseded();
    }
    return versions.appendVersion(
        held,
        held != null ? held : spurious.withContents(spurious.observation(), Attributes.NONE, true),
        spurious.version());
  }

  private Result refuseAsImplausible(TrackState held, Observation observation) {
    return Template.IMPLAUSIBLE_POSITION.createRefusal(
        RefusalReason.IMPLAUSIBLE,
        Math.round(Kinematics.getDistanceMetres(precision, held.observation(), observation) / 1000),
        precision.toMillis(observation.time() - held.observation().time()),
        PositionRules.RELOCATION_REPORT_COUNT);
  }

  /**
   * Returns whether {@code result}, the latest, can be false if another owner has continued the
   * log. It then leaves a change, whose acknowledgement proves that none has.
   */
  public boolean requireConfirmation(Request request, Result result) {
    boolean dependsOnState =
        result instanceof Result.Refused refused
            ? STATE_DEPENDENT_REASONS.contains(refused.reason())
            : result instanceof Result.Superseded && !isBehindPosition(request);
    if (dependsOnState && !hasChanges()) {
      batch.addBarrier();
    }
    return dependsOnState;
  }

  /** Facts only grow, so such a report is superseded in every later epoch. */
  private boolean isBehindPosition(Request request) {
    return request instanceof Request.Report report
        && log.hasReached(report.trackId(), report.observation());
  }

  /**
   * Drops expired tracks and collects old tombstones. A batch applies collections before states, so
   * the caller takes the pending batch first. Returns false if it may have left some for the next
   * call.
   */
  public boolean expireTracks(long clusterTimeMillis, ExpiryTime expiryTime) {
    memberState.evictKeys(clusterTimeMillis);
    versions.nowMillis = clusterTimeMillis;
    return expiry.expireTracks(clusterTimeMillis, expiryTime);
  }

  /**
   * Makes {@link #runDueTasks} log the tables again, for a standby that got a copy without them.
   */
  public void resendTables() {
    isResending = memberState.hasLargeTable();
    unsentRecords = isResending ? memberState.getTables().iterator() : Collections.emptyIterator();
  }

  public boolean isResendingTables() {
    return isResending;
  }

  /** Call it only while the owner sequences requests. {@code nowMillis} is monotonic. */
  public void runDueTasks(long nowMillis) {
    if (isResending && resendInterval.isDue(nowMillis, RESEND_INTERVAL_MILLIS)) {
      for (int count = 0; count < RESENT_RECORDS_PER_STEP && unsentRecords.hasNext(); count++) {
        batch.resendRecord(unsentRecords.next());
      }
      isResending = unsentRecords.hasNext();
      if (!isResending) {
        batch.resendRecord(memberState.getFloors());
      }
      batch.addBarrier();
    }
  }

  public boolean hasChanges() {
    return batch.hasChanges();
  }

  /** Returns whether {@code request} can be a copy of one among the changes not yet taken. */
  public boolean repeatsChange(Request request) {
    return batch.containsEffectOf(request);
  }

  /** Returns the states that the changes not yet taken have replaced. */
  public List<TrackState> getReplacedStates() {
    return batch.getReplacedStates();
  }

  /** Returns the changes since the previous call. */
  public LogBatch takeBatch() {
    return batch.takeBatch();
  }
}
