package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.federation.ImportedLinks.Inheritance;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Holds the newest state of each track of one stream from a federate, and submits it to its owner
 * until it is saved. A move is an ordinary report. An {@link ImportAudit} makes the picture right
 * after another gateway's imports, or a stream that has ended.
 */
final class Importer {
  private static final int MAX_BURST_MILLIS = 250;

  /** A request that was submitted this long ago is in the picture, or has failed. */
  private static final int SETTLING_MILLIS = TimeBase.RESULT_BOUND_MILLIS;

  private static final int MAX_LINK_COUNT = 32;

  private static final Set<RefusalReason> FINAL_REASONS =
      Set.of(RefusalReason.INVALID, RefusalReason.TOO_OLD, RefusalReason.IMPLAUSIBLE);

  private static final class Entry {
    final String id;
    @Nullable ExportedTrack received;
    Statement statement = Statement.RETRACTION;

    /** The record that was last submitted, or would have been under cluster version 8. */
    ImportedMerges merges = ImportedMerges.NONE;

    @Nullable Position position;
    boolean needsFacts;

    /** Whether the origin has returned to an earlier position, and no request has said so. */
    boolean needsStepBack;

    boolean isAdmitted;

    /** Whether the audit has shown that the picture has no later state than {@link #received}. */
    boolean isAudited;

    /** The requests without a result. A retry of one must find the order of this entry. */
    int pendingCount;

    long receivedAtMillis;

    /** The fields that this importer has claimed. */
    int fieldMask;

    long reportedAtMillis;

    /** A request that the owner has refused as too early, and that later states wait for. */
    @Nullable Request earlyRequest;

    long earlyUntilMillis;

    /** The cluster time that orders the last submitted statement. */
    long statedAtMillis;

    long submittedAtMillis;
    long queuedAtMillis;

    Entry(String id) {
      this.id = id;
    }
  }

  final int subscription;
  private final LocalCluster cluster;
  private final Federate federate;
  private final UnaryOperator<String> detailFilter;
  private final String source;
  private final Map<Long, Entry> entriesByNumber = new HashMap<>();
  private final Map<String, Entry> entriesById = new HashMap<>();
  private final Map<String, Entry> primariesByAliasId = new HashMap<>();
  private final Set<Entry> waitingAlerts = new LinkedHashSet<>();
  private final Set<Entry> waitingTracks = new LinkedHashSet<>();
  private final Set<Entry> failedTracks = new LinkedHashSet<>();
  private final Set<Entry> refusedTracks = new HashSet<>();
  private final Set<Entry> overQuotaTracks = new LinkedHashSet<>();
  private final Interval retryInterval = new Interval();
  private final ImportedLinks links;
  final ImportAudit audit;

  /** The tombstones of tracks that another stream had selected for a full quota. */
  private int displacedCount;

  private int submittedCount;
  private int withheldCount;
  private boolean isComplete;
  private long streamAsOfMillis;
  private long creditMillis;

  /** The importer of a revoked federate gets no frame, and so retracts all its tracks. */
  Importer(
      LocalCluster cluster,
      Federate federate,
      int subscription,
      UnaryOperator<String> detailFilter) {
    this.cluster = cluster;
    this.federate = federate;
    this.subscription = subscription;
    this.detailFilter = detailFilter;
    source = Scope.FEDERATE_PREFIX + federate.name();
    audit = new ImportAudit(cluster, federate, this::isInconsistent);
    links = new ImportedLinks(source, audit::findFacts, this::findMerges, audit::findHolderIds);
    isComplete = federate.isRevoked();
  }

  /** {@code sentAtMillis} is in this post's monotonic time. */
  void onFrame(GatewayMessage.Frame frame, long sentAtMillis) {
    ByteReader reader = new ByteReader(frame.tracks());
    while (reader.hasRemaining()) {
      long number = reader.readUnsigned();
      Entry entry = entriesByNumber.remove(number);
      ExportedTrack previous = entry == null ? null : entry.received;
      ExportedTrack track = ExportedTrack.readFrom(previous, reader);
      if (entry == null) {
        entry = selectEntry(track.id());
      }
      if (track.statement().isSupported()) {
        entriesByNumber.put(number, entry);
      }
      applyTrack(entry, track, frame.precision());
      entry.isAudited = false;
      entry.receivedAtMillis = sentAtMillis;
      if (entry.statement.isSupported()
          || entry.submittedAtMillis != 0
          || cluster.picture().findTrack(entry.id) != null) {
        queueEntry(entry, sentAtMillis);
      } else if (!track.statement().isSupported()) {
        removeEntry(entry);
      }
      ImportRules.require(
          entriesByNumber.size() <= 4L * federate.quota().maxTrackCount(),
          "the stream exceeds the quota");
    }
    isComplete |= frame.isComplete();
    withheldCount = frame.withheldCount();
    streamAsOfMillis = sentAtMillis - Math.max(0, Math.min(frame.lagMillis(), Integer.MAX_VALUE));
  }

  /** Two tracks of the federate stay two, even if their ids convert to one. */
  private Entry selectEntry(String exportedId) {
    Entry entry = entriesById.computeIfAbsent(convertId(exportedId), Entry::new);
    return entry.received != null && entry.received.statement().isSupported()
        ? entriesById.computeIfAbsent(ImportRules.hashId(exportedId, federate), Entry::new)
        : entry;
  }

  private String convertId(String exportedId) {
    return ImportRules.convertId(
        exportedId, federate, cluster.roster().get().federates(), audit.getLocalIdsByHash());
  }

  /** An invalid track counts as retracted, and does not end the stream. */
  private void applyTrack(Entry entry, ExportedTrack track, Precision precision) {
    ExportedTrack previous = entry.received;
    entry.received = track;
    try {
      if (previous == null
          || !entry.statement.isSupported()
          || !track.statement().equals(previous.statement())) {
        // A new entry's statement can be in the picture already, from an earlier stream.
        entry.needsFacts |= previous != null;
        List<MergeLink> converted =
            track.statement().links().stream()
                .limit(MAX_LINK_COUNT)
                .map(link -> link.convertId(this::convertId))
                .toList();
        setStatement(
            entry,
            ImportRules.convertStatement(track.statement(), source, detailFilter)
                .withLinks(converted));
      }
      entry.needsStepBack |= previous != null && track.precedes(previous);
      entry.position =
          track.position() == null || !entry.statement.isSupported()
              ? null
              : ImportRules.convertPosition(
                  track.position(), precision, cluster.settings().precision(), source);
    } catch (MalformedDataException exception) {
      cluster.counters().incrementCounter("federation_invalid_tracks");
      setStatement(entry, Statement.RETRACTION);
      entry.position = null;
    }
  }

  private void setStatement(Entry entry, Statement statement) {
    entry.statement.links().forEach(link -> primariesByAliasId.remove(link.trackId(), entry));
    entry.statement = statement;
    statement.links().stream()
        .filter(MergeLink::isActive)
        .forEach(link -> primariesByAliasId.put(link.trackId(), entry));
  }

  private void queueEntry(Entry entry, long nowMillis) {
    if (!failedTracks.contains(entry)
        && (entry.statement.hasAlert() ? waitingAlerts : waitingTracks).add(entry)) {
      entry.queuedAtMillis = nowMillis;
    }
  }

  private void removeEntry(Entry entry) {
    entriesById.remove(entry.id, entry);
    Stream.of(waitingAlerts, waitingTracks, failedTracks, refusedTracks, overQuotaTracks)
        .forEach(entries -> entries.remove(entry));
  }

  void onChanged(TrackState state) {
    audit.indexTrack(state);
  }

  /** Call it once per {@link TimeBase#REFRESH_INTERVAL_MILLIS} while the stream is current. */
  void auditNextShard(long nowMillis) {
    audit.auditNextShard(isComplete, nowMillis);
    for (String id :
        audit.takeConfirmedIds(federate.isRevoked() ? nowMillis : streamAsOfMillis, nowMillis)) {
      if (withheldCount > 0 && !entriesById.containsKey(id)) {
        displacedCount = Math.min(displacedCount + 1, federate.quota().maxTrackCount());
      }
      Entry entry = entriesById.computeIfAbsent(id, Entry::new);
      entry.needsFacts = true;
      entry.isAudited = nowMillis - entry.receivedAtMillis > SETTLING_MILLIS;
      queueEntry(entry, nowMillis);
    }
    long freeCount = getMaxHeldCount(false) - audit.getHeldCount();
    Stream.concat(
            overQuotaTracks.stream().limit(Math.max(0, freeCount)),
            audit.getHeldCount() < getMaxHeldCount(true) && audit.isAtFirstShard()
                ? overQuotaTracks.stream().filter(entry -> entry.statement.hasAlert())
                : Stream.empty())
        .forEach(entry -> queueEntry(entry, nowMillis));
  }

  private boolean isInconsistent(String id, TrackState state, long nowMillis) {
    Entry entry = entriesById.get(id);
    if (entry == null) {
      return audit.showsImport(id, state);
    }
    if (!id.equals(state.id())
        || !entry.statement.isSupported()
        || nowMillis - entry.submittedAtMillis <= SETTLING_MILLIS) {
      return false;
    }
    if (entry.position != null
        && nowMillis - entry.receivedAtMillis > SETTLING_MILLIS
        && (state.dropped()
            ? isHiddenPosition(entry, entry.position, state)
            : hasOtherPosition(entry, entry.position, state))) {
      return true;
    }
    TrackFacts held = audit.findFacts(state);
    Scope scope = Scope.ofSource(source);
    if (cluster.findPrimary(state).dropped()
        && !(entry.statement.isLive() && FederatedFacts.isRetracted(held, scope))) {
      return false;
    }
    Inheritance inheritance = inheritDecisions(entry, held);
    return !inheritance.statement().isHeldIn(held, source)
        || (storesMerges()
            && !inheritance
                .merges()
                .merges()
                .equals(ImportedMerges.fromFacts(held, scope).merges()));
  }

  /** A move can be lost in a forced recovery, or overtake the statement that ends a retraction. */
  private boolean hasOtherPosition(Entry entry, Position position, TrackState state) {
    return (hasLaterPosition(state, position)
            && entry.statement.canHaveSteppedBack()
            && canStepBack(state))
        || isIgnoredPosition(position, state)
        || (position.hasFix()
            && state.attributes().source().equals(source)
            && state.observation().time() < position.observation().time());
  }

  private boolean storesMerges() {
    return cluster.roster().get().clusterVersion() >= ClusterVersions.V8;
  }

  private Inheritance inheritDecisions(Entry entry, TrackFacts held) {
    return links.inheritDecisions(entry.id, entry.statement, joinMerges(entry, held));
  }

  private ImportedMerges findMerges(String id) {
    return joinMerges(entriesById.get(id), audit.findFacts(id));
  }

  private ImportedMerges joinMerges(@Nullable Entry entry, TrackFacts held) {
    ImportedMerges merges = ImportedMerges.fromFacts(held, Scope.ofSource(source));
    return entry == null || entry.merges.equals(ImportedMerges.NONE)
        ? merges
        : merges.joinMerges(entry.merges);
  }

  /** Submits the waiting tracks for which the quota has room. */
  void submitTracks(long nowMillis) {
    if (retryInterval.isDue(nowMillis, TimeBase.HEARTBEAT_MILLIS)) {
      failedTracks.forEach(
          entry -> (entry.statement.hasAlert() ? waitingAlerts : waitingTracks).add(entry));
      failedTracks.clear();
    }
    long rate = federate.quota().maxUpdatesPerSecond();
    creditMillis = Math.max(creditMillis, nowMillis - Math.max(MAX_BURST_MILLIS, 1000 / rate));
    long maxCount =
        Math.min(
            (nowMillis - creditMillis) * rate / 1000,
            rate * TimeBase.RESULT_BOUND_MILLIS / 1000 - submittedCount);
    // Only the federate's own name has the lowest priority at the ingress.
    int count = submitTracks(waitingAlerts, "alerts of " + source, maxCount, nowMillis);
    count += submitTracks(waitingTracks, source, maxCount - count, nowMillis);
    creditMillis += (count * 1000L + rate - 1) / rate;
  }

  private int submitTracks(Set<Entry> queue, String clientId, long maxCount, long nowMillis) {
    List<Entry> entries = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    for (Iterator<Entry> waiting = queue.iterator();
        waiting.hasNext() && requests.size() < maxCount; ) {
      Entry entry = waiting.next();
      waiting.remove();
      Request request = createRequest(entry, nowMillis);
      if (request != null) {
        entry.pendingCount++;
        entries.add(entry);
        requests.add(request);
      }
    }
    if (!requests.isEmpty()) {
      submittedCount += requests.size();
      cluster.counters().getCounter("federation_imported_updates").add(requests.size());
      Consumer<List<Result>> onResults =
          results -> {
            submittedCount -= results.size();
            for (int index = 0; index < results.size(); index++) {
              onResult(entries.get(index), requests.get(index), results.get(index));
            }
          };
      cluster.router().submitRequests(clientId, Ingress.TIMEOUT_MILLIS, requests, onResults);
    }
    return requests.size();
  }

  private @Nullable Request createRequest(Entry entry, long nowMillis) {
    Statement statement = entry.statement;
    if (entry.earlyRequest != null && statement.isLive() && nowMillis < entry.earlyUntilMillis) {
      return entry.earlyRequest;
    }
    entry.earlyRequest = null;
    overQuotaTracks.remove(entry);
    TrackState state = cluster.picture().findTrack(entry.id);
    long clusterMillis = cluster.clusterTime().getAsLong();
    Position position = selectPosition(entry, state, clusterMillis);
    // The audit submits it if another source brings the track.
    if (statement.isSupported()
        && (position == null
            ? state == null ? entry.submittedAtMillis == 0 : state.isExpired()
            : !admitTrack(entry, state))) {
      return null;
    }
    Precision precision = cluster.settings().precision();
    boolean isFirst = entry.submittedAtMillis == 0;
    boolean needsFacts =
        entry.needsFacts
            || !statement.isSupported()
            || statement.isWithdrawn()
            || (isFirst
                && (!statement.decisions().equals(TrackFacts.NONE)
                    || !statement.links().isEmpty()
                    || (state != null
                        && audit.findFacts(state).findSource(source) != null
                        && !statement.isHeldIn(audit.findFacts(state), source))));
    entry.submittedAtMillis = isFirst ? nowMillis : entry.submittedAtMillis;
    entry.fieldMask |= statement.values().getFieldMask();
    if (position != null) {
      long observedAtMillis = precision.toMillis(position.observation().time());
      entry.reportedAtMillis = position.hasFix() ? observedAtMillis : entry.reportedAtMillis;
      entry.statedAtMillis = Math.max(entry.statedAtMillis, observedAtMillis);
      if (!needsFacts
          && statement.isReported()
          && position.enteredAtMillis() == 0
          && !statement.hasAlert()) {
        return new Request.Report(
            entry.id, position.observation(), source, statement.values(), position.quality());
      }
    }
    entry.needsFacts = false;
    entry.submittedAtMillis = nowMillis;
    TrackFacts held = state == null ? TrackFacts.NONE : audit.findFacts(state);
    return new Request.Facts(entry.id, createFacts(entry, position, held, clusterMillis));
  }

  private @Nullable Position selectPosition(
      Entry entry, @Nullable TrackState state, long clusterMillis) {
    Position position = entry.position;
    if (position == null
        || (!entry.statement.hasAlert()
            && cluster
                .settings()
                .isExpired(position.observation(), position.quality(), clusterMillis))) {
      return null;
    }
    if (state == null) {
      return position;
    }
    long heldTime = state.observation().time();
    long heldMillis = cluster.settings().precision().toMillis(heldTime);
    if (hasLaterPosition(state, position)) {
      TrackFacts held = audit.findFacts(state);
      entry.needsStepBack |=
          (entry.isAudited && entry.statement.canHaveSteppedBack()) || hasAliasLeft(entry, held);
      // A new object can have been observed before the last position of the earlier one.
      long droppedAtMillis =
          FederatedFacts.getStatedDropMillis(entry.statement.decisions(), source);
      if (entry.needsStepBack
          && droppedAtMillis > FederatedFacts.getStatedDropMillis(held, source)) {
        heldMillis = Math.min(heldMillis, droppedAtMillis);
      }
    }
    if (entry.statement.endsObjectAt(heldMillis)) {
      entry.needsFacts = true;
      entry.merges =
          entry.merges.joinFormerDecisions(
              FederatedFacts.selectLocalDecisions(state.attributes().decisions()));
      return position.withObservation(position.observation(), position.quality().withNewTrack());
    }
    if (entry.needsStepBack && canStepBack(state)) {
      entry.needsFacts = true;
    } else if (isIgnoredPosition(position, state)
        && (entry.isAudited
            || entry.needsStepBack
            || (position.quality().isUndated() && heldTime == position.observation().time()))) {
      // The position must replace a later one, whose time cannot fall.
      entry.position = position.toUndatedAt(heldTime + 1);
      entry.needsFacts = true;
    }
    entry.needsStepBack &= canStepBack(state);
    return entry.position;
  }

  /** The position of a track that is merged here must not fall below those of its other ids. */
  private boolean canStepBack(TrackState state) {
    return storesMerges()
        && state.attributes().getMerges().stream()
            .allMatch(merge -> merge.phase() == MergeState.Phase.SEPARATED);
  }

  private boolean hasLaterPosition(TrackState state, Position position) {
    return position.hasFix()
        && state.attributes().source().equals(source)
        && state.observation().time() > position.observation().time();
  }

  /** Returns whether the statement ends a merge that is active in the {@code held} facts. */
  private boolean hasAliasLeft(Entry entry, TrackFacts held) {
    ImportedMerges stored = ImportedMerges.fromFacts(held, Scope.ofSource(source));
    return stored.hasEndedIn(links.inheritDecisions(entry.id, entry.statement, stored).merges());
  }

  /** A retraction of a tombstone makes no version, so only its effect on a report is visible. */
  private boolean isHiddenPosition(Entry entry, Position position, TrackState tombstone) {
    return entry.statement.isReported()
        && position.observation().time() > tombstone.observation().time()
        && cluster.findPrimary(tombstone).dropped();
  }

  /** Returns whether {@code state} keeps another position of this federate for its time alone. */
  private boolean isIgnoredPosition(Position position, TrackState state) {
    Observation held = state.observation();
    Observation stated = position.observation();
    return position.hasFix()
        && state.attributes().source().equals(source)
        && (held.time() > stated.time()
            || (held.time() == stated.time() && position.quality().isUndated()))
        && !held.withTime(stated.time()).equals(stated);
  }

  private TrackFacts createFacts(
      Entry entry, @Nullable Position position, TrackFacts held, long clusterMillis) {
    Scope scope = Scope.ofSource(source);
    SourceFacts heldClaims = held.findSource(source);
    if (heldClaims != null) {
      heldClaims.claims().forEach(claim -> entry.fieldMask |= claim.field().getBit());
      entry.reportedAtMillis = Math.max(entry.reportedAtMillis, heldClaims.lastReportAtMillis());
    }
    long earlierMillis =
        Math.max(
            FederatedFacts.getLastActiveMillis(held, scope),
            FederatedFacts.getRetractedAtMillis(held, scope));
    // A sensor's clock can lead, and the owner would refuse a later time than it permits for that.
    entry.statedAtMillis =
        Math.min(
            Math.max(Math.max(entry.statedAtMillis, earlierMillis) + 1, clusterMillis),
            clusterMillis + ClusterSettings.MAX_FUTURE_MILLIS);
    Statement.History history =
        new Statement.History(source, entry.fieldMask, entry.reportedAtMillis);
    Precision precision = cluster.settings().precision();
    Inheritance inheritance = inheritDecisions(entry, held);
    entry.merges = inheritance.merges().withPrimaryId("").withSteppedBackAt(0);
    TrackFacts facts =
        inheritance.statement().createFacts(history, position, entry.statedAtMillis, precision);
    if (storesMerges()) {
      Entry primary = entry.statement.isSupported() ? null : primariesByAliasId.get(entry.id);
      facts =
          entry
              .merges
              .withPrimaryId(primary != null && primary.isAdmitted ? primary.id : "")
              .withSteppedBackAt(entry.needsStepBack && position != null ? entry.statedAtMillis : 0)
              .addTo(facts, scope);
    }
    entry.needsStepBack &= position == null;
    // A retraction alone would leave the amendments that a merge here has inherited.
    return federate.isRevoked()
        ? facts.joinFacts(
            entry
                .statement
                .toSupported()
                .createFacts(history, null, entry.statedAtMillis, precision))
        : facts;
  }

  private long getMaxHeldCount(boolean hasAlert) {
    return federate.quota().maxTrackCount() * (hasAlert ? 2L : 1L) + displacedCount;
  }

  /** Applies the quota to a track that the picture lacks. An alert can use twice as much. */
  private boolean admitTrack(Entry entry, @Nullable TrackState state) {
    if (state == null && !entry.isAdmitted) {
      if (audit.getHeldCount() >= getMaxHeldCount(entry.statement.hasAlert())) {
        overQuotaTracks.add(entry);
        return false;
      }
      audit.countTrack(entry.id);
    }
    entry.isAdmitted = true;
    return true;
  }

  private void onResult(Entry entry, Request request, Result result) {
    long nowMillis = cluster.clock().getMonotonicMillis();
    entry.pendingCount--;
    boolean isSaved = result instanceof Result.Saved || result instanceof Result.Superseded;
    RefusalReason reason = result instanceof Result.Refused refused ? refused.reason() : null;
    if (!isSaved && request instanceof Request.Facts submitted) {
      entry.needsFacts = true;
      entry.needsStepBack |= ImportedMerges.getSteppedBackAtMillis(submitted.facts()) != 0;
    }
    if (entry.statement.isLive()
        && (reason == RefusalReason.INVALID || reason == RefusalReason.IMPLAUSIBLE)) {
      refusedTracks.add(entry);
    } else {
      refusedTracks.remove(entry);
    }
    // The leads of a sensor and of its cluster add up, so the newest state can always be too early.
    if (reason == RefusalReason.FUTURE_TIMESTAMP && entry.earlyRequest == null) {
      entry.earlyRequest = request;
      entry.earlyUntilMillis = nowMillis + 2 * ClusterSettings.MAX_FUTURE_MILLIS;
    }
    if (!isSaved && (reason == null || !FINAL_REASONS.contains(reason))) {
      waitingTracks.remove(entry);
      waitingAlerts.remove(entry);
      failedTracks.add(entry);
    } else if (request.equals(entry.earlyRequest)) {
      entry.earlyRequest = null;
      queueEntry(entry, nowMillis);
    } else if (!entry.statement.isSupported()
        && entry.pendingCount == 0
        && (entry.received == null || !entry.received.statement().isSupported())
        && !waitingTracks.contains(entry)
        && !waitingAlerts.contains(entry)
        && !failedTracks.contains(entry)) {
      removeEntry(entry);
    }
  }

  /**
   * Returns the monotonic time up to which the federate's tracks are submitted, if there is one.
   */
  long getAsOfMillis() {
    return Stream.of(waitingAlerts, waitingTracks, failedTracks)
        .flatMap(queue -> queue.stream().limit(1))
        .mapToLong(entry -> entry.queuedAtMillis)
        .reduce(isComplete ? streamAsOfMillis : Long.MIN_VALUE, Math::min);
  }

  FederateStatus getStatus(int gatewayId, long lagMillis) {
    return new FederateStatus(
        federate.name(),
        gatewayId,
        lagMillis,
        entriesByNumber.size(),
        (int)
            Math.min(
                Integer.MAX_VALUE,
                (long) refusedTracks.size() + overQuotaTracks.size() + withheldCount));
  }
}
