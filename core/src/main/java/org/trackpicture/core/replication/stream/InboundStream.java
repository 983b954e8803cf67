package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.SlotEntries;
import org.trackpicture.core.track.TrackState;

/**
 * The subscriber's end of the stream from one source. Everything on it is valid even after the
 * subscriber has moved a shard elsewhere, so it is always applied.
 */
final class InboundStream {
  /** A replacing snapshot in progress. */
  private record Replacement(StreamMessage.Begin begin, Set<String> receivedIds) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final FrameFormat format;
  private final Counters.Counter receivedStateCounter;
  private final Map<Integer, Replacement> replacementsByShard = new HashMap<>();
  private final BitSet currentShards = new BitSet();
  private final BitSet positionedShards = new BitSet();
  private final BitSet mismatchedShards = new BitSet();
  private final long[] indexBounds;
  private TrackDecoder decoder;
  private SlotEntries slotEntries;

  InboundStream(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    format = new FrameFormat(context.getShardCount());
    decoder = new TrackDecoder(context.settings().precision());
    slotEntries = new SlotEntries(replica);
    receivedStateCounter = context.counters().getCounter("picture_states_received");
    indexBounds = new long[context.getShardCount()];
    Arrays.fill(indexBounds, ReplicaEntry.UNBOUNDED);
  }

  /**
   * Returns whether the source has sent the initial entries of its subscription to {@code shard}.
   */
  boolean hasPosition(int shard) {
    return positionedShards.get(shard);
  }

  /** Stops applying the stream's as-of times to {@code shard}, which the source will not send. */
  void onUnsubscribed(int shard) {
    currentShards.clear(shard);
    positionedShards.clear(shard);
  }

  void onBegin(StreamMessage.Begin begin) {
    onUnsubscribed(begin.shard());
    mismatchedShards.clear(begin.shard());
    if (begin.mode() == StreamMessage.Mode.INCREMENTAL) {
      replacementsByShard.remove(begin.shard());
    } else {
      replacementsByShard.put(begin.shard(), new Replacement(begin, new HashSet<>()));
      context.counters().incrementCounter("picture_replacing_snapshots");
    }
  }

  /** Adds the {@code states} that the source has just added to its dictionary. */
  void seedDictionary(List<TrackState> states) {
    for (TrackState state : states) {
      slotEntries.bindSlot(decoder.seedTrack(state), state);
    }
  }

  void restartCodec() {
    decoder = new TrackDecoder(context.settings().precision());
    slotEntries = new SlotEntries(replica);
  }

  /** Applies a frame. As-of times apply only to the shards that {@code isSubscribed} accepts. */
  void onFrame(byte[] message, IntPredicate isSubscribed) {
    Frame frame = format.readFrame(message);
    if (frame.encodedStates().length > 0) {
      frame.indexBounds().forEach(bound -> indexBounds[bound.shard()] = bound.index());
      applyStates(frame.encodedStates());
      frame.indexBounds().forEach(bound -> indexBounds[bound.shard()] = ReplicaEntry.UNBOUNDED);
    }
    for (Frame.Position position : frame.positions()) {
      applyPosition(position);
      currentShards.set(
          position.shard(), position.isCurrent() && isSubscribed.test(position.shard()));
    }
    long asOfMillis = context.toLocalAsOfMillis(frame.asOfMillis());
    long watchedAsOfMillis = context.toLocalAsOfMillis(frame.watchedAsOfMillis());
    for (int shard = currentShards.nextSetBit(0);
        shard >= 0;
        shard = currentShards.nextSetBit(shard + 1)) {
      replica.advanceAsOf(shard, asOfMillis, watchedAsOfMillis);
    }
  }

  private void applyStates(byte[] encodedStates) {
    int expectedCount = encodedStates.length / 2;
    IntArrayList slots = new IntArrayList(expectedCount, -1);
    List<TrackState> states = new ArrayList<>(expectedCount);
    decoder.decodeFrame(
        encodedStates,
        (slot, state) -> {
          slots.addInt(slot);
          states.add(state);
        });
    receivedStateCounter.add(states.size());
    slotEntries.prefetchEntries(slots);
    for (int index = 0; index < states.size(); index++) {
      TrackState state = states.get(index);
      ReplicaEntry entry = slotEntries.bindSlot(slots.getInt(index), state);
      int shard = replica.getShardOf(state, entry);
      Replacement replacement =
          replacementsByShard.isEmpty() ? null : replacementsByShard.get(shard);
      // A source can hold a tombstone from before a later life of the track that it has skipped.
      if (replacement != null && !state.dropped()) {
        replacement.receivedIds().add(state.id());
      }
      if (replacement != null && replacement.begin().mode() == StreamMessage.Mode.REPAIR) {
        replica.repairState(shard, entry, state, indexBounds[shard]);
      } else {
        replica.applyState(shard, entry, state, indexBounds[shard]);
      }
    }
  }

  private void applyPosition(Frame.Position position) {
    int shard = position.shard();
    Replacement replacement = replacementsByShard.remove(shard);
    if (replacement == null) {
      replica.advancePosition(shard, position.watermark(), position.versionFloor());
    } else {
      replica.completeReplacement(
          shard,
          replacement.receivedIds(),
          position.watermark(),
          position.versionFloor(),
          replacement.begin().collectedIndexBound());
      if (replacement.begin().mode() == StreamMessage.Mode.REPAIR) {
        replica.dropExpiredExtraTracks(shard, replacement.receivedIds());
      }
    }
    positionedShards.set(shard);
    if (!position.isCurrent()) {
      long asOfMillis = context.toLocalAsOfMillis(position.asOfMillis());
      replica.advanceAsOf(shard, asOfMillis, asOfMillis);
    }
  }

  /**
   * Compares {@code digest} with the replica and returns whether the shard needs repair. That takes
   * two mismatches in a row, because a state from an earlier source can be ahead of this stream.
   */
  boolean needsRepair(StreamMessage.Digest digest) {
    ShardReplica shard = replica.getShard(digest.shard());
    if (!currentShards.get(digest.shard()) || shard.getWatermark() > digest.watermark()) {
      return false;
    }
    context.counters().incrementCounter("picture_digests_compared");
    boolean hadMismatch = mismatchedShards.get(digest.shard());
    boolean hasMismatch =
        ShardDigests.computeDigest(shard, Set.copyOf(digest.excludedIds())) != digest.digest();
    mismatchedShards.set(digest.shard(), hasMismatch);
    return hadMismatch && hasMismatch;
  }
}
