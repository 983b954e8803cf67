package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /**
   * When many subscribers catch up at once, the rest wait for the next poll, and heartbeats do not.
   */
  private static final long TIME_SLICE_MILLIS = 15;

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final SharedStreams sharedStreams;
  private final DictionarySeeder seeder;
  private final DeferredRequests deferredRequests = new DeferredRequests();
  private final List<OutboundStream> streams = new ArrayList<>();

  private int nextStreamIndex;

  Publisher(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    router = new ChangeRouter(context.getShardCount());
    seeder = new DictionarySeeder(context, replica);
    sharedStreams = new SharedStreams(context, replica, router);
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
    if (!deferredRequests.tryDefer(stream, request, context.getNowMillis())) {
      deferredRequests.removeStream(stream).forEach(earlier -> applyRequest(peerId, earlier));
      applyRequest(peerId, request);
    }
  }

  private void applyRequest(int peerId, StreamRequest request) {
    OutboundStream stream = openStream(peerId);
    if (request instanceof StreamMessage.Subscribe subscribe) {
      stream.onSubscribe(subscribe);
    } else if (request instanceof StreamMessage.Unsubscribe unsubscribe) {
      removeSubscriptions(stream, unsubscribe.shards());
    } else if (request instanceof StreamMessage.Watch watch) {
      stream.setWatchedFilters(watch.filters());
    } else if (request instanceof PastStateMessage.Offer offer) {
      seeder.seedFromPastStates(Map.of(peerId, offer), stream.getPrivateEncoder());
    } else if (request instanceof InventoryMessage.Offer offer) {
      seeder.seedFromInventory(peerId, offer, stream.getPrivateEncoder());
      stream.getUnsentChanges().markSeeded(offer.shard());
    }
  }

  /**
   * Applies the deferred requests that are due: in groups where possible, and the others singly.
   */
  private void applyDeferredRequests(long nowMillis) {
    Map<OutboundStream, List<StreamRequest>> requestsByStream =
        deferredRequests.takeDueRequests(nowMillis);
    Map<SubscriberGroup.Key, SubscriberGroup> groups = new LinkedHashMap<>();
    requestsByStream.forEach(
        (stream, requests) -> {
          SubscriptionChange change = SubscriptionChange.fromRequests(requests, stream.getShards());
          SubscriberGroup.Key key =
              change == null ? null : SubscriberGroup.findKey(stream, change, replica, seeder);
          if (change != null && key != null) {
            groups
                .computeIfAbsent(key, unused -> new SubscriberGroup(context, replica, seeder))
                .addMember(stream, change);
          }
        });
    for (SubscriberGroup group : groups.values()) {
      if (group.tryApplyChange(sharedStreams)) {
        group.getMembers().forEach(requestsByStream::remove);
      }
    }
    requestsByStream.forEach(
        (stream, requests) ->
            requests.forEach(request -> applyRequest(stream.getPeerId(), request)));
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
        OutboundStream stream = streams.remove(index);
        stream.stopReceiving();
        deferredRequests.removeStream(stream);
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
    seeder.runDueTasks(nowMillis);
    applyDeferredRequests(nowMillis);
    sharedStreams.runDueTasks(streams, nowMillis);
    long deadlineMillis = context.getNowMillis() + TIME_SLICE_MILLIS;
    for (int count = 0;
        count < streams.size() && context.getNowMillis() < deadlineMillis;
        count++) {
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      streams.get(nextStreamIndex).runDueTasks(nowMillis, streams.size());
    }
  }
}
