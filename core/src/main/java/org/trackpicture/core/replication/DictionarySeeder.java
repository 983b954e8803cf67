package org.trackpicture.core.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.TrackState;

/** The source's end of seeding with {@link PastStates} or an {@link Inventory}. */
final class DictionarySeeder {
  /** All subscribers offer the same states within this time after a takeover. */
  private static final long CACHE_MILLIS = 3_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<Integer, PastStates> cacheByShard = new HashMap<>();
  private long cacheEndMillis;

  DictionarySeeder(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Adds the agreed states to {@code encoder}, which must serve only {@code peerId}. */
  void onOffer(int peerId, PastStateMessage.Offer offer, TrackEncoder encoder) {
    PastStates states = getStates(offer);
    int[] buckets = ShardDigests.findEqualIndexes(states.bucketDigests(), offer.bucketDigests());
    List<PastStates.Track> tracks = states.getTracks(buckets);
    IntArrayList skippedIndexes = new IntArrayList();
    for (int index = 0; index < tracks.size(); index++) {
      ReplicaEntry entry = tracks.get(index).entry();
      // No tombstone would free the slot of a track that has ended since.
      if (entry.isDropped() || encoder.getSlot(entry.id) >= 0) {
        skippedIndexes.addInt(index);
      } else {
        encoder.seedTrack(tracks.get(index).state());
      }
    }
    context.sendMessage(
        peerId, new PastStateMessage.Seed(offer.shard(), buckets, skippedIndexes.toIntArray()));
    context
        .counters()
        .getCounter("picture_states_seeded")
        .add(tracks.size() - skippedIndexes.size());
  }

  /** Adds the offered states to {@code encoder}, which must serve only {@code peerId}. */
  void onOffer(int peerId, InventoryMessage.Offer offer, TrackEncoder encoder) {
    Inventory inventory =
        Inventory.fromOffer(offer, replica.getShard(offer.shard()), replica.getHistory());
    int[] skippedIndexes = inventory.findSkippedIndexes(state -> encoder.getSlot(state.id()) >= 0);
    context.sendMessage(peerId, new InventoryMessage.Seed(offer.shard(), skippedIndexes));
    List<TrackState> states = inventory.getSeedStates(skippedIndexes);
    states.forEach(encoder::seedTrack);
    context.counters().getCounter("picture_states_seeded").add(states.size());
  }

  private PastStates getStates(PastStateMessage.Offer offer) {
    int bucketCount = offer.bucketDigests().size();
    PastStates states = cacheByShard.get(offer.shard());
    if (states == null
        || states.time() != offer.time()
        || states.bucketDigests().size() != bucketCount) {
      states = PastStates.fromHistory(replica, offer.shard(), offer.time(), bucketCount);
      cacheByShard.put(offer.shard(), states);
      cacheEndMillis = context.getNowMillis() + CACHE_MILLIS;
    }
    return states;
  }

  void runDueTasks(long nowMillis) {
    if (nowMillis >= cacheEndMillis && !cacheByShard.isEmpty()) {
      cacheByShard.clear();
    }
  }
}
