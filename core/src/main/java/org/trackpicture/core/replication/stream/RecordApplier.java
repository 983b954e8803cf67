package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.channel.AsOfTimes.NEVER_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.SlotEntries;
import org.trackpicture.core.track.TrackState;

/**
 * Applies one stream's records to the replica. A source leaves out what it knows the subscriber to
 * hold or not to need, so a shard takes states and positions only from its latest subscription.
 */
final class RecordApplier {
  /** One shard as the records so far describe it. */
  private static final class Shard {
    final int requestId;
    boolean isSeeded;
    boolean hasPosition;
    boolean isCurrent;
    boolean isWatchedCurrent;
    boolean hasMismatch;
    long lastStateMillis = NEVER_MILLIS;

    Shard(int requestId) {
      this.requestId = requestId;
    }
  }

  /**
   * The subscriber's latest request for a shard. In a correction, the source's states override
   * local ones.
   */
  record Request(int id, boolean isCorrection) {}

  private final Clock clock;
  private final Counters counters;
  private final ClusterView view;
  private final Replica replica;
  private final TrackDecoder decoder;
  private final Counters.Counter receivedStateCounter;
  private final Shard[] shards;
  private final @Nullable Request[] requests;
  private final HeldUpdates[] heldUpdates;
  private long previewFrameCount;
  private FrameFormat format;
  private SlotEntries slotEntries;

  RecordApplier(
      Clock clock, Counters counters, ClusterSettings settings, ClusterView view, Replica replica) {
    this.clock = clock;
    this.counters = counters;
    this.view = view;
    this.replica = replica;
    decoder = new TrackDecoder(settings.precision(), settings.shardMap());
    receivedStateCounter = counters.getCounter("picture_states_received");
    shards =
        Stream.generate(() -> new Shard(StreamMessage.Begin.NO_REQUEST))
            .limit(settings.getShardCount())
            .toArray(Shard[]::new);
    requests = new Request[shards.length];
    heldUpdates = new HeldUpdates[shards.length];
    Arrays.setAll(heldUpdates, shard -> new HeldUpdates());
    format = new FrameFormat(shards.length);
    slotEntries = new SlotEntries(replica);
  }

  void setRequest(int shard, @Nullable Request request) {
    requests[shard] = request;
    heldUpdates[shard].discardItems();
  }

  long getLastStateMillis(int shard) {
    return shards[shard].lastStateMillis;
  }

  boolean hasHeldUpdates(int shard) {
    return !heldUpdates[shard].getNewestStates().isEmpty();
  }

  long findOldestHeldTime() {
    return Arrays.stream(heldUpdates)
        .flatMap(held -> held.getNewestStates().stream())
        .mapToLong(state -> state.observation().time())
        .min()
        .orElse(0);
  }

  boolean hasRequest(int shard) {
    return requests[shard] != null;
  }

  private boolean isAccepted(int shard) {
    Request request = requests[shard];
    return request != null && request.id() == shards[shard].requestId;
  }

  /**
   * Returns whether the source has sent all that this post lacked of {@code shard} when it
   * subscribed.
   */
  boolean hasPosition(int shard) {
    return isAccepted(shard) && shards[shard].hasPosition;
  }

  /**
   * Prepares for the records of a backup, which continues the seeded shards. Forgets the other
   * requests, and returns the shards that it continues without a request.
   */
  List<Integer> changeSource() {
    format = new FrameFormat(shards.length);
    previewFrameCount = 0;
    List<Integer> unrequestedShards = new ArrayList<>();
    for (int shard = 0; shard < shards.length; shard++) {
      heldUpdates[shard].changeSource(
          hasHeldUpdates(shard) ? decoder.getTrackIds(shard) : Set.of());
      shards[shard].isCurrent = false;
      shards[shard].isWatchedCurrent = false;
      if (!isAccepted(shard) || !shards[shard].isSeeded) {
        setRequest(shard, null);
        if (shards[shard].isSeeded) {
          unrequestedShards.add(shard);
        }
      }
    }
    return unrequestedShards;
  }

  void onBegin(StreamMessage.Begin begin) {
    begin.shards().forEach(shard -> shards[shard] = new Shard(begin.requestId()));
    decoder.freeShards(begin.shards());
    slotEntries = new SlotEntries(replica);
  }

  void onFreeSlots(int[] slots) {
    decoder.freeSlots(slots);
    slotEntries = new SlotEntries(replica);
  }

  /**
   * Adds the agreed {@code states} to the dictionary, except the tracks that the source has sent.
   */
  void onSeed(int shard, List<TrackState> states) {
    Set<String> sentIds = states.isEmpty() ? Set.of() : decoder.getTrackIds(shard);
    Inventory.sortSeeds(states).stream()
        .filter(state -> !sentIds.contains(state.id()))
        .forEach(decoder::seedTrack);
    shards[shard].isSeeded = true;
  }

  /**
   * {@code knowsFilters} says whether the frame's watched tracks include those of every console.
   */
  void onFrame(byte[] record, boolean knowsFilters) {
    Frame frame = format.readFrame(record);
    applyStates(frame);
    for (Frame.Position position : frame.whole().positions()) {
      if (isAccepted(position.shard())) {
        applyPosition(position);
      }
    }
    for (Frame.Position position : frame.watched().positions()) {
      shards[position.shard()].isWatchedCurrent = position.isCurrent();
      if (!position.isCurrent() && knowsFilters && isAccepted(position.shard())) {
        advanceAsOf(
            position.shard(),
            NEVER_MILLIS,
            AsOfTimes.toLocalMillis(position.asOfMillis(), view, clock));
      }
    }
    long asOfMillis = AsOfTimes.toLocalMillis(frame.whole().asOfMillis(), view, clock);
    long watchedMillis =
        knowsFilters
            ? AsOfTimes.toLocalMillis(frame.watched().asOfMillis(), view, clock)
            : NEVER_MILLIS;
    for (int shard = 0; shard < shards.length; shard++) {
      if (isAccepted(shard)) {
        advanceAsOf(
            shard,
            shards[shard].isCurrent ? asOfMillis : NEVER_MILLIS,
            shards[shard].isWatchedCurrent ? watchedMillis : NEVER_MILLIS);
      }
    }
  }

  private void advanceAsOf(int shard, long asOfMillis, long watchedMillis) {
    heldUpdates[shard].addAction(() -> replica.advanceAsOf(shard, asOfMillis, watchedMillis));
  }

  void onRelease(StreamMessage.Release release) {
    for (int shard = 0; shard < shards.length; shard++) {
      heldUpdates[shard].releaseFrames(release.getFrameCount(shard));
    }
  }

  private void applyStates(Frame frame) {
    if (frame.previewTime() != Frame.NO_PREVIEW) {
      previewFrameCount++;
      counters.incrementCounter("picture_previews_received");
    }
    int expectedCount = frame.encodedStates().length / 2;
    IntArrayList slots = new IntArrayList(expectedCount, -1);
    List<TrackState> states = new ArrayList<>(expectedCount);
    frame.decodeStates(
        decoder,
        (slot, state) -> {
          slots.addInt(slot);
          states.add(state);
        });
    receivedStateCounter.add(states.size());
    slotEntries.prefetchEntries(slots);
    long nowMillis = clock.getMonotonicMillis();
    for (int index = 0; index < states.size(); index++) {
      TrackState state = states.get(index);
      ReplicaEntry entry = slotEntries.bindSlot(slots.getInt(index), state);
      int shard = replica.getShardOf(state, entry);
      shards[shard].lastStateMillis = nowMillis;
      if (!isAccepted(shard)) {
        continue;
      }
      if (state.observation().time() >= frame.previewTime() && !state.dropped()) {
        heldUpdates[shard].addState(
            previewFrameCount, state, () -> applyState(shard, entry, state));
      } else if (isCorrecting(shard)) {
        replica.correctState(shard, entry, state, ReplicaEntry.UNBOUNDED);
      } else {
        applyState(shard, entry, state);
      }
    }
  }

  /** {@code entry} is that of the time of decoding. */
  private void applyState(int shard, @Nullable ReplicaEntry entry, TrackState state) {
    replica.applyState(
        shard,
        entry == null || entry.isRemoved ? replica.findEntry(state.id()) : entry,
        state,
        ReplicaEntry.UNBOUNDED);
  }

  private boolean isCorrecting(int shard) {
    Request request = requests[shard];
    return request != null
        && request.isCorrection()
        && isAccepted(shard)
        && !shards[shard].hasPosition;
  }

  private void applyPosition(Frame.Position position) {
    int shard = position.shard();
    if (position.collectedIndexBound() == Frame.Position.NOT_REPLACING) {
      heldUpdates[shard].addAction(
          () -> replica.advancePosition(shard, position.watermark(), position.versionFloor()));
    } else {
      Set<String> liveIds = decoder.getTrackIds(shard);
      boolean isCorrection = isCorrecting(shard);
      heldUpdates[shard].addAction(() -> replaceShard(position, liveIds, isCorrection));
    }
    shards[shard].hasPosition = true;
    shards[shard].isCurrent = position.isCurrent();
    if (!position.isCurrent()) {
      advanceAsOf(shard, AsOfTimes.toLocalMillis(position.asOfMillis(), view, clock), NEVER_MILLIS);
    }
  }

  private void replaceShard(Frame.Position position, Set<String> liveIds, boolean isCorrection) {
    replica.completeReplacement(
        position.shard(),
        liveIds,
        position.watermark(),
        position.versionFloor(),
        position.collectedIndexBound());
    if (isCorrection) {
      replica.dropExpiredExtraTracks(position.shard(), liveIds);
    }
  }

  /**
   * Compares {@code digest} with the replica and returns whether the shard needs correction. That
   * takes two mismatches in a row, because a state from an earlier source can be ahead of this
   * stream.
   */
  boolean needsCorrection(StreamMessage.Digest digest) {
    Shard shard = shards[digest.shard()];
    ShardReplica held = replica.getShard(digest.shard());
    if (!isAccepted(digest.shard())
        || !shard.isCurrent
        || held.getWatermark() > digest.watermark()) {
      return false;
    }
    counters.incrementCounter("picture_digests_compared");
    boolean hadMismatch = shard.hasMismatch;
    long ownDigest = ShardDigests.computeDigest(held);
    for (TrackState state : heldUpdates[digest.shard()].getNewestStates()) {
      ReplicaEntry entry = replica.findEntry(state.id());
      if (entry == null || entry.getVersion() < state.version()) {
        ownDigest += ShardDigests.hashState(state);
        ownDigest -= entry == null ? 0 : ShardDigests.hashState(entry.getState());
      }
    }
    shard.hasMismatch = ownDigest != digest.digest();
    return hadMismatch && shard.hasMismatch;
  }
}
