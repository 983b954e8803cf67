package org.trackpicture.core.replication.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackFilter;

/**
 * The source's end of the stream to one subscriber: its subscriptions and its frames. The states
 * come from its own encoder or from that of a {@link SharedStream}.
 */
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
  private final SharingPolicy sharingPolicy = new SharingPolicy();
  private final FrameSchedule schedule = new FrameSchedule();
  private final Subscriptions subscriptions;
  private final FrameWriter writer;

  /** By shard, the subscriptions that start in later polls. */
  private final Map<Integer, StreamMessage.ShardRequest> waitingRequests = new LinkedHashMap<>();

  private final Counters.Counter encodedStateCounter;

  /** The instance of {@link #sharedStream} if there is one, which this class then only reads. */
  private UnsentChanges unsent;

  private @Nullable SharedStream sharedStream;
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
    if (sharedStream == null) {
      unsent.setWatchedFilters(filters, context.getNowMillis());
    }
  }

  /** A shared stream has no backlog, so this changes nothing in it. */
  void onWatchedTracks(WatchedTracksMessage message) {
    for (ReplicaEntry entry : replica.getShard(message.shard()).getEntries()) {
      if (message.containsTrack(entry.id)) {
        unsent.promoteQueuedEntry(entry, context.getNowMillis());
      }
    }
  }

  void onSubscribe(StreamMessage.Subscribe message) {
    leaveSharedStream();
    isRelayed = message.isRelayed();
    message.shards().forEach(request -> waitingRequests.put(request.shard(), request));
    startWaitingSubscriptions();
  }

  private void startWaitingSubscriptions() {
    int maxEntryCount = unsent.getBacklogEntryCount() + MAX_INITIAL_ENTRIES_PER_POLL;
    while (!waitingRequests.isEmpty() && unsent.getBacklogEntryCount() < maxEntryCount) {
      StreamMessage.ShardRequest request = waitingRequests.values().iterator().next();
      waitingRequests.remove(request.shard());
      startSubscription(request.shard(), request.watermark(), request.isRepair());
    }
  }

  void removeSubscription(int shard) {
    leaveSharedStream();
    sharingPolicy.onSubscriptionsChanged(context.getNowMillis());
    waitingRequests.remove(shard);
    subscriptions.setSubscription(shard, null);
    router.removeReceiver(shard, this);
  }

  /** Stops receiving changes, directly or through a shared stream. */
  void stopReceiving() {
    if (sharedStream != null) {
      sharedStream.removeMember(this);
    }
    getShards().forEach(shard -> router.removeReceiver(shard, this));
  }

  List<Integer> getShards() {
    return subscriptions.getShards();
  }

  UnsentChanges getUnsentChanges() {
    return unsent;
  }

  @Nullable SharedStream getSharedStream() {
    return sharedStream;
  }

  /** Leaves the shared stream, if any, and returns the encoder. */
  TrackEncoder getPrivateEncoder() {
    leaveSharedStream();
    return unsent.getEncoder();
  }

  boolean hasOldSubscriptions(long nowMillis) {
    return subscriptions.areAllOld(nowMillis);
  }

  boolean hasSendCapacity() {
    return context.links().getSendCapacityBytes(peerId, Channel.PICTURE) > 0;
  }

  /** Sends the queued changes and returns true if the stream can join a shared one now. */
  boolean prepareToShare(long nowMillis) {
    if (sharedStream != null
        || isRadioLink
        || isRelayed
        || unsent.isCompacting()
        || !waitingRequests.isEmpty()
        || !hasSubscriptions()
        || !hasSendCapacity()
        || !sharingPolicy.tryStartAttempt(nowMillis)) {
      return false;
    }
    if (!unsent.isEmpty()) {
      sendFrame(MAX_FRAME_BYTES, nowMillis);
    }
    return unsent.isEmpty();
  }

  /** Returns whether other subscribers can have the same dictionary: a shared one, or none. */
  boolean canChangeInGroup() {
    return sharedStream != null
        || (!hasSubscriptions()
            && unsent.isEmpty()
            && unsent.getDictionarySlotCount() == 0
            && !isRelayed
            && !hasRadioEnd());
  }

  /** Moves to {@code stream}, which queues the initial entries of the added shards. */
  void applyChange(SubscriptionChange change, SharedStream stream) {
    long nowMillis = context.getNowMillis();
    stream.addMember(this);
    if (!change.removedShards().isEmpty()) {
      change.removedShards().forEach(shard -> subscriptions.setSubscription(shard, null));
      context.sendMessage(peerId, new StreamMessage.End(change.removedShards()));
    }
    change
        .watermarksByShard()
        .forEach(
            (shard, watermark) ->
                beginSubscription(
                    new Subscription(shard, watermark, false, null, nowMillis),
                    StreamMessage.Mode.INCREMENTAL));
  }

  void joinSharedStream(SharedStream stream) {
    if (sharedStream == null) {
      sharingPolicy.onJoined(context.getNowMillis());
    }
    stopReceiving();
    sharedStream = stream;
    unsent = stream.getUnsentChanges();
    context.counters().incrementCounter("picture_shared_stream_joins");
  }

  /** Leaves the shared stream because the link does not keep up with it. */
  void leaveAfterOverrun() {
    leaveSharedStream();
    sharingPolicy.onFellBehind(context.getNowMillis());
    context.counters().incrementCounter("picture_shared_stream_overruns");
  }

  private void leaveSharedStream() {
    if (sharedStream != null) {
      sharedStream.removeMember(this);
      sharedStream = null;
      unsent = unsent.forkChanges(subscriptions::containsShard);
      unsent.setWatchedFilters(watchedFilters, context.getNowMillis());
      getShards().forEach(shard -> router.addReceiver(shard, this));
    }
  }

  private void startSubscription(int shard, long watermark, boolean isRepair) {
    ShardReplica source = replica.getShard(shard);
    boolean isReplacing = isRepair || source.lacksTombstonesAfter(watermark);
    long nowMillis = context.getNowMillis();
    Subscription subscription =
        new Subscription(shard, watermark, isReplacing, source.getPosition(), nowMillis);
    leaveSharedStream();
    sharingPolicy.onSubscriptionsChanged(nowMillis);
    router.addReceiver(shard, this);
    StreamMessage.Mode mode =
        isRepair
            ? StreamMessage.Mode.REPAIR
            : isReplacing ? StreamMessage.Mode.REPLACE : StreamMessage.Mode.INCREMENTAL;
    beginSubscription(subscription, mode);
    unsent.addInitialEntries(
        source.getEntriesAfter(subscription.skippedIndex),
        subscription,
        isRelayed ? replica.getHistory() : null);
  }

  private void beginSubscription(Subscription subscription, StreamMessage.Mode mode) {
    int shard = subscription.shard;
    subscriptions.setSubscription(shard, subscription);
    context.sendMessage(
        peerId,
        new StreamMessage.Begin(shard, mode, replica.getShard(shard).getCollectedIndexBound()));
    schedule.requestFrame(subscription.startMillis);
  }

  /** Restarts the subscription of {@code shard} if it needs tombstones that the source lacks. */
  void onTombstonesSkipped(int shard) {
    Subscription subscription = subscriptions.findSubscription(shard);
    if (subscription != null
        && replica.getShard(shard).lacksTombstonesAfter(subscription.subscriberWatermark)) {
      startSubscription(shard, subscription.subscriberWatermark, false);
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
    if (sharedStream != null) {
      pollAsMember(nowMillis);
      return;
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
                  ? FrameLimits.MIN_FRAME_BYTES
                  : Math.max(FrameLimits.MIN_FRAME_BYTES, Math.min(capacityBytes, MAX_FRAME_BYTES)),
              nowMillis);
      if (frameStateCount > 0 && unsent.isEmpty()) {
        schedule.deferChanges(nowMillis + getFrameIntervalMillis(subscriberCount));
      }
    }
  }

  private long getFrameIntervalMillis(int subscriberCount) {
    if (isRadioLink) {
      return FrameSchedule.getRadioIntervalMillis(isRelayed);
    }
    return FrameLimits.getFastIntervalMillis(
        context.links().getRoundTripMillis(peerId), subscriberCount);
  }

  private void pollAsMember(long nowMillis) {
    Links links = context.links();
    if (sharingPolicy.isWindowComplete(nowMillis)
        && sharingPolicy.endWindow(links.getQueuedBytes(peerId, Channel.PICTURE), nowMillis)) {
      leaveAfterOverrun();
    } else if (unsent.isEmpty() && schedule.isFrameDue(unsent, nowMillis) && hasSendCapacity()) {
      sendBatch(new UnsentChanges.Batch(List.of(), new byte[0]), List.of(), nowMillis);
    }
  }

  private boolean hasRadioEnd() {
    ClusterView view = context.view();
    return view.isRadio(peerId) || view.isRadio(view.getLocalPostId());
  }

  private void classifyLink(long elapsedMillis) {
    ClusterView view = context.view();
    isRadioLink = hasRadioEnd();
    if (isRadioLink) {
      leaveSharedStream();
    }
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
    sendBatch(
        batch,
        isRelayed ? List.of() : Frame.getIndexBounds(batch.entries(), getShards()),
        nowMillis);
    return batch.entries().size();
  }

  /**
   * Sends {@code batch}, which was just taken from the unsent changes, with this stream's header.
   */
  void sendBatch(UnsentChanges.Batch batch, List<Frame.IndexBound> indexBounds, long nowMillis) {
    sharingPolicy.addSentBytes(writer.sendFrame(batch, indexBounds, unsent, isRelayed));
    schedule.onFrameSent(isRadioLink, nowMillis);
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
      subscriptions
          .getAll()
          .forEach(
              subscription ->
                  startSubscription(subscription.shard, subscription.subscriberWatermark, false));
    } else if (unsent.getDictionarySlotCount() > maxEntryCount && !unsent.isCompacting()) {
      restartCodec();
    }
  }

  /** Empties the dictionary. The backlog refers to slots, so it must be empty or discarded. */
  private void restartCodec() {
    getPrivateEncoder().retainSlots(new int[0]);
    context.sendMessage(peerId, new StreamMessage.RetainSlots(List.of()));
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
