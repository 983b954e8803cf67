package org.trackpicture.core.replication.stream;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.TrackFilter;

/** The subscriber's end of one epoch of a stream: the requests to its source, and their answers. */
final class InboundStream {
  enum State {
    /** Messages of the source belong to an earlier stream. */
    OPENING,
    OPEN,
    /** The source has been given up. A backup can continue after the records so far. */
    FENCED,
    /** A record was malformed. */
    FAILED
  }

  /** Matches no {@link StreamMessage.Begin}. */
  private static final RecordApplier.Request INVALID_REQUEST = new RecordApplier.Request(-1, false);

  final int sourceId;
  final long epoch;
  final RecordHistory history;
  State state;

  private final StreamContext context;
  private final ClusterView view;
  private final Links links;
  private final Replica replica;
  private final RecordApplier applier;
  private final InventorySender inventories;
  private final FilterSender filters;
  private final BitSet invalidShards = new BitSet();
  private int lastRequestId = StreamMessage.Begin.NO_REQUEST;
  private long lastSeedingMillis;

  InboundStream(
      StreamContext context,
      Links links,
      ClusterView view,
      int sourceId,
      long epoch,
      RecordHistory history,
      RecordApplier applier) {
    this.view = view;
    this.context = context;
    this.links = links;
    replica = context.replica();
    this.sourceId = sourceId;
    this.epoch = epoch;
    this.history = history;
    this.applier = applier;
    state = State.OPENING;
    inventories = new InventorySender(context, links, view, sourceId);
    filters = new FilterSender(watch -> links.sendMessage(sourceId, watch));
  }

  /**
   * Returns the next epoch of this stream, or null if {@code started} does not continue its
   * records.
   */
  @Nullable InboundStream tryResume(int backupId, HandshakeMessage.Started started) {
    List<byte[]> missing = history.selectMissingRecords(started.start(), started.lastRecords());
    if (started.epoch() != epoch + 1 || state == State.FAILED || missing == null) {
      return null;
    }
    missing.forEach(this::applyMessage);
    InboundStream next =
        new InboundStream(context, links, view, backupId, started.epoch(), history, applier);
    next.state = State.OPEN;
    next.lastRequestId = lastRequestId;
    List<Integer> unrequestedShards = applier.changeSource();
    links.sendMessage(
        backupId,
        new StreamMessage.HeldShards(
            selectShards(applier::hasHeldUpdates), applier.findOldestHeldTime()));
    if (!unrequestedShards.isEmpty()) {
      links.sendMessage(backupId, new StreamMessage.Unsubscribe(unrequestedShards));
    }
    return next;
  }

  /**
   * Returns whether the source is still sending what this post lacked when it subscribed to {@code
   * shard}.
   */
  boolean isLoading(int shard) {
    return !applier.hasPosition(shard)
        && context.clock().getMonotonicMillis()
                - Math.max(lastSeedingMillis, applier.getLastStateMillis(shard))
            < SourceMonitor.SOURCE_TRIAL_MILLIS;
  }

  void setFilters(List<TrackFilter> newFilters) {
    filters.setFilters(newFilters);
  }

  /**
   * Ignores the subscription of {@code shard}. The next {@link #updateSubscriptions} replaces or
   * ends it.
   */
  void invalidateShard(int shard) {
    if (applier.hasRequest(shard)) {
      applier.setRequest(shard, INVALID_REQUEST);
      invalidShards.set(shard);
    }
  }

  /**
   * Subscribes to exactly the shards that {@code isAssigned} accepts. {@code hasFollowedLogs} says
   * that this post did so until just now.
   */
  void updateSubscriptions(IntPredicate isAssigned, boolean hasFollowedLogs, long nowMillis) {
    List<TrackFilter> addedFilters = filters.sendIfDue(nowMillis);
    if (!addedFilters.isEmpty()) {
      selectShards(shard -> applier.hasRequest(shard) && !applier.hasPosition(shard))
          .forEach(shard -> inventories.listWatchedTracks(shard, addedFilters));
    }
    List<Integer> removedShards =
        selectShards(shard -> applier.hasRequest(shard) && !isAssigned.test(shard));
    if (!removedShards.isEmpty()) {
      removedShards.forEach(shard -> applier.setRequest(shard, null));
      removedShards.forEach(inventories::removeShard);
      links.sendMessage(sourceId, new StreamMessage.Unsubscribe(removedShards));
    }
    List<Integer> addedShards =
        selectShards(
            shard ->
                isAssigned.test(shard) && (!applier.hasRequest(shard) || invalidShards.get(shard)));
    if (!addedShards.isEmpty()) {
      context.counters().getCounter("picture_source_changes").add(addedShards.size());
      subscribeToShards(addedShards, false, hasFollowedLogs);
    }
    invalidShards.clear();
    inventories.sendDueMessages(filters.getListedFilters());
    lastSeedingMillis = inventories.isSeeding() ? nowMillis : lastSeedingMillis;
  }

  private List<Integer> selectShards(IntPredicate isSelected) {
    return IntStream.range(0, replica.getShardCount()).filter(isSelected).boxed().toList();
  }

  private void subscribeToShards(
      List<Integer> shards, boolean isCorrection, boolean hasFollowedLogs) {
    RecordApplier.Request request = new RecordApplier.Request(++lastRequestId, isCorrection);
    shards.forEach(shard -> applier.setRequest(shard, request));
    // The source sends the shards in the order of their offers, so the stalest go first.
    shards.stream()
        .sorted(Comparator.comparingLong(shard -> replica.getShard(shard).getAsOfMillis()))
        .forEach(
            shard ->
                inventories.addShard(
                    shard,
                    hasFollowedLogs
                        && applier.getLastStateMillis(shard) == AsOfTimes.NEVER_MILLIS
                        && replica.getShard(shard).getAsOfMillis() != AsOfTimes.NEVER_MILLIS));
    links.sendMessage(
        sourceId,
        new StreamMessage.Subscribe(
            request.id(),
            shards,
            shards.stream().map(shard -> replica.getShard(shard).getWatermark()).toList()));
  }

  /** Applies a record or an answer of the source. */
  void applyMessage(byte[] bytes) {
    State previousState = state;
    state = State.FAILED;
    if (FrameFormat.isFrame(bytes)) {
      applier.onFrame(bytes, filters.isApplied());
      addRecord(bytes);
    } else {
      applyMessage(StreamMessage.readMessage(bytes, replica.getShardCount()), bytes);
    }
    state = previousState;
  }

  private void addRecord(byte[] bytes) {
    history.addRecord(StreamRecord.fromBytes(bytes));
    history.removeOldRecords(RecordHistory.USUAL_BYTE_COUNT);
  }

  private void applyMessage(StreamMessage message, byte[] bytes) {
    if (message instanceof StreamMessage.Begin begin) {
      applier.onBegin(begin);
      addRecord(bytes);
    } else if (message instanceof StreamMessage.FreeSlots free) {
      applier.onFreeSlots(free.slots());
      addRecord(bytes);
    } else if (message instanceof InventoryMessage.Seed seed) {
      applier.onSeed(seed.shard(), inventories.takeSeedStates());
      addRecord(bytes);
    } else if (message instanceof InventoryMessage.Match match) {
      inventories.onMatch(match, filters.getListedFilters());
    } else if (message instanceof InventoryMessage.Mismatch mismatch) {
      inventories.onMismatch(mismatch.shard());
    } else if (message instanceof InventoryMessage.FullMatch) {
      inventories.onFullMatch();
    } else if (message instanceof StreamMessage.Release release) {
      applier.onRelease(release);
    } else if (message instanceof StreamMessage.Resubscribe resubscribe) {
      context.counters().incrementCounter("picture_previews_discarded");
      invalidateShard(resubscribe.shard());
    } else if (message instanceof StreamMessage.WatchApplied) {
      filters.onApplied();
    } else if (message instanceof StreamMessage.Digest digest && applier.needsCorrection(digest)) {
      context.counters().incrementCounter("picture_digest_mismatches");
      subscribeToShards(List.of(digest.shard()), true, false);
    }
  }
}
