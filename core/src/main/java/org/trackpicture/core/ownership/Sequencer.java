package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.GenerationMerge;
import org.trackpicture.core.ownership.LogBatch.Operation;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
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

  private record ObservationKey(String trackId, long time) {}

  private final ClusterSettings settings;
  private final ReportRules reportRules;
  private final TrackQuota quota;
  private final ShardLog log;
  private final int ownerId;
  private int epoch;
  private List<TrackState> newStates = new ArrayList<>();
  private List<Operation> newOperations = new ArrayList<>();
  private List<String> newCollectedIds = new ArrayList<>();

  /** Indexes the first {@code indexedStateCount} of {@code newStates}; it grows only on demand. */
  private Map<ObservationKey, TrackState> newStatesByObservation = new HashMap<>();

  private int indexedStateCount;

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
    this.log = log;
    this.epoch = epoch;
    this.ownerId = ownerId;
  }

  /** Continues in {@code newEpoch}, with the quotas and the memory of earlier reports. */
  void setEpoch(int newEpoch) {
    epoch = newEpoch;
  }

  /** Returns the result that holds once the log is saved, with a {@code savedAtMillis} of 0. */
  Result sequenceRequest(Request request, long clusterTimeMillis) {
    TrackState held = log.getTrack(request.trackId());
    if (request instanceof Request.Report report) {
      return sequenceReport(report, held, clusterTimeMillis);
    }
    if (request instanceof Request.Restoration restoration) {
      return sequenceRestoration(restoration.state(), held, clusterTimeMillis);
    }
    return request instanceof Request.Decision decision
        ? sequenceDecision(decision, held, clusterTimeMillis)
        : sequenceChange(request, held, clusterTimeMillis);
  }

  /** A superseded decision is recorded too: its repetition must not drop a track that returned. */
  private Result sequenceDecision(
      Request.Decision decision, @Nullable TrackState held, long clusterTimeMillis) {
    Operation earlier = log.getOperation(decision.operationId());
    if (earlier != null) {
      return earlier.toResult();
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
              result instanceof Result.Superseded);
      log.appendOperation(operation);
      newOperations.add(operation);
    }
    return result;
  }

  /** Sequences a request that has no position. */
  private Result sequenceChange(
      Request request, @Nullable TrackState held, long clusterTimeMillis) {
    boolean isRemoval = request instanceof Request.Drop || request instanceof Request.Withdrawal;
    if (held == null || (held.dropped() && !isRemoval)) {
      return new Result.Refused(
          RefusalReason.INVALID, "track_id " + request.trackId() + " does not exist");
    }
    if (held.dropped()) {
      return createSuperseded(held);
    }
    // The tombstone that would order such a decision against a new track may be collected.
    if (request instanceof Request.Decision decision
        && decision.origin().decidedAtMillis() < clusterTimeMillis - settings.expiryMillis()) {
      return RefusalDetail.Template.OLD_DECISION.createRefusal(
          RefusalReason.TOO_OLD,
          decision.origin().decidedAtMillis(),
          settings.expiryMillis(),
          clusterTimeMillis);
    }
    return appendIfChanged(held, applyChange(held, request));
  }

  /**
   * Drops expired tracks and collects old tombstones. A batch applies collections before states, so
   * the caller takes the pending batch first. Returns false if it may have left some for the next
   * call.
   */
  boolean expireTracks(long clusterTimeMillis) {
    List<TrackState> dueTracks =
        log.getTracks().stream()
            .filter(
                state ->
                    state.dropped()
                        ? settings.isPastRetention(state, clusterTimeMillis)
                        : settings.isExpired(state, clusterTimeMillis))
            .limit(MAX_EXPIRED_TRACKS_PER_CALL)
            .toList();
    for (TrackState track : dueTracks) {
      if (track.dropped()) {
        log.collectTombstone(track);
        quota.onCollected(track);
        newCollectedIds.add(track.id());
      } else {
        appendVersion(track, track.withContents(track.observation(), track.attributes(), true));
      }
    }
    return dueTracks.size() < MAX_EXPIRED_TRACKS_PER_CALL;
  }

  boolean hasChanges() {
    return !newStates.isEmpty() || !newOperations.isEmpty() || !newCollectedIds.isEmpty();
  }

  /** Returns whether {@code request} is identical to a report among the changes not yet taken. */
  boolean repeatsChange(Request request) {
    if (newStates.isEmpty() || !(request instanceof Request.Report report)) {
      return false;
    }
    TrackState held = log.getTrack(report.trackId());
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

  /** Returns the changes since the previous call. */
  LogBatch takeBatch() {
    LogBatch batch =
        new LogBatch(
            log.getIndex(), log.getVersionFloor(), newStates, newOperations, newCollectedIds);
    newStates = new ArrayList<>();
    newStatesByObservation = new HashMap<>();
    indexedStateCount = 0;
    newOperations = new ArrayList<>();
    newCollectedIds = new ArrayList<>();
    return batch;
  }

  private Result sequenceReport(
      Request.Report report, @Nullable TrackState held, long clusterTimeMillis) {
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
    if (held == null) {
      return createTrack(
          new TrackState(
              report.trackId(),
              0,
              epoch,
              ownerId,
              report.observation(),
              ReportRules.createAttributes(report),
              false),
          clusterTimeMillis);
    }
    if (time <= held.observation().time()) {
      return createSuperseded(held);
    }
    TrackState contents = reportRules.decideState(held, report, clusterTimeMillis);
    return contents == null
        ? refuseAsImplausible(held, report.observation())
        : appendIfChanged(held, contents);
  }

  private Result sequenceRestoration(
      TrackState earlier, @Nullable TrackState held, long clusterTimeMillis) {
    TrackState contents = GenerationMerge.mergeStates(earlier, held, settings, clusterTimeMillis);
    if (held != null) {
      return contents == null ? createSuperseded(held) : appendVersion(held, contents);
    }
    return contents == null
        ? refuseAsTooOld(earlier.observation(), earlier.attributes().quality(), clusterTimeMillis)
        : createTrack(contents, clusterTimeMillis);
  }

  /** Returns the contents of the live track {@code held} after a request that has no position. */
  private TrackState applyChange(TrackState held, Request request) {
    Attributes attributes = held.attributes();
    Decisions decisions = attributes.decisions();
    boolean dropped = false;
    if (request instanceof Request.Naming naming) {
      attributes =
          DescriptionMerge.mergeDescription(
              attributes, naming.source(), Description.ofLabel(naming.label()), false);
    } else if (request instanceof Request.Amendment amendment) {
      attributes = attributes.withDecisions(decisions.applyAmendment(amendment));
    } else if (request instanceof Request.Withdrawal withdrawal
        && !settings.isObservedAfter(held.observation(), withdrawal.timeMillis())) {
      dropped = withdrawal.drops() || attributes.isAlert();
      attributes = attributes.withQuality(attributes.quality(), true);
    } else if (request instanceof Request.Drop drop
        && !settings.isObservedAfter(held.observation(), drop.origin().decidedAtMillis())
        && !decisions.getLastAmendment().isAfter(drop.origin())) {
      dropped = true;
      attributes = attributes.withDecisions(decisions.withDropOrigin(drop.origin()));
    }
    return held.withContents(held.observation(), attributes, dropped);
  }

  private Result createTrack(TrackState contents, long clusterTimeMillis) {
    RefusalDetail.Template limit = quota.findExceededLimit(contents, clusterTimeMillis);
    if (limit != null) {
      return limit.createRefusal(RefusalReason.OVERLOADED);
    }
    quota.onCreated(contents, clusterTimeMillis);
    return appendVersion(null, contents);
  }

  private Result appendIfChanged(TrackState held, TrackState contents) {
    return (contents.observation().time() == held.observation().time() && contents.equals(held))
        ? createSuperseded(held)
        : appendVersion(held, contents);
  }

  private Result.Saved appendVersion(@Nullable TrackState held, TrackState contents) {
    long previousVersion = held == null ? 0 : held.version();
    // A replica may have collected the tombstone already, and then ignores versions up to the
    // floor.
    if (held == null || held.dropped()) {
      previousVersion = Math.max(previousVersion, log.getVersionFloor());
    }
    TrackState state =
        new TrackState(
            contents.id(),
            previousVersion + 1,
            epoch,
            ownerId,
            contents.observation(),
            contents.attributes(),
            contents.dropped());
    if (state.dropped()) {
      reportRules.onDropped(state.id());
    }
    if (held != null) {
      quota.onUpdated(held, state);
    }
    log.appendState(state);
    newStates.add(state);
    return new Result.Saved(state.version(), epoch, ownerId, 0);
  }

  /** Returns whether sequencing {@code report} can have produced {@code state}. */
  boolean isEffect(TrackState state, Request.Report report) {
    return !state.dropped()
        && AccuracyRounding.canRoundTo(report, state.observation(), settings.precision())
        && ReportRules.showsReport(state.attributes(), report);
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
