package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.GenerationMerge;
import org.trackpicture.core.ownership.LogBatch.Operation;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** The owner's rules: turns requests and expiry into the next versions of a shard's tracks. */
final class Sequencer {

  /** Encoding and storing this many tombstones takes about 5 ms. */
  private static final int MAX_EXPIRED_TRACKS_PER_CALL = 2_000;

  /** A shard that remembers this many operation ids refuses decisions, and forgets no id early. */
  private static final int MAX_OPERATION_COUNT = 32_768;

  /** Sensors' names are refused sooner, so that they cannot block operators. */
  private static final int MAX_OPERATION_COUNT_FOR_NAMES = 8_192;

  private static final Set<RefusalReason> STATE_DEPENDENT_REASONS =
      Set.of(RefusalReason.INVALID, RefusalReason.IMPLAUSIBLE, RefusalReason.AMBIGUOUS_ORDER);

  private record ObservationKey(String trackId, long time) {}

  private final ClusterSettings settings;
  private final ReportRules reportRules;
  private final RequestOrder order;
  private final RequestRules requestRules;
  private final AlertRules alertRules;
  private final TrackQuota quota;
  private final ShardLog log;
  private final int ownerId;
  private int epoch;
  private List<TrackState> newStates = new ArrayList<>();
  private List<TrackState> replacedStates = new ArrayList<>();
  private List<Operation> newOperations = new ArrayList<>();
  private List<String> newCollectedIds = new ArrayList<>();

  /** Indexes the first {@code indexedStateCount} of {@code newStates}; it grows only on demand. */
  private Map<ObservationKey, TrackState> newStatesByObservation = new HashMap<>();

  /** For a live track, the expiry of a superseded report that outlasts all of its versions. */
  private final Map<String, Long> supersededExpiryMillisByTrack = new HashMap<>();

  private int indexedStateCount;
  private boolean hasBarrier;
  private long firstExpiryCheckMillis = Long.MAX_VALUE;

  Sequencer(
      ClusterSettings settings,
      ShardLog log,
      int epoch,
      int ownerId,
      IntSupplier freePictureTrackCount,
      ObservationHistory history) {
    quota = new TrackQuota(settings, log, freePictureTrackCount);
    this.settings = settings;
    reportRules = new ReportRules(settings, history);
    order = new RequestOrder(settings.precision());
    requestRules = new RequestRules(settings, order, reportRules, history);
    alertRules = new AlertRules(settings);
    this.log = log;
    this.epoch = epoch;
    this.ownerId = ownerId;
  }

  /** Continues in {@code newEpoch}, with the quotas and the memory of earlier reports. */
  void setEpoch(int newEpoch) {
    epoch = newEpoch;
  }

  /** Returns the result that holds once the log is saved, with a {@code savedAtMillis} of 0. */
  Result sequenceRequest(Request submitted, long clusterTimeMillis) {
    TrackState held = log.getTrack(submitted.trackId());
    if (held != null && settings.isPrematureExpiry(held, clusterTimeMillis)) {
      appendVersion(held, settings.resolveExpiry(held, clusterTimeMillis));
      held = log.getTrack(submitted.trackId());
    }
    Request request =
        DeviceClockRules.resolveTime(held, submitted, settings.precision(), clusterTimeMillis);
    if (request instanceof Request.Report stated) {
      Request.Report report = order.resolveCachedLabel(held, stated);
      Result result = sequenceReport(report, report, held, clusterTimeMillis);
      return result instanceof Result.Refused ? result : completeReport(report, held, result);
    }
    if (request instanceof Request.Restoration restoration) {
      return restoration.isSpurious()
          ? overrideVersion(restoration.state(), held)
          : sequenceRestoration(restoration.state(), held, clusterTimeMillis);
    }
    if (request instanceof Request.Dated dated
        && !(request instanceof Request.Naming
            && dated.operationId() == Request.Naming.NO_OPERATION_ID)) {
      return sequenceDecision(dated, held, clusterTimeMillis);
    }
    return sequenceChange(request, held, clusterTimeMillis);
  }

  /**
   * Returns whether {@code result}, the latest, can be false if another owner has continued the
   * log. It then leaves a change, whose acknowledgement proves that none has.
   */
  boolean requireConfirmation(Request request, Result result) {
    boolean dependsOnState =
        result instanceof Result.Refused refused
            ? STATE_DEPENDENT_REASONS.contains(refused.reason())
            : result instanceof Result.Superseded && !isBehindPosition(request);
    if (dependsOnState && !hasChanges()) {
      log.appendBarrier();
      hasBarrier = true;
    }
    return dependsOnState;
  }

  /** The time of a position only rises, so such a report is superseded in every later epoch. */
  private boolean isBehindPosition(Request request) {
    TrackState held = log.getTrack(request.trackId());
    return held != null
        && request instanceof Request.Report report
        && report.observation().time() <= held.observation().time();
  }

  /** A superseded decision is recorded too: its repetition must not drop a track that returned. */
  private Result sequenceDecision(
      Request.Dated decision, @Nullable TrackState held, long clusterTimeMillis) {
    Operation earlier = log.getOperation(decision.operationId());
    if (earlier != null) {
      return earlier.toResult();
    }
    int operationCount = log.evictOperations(clusterTimeMillis);
    if (operationCount
        >= (decision instanceof Request.Decision
            ? MAX_OPERATION_COUNT
            : MAX_OPERATION_COUNT_FOR_NAMES)) {
      return RefusalDetail.Template.OPERATION_LIMIT.createRefusal(
          RefusalReason.OVERLOADED, operationCount, ShardLog.OPERATION_RETENTION_MILLIS);
    }
    Result result = sequenceChange(decision, held, clusterTimeMillis);
    TrackState state = log.getTrack(decision.trackId());
    if (state != null && !(result instanceof Result.Refused)) {
      Operation operation =
          new Operation(
              decision.operationId(),
              state.id(),
              state.version(),
              state.epoch(),
              state.ownerId(),
              result instanceof Result.Superseded,
              clusterTimeMillis);
      log.appendOperation(operation);
      newOperations.add(operation);
    }
    return result;
  }

  /** Sequences a withdrawal or a dated request. */
  private Result sequenceChange(
      Request request, @Nullable TrackState held, long clusterTimeMillis) {
    if (held == null
        && request instanceof Request.Withdrawal withdrawal
        && withdrawal.createsTombstone()) {
      Result refusal = checkTime(request, null, clusterTimeMillis);
      return refusal != null
          ? refusal
          : createTrack(requestRules.createTombstone(withdrawal), clusterTimeMillis);
    }
    boolean needsLiveTrack =
        request instanceof Request.Amendment || request instanceof Request.Naming;
    if (held == null
        ? !(request instanceof Request.ManualEntry)
        : held.dropped() && needsLiveTrack) {
      return new Result.Refused(
          RefusalReason.INVALID, "track_id " + request.trackId() + " does not exist");
    }
    Result refusal = checkTime(request, held, clusterTimeMillis);
    if (refusal != null) {
      return refusal;
    }
    if (held != null
        && request instanceof Request.Withdrawal withdrawal
        && !withdrawal.exclusiveSource().isEmpty()
        && (held.dropped() || !held.attributes().belongsOnlyTo(withdrawal.exclusiveSource()))) {
      return createSuperseded(held);
    }
    if (request instanceof Request.ManualEntry entry) {
      return sequenceReport(entry, entry.report(), held, clusterTimeMillis);
    }
    Result result =
        appendIfChanged(
            Objects.requireNonNull(held),
            Objects.requireNonNull(requestRules.applyRequest(held, request, clusterTimeMillis)));
    if (result instanceof Result.Superseded
        && request instanceof Request.Withdrawal withdrawal
        && log.evictOperations(clusterTimeMillis) < MAX_OPERATION_COUNT_FOR_NAMES) {
      newOperations.addAll(SupersededWithdrawals.appendOperations(log, held, withdrawal));
    }
    return result;
  }

  /** Returns the refusal of a {@code request} whose time cannot order it, or null. */
  private @Nullable Result checkTime(
      Request request, @Nullable TrackState held, long clusterTimeMillis) {
    if (request instanceof Request.Withdrawal withdrawal) {
      return withdrawal.timeMillis() > clusterTimeMillis + ClusterSettings.MAX_FUTURE_MILLIS
          ? RefusalDetail.Template.FUTURE_WITHDRAWAL.createRefusal(
              RefusalReason.FUTURE_TIMESTAMP,
              withdrawal.timeMillis(),
              ClusterSettings.MAX_FUTURE_MILLIS,
              clusterTimeMillis)
          : null;
    }
    Request.Dated dated = (Request.Dated) request;
    long timeMillis = dated.origin().decidedAtMillis();
    // The tombstone that would order such a decision against a new track may be collected.
    if (timeMillis < clusterTimeMillis - settings.expiryMillis()) {
      return RefusalDetail.Template.OLD_DECISION.createRefusal(
          RefusalReason.TOO_OLD, timeMillis, settings.expiryMillis(), clusterTimeMillis);
    }
    // An operator must be able to replace an amendment that a wrong clock has dated ahead.
    long amendedAtMillis =
        held == null ? 0 : held.attributes().decisions().getLastAmendment().decidedAtMillis();
    if (timeMillis
        > Math.max(clusterTimeMillis, amendedAtMillis) + ClusterSettings.MAX_FUTURE_MILLIS) {
      return RefusalDetail.Template.FUTURE_DECISION.createRefusal(
          RefusalReason.FUTURE_TIMESTAMP,
          timeMillis,
          ClusterSettings.MAX_FUTURE_MILLIS,
          clusterTimeMillis);
    }
    return held != null && order.isAmbiguous(held, dated)
        ? RefusalDetail.Template.AMBIGUOUS_ORDER.createRefusal(
            RefusalReason.AMBIGUOUS_ORDER, dated.uncertaintyMillis())
        : null;
  }

  /**
   * Drops expired tracks and collects old tombstones. A batch applies collections before states, so
   * the caller takes the pending batch first. Returns false if it may have left some for the next
   * call.
   */
  boolean expireTracks(long clusterTimeMillis, ExpiryTime expiryTime) {
    log.evictOperations(clusterTimeMillis);
    firstExpiryCheckMillis = Math.min(firstExpiryCheckMillis, clusterTimeMillis);
    List<TrackState> dueTracks =
        log.getTracks().stream()
            .filter(
                state ->
                    state.dropped()
                        ? settings.isPastRetention(state, expiryTime.getMillis(state))
                            || (isExpiredInFuture(state, clusterTimeMillis)
                                && !expiryTime.equals(ExpiryTime.UNVERIFIED))
                        : settings.isExpired(state, expiryTime.getMillis(state))
                            || AlertRules.isAlertExpired(state, expiryTime.getMillis(state)))
            .limit(MAX_EXPIRED_TRACKS_PER_CALL)
            .toList();
    for (TrackState track : dueTracks) {
      if (settings.isPrematureExpiry(track, clusterTimeMillis)) {
        appendVersion(track, settings.resolveExpiry(track, clusterTimeMillis));
      } else if (isExpiredInFuture(track, clusterTimeMillis)) {
        appendVersion(
            track, track.withAttributes(track.attributes().withExpiredAt(clusterTimeMillis)));
      } else if (track.dropped()) {
        log.collectTombstone(track);
        quota.onCollected(track);
        order.onCollected(track.id());
        newCollectedIds.add(track.id());
      } else if (!settings.isExpired(track, expiryTime.getMillis(track))) {
        appendVersion(track, track.withAttributes(alertRules.removeAlert(track)));
      } else {
        long expiredAtMillis = canPrecedeColdStart(track) ? clusterTimeMillis : 0;
        appendVersion(
            track,
            track.withContents(
                track.observation(), track.attributes().withExpiredAt(expiredAtMillis), true));
      }
    }
    return dueTracks.size() < MAX_EXPIRED_TRACKS_PER_CALL;
  }

  private boolean canPrecedeColdStart(TrackState state) {
    return Generations.getGeneration(state.version()) > 0
        && settings.precision().toMillis(state.observation().time()) < firstExpiryCheckMillis;
  }

  /** Returns whether cluster time was set back to between the observation and its expiry. */
  private boolean isExpiredInFuture(TrackState state, long clusterTimeMillis) {
    return state.attributes().expiredAtMillis()
            > clusterTimeMillis + ClusterSettings.MAX_FUTURE_MILLIS
        && !settings.isObservedAfter(state.observation(), clusterTimeMillis);
  }

  /** A tombstone that is kept only for a reversal passes no amendment on to another object. */
  private TrackState removeObsoleteDecisions(TrackState held, long clusterTimeMillis) {
    return held.attributes().expiredAtMillis() != 0
            && settings.isPastRetention(
                settings.resolveExpiry(held, clusterTimeMillis), clusterTimeMillis)
        ? held.withAttributes(held.attributes().withDecisions(Decisions.NONE))
        : held;
  }

  /** Counts {@code report}, which an earlier owner refused, towards a relocation of its track. */
  void countImplausibleReport(Request.Report report) {
    TrackState held = log.getTrack(report.trackId());
    if (held != null
        && !held.dropped()
        && report.observation().time() > held.observation().time()) {
      reportRules.confirmRelocation(held, report);
    }
  }

  SourceTimes getSourceTimes() {
    return reportRules.getSourceTimes();
  }

  boolean hasChanges() {
    return hasBarrier
        || !newStates.isEmpty()
        || !newOperations.isEmpty()
        || !newCollectedIds.isEmpty();
  }

  /**
   * Returns whether {@code request} can be identical to a report among the changes not yet taken.
   */
  boolean repeatsChange(Request request) {
    if (newStates.isEmpty() || !(request instanceof Request.Report report)) {
      return false;
    }
    TrackState held = log.getTrack(report.trackId());
    if (held != null && requestRules.mayHaveAppliedWithoutPosition(held, report)) {
      return true;
    }
    if (held == null || report.observation().time() > held.observation().time()) {
      return false;
    }
    for (; indexedStateCount < newStates.size(); indexedStateCount++) {
      TrackState state = newStates.get(indexedStateCount);
      newStatesByObservation.putIfAbsent(
          new ObservationKey(state.id(), state.observation().time()), state);
    }
    TrackState state =
        newStatesByObservation.get(new ObservationKey(held.id(), report.observation().time()));
    return state != null && isEffect(state, report);
  }

  /** Returns the states that the changes not yet taken have replaced. */
  List<TrackState> getReplacedStates() {
    return replacedStates;
  }

  /** Returns the changes since the previous call. */
  LogBatch takeBatch() {
    LogBatch batch =
        new LogBatch(
            log.getIndex(), log.getVersionFloor(), newStates, newOperations, newCollectedIds);
    newStates = new ArrayList<>();
    replacedStates = new ArrayList<>();
    newStatesByObservation = new HashMap<>();
    indexedStateCount = 0;
    hasBarrier = false;
    newOperations = new ArrayList<>();
    newCollectedIds = new ArrayList<>();
    return batch;
  }

  /** Records the time of {@code report}, and marks {@code result} if its position was not used. */
  private Result completeReport(Request.Report report, @Nullable TrackState held, Result result) {
    TrackState state = log.getTrack(report.trackId());
    if (state == null || state.dropped()) {
      return result;
    }
    reportRules.recordReportTime(held, report);
    long expiryMillis =
        settings.precision().toMillis(report.observation().time())
            + settings.getLifetimeMillis(report.quality());
    if (expiryMillis > settings.getLastExpiryMillis(state) + settings.expiryMillis()) {
      supersededExpiryMillisByTrack.merge(state.id(), expiryMillis, Math::max);
    }
    return result instanceof Result.Saved saved
            && !AccuracyRounding.canRoundTo(report, state.observation(), settings.precision())
        ? saved.withoutPosition()
        : result;
  }

  /** {@code request} is {@code report}, or the manual entry that contains it. */
  private Result sequenceReport(
      Request request, Request.Report report, @Nullable TrackState held, long clusterTimeMillis) {
    Precision precision = settings.precision();
    long time = report.observation().time();
    if (settings.isObservedAfter(report.observation(), clusterTimeMillis)) {
      return RefusalDetail.Template.FUTURE_OBSERVATION.createRefusal(
          RefusalReason.FUTURE_TIMESTAMP,
          precision.toMillis(time),
          ClusterSettings.MAX_FUTURE_MILLIS,
          clusterTimeMillis);
    }
    if (settings.isExpired(report.observation(), report.quality(), clusterTimeMillis)) {
      return refuseAsTooOld(report.observation(), report.quality(), clusterTimeMillis);
    }
    if (held != null && report.isAlert()) {
      SupersededWithdrawals.restoreTimes(log, held, report.source(), order);
    }
    if (held == null) {
      Attributes attributes = requestRules.createAttributes(report);
      return createTrack(
          new TrackState(
              report.trackId(),
              0,
              epoch,
              ownerId,
              report.observation(),
              request instanceof Request.ManualEntry entry
                  ? RequestRules.addEntryTime(attributes, entry)
                  : attributes,
              false),
          clusterTimeMillis);
    }

    TrackState base = removeObsoleteDecisions(held, clusterTimeMillis);
    TrackState contents = requestRules.applyRequest(base, request, clusterTimeMillis);
    return contents == null
        ? refuseAsImplausible(held, report.observation())
        : appendIfChanged(base, contents);
  }

  private Result sequenceRestoration(
      TrackState earlier, @Nullable TrackState held, long clusterTimeMillis) {
    TrackState contents = GenerationMerge.mergeStates(earlier, held, settings, clusterTimeMillis);
    if (held != null) {
      return contents == null ? createSuperseded(held) : appendVersion(held, contents);
    }
    // The post that holds the state shows it until a tombstone replaces it.
    if (contents != null && precedesSourceDrop(contents, clusterTimeMillis)) {
      contents = contents.withContents(contents.observation(), contents.attributes(), true);
    }
    return contents == null
        ? refuseAsTooOld(earlier.observation(), earlier.attributes().quality(), clusterTimeMillis)
        : createTrack(contents, clusterTimeMillis);
  }

  /**
   * Repairs a replica that holds {@code spurious}, which this log never had. Versions cannot go
   * back, so the true state, or a tombstone, gets a higher one.
   */
  private Result overrideVersion(TrackState spurious, @Nullable TrackState held) {
    if (held != null && (held.version() > spurious.version() || held.equals(spurious))) {
      return createSuperseded(held);
    }
    return appendVersion(
        held,
        held != null ? held : spurious.withContents(spurious.observation(), Attributes.NONE, true),
        spurious.version());
  }

  private Result createTrack(TrackState contents, long clusterTimeMillis) {
    if (precedesSourceDrop(contents, clusterTimeMillis)) {
      return RefusalDetail.Template.DROPPED_SOURCE.createRefusal(
          RefusalReason.TOO_OLD,
          settings.precision().toMillis(contents.observation().time()),
          getSourceDropMillis(contents));
    }
    RefusalDetail.Template limit = quota.findExceededLimit(contents, clusterTimeMillis);
    if (limit != null) {
      return limit.createRefusal(RefusalReason.OVERLOADED);
    }
    quota.onCreated(contents, clusterTimeMillis);
    return appendVersion(null, contents);
  }

  /** Returns whether the new track {@code state} can be one whose tombstone was collected early. */
  private boolean precedesSourceDrop(TrackState state, long clusterTimeMillis) {
    long observedAtMillis = settings.precision().toMillis(state.observation().time());
    return observedAtMillis < clusterTimeMillis - 2 * settings.expiryMillis()
        && observedAtMillis <= getSourceDropMillis(state) + ClusterSettings.MAX_FUTURE_MILLIS
        && !state.dropped()
        && state.attributes().belongsOnlyTo(state.attributes().sources().getPrimarySource());
  }

  /** Returns the time of the latest drop of the source of {@code state}, or 0. */
  private long getSourceDropMillis(TrackState state) {
    Operation drop =
        log.getOperation(
            Operation.getSourceDropId(state.attributes().sources().getPrimarySource()));
    return drop == null ? 0 : drop.sequencedAtMillis();
  }

  private void recordSourceDrop(TrackState tombstone) {
    Operation drop = Operation.fromSourceDrop(tombstone);
    if (drop.sequencedAtMillis() > getSourceDropMillis(tombstone)) {
      log.appendOperation(drop);
      newOperations.add(drop);
    }
  }

  private Result appendIfChanged(TrackState held, TrackState contents) {
    RefusalDetail.Template limit = quota.findExceededGrowthLimit(held, contents);
    // An operator's decision passes even then.
    if (limit != null
        && (held.dropped()
            || contents.attributes().decisions().equals(held.attributes().decisions()))) {
      return limit.createRefusal(RefusalReason.OVERLOADED);
    }

    return (contents.observation().time() == held.observation().time() && contents.equals(held))
        ? createSuperseded(held)
        : appendVersion(held, contents);
  }

  private Result.Saved appendVersion(@Nullable TrackState held, TrackState contents) {
    return appendVersion(held, contents, held == null ? 0 : held.version());
  }

  private Result.Saved appendVersion(
      @Nullable TrackState held, TrackState contents, long replacedVersion) {
    long previousVersion = replacedVersion;
    // A replica may have collected the tombstone already, and then ignores versions up to the
    // floor.
    if (held == null || held.dropped()) {
      previousVersion = Math.max(previousVersion, log.getVersionFloor());
    }
    Attributes attributes = TrackLineage.recordPredecessor(held, contents, settings);
    // A repetition of a superseded report must find the tombstone.
    Long supersededMillis =
        contents.dropped() ? supersededExpiryMillisByTrack.remove(contents.id()) : null;
    if (supersededMillis != null) {
      attributes =
          attributes.withEarlierExpiry(
              Math.max(supersededMillis, attributes.earlierExpiryMillis()));
    }
    // Any other change of a tombstone, such as an operator's drop, makes its expiry final.
    if (held != null && attributes.expiredAtMillis() == held.attributes().expiredAtMillis()) {
      attributes = attributes.withExpiredAt(0);
    }
    TrackState state =
        new TrackState(
            contents.id(),
            previousVersion + 1,
            epoch,
            ownerId,
            contents.observation(),
            attributes,
            contents.dropped());
    if (state.dropped()) {
      reportRules.onDropped(state.id());
    }
    if (held != null) {
      quota.onUpdated(held, state);
      replacedStates.add(held);
    }
    log.appendState(state);
    newStates.add(state);
    if (state.isDroppedWithSource()) {
      recordSourceDrop(state);
    }
    return new Result.Saved(state.version(), epoch, ownerId, 0);
  }

  /** Returns whether sequencing {@code report} can have produced {@code state}. */
  boolean isEffect(TrackState state, Request.Report report) {
    return requestRules.isEffect(state, report);
  }

  private static Result createSuperseded(TrackState held) {
    return new Result.Superseded(held.version(), held.epoch(), held.ownerId());
  }

  private Result refuseAsImplausible(TrackState held, Observation observation) {
    Precision precision = settings.precision();
    return RefusalDetail.Template.IMPLAUSIBLE_POSITION.createRefusal(
        RefusalReason.IMPLAUSIBLE,
        Math.round(Kinematics.getDistanceMetres(precision, held.observation(), observation) / 1000),
        precision.toMillis(observation.time() - held.observation().time()),
        ReportRules.RELOCATION_REPORT_COUNT);
  }

  private Result refuseAsTooOld(Observation observation, Quality quality, long clusterTimeMillis) {
    return RefusalDetail.Template.OLD_OBSERVATION.createRefusal(
        RefusalReason.TOO_OLD,
        settings.precision().toMillis(observation.time()),
        settings.getLifetimeMillis(quality),
        clusterTimeMillis);
  }
}
