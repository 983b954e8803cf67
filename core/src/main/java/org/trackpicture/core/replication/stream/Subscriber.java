package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.TrackFilter;

/**
 * Keeps each shard subscribed at the source that {@link SourceSelector} names, and at the backup of
 * an overdue relay.
 */
final class Subscriber {
  private static final int NONE = SourceSelector.NONE;

  /** The posts at which one shard is subscribed. Either can be {@link #NONE}. */
  private record Sources(int sourceId, int backupId) {
    boolean containsPeer(int peerId) {
      return peerId == sourceId || peerId == backupId;
    }

    int[] getPeersNotIn(Sources other) {
      return IntStream.of(sourceId, backupId)
          .filter(peerId -> peerId != NONE && !other.containsPeer(peerId))
          .toArray();
    }
  }

  private static final Sources NO_SOURCES = new Sources(NONE, NONE);

  /** More filters than this are sent as one that matches every track. */
  private static final int MAX_WATCHED_FILTER_COUNT = 64;

  private static final long MIN_WATCH_INTERVAL_MILLIS = 1_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final RelaySelector relaySelector;
  private final SourceSelector sourceSelector;
  private final InventorySender inventories;
  private final WatchedTracksSender watchedTracks;
  private final Map<Integer, InboundStream> streamsByPeer = new HashMap<>();
  private final Sources[] sources;

  /** The posts at which this post has a subscription, and whether each is its relay. */
  private final Map<Integer, Boolean> isRelayedBySource = new TreeMap<>();

  private List<TrackFilter> watchedFilters = List.of();
  private List<TrackFilter> sentFilters = List.of();
  private long nextWatchMillis;

  Subscriber(ReplicationContext context, RandomGenerator random, Replica replica) {
    this.context = context;
    this.replica = replica;
    relaySelector = new RelaySelector(context, replica);
    sourceSelector = new SourceSelector(context, random, replica);

    inventories = new InventorySender(context, replica);
    watchedTracks = new WatchedTracksSender(context, replica);
    sources = new Sources[context.getShardCount()];
    Arrays.fill(sources, NO_SOURCES);
  }

  int getRelayId() {
    return relaySelector.getRelayId();
  }

  int predictRelayId() {
    return relaySelector.predictRelayId();
  }

  void setWatchedFilters(List<TrackFilter> filters) {
    List<TrackFilter> distinctFilters = filters.stream().distinct().toList();
    watchedFilters =
        distinctFilters.size() > MAX_WATCHED_FILTER_COUNT
                || distinctFilters.contains(TrackFilter.ALL)
            ? List.of(TrackFilter.ALL)
            : distinctFilters;
  }

  private InboundStream openStream(int peerId) {
    return streamsByPeer.computeIfAbsent(peerId, unused -> new InboundStream(context, replica));
  }

  void onFrame(int peerId, byte[] message) {
    openStream(peerId).onFrame(message, shard -> sources[shard].containsPeer(peerId));
  }

  void onBegin(int peerId, StreamMessage.Begin begin) {
    openStream(peerId).onBegin(begin);
    watchedTracks.onBegin(begin.shard());
  }

  /** A frame from before the source got the unsubscription can have made a shard current again. */
  void onEnd(int peerId, StreamMessage.End end) {
    end.shards().forEach(openStream(peerId)::onUnsubscribed);
  }

  void onCodecRestart(int peerId) {
    openStream(peerId).restartCodec();
  }

  void onInventorySeed(int peerId, InventoryMessage.Seed seed) {
    openStream(peerId).seedDictionary(inventories.onSeed(peerId, seed));
  }

  void onClose(int peerId) {
    streamsByPeer.remove(peerId);
  }

  void onDigest(int peerId, StreamMessage.Digest digest) {
    int shard = digest.shard();
    if (sources[shard].sourceId() == peerId && openStream(peerId).needsRepair(digest)) {
      context.counters().incrementCounter("picture_digest_mismatches");
      sendSubscribe(peerId, List.of(shard), true);
    }
  }

  /** Forgets the stream from {@code peerId} and subscribes to its shards again. */
  void onSessionReset(int peerId) {
    relaySelector.onSessionReset(peerId);
    removePeer(peerId);
    if (isRelayedBySource.remove(peerId) != null) {
      sendSubscribe(peerId, getShardsOf(peerId), false);
      context.sourceMonitor().removeSource(peerId);
    }
  }

  private void removePeer(int peerId) {

    inventories.removePeer(peerId);
    streamsByPeer.remove(peerId);
  }

  private List<Integer> getShardsOf(int peerId) {
    return IntStream.range(0, sources.length)
        .filter(shard -> sources[shard].containsPeer(peerId))
        .boxed()
        .toList();
  }

  void runDueTasks(boolean subscribes, long nowMillis) {
    relaySelector.runDueTasks(nowMillis);
    sourceSelector.runDueTasks(nowMillis);
    Map<Integer, List<Integer>> addedShardsByPeer = new TreeMap<>();
    Map<Integer, List<Integer>> removedShardsByPeer = new TreeMap<>();
    for (int shard = 0; shard < sources.length; shard++) {
      Sources previous = sources[shard];
      sources[shard] = subscribes ? selectSources(shard) : NO_SOURCES;
      if (sources[shard].equals(previous)) {
        continue;
      }
      for (int peerId : previous.getPeersNotIn(sources[shard])) {
        InboundStream stream = streamsByPeer.get(peerId);
        if (stream != null) {
          stream.onUnsubscribed(shard);
        }
        removedShardsByPeer.computeIfAbsent(peerId, unused -> new ArrayList<>()).add(shard);
      }
      for (int peerId : sources[shard].getPeersNotIn(previous)) {
        addedShardsByPeer.computeIfAbsent(peerId, unused -> new ArrayList<>()).add(shard);
        context.counters().incrementCounter("picture_source_changes");
      }
    }
    // Subscribing first keeps a stream and its dictionary when one shard replaces another on it.
    addedShardsByPeer.forEach((peerId, shards) -> sendSubscribe(peerId, shards, false));
    removedShardsByPeer.forEach(this::sendUnsubscribe);
    updateSources(nowMillis);
    int relayId = getRelayId();
    // Inventories fill the uplink, so they wait until the backup has become the relay.
    if (relayId != NONE && relaySelector.getBackupId() == NONE) {
      inventories.sendOffers(
          relayId,
          shard -> sources[shard].sourceId() == relayId && !openStream(relayId).hasPosition(shard));
    }
    // A backup that becomes the relay sends no second Begin, so its lists wait too.
    if (context.view().isRadio(context.view().getLocalPostId())
        && relaySelector.getBackupId() == NONE) {
      watchedTracks.sendLists(shard -> sources[shard].sourceId());
    }
  }

  private Sources selectSources(int shard) {
    int oldSourceId = sources[shard].sourceId();
    InboundStream stream = streamsByPeer.get(oldSourceId);
    int sourceId =
        relaySelector.isAwaitingRelay()
            ? oldSourceId
            : sourceSelector.selectSource(
                shard, getRelayId(), oldSourceId, stream != null && stream.hasPosition(shard));
    return new Sources(sourceId, sourceId == getRelayId() ? relaySelector.getBackupId() : NONE);
  }

  private boolean isRelay(int peerId) {
    return peerId == getRelayId() || peerId == relaySelector.getBackupId();
  }

  private void sendSubscribe(int peerId, List<Integer> shards, boolean isRepair) {
    boolean isRelayed = isRelay(peerId);
    if (isRelayedBySource.put(peerId, isRelayed) == null) {
      context.sourceMonitor().addSource(peerId);
      if (!sentFilters.isEmpty()) {
        context.sendMessage(peerId, new StreamMessage.Watch(sentFilters));
      }
    }
    // The source sends the shards in this order, so a second change of source continues with the
    // stalest.
    List<Integer> orderedShards =
        shards.stream()
            .sorted(Comparator.comparingLong(shard -> replica.getShard(shard).getAsOfMillis()))
            .toList();
    if (isRelayed && !isRepair) {
      orderedShards.forEach(inventories::addShard);
    }
    context.sendMessage(
        peerId,
        new StreamMessage.Subscribe(
            isRelayed,
            orderedShards.stream()
                .map(
                    shard ->
                        new StreamMessage.ShardRequest(
                            shard,
                            replica.getShard(shard).getWatermark(),
                            isRepair,
                            isRelayed ? 0 : replica.getShard(shard).getDigest()))
                .toList()));
  }

  private void sendUnsubscribe(int peerId, List<Integer> shards) {
    boolean isMember = context.view().getRoster().isMember(peerId);
    if (isMember) {
      context.sendMessage(peerId, new StreamMessage.Unsubscribe(shards));
    } else {
      removePeer(peerId);
    }
    if (getShardsOf(peerId).isEmpty()) {
      isRelayedBySource.remove(peerId);
      context.sourceMonitor().removeSource(peerId);
    }
  }

  /** Tells the sources about changed filters, and about a change of their role as the relay. */
  private void updateSources(long nowMillis) {
    boolean sendsFilters = nowMillis >= nextWatchMillis && !watchedFilters.equals(sentFilters);
    if (sendsFilters) {
      sentFilters = watchedFilters;
      watchedTracks.onFiltersSent(sentFilters);
      nextWatchMillis = nowMillis + MIN_WATCH_INTERVAL_MILLIS;
    }
    for (Map.Entry<Integer, Boolean> source : isRelayedBySource.entrySet()) {
      int peerId = source.getKey();
      if (sendsFilters) {
        context.sendMessage(peerId, new StreamMessage.Watch(watchedFilters));
      }
      if (source.getValue() != isRelay(peerId)) {
        source.setValue(isRelay(peerId));
        context.sendMessage(peerId, new StreamMessage.Subscribe(isRelay(peerId), List.of()));
      }
    }
  }
}
