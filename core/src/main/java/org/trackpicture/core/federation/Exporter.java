package org.trackpicture.core.federation;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The stream of this cluster's own facts to one gateway of a federate. A track waits in it at most
 * once, with its newest state. Nothing about a track outside the filter is written.
 */
final class Exporter {
  /** Bounds the work of one poll, when few of the waiting tracks pass the filter. */
  private static final int MAX_TRACKS_PER_FRAME = 2_000;

  private static final int MAX_FRAME_BYTES = 16_384;

  /** {@code state} is null for a collected tombstone, and the primary's for an imported alias. */
  private record Unsent(@Nullable TrackState state, long changedAtMillis) {}

  /** {@code track} was computed from {@code state}. */
  private record Sent(long number, ExportedTrack track, TrackState state) {}

  final int subscription;
  private final LocalCluster cluster;
  private final ExportRules rules;
  private final ExportedLinks links;
  private final boolean readsLinks;
  private final int maxTrackCount;
  private final Map<String, Unsent> unsentAlerts = new LinkedHashMap<>();
  private final Map<String, Unsent> unsentChanges = new LinkedHashMap<>();
  private final Map<String, Unsent> unsentInitialStates = new LinkedHashMap<>();
  private final Map<String, Sent> sentById = new HashMap<>();
  private final Set<String> sentTombstoneIds = new LinkedHashSet<>();
  private final Set<String> withheldIds = new LinkedHashSet<>();

  /** The unsent tracks that the quota admits whatever the order of the stream. */
  private final Set<String> reservedIds = new HashSet<>();

  /**
   * The shards whose replica can be older than the previous stream, because it has missed updates
   * of members that are now unreachable. The importer keeps their tracks while it waits for them.
   */
  private final BitSet outdatedShards = new BitSet();

  private final long minAsOfMillis;
  private final Interval collectionInterval = new Interval();
  private long nextNumber;
  private long frameMillis;

  /** The previous stream has sent nothing that was saved after {@code minAsOfMillis}. */
  Exporter(
      LocalCluster cluster,
      Federate federate,
      GatewayMessage request,
      byte @Nullable [] heldHashes,
      long minAsOfMillis) {
    this.cluster = cluster;
    this.minAsOfMillis = minAsOfMillis;
    rules = new ExportRules(federate, cluster.settings());
    links = new ExportedLinks(rules, cluster.picture()::findTrack, this::findPrimary);
    subscription = request.subscription();
    maxTrackCount = request.maxTrackCount();
    readsLinks = request.readsLinks();
    frameMillis = cluster.clock().getMonotonicMillis();
    outdatedShards.set(0, cluster.settings().getShardCount());
    queueCurrentShards(frameMillis);
    reserveEarlierTracks(ByteBuffer.wrap(Objects.requireNonNullElse(heldHashes, new byte[0])));
  }

  private void queueCurrentShards(long nowMillis) {
    List<PictureStatus.Shard> shards = cluster.picture().getStatus().shards();
    for (int shard : outdatedShards.stream().toArray()) {
      if (nowMillis - shards.get(shard).lagMillis() >= minAsOfMillis) {
        outdatedShards.clear(shard);
        cluster.picture().getTracks(shard).forEach(state -> addState(state, unsentInitialStates));
      }
    }
  }

  /**
   * The tracks with which an earlier stream has filled the quota must stay. They are those that the
   * importer names in {@code heldHashes}, and then the oldest.
   */
  private void reserveEarlierTracks(ByteBuffer heldHashes) {
    Set<Integer> hashes = new HashSet<>();
    while (heldHashes.remaining() >= Integer.BYTES) {
      hashes.add(heldHashes.getInt());
    }
    List<TrackState> states =
        unsentInitialStates.values().stream()
            .flatMap(unsent -> Stream.ofNullable(unsent.state()))
            .filter(rules::isLikelyExport)
            .toList();
    if (states.size() > maxTrackCount) {
      states.stream()
          .map(
              state ->
                  Map.entry(
                      state.id(),
                      hashes.contains(ImportAudit.hashExportedId(state.id()))
                          ? Long.MIN_VALUE
                          : estimateCreatedAtMillis(state)))
          .sorted(Map.Entry.comparingByValue())
          .limit(Math.max(0, maxTrackCount))
          .forEach(oldest -> reservedIds.add(oldest.getKey()));
    }
  }

  private static long estimateCreatedAtMillis(TrackState state) {
    long timeMillis = Long.MAX_VALUE;
    for (SourceFacts source : state.attributes().facts().facts().sources()) {
      timeMillis = Math.min(timeMillis, source.lastReportAtMillis());
      for (Claim claim : source.claims()) {
        timeMillis = Math.min(timeMillis, claim.firstKnownAtMillis());
      }
    }
    return timeMillis;
  }

  void onChanged(TrackState state) {
    if (outdatedShards.isEmpty()
        || !outdatedShards.get(cluster.settings().shardMap().getShard(state.id()))) {
      addState(state, unsentChanges);
    }
  }

  private void addState(TrackState state, Map<String, Unsent> ordinaryQueue) {
    TrackState primary = state.dropped() ? cluster.findPrimary(state) : state;
    queueTrack(
        state.id(),
        rules.findImportedAliases(primary).contains(state.id()) ? primary : state,
        ordinaryQueue);
    for (String aliasId : rules.findImportedAliases(state)) {
      queueTrack(aliasId, state, ordinaryQueue);
    }
  }

  private void queueTrack(String id, TrackState state, Map<String, Unsent> ordinaryQueue) {
    if (!unsentInitialStates.isEmpty()) {
      unsentInitialStates.remove(id);
    }
    if (!sentById.containsKey(id) && !rules.canExport(state)) {
      reservedIds.remove(id);
      unsentAlerts.remove(id);
      unsentChanges.remove(id);
      withheldIds.remove(id);
      return;
    }
    Map<String, Unsent> queue =
        state.attributes().isAlert() || unsentAlerts.containsKey(id) ? unsentAlerts : ordinaryQueue;
    Unsent earlier = queue == unsentAlerts ? unsentChanges.remove(id) : null;
    queue.merge(
        id,
        new Unsent(state, earlier == null ? frameMillis : earlier.changedAtMillis()),
        (waiting, next) -> new Unsent(state, waiting.changedAtMillis()));
  }

  boolean hasUnsentTracks() {
    return !unsentChanges.isEmpty() || !unsentAlerts.isEmpty() || !unsentInitialStates.isEmpty();
  }

  /** The frame exceeds {@code capacityBytes} by at most one track. */
  GatewayMessage.Frame createFrame(int capacityBytes, long pictureLagMillis, long nowMillis) {
    frameMillis = nowMillis;
    if (!outdatedShards.isEmpty()) {
      queueCurrentShards(nowMillis);
    }
    queueWithheldTracks();
    if (collectionInterval.isDue(nowMillis, TimeBase.RESULT_BOUND_MILLIS)) {
      sentTombstoneIds.stream()
          .filter(id -> cluster.picture().findTrack(id) == null)
          .forEach(id -> unsentChanges.putIfAbsent(id, new Unsent(null, nowMillis)));
    }
    ByteWriter writer = new ByteWriter();
    int maxBytes = Math.min(capacityBytes, MAX_FRAME_BYTES);
    int trackCount = 0;
    long oldestMillis = nowMillis;
    for (Map<String, Unsent> queue : List.of(unsentAlerts, unsentChanges, unsentInitialStates)) {
      Iterator<Map.Entry<String, Unsent>> waiting = queue.entrySet().iterator();
      // The initial states always get a part, so that the stream becomes complete.
      int limitBytes =
          queue == unsentChanges && !unsentInitialStates.isEmpty() ? maxBytes * 3 / 4 : maxBytes;
      while (waiting.hasNext()
          && writer.getLength() < limitBytes
          && trackCount++ < MAX_TRACKS_PER_FRAME) {
        Map.Entry<String, Unsent> next = waiting.next();
        writeTrack(next.getKey(), next.getValue().state(), writer);
        waiting.remove();
      }
      oldestMillis =
          waiting.hasNext()
              ? Math.min(oldestMillis, waiting.next().getValue().changedAtMillis())
              : oldestMillis;
    }
    return new GatewayMessage.Frame(
        subscription,
        cluster.settings().precision(),
        unsentInitialStates.isEmpty() && outdatedShards.isEmpty(),
        pictureLagMillis + nowMillis - oldestMillis,
        withheldIds.size(),
        writer.toByteArray());
  }

  /** Gives the room in the quota to the tracks that have waited longest. */
  private void queueWithheldTracks() {
    while (!withheldIds.isEmpty() && sentById.size() + reservedIds.size() < maxTrackCount) {
      String id = withheldIds.iterator().next();
      withheldIds.remove(id);
      TrackState state = cluster.picture().findTrack(id);
      if (state != null) {
        reservedIds.add(id);
        addState(state, unsentChanges);
      }
    }
  }

  private void writeTrack(String id, @Nullable TrackState queued, ByteWriter writer) {
    Sent sent = sentById.get(id);
    // A merge outlasts the tombstone of its alias.
    TrackState state =
        queued == null && sent != null ? cluster.picture().findTrack(sent.state().id()) : queued;
    ExportedTrack previous = sent == null ? null : sent.track();
    ExportedTrack track =
        state == null ? ExportedTrack.createRetraction(id) : selectTrack(id, state, sent);
    boolean isSupported = track.statement().isSupported();
    if (!reservedIds.remove(id)
        && sent == null
        && isSupported
        && sentById.size() + reservedIds.size()
            >= maxTrackCount * (track.statement().hasAlert() ? 2L : 1L)) {
      withheldIds.add(id);
      return;
    }
    withheldIds.remove(id);
    if (sent == null && !isSupported) {
      return;
    }
    long number = sent == null ? nextNumber++ : sent.number();
    if (!track.equals(previous)) {
      track.writeTo(previous, writer.writeUnsigned(number));
      cluster.counters().incrementCounter("federation_exported_updates");
    }
    sentTombstoneIds.remove(id);
    if (state == null || !isSupported) {
      sentById.remove(id);
      return;
    }
    sentById.put(id, new Sent(number, track, state));
    if (state.dropped() || !state.id().equals(id)) {
      sentTombstoneIds.add(id);
    }
  }

  private ExportedTrack selectTrack(String id, TrackState state, @Nullable Sent sent) {
    boolean isAlias = !state.id().equals(id);
    if (sent != null && isMove(sent.state(), state) && rules.canExport(state)) {
      return isAlias ? sent.track() : rules.selectMove(state, sent.track());
    }
    if (isAlias) {
      return rules.selectAliasExport(id, state);
    }
    ExportedTrack track = rules.selectExport(state);
    return readsLinks ? links.addLinks(track, state) : keepTime(track, state, sent);
  }

  private @Nullable TrackState findPrimary(String id) {
    TrackState state = cluster.picture().findTrack(id);
    return state == null ? null : cluster.findPrimary(state);
  }

  /**
   * The end of a merge can return a track to an earlier position, which a gateway of release 0.4.0
   * would take for that of a gateway that lags, and ignore.
   */
  private static ExportedTrack keepTime(
      ExportedTrack track, TrackState state, @Nullable Sent sent) {
    Position position = track.position();
    if (sent == null || position == null || !MergedFacts.canStepBack(sent.state(), state)) {
      return track;
    }
    long sentTime =
        Objects.requireNonNullElse(sent.track().position(), position).observation().time();
    return new ExportedTrack(state.id(), track.statement(), position.toUndatedAt(sentTime));
  }

  private static boolean isMove(TrackState earlier, TrackState state) {
    return earlier.id().equals(state.id())
        && !earlier.dropped()
        && !state.dropped()
        && state
            .attributes()
            .withQuality(earlier.attributes().quality())
            .equals(earlier.attributes());
  }
}
