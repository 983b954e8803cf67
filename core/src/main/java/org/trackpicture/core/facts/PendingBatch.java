package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.facts.ShardRecord.AgreeingSource;
import org.trackpicture.core.facts.ShardRecord.Effect;
import org.trackpicture.core.facts.ShardRecord.HiddenFacts;
import org.trackpicture.core.facts.ShardRecord.IdPosition;
import org.trackpicture.core.facts.ShardRecord.Restatement;
import org.trackpicture.core.ownership.LogBatch;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** Applies an owner's changes to its log, and collects them for the next batch. */
final class PendingBatch {
  final ShardLog log;
  final MemberState memberState;

  /** That of the owner's grant. */
  int clusterVersion = ClusterVersions.NEWEST;

  private final Precision precision;
  private List<TrackState> states = new ArrayList<>();
  private List<TrackState> replacedStates = new ArrayList<>();
  private List<ShardRecord> records = new ArrayList<>();
  private List<String> collectedIds = new ArrayList<>();

  /** For each track whose facts have changed, the hidden facts that the standbys hold. */
  private final Map<String, Optional<StoredFacts>> loggedFactsById = new LinkedHashMap<>();

  /** Indexes the first {@code indexedStateCount} of {@code states}; it grows only on demand. */
  private final Map<PositionKey, TrackState> statesByPosition = new HashMap<>();

  private final Set<Long> effectHashes = new HashSet<>();
  private int indexedStateCount;
  private boolean hasChanges;

  private record PositionKey(String trackId, long time) {}

  PendingBatch(ShardLog log, Precision precision) {
    this.log = log;
    memberState = log.getMemberState();
    this.precision = precision;
  }

  /** Returns all facts of the track whose latest version is {@code held}, if it has one. */
  TrackFacts getFacts(@Nullable TrackState held) {
    return held == null ? TrackFacts.NONE : memberState.getFacts(held, precision);
  }

  boolean hasChanges() {
    return hasChanges;
  }

  List<TrackState> getReplacedStates() {
    return replacedStates;
  }

  void addState(@Nullable TrackState held, TrackState state) {
    if (held != null) {
      replacedStates.add(held);
    }
    log.appendState(state);
    states.add(state);
    hasChanges = true;
  }

  /** Sets the facts of the track whose next or latest version has {@code contents}. */
  void setFacts(TrackState contents, TrackFacts facts) {
    loggedFactsById.computeIfAbsent(
        contents.id(), id -> Optional.ofNullable(memberState.getHiddenFacts(id)));
    memberState.setHiddenFacts(contents.id(), StoredFacts.fromFacts(facts, contents));
  }

  /**
   * Logs a {@code report} that repeats its source's last one, and returns true. A standby applies
   * the record after the batch's states, so it must hold the same hidden facts already.
   *
   * @param position to be stored for the report's id, or null
   */
  boolean tryRestateReport(Request.Report report, @Nullable Position position) {
    String trackId = report.trackId();
    StoredFacts hidden = memberState.getHiddenFacts(trackId);
    if (hidden == null
        || loggedFactsById.containsKey(trackId)
        || FederatedFacts.hasFederate(hidden.explicitFacts())) {
      return false;
    }
    TrackFacts facts = hidden.facts();
    SourceFacts source = Objects.requireNonNull(facts.findSource(report.source()));
    int fieldMask = source.getFieldMask(source.lastReportAtMillis());
    int sourceIndex = facts.sources().indexOf(source);
    long timeMillis = precision.toMillis(report.observation().time());
    addRecord(
        memberState.shortenId(
            new Restatement(trackId, 0, sourceIndex, fieldMask, timeMillis, true)));
    if (position != null) {
      addRecord(memberState.createIdPosition(trackId, facts, position));
    }
    addBarrier();
    return true;
  }

  void addRecord(ShardRecord record) {
    memberState.applyRecord(record, log::getTrack);
    records.add(record);
  }

  /** Sends the standbys a record that the log already has. */
  void resendRecord(ShardRecord record) {
    records.add(record);
  }

  void addEffect(Request request, long version) {
    long requestHash = request.computeHash();
    effectHashes.add(requestHash);
    records.add(new Effect(requestHash, version));
  }

  /** Takes an index for a change without a version, which the standbys must acknowledge. */
  void addBarrier() {
    log.appendBarrier();
    hasChanges = true;
  }

  void collectTombstone(TrackState tombstone) {
    log.collectTombstone(tombstone);
    loggedFactsById.remove(tombstone.id());
    collectedIds.add(tombstone.id());
    hasChanges = true;
  }

  /** Returns whether a copy of {@code request} can have made one of the pending versions. */
  boolean containsEffectOf(Request request) {
    if (!effectHashes.isEmpty() && effectHashes.contains(request.computeHash())) {
      return true;
    }
    if (states.isEmpty()
        || !(request instanceof Request.Report report)
        || !log.hasReached(report.trackId(), report.observation())) {
      return false;
    }
    for (; indexedStateCount < states.size(); indexedStateCount++) {
      TrackState state = states.get(indexedStateCount);
      statesByPosition.putIfAbsent(new PositionKey(state.id(), state.observation().time()), state);
    }
    TrackState state =
        statesByPosition.get(new PositionKey(report.trackId(), report.observation().time()));
    return state != null && state.hasPositionOf(report, precision);
  }

  LogBatch takeBatch() {
    loggedFactsById.forEach(
        (trackId, logged) ->
            logFacts(Objects.requireNonNull(log.getTrack(trackId)), logged.orElse(null)));
    LogBatch batch =
        new LogBatch(log.getIndex(), log.getVersionFloor(), states, records, collectedIds);
    replacedStates = new ArrayList<>(states.size());
    states = new ArrayList<>(states.size());
    records = new ArrayList<>();
    collectedIds = new ArrayList<>();
    loggedFactsById.clear();
    statesByPosition.clear();
    effectHashes.clear();
    indexedStateCount = 0;
    hasChanges = false;
    return batch;
  }

  /** Adds the smallest record, if any, from which a standby gets the facts of {@code version}. */
  private void logFacts(TrackState version, @Nullable StoredFacts logged) {
    TrackFacts facts = getFacts(version);
    memberState.setHiddenFacts(version.id(), logged);
    TrackFacts implied = MemberState.expandFacts(logged, version, precision);
    if (facts.equals(implied)) {
      return;
    }
    if (logged != null && facts.equals(MemberState.expandFacts(null, version, precision))) {
      addRecord(new HiddenFacts(version.id(), null));
      return;
    }
    List<AgreeingSource> additions = findAdditions(version.id(), implied, facts);
    StoredFacts extended = logged;
    for (AgreeingSource added : additions) {
      extended = MemberState.addSource(extended, version, added);
    }
    if (!additions.isEmpty()) {
      implied = MemberState.expandFacts(extended, version, precision);
    }
    List<Restatement> restatements =
        findRestatements(version.id(), implied.sources(), facts.sources());
    StoredFacts restated = MemberState.restateClaims(extended, version, restatements);
    List<IdPosition> positions = findPositions(version.id(), restated.facts(), facts);
    for (IdPosition position : positions) {
      restated = MemberState.storePosition(restated, version, position);
    }
    if (additions.size() + restatements.size() + positions.size() > 0
        && facts.equals(MemberState.expandFacts(restated, version, precision))) {
      additions.forEach(this::addRecord);
      restatements.forEach(change -> addRecord(memberState.shortenId(change)));
      positions.forEach(this::addRecord);
    } else {
      addRecord(new HiddenFacts(version.id(), StoredFacts.fromFacts(facts, version)));
    }
  }

  /** The caller checks whether these are the only differences. */
  private List<IdPosition> findPositions(String trackId, TrackFacts before, TrackFacts after) {
    if (clusterVersion < ClusterVersions.V8 || after.merges().isEmpty()) {
      return List.of();
    }
    List<Position> known = IdPositions.listStored(before);
    return IdPositions.listStored(after).stream()
        .filter(
            position -> !known.contains(position) && before.findSource(position.source()) != null)
        .map(position -> memberState.createIdPosition(trackId, before, position))
        .toList();
  }

  /** The caller checks whether the new sources really agree. */
  private List<AgreeingSource> findAdditions(String trackId, TrackFacts before, TrackFacts after) {
    if (clusterVersion < ClusterVersions.V8 || after.sources().size() <= before.sources().size()) {
      return List.of();
    }
    List<AgreeingSource> additions = new ArrayList<>();
    for (SourceFacts source : after.sources()) {
      long timeMillis = source.lastReportAtMillis();
      if (before.findSource(source.source()) == null) {
        additions.add(
            new AgreeingSource(
                trackId, source.source(), source.getFieldMask(timeMillis), timeMillis));
      }
    }
    return additions;
  }

  private static List<Restatement> findRestatements(
      String trackId, List<SourceFacts> before, List<SourceFacts> after) {
    List<Restatement> restatements = new ArrayList<>();
    for (int index = 0; index < Math.min(before.size(), after.size()); index++) {
      SourceFacts held = before.get(index);
      SourceFacts next = after.get(index);
      long reportMillis = next.lastReportAtMillis();
      int restatedMask = 0;
      if (reportMillis != held.lastReportAtMillis()) {
        restatedMask = next.getFieldMask(reportMillis);
        restatements.add(new Restatement(trackId, 0, index, restatedMask, reportMillis, true));
      }
      for (Claim claim : next.claims()) {
        if ((restatedMask & claim.field().getBit()) == 0
            && !claim.equals(held.findClaim(claim.field()))) {
          int fieldMask = next.getFieldMask(claim.statedAtMillis());
          restatements.add(
              new Restatement(trackId, 0, index, fieldMask, claim.statedAtMillis(), false));
          restatedMask |= fieldMask;
        }
      }
    }
    return restatements;
  }
}
