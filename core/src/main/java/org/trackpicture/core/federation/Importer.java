package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.HashMap;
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
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Holds the newest state of each track of one stream from a federate, and submits it to its owner
 * until it is saved. A move is an ordinary report. An audit compares the picture with the stream,
 * so that it also becomes right after another gateway's imports, or a stream that has ended.
 */
final class Importer {
  private static final int MAX_BURST_MILLIS = 250;

  /** A request that was submitted this long ago is in the picture, or has failed. */
  private static final int SETTLING_MILLIS = TimeBase.RESULT_BOUND_MILLIS;

  private static final Set<RefusalReason> FINAL_REASONS =
      Set.of(RefusalReason.INVALID, RefusalReason.TOO_OLD, RefusalReason.IMPLAUSIBLE);

  private static final class Entry {
    final String id;
    @Nullable ExportedTrack received;
    Statement statement = Statement.RETRACTION;
    @Nullable Position position;
    boolean needsFacts;
    boolean isAdmitted;
    boolean isRefused;

    /** The fields that this importer has claimed. */
    int fieldMask;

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
  private final Set<Entry> waitingAlerts = new LinkedHashSet<>();
  private final Set<Entry> waitingTracks = new LinkedHashSet<>();
  private final Set<Entry> failedTracks = new LinkedHashSet<>();
  private final Interval retryInterval = new Interval();

  /** The tracks and tombstones that this federate has moved last. */
  private final int[] heldCountsByShard;

  private int heldCount;
  private int auditedShard;
  private int submittedCount;
  private int refusedCount;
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
    heldCountsByShard = new int[cluster.settings().getShardCount()];
    for (int shard = 0; shard < heldCountsByShard.length; shard++) {
      auditShard(shard, 0);
    }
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
      queueEntry(entry, sentAtMillis);
      // Retracted tracks stay until that is saved, so a federate that floods reaches this limit
      // too.
      ImportRules.require(
          Math.max(entriesById.size(), entriesByNumber.size())
              <= 4L * federate.quota().maxTrackCount(),
          "the stream exceeds the quota");
    }
    isComplete |= frame.isComplete();
    withheldCount = frame.withheldCount();
    streamAsOfMillis = sentAtMillis - Math.max(0, Math.min(frame.lagMillis(), Integer.MAX_VALUE));
  }

  /** Two tracks of the federate stay two, even if their ids convert to one. */
  private Entry selectEntry(String exportedId) {
    Entry entry =
        entriesById.computeIfAbsent(
            ImportRules.convertId(exportedId, federate, cluster.roster().get().federates()),
            Entry::new);
    return entry.received != null && entry.received.statement().isSupported()
        ? entriesById.computeIfAbsent(ImportRules.hashId(exportedId, federate), Entry::new)
        : entry;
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
        entry.statement = ImportRules.convertStatement(track.statement(), source, detailFilter);
      }
      entry.position =
          track.position() == null || !entry.statement.isSupported()
              ? null
              : ImportRules.convertPosition(
                  track.position(), precision, cluster.settings().precision(), source);
    } catch (MalformedDataException exception) {
      cluster.counters().incrementCounter("federation_invalid_tracks");
      entry.statement = Statement.RETRACTION;
      entry.position = null;
    }
  }

  private void queueEntry(Entry entry, long nowMillis) {
    if (!failedTracks.contains(entry)
        && (entry.statement.hasAlert() ? waitingAlerts : waitingTracks).add(entry)) {
      entry.queuedAtMillis = nowMillis;
    }
  }

  /** Call it once per {@link TimeBase#REFRESH_INTERVAL_MILLIS} while the stream is current. */
  void auditNextShard(long nowMillis) {
    auditedShard = (auditedShard + 1) % heldCountsByShard.length;
    auditShard(auditedShard, nowMillis);
  }

  private void auditShard(int shard, long nowMillis) {
    int count = 0;
    for (TrackState state : cluster.picture().getTracks(shard)) {
      count += state.attributes().source().equals(source) ? 1 : 0;
      if (isComplete) {
        auditTrack(state, nowMillis);
      }
    }
    heldCount += count - heldCountsByShard[shard];
    heldCountsByShard[shard] = count;
  }

  private void auditTrack(TrackState state, long nowMillis) {
    Entry entry = entriesById.get(state.id());
    if (entry != null
        && entry.statement.isSupported()
        && nowMillis - entry.submittedAtMillis > SETTLING_MILLIS) {
      TrackFacts stated = findFacts(state);
      if ((!findPrimary(state).dropped()
              || FederatedFacts.isRetracted(stated, Scope.ofSource(source)))
          && !entry.statement.isHeldIn(stated, source)) {
        entry.needsFacts = true;
        queueEntry(entry, nowMillis);
      }
    }
    TrackFacts held = state.attributes().facts().facts();
    for (SourceFacts claims : held.sources()) {
      if (!state.dropped()
          && claims.scope().cluster().equals(federate.name())
          && (!FederatedFacts.isRetracted(held, claims.scope())
              || (federate.isRevoked()
                  && Statement.RETRACTION.needsCorrection(held, claims.scope())))) {
        String id = claims.scope().trackId().isEmpty() ? state.id() : claims.scope().trackId();
        if (!entriesById.containsKey(id)) {
          queueEntry(entriesById.computeIfAbsent(id, Entry::new), nowMillis);
        }
      }
    }
  }

  /** Returns the track that takes the requests for {@code state}. */
  private TrackState findPrimary(TrackState state) {
    String primaryId = state.attributes().findPrimaryId();
    TrackState primary = primaryId == null ? null : cluster.picture().findTrack(primaryId);
    return primary == null ? state : findPrimary(primary);
  }

  /** The facts of an alias are at its primary. */
  private TrackFacts findFacts(TrackState state) {
    TrackState primary = findPrimary(state);
    return primary.id().equals(state.id())
        ? TrackFacts.deriveFacts(state, cluster.settings())
        : MergedFacts.extractAliasFacts(primary, state.id(), cluster.settings());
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
    TrackState state = cluster.picture().findTrack(entry.id);
    long clusterMillis = cluster.clusterTime().getAsLong();
    Position position = entry.position;
    Precision precision = cluster.settings().precision();
    if (position != null
        && !statement.hasAlert()
        && cluster
            .settings()
            .isExpired(position.observation(), position.quality(), clusterMillis)) {
      position = null;
    }
    if (statement.isSupported()
        && (position == null ? state == null || state.isExpired() : !admitTrack(entry, state))) {
      return null;
    }
    if (position != null
        && state != null
        && !state.isExpired()
        && statement.endsObjectAt(precision.toMillis(state.observation().time()))) {
      position =
          position.withObservation(position.observation(), position.quality().withNewTrack());
    }
    // After a separation, the federate's track returns to its own position at an unchanged time.
    if (position != null
        && position.quality().isUndated()
        && state != null
        && state.attributes().source().equals(source)
        && state.observation().time() == position.observation().time()
        && !state.observation().equals(position.observation())) {
      position = position.withMinTime(position.observation().time() + 1);
      entry.position = position;
      entry.needsFacts = true;
    }
    boolean isFirst = entry.submittedAtMillis == 0;
    boolean needsFacts =
        entry.needsFacts
            || !statement.isSupported()
            || (isFirst
                && (!statement.decisions().equals(TrackFacts.NONE)
                    || (state != null
                        && findFacts(state).findSource(source) != null
                        && !statement.isHeldIn(findFacts(state), source))));
    entry.submittedAtMillis = isFirst ? nowMillis : entry.submittedAtMillis;
    entry.fieldMask |= statement.values().getFieldMask();
    if (position != null) {
      entry.statedAtMillis =
          Math.max(entry.statedAtMillis, precision.toMillis(position.observation().time()));
      if (!needsFacts
          && statement.isReported()
          && position.enteredAtMillis() == 0
          && !statement.hasAlert()) {
        return new Request.Report(
            entry.id, position.observation(), source, statement.values(), position.quality());
      }
    }
    TrackFacts held = state == null ? TrackFacts.NONE : findFacts(state);
    SourceFacts heldClaims = held.findSource(source);
    if (heldClaims != null) {
      heldClaims.claims().forEach(claim -> entry.fieldMask |= claim.field().getBit());
      entry.statedAtMillis =
          Math.max(
              entry.statedAtMillis, FederatedFacts.getLastActiveMillis(held, heldClaims.scope()));
    }
    // A sensor's clock can lead, and the owner would refuse a later time than it permits for that.
    entry.statedAtMillis =
        Math.min(
            Math.max(entry.statedAtMillis + 1, clusterMillis),
            clusterMillis + ClusterSettings.MAX_FUTURE_MILLIS);
    entry.needsFacts = false;
    entry.submittedAtMillis = nowMillis;
    TrackFacts facts =
        statement.createFacts(source, position, entry.fieldMask, entry.statedAtMillis, precision);
    if (statement.isSupported() || federate.isRevoked()) {
      facts = facts.joinFacts(statement.createCorrections(held, Scope.ofSource(source)));
    }
    return new Request.Facts(entry.id, facts);
  }

  /** Applies the quota to a track that the picture lacks. An alert can use twice as much. */
  private boolean admitTrack(Entry entry, @Nullable TrackState state) {
    if (state == null && !entry.isAdmitted) {
      if (heldCount >= federate.quota().maxTrackCount() * (entry.statement.hasAlert() ? 2L : 1L)) {
        setRefused(entry, true);
        return false;
      }
      heldCount++;
      heldCountsByShard[cluster.settings().shardMap().getShard(entry.id)]++;
    }
    entry.isAdmitted = true;
    return true;
  }

  private void onResult(Entry entry, Request request, Result result) {
    boolean isSaved = result instanceof Result.Saved || result instanceof Result.Superseded;
    entry.needsFacts |= !isSaved && request instanceof Request.Facts;
    setRefused(entry, result instanceof Result.Refused && entry.statement.isSupported());
    if (!isSaved
        && !(result instanceof Result.Refused refused
            && FINAL_REASONS.contains(refused.reason()))) {
      waitingTracks.remove(entry);
      waitingAlerts.remove(entry);
      failedTracks.add(entry);
    } else if (!entry.statement.isSupported()
        && (entry.received == null || !entry.received.statement().isSupported())
        && !waitingTracks.contains(entry)
        && !waitingAlerts.contains(entry)
        && !failedTracks.contains(entry)) {
      entriesById.remove(entry.id, entry);
    }
  }

  private void setRefused(Entry entry, boolean isRefused) {
    refusedCount += Boolean.compare(isRefused, entry.isRefused);
    entry.isRefused = isRefused;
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
        (int) Math.min(Integer.MAX_VALUE, (long) refusedCount + withheldCount));
  }
}
