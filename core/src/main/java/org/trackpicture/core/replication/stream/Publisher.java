package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.stream.StreamMessage.StreamRequest;
import org.trackpicture.core.track.TrackState;

/** Serves the replica to subscribers. */
final class Publisher {

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final List<OutboundStream> streams = new ArrayList<>();

  private int nextStreamIndex;

  Publisher(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    router = new ChangeRouter(context.getShardCount());
  }

  private Optional<OutboundStream> findStream(int peerId) {
    return streams.stream().filter(stream -> stream.getPeerId() == peerId).findFirst();
  }

  private OutboundStream openStream(int peerId) {
    OutboundStream stream = findStream(peerId).orElse(null);
    if (stream == null) {
      stream = new OutboundStream(context, replica, router, peerId);
      streams.add(stream);
    }
    return stream;
  }

  void onRequest(int peerId, StreamRequest request) {
    OutboundStream stream = openStream(peerId);
    if (request instanceof StreamMessage.Subscribe subscribe) {
      stream.onSubscribe(subscribe);
    } else if (request instanceof StreamMessage.Unsubscribe unsubscribe) {
      removeSubscriptions(stream, unsubscribe.shards());
    } else if (request instanceof StreamMessage.Watch watch) {
      stream.setWatchedFilters(watch.filters());
    } else if (request instanceof InventoryMessage.Offer offer) {
      stream.seedDictionary(offer);
    }
  }

  void onWatchedTracks(int peerId, WatchedTracksMessage message) {
    findStream(peerId).ifPresent(stream -> stream.onWatchedTracks(message));
  }

  private void removeSubscriptions(OutboundStream stream, List<Integer> shards) {
    int peerId = stream.getPeerId();
    shards.forEach(stream::removeSubscription);
    if (stream.hasSubscriptions()) {
      context.sendMessage(peerId, new StreamMessage.End(shards));
    } else {
      removeStreams(stream::equals);
      context.sendMessage(peerId, new StreamMessage.Close());
    }
  }

  void removePeer(int peerId) {
    removeStreams(stream -> stream.getPeerId() == peerId);
  }

  void removeRetiredPeers() {
    removeStreams(stream -> !context.view().getRoster().isMember(stream.getPeerId()));
  }

  private void removeStreams(Predicate<OutboundStream> isRemoved) {
    for (int index = streams.size() - 1; index >= 0; index--) {
      if (isRemoved.test(streams.get(index))) {
        streams.remove(index).stopReceiving();
      }
    }
  }

  void onChanged(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    router.routeChange(entry, state, previous, nowMillis);
  }

  void onTombstonesSkipped(int shard) {
    streams.forEach(stream -> stream.onTombstonesSkipped(shard));
  }

  void runDueTasks(long nowMillis) {

    long deadlineMillis = context.getNowMillis() + ReplicationContext.SEND_SLICE_MILLIS;
    for (int count = 0;
        count < streams.size() && context.getNowMillis() < deadlineMillis;
        count++) {
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      streams.get(nextStreamIndex).runDueTasks(nowMillis, streams.size());
    }
  }
}
