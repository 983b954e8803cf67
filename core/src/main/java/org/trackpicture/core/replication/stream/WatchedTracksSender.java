package org.trackpicture.core.replication.stream;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Tells a source which tracks this post holds inside its watched filters. Of a track that is in
 * neither its dictionary nor its history, the source cannot tell that consoles still show it. Each
 * shard is listed at most once per subscription and per change of the filters.
 */
final class WatchedTracksSender {
  /** Above the lag of a relay change with 60,000 tracks, and within the source's history. */
  private static final long MIN_LAG_MILLIS = StateHistory.RETENTION_MILLIS * 3 / 4;

  private static final int MAX_TRACKS_PER_POLL = 20_000;

  /** Since {@code sinceMillis}, the source knows the held tracks of {@code knownFilters} only. */
  private record PendingList(List<TrackFilter> knownFilters, long sinceMillis) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<Integer, PendingList> pendingByShard = new LinkedHashMap<>();
  private List<TrackFilter> filters = List.of();

  WatchedTracksSender(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Records that the source of {@code shard} has started or restarted its subscription. */
  void onBegin(int shard) {
    pendingByShard.put(shard, new PendingList(List.of(), context.getNowMillis()));
  }

  /** Records that the sources have been sent {@code newFilters}. */
  void onFiltersSent(List<TrackFilter> newFilters) {
    for (int shard = 0; shard < context.getShardCount(); shard++) {
      PendingList pending = pendingByShard.get(shard);
      // While a filter is removed, tracks can leave it without priority.
      List<TrackFilter> knownFilters =
          pending == null
              ? filters
              : pending.knownFilters().stream().filter(filters::contains).toList();
      pendingByShard.put(shard, new PendingList(knownFilters, context.getNowMillis()));
    }
    filters = newFilters;
  }

  /** Lists the lagging shards while the uplink has room that inventory offers do not use. */
  void sendLists(IntUnaryOperator getSourceId) {
    int trackCount = 0;
    Iterator<Map.Entry<Integer, PendingList>> iterator = pendingByShard.entrySet().iterator();
    while (iterator.hasNext() && trackCount < MAX_TRACKS_PER_POLL) {
      Map.Entry<Integer, PendingList> pending = iterator.next();
      int shard = pending.getKey();
      int sourceId = getSourceId.applyAsInt(shard);
      ShardReplica held = replica.getShard(shard);
      if (sourceId == SourceSelector.NONE
          || held.getAsOfMillis() >= pending.getValue().sinceMillis()
          || filters.isEmpty()
          || filters.contains(TrackFilter.ALL)) {
        iterator.remove();
      } else if (context.getNowMillis() - held.getAsOfMillis() >= MIN_LAG_MILLIS
          && context.links().isHeard(sourceId)
          && context.links().getQueuedBytes(sourceId, Channel.PICTURE)
              < Network.MAX_DATAGRAM_BYTES) {
        sendList(sourceId, shard, pending.getValue().knownFilters());
        trackCount += held.getEntries().size();
        iterator.remove();
      }
    }
  }

  private void sendList(int sourceId, int shard, List<TrackFilter> knownFilters) {
    WatchedTracksMessage message =
        WatchedTracksMessage.fromIds(
            shard,
            replica.getShard(shard).getEntries().stream()
                .map(ReplicaEntry::getState)
                .filter(
                    state ->
                        TrackFilter.matchesAny(filters, state)
                            && !TrackFilter.matchesAny(knownFilters, state))
                .map(TrackState::id));
    if (message.idHashes().length > 0) {
      context.sendMessage(sourceId, message);
      context.counters().getCounter("picture_watched_tracks_listed").add(message.idHashes().length);
    }
  }
}
