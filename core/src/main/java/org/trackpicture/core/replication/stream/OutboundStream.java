package org.trackpicture.core.replication.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.channel.BatchingPolicy;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** The source's end of the stream to one subscriber: its subscriptions and its frames. */
final class OutboundStream implements ChangeRouter.Receiver {
  /** A version that has waited this long shows that the link does not keep up. */
  private static final long MAX_QUEUE_DELAY_MILLIS = 500;

  private static final int MAX_FRAME_BYTES = 8_192;

  /** Limits the time that one stream's catch-up takes from a poll. */
  private static final int MAX_FRAMES_PER_POLL = 2;

  /** A relay would otherwise stall while it queues the whole picture for a new radio. */
  private static final int MAX_INITIAL_ENTRIES_PER_POLL = 4_000;

  private static final long MAINTENANCE_INTERVAL_MILLIS = 1_000;

  /** Entries and slots of removed tracks are tolerated up to the subscribed count plus this. */
  private static final int MAX_OBSOLETE_ENTRY_COUNT = 4_096;

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final int peerId;
  private final FrameSchedule schedule = new FrameSchedule();
  private final Subscriptions subscriptions;
  private final FrameWriter writer;

  /** By shard, the subscriptions that start in later polls. */
  private final Map<Integer, StreamMessage.ShardRequest> waitingRequests = new LinkedHashMap<>();

  private final Counters.Counter encodedStateCounter;

  private UnsentChanges unsent;

  private List<TrackFilter> watchedFilters = List.of();
  private boolean isRelayed;
  private boolean isRadioLink;

  private int changeCount;
  private long lastMaintenanceMillis;

  OutboundStream(ReplicationContext context, Replica replica, ChangeRouter router, int peerId) {
    this.context = context;
    this.replica = replica;
    this.router = router;
    this.peerId = peerId;
    subscriptions = new Subscriptions(context.getShardCount());
    writer = new FrameWriter(context, replica, subscriptions, peerId);
    unsent = createUnsentChanges();
    encodedStateCounter = context.counters().getCounter("picture_states_encoded");
  }

  private UnsentChanges createUnsentChanges() {
    return new UnsentChanges(
        new TrackEncoder(context.settings().precision()), subscriptions::containsShard);
  }

  int getPeerId() {
    return peerId;
  }

  boolean hasSubscriptions() {
    return !subscriptions.getAll().isEmpty() || !waitingRequests.isEmpty();
  }

  void setWatchedFilters(List<TrackFilter> filters) {
    watchedFilters = filters;
    unsent.setWatchedFilters(filters, context.getNowMillis());
  }

  void onWatchedTracks(WatchedTracksMessage message) {
    for (ReplicaEntry entry : replica.getShard(message.shard()).getEntries()) {
      if (message.containsTrack(entry.id)) {
        unsent.promoteQueuedEntry(entry, context.getNowMillis());
      }
    }
  }

  void onSubscribe(StreamMessage.Subscribe message) {

    isRelayed = message.isRelayed();
    message.shards().forEach(request -> waitingRequests.put(request.shard(), request));
    startWaitingSubscriptions();
  }

  private void startWaitingSubscriptions() {
    int maxEntryCount = unsent.getBacklogEntryCount() + MAX_INITIAL_ENTRIES_PER_POLL;
    while (!waitingRequests.isEmpty() && unsent.getBacklogEntryCount() < maxEntryCount) {
      StreamMessage.ShardRequest request = waitingRequests.values().iterator().next();
      waitingRequests.remove(request.shard());
      startSubscription(request);
    }
  }

  void removeSubscription(int shard) {

    waitingRequests.remove(shard);
    subscriptions.setSubscription(shard, null);
    router.removeReceiver(shard, this);
  }

  void stopReceiving() {

    getShards().forEach(shard -> router.removeReceiver(shard, this));
  }

  /** Adds the offered states that the history holds to the dictionary. */
  void seedDictionary(InventoryMessage.Offer offer) {
    TrackEncoder encoder = unsent.getEncoder();
    Inventory inventory =
        Inventory.fromOffer(offer, replica.getShard(offer.shard()), replica.getHistory());
    int[] skippedIndexes = inventory.findSkippedIndexes(state -> encoder.getSlot(state.id()) >= 0);
    context.sendMessage(peerId, new InventoryMessage.Seed(offer.shard(), skippedIndexes));
    List<TrackState> states = inventory.getSeedStates(skippedIndexes);
    states.forEach(encoder::seedTrack);
    unsent.markSeeded(offer.shard());
    context.counters().getCounter("picture_states_seeded").add(states.size());
  }

  private List<Integer> getShards() {
    return subscriptions.getShards();
  }

  private void restartSubscription(Subscription subscription) {
    startSubscription(
        new StreamMessage.ShardRequest(
            subscription.shard, subscription.subscriberWatermark, false, 0));
  }

  private void startSubscription(StreamMessage.ShardRequest request) {
    int shard = request.shard();
    long watermark = request.watermark();
    boolean isRepair = request.isRepair();
    ShardReplica source = replica.getShard(shard);
    // States from a relay have no index bound, so radios that agree would exchange them all.
    boolean agrees =
        !isRepair
            && request.digest() != 0
            && source.getWatermark() <= watermark
            && source.getDigest() == request.digest();
    boolean isReplacing = isRepair || (!agrees && source.lacksTombstonesAfter(watermark));
    long nowMillis = context.getNowMillis();
    Subscription subscription =
        new Subscription(shard, watermark, isReplacing, source.getPosition(), nowMillis);

    router.addReceiver(shard, this);
    StreamMessage.Mode mode =
        isRepair
            ? StreamMessage.Mode.REPAIR
            : isReplacing ? StreamMessage.Mode.REPLACE : StreamMessage.Mode.INCREMENTAL;
    subscriptions.setSubscription(shard, subscription);
    context.sendMessage(
        peerId, new StreamMessage.Begin(shard, mode, source.getCollectedIndexBound()));
    schedule.requestFrame(nowMillis);
    unsent.addInitialEntries(
        agrees ? List.of() : source.getEntriesAfter(subscription.skippedIndex),
        subscription,
        isRelayed ? replica.getHistory() : null);
  }

  /** Restarts the subscription of {@code shard} if it needs tombstones that the source lacks. */
  void onTombstonesSkipped(int shard) {
    Subscription subscription = subscriptions.findSubscription(shard);
    if (subscription != null
        && replica.getShard(shard).lacksTombstonesAfter(subscription.subscriberWatermark)) {
      restartSubscription(subscription);
    }
  }

  @Override
  public void onChange(UnsentChanges.Change change) {
    Subscription subscription = subscriptions.findSubscription(change.entry().shard);
    if (subscription != null && change.entry().indexBound > subscription.skippedIndex) {
      unsent.addChange(change);
      changeCount++;
    }
  }

  void runDueTasks(long nowMillis, int subscriberCount) {
    startWaitingSubscriptions();
    if (nowMillis - lastMaintenanceMillis >= MAINTENANCE_INTERVAL_MILLIS) {
      classifyLink(nowMillis - lastMaintenanceMillis);
      lastMaintenanceMillis = nowMillis;
      limitMemory();
      sendDigest(nowMillis);
    }

    unsent.compactIfOlder(nowMillis - MAX_QUEUE_DELAY_MILLIS);
    for (int frameCount = 0;
        frameCount < MAX_FRAMES_PER_POLL && schedule.isFrameDue(unsent, nowMillis);
        frameCount++) {
      int capacityBytes = context.links().getSendCapacityBytes(peerId, Channel.PICTURE);
      // One queued datagram keeps a radio busy, and states that wait here can still be superseded.
      if (capacityBytes <= 0
          || (isRadioLink
              && context.links().getQueuedBytes(peerId, Channel.PICTURE)
                  >= Network.MAX_DATAGRAM_BYTES)) {
        break;
      }
      int frameStateCount =
          sendFrame(
              isRadioLink
                  ? FrameSchedule.MIN_FRAME_BYTES
                  : Math.max(
                      FrameSchedule.MIN_FRAME_BYTES, Math.min(capacityBytes, MAX_FRAME_BYTES)),
              nowMillis);
      if (frameStateCount > 0 && unsent.isEmpty()) {
        schedule.deferChanges(nowMillis + getFrameIntervalMillis(subscriberCount));
      }
    }
  }

  private long getFrameIntervalMillis(int subscriberCount) {
    if (isRadioLink) {
      return BatchingPolicy.getRadioIntervalMillis(isRelayed);
    }
    return BatchingPolicy.getFastIntervalMillis(
        context.links().getRoundTripMillis(peerId), subscriberCount);
  }

  private void classifyLink(long elapsedMillis) {
    ClusterView view = context.view();
    isRadioLink = context.hasRadioEnd(peerId);

    unsent.updateLink(
        isRadioLink
            ? Math.min(view.getLinkKbps(peerId), view.getLinkKbps(view.getLocalPostId()))
            : 0,
        changeCount * 1000.0 / elapsedMillis);
    changeCount = 0;
  }

  private int sendFrame(int budgetBytes, long nowMillis) {
    UnsentChanges.Batch batch =
        unsent.takeBatch(budgetBytes, nowMillis, context.view().getClusterTimeMillis());
    encodedStateCounter.add(batch.entries().size());
    writer.sendFrame(
        batch,
        isRelayed ? List.of() : Frame.getIndexBounds(batch.entries(), getShards()),
        unsent,
        isRelayed);
    schedule.onFrameSent(isRadioLink, nowMillis);
    return batch.entries().size();
  }

  /**
   * Track turnover leaves collected entries in the backlog of an absent subscriber, and shards that
   * move to another source leave their slots in the dictionary. Either restarts the codec.
   */
  private void limitMemory() {
    int maxEntryCount = MAX_OBSOLETE_ENTRY_COUNT + 2 * replica.countEntries(getShards());
    if (unsent.getBacklogEntryCount() > maxEntryCount) {
      restartCodec();
      unsent = createUnsentChanges();
      unsent.setWatchedFilters(watchedFilters, context.getNowMillis());
      subscriptions.getAll().forEach(this::restartSubscription);
    } else if (unsent.getDictionarySlotCount() > maxEntryCount && !unsent.isCompacting()) {
      restartCodec();
    }
  }

  private void restartCodec() {
    unsent.setEncoder(new TrackEncoder(context.settings().precision()));
    context.sendMessage(peerId, new StreamMessage.RestartCodec());
    context.counters().incrementCounter("picture_codec_restarts");
  }

  private void sendDigest(long nowMillis) {
    Subscription due = subscriptions.findDigestDue(nowMillis, replica.getEntryCount());
    if (due != null && context.links().isHeard(peerId)) {
      due.lastDigestMillis = nowMillis;
      StreamMessage.Digest digest = unsent.createDigest(due.shard, replica.getShard(due.shard));
      if (digest != null) {
        context.sendMessage(peerId, digest);
      }
    }
  }
}
