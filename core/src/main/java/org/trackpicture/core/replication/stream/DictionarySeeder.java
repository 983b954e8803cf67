package org.trackpicture.core.replication.stream;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.TrackState;

/** The source's end of seeding with {@link PastStates} or an {@link Inventory}. */
final class DictionarySeeder {
  /** All subscribers offer the same states within this time after a takeover. */
  private static final long CACHE_MILLIS = 3_000;

  /** Seeding a group with the buckets that all its members have must not cost any of them much. */
  private static final int AGREEMENT_LEVEL_COUNT = 4;

  private record StatesKey(int shard, long time, int bucketCount) {}

  /** Offers of one class can be seeded together. */
  record OfferClass(long time, int bucketCount, int agreementLevel) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<StatesKey, PastStates> cache = new HashMap<>();
  private long cacheEndMillis;

  DictionarySeeder(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  OfferClass classifyOffer(PastStateMessage.Offer offer) {
    int bucketCount = offer.bucketDigests().size();
    int lostCount = bucketCount - findAgreedBuckets(offer).cardinality();
    return new OfferClass(
        offer.time(), bucketCount, AGREEMENT_LEVEL_COUNT * lostCount / bucketCount);
  }

  private BitSet findAgreedBuckets(PastStateMessage.Offer offer) {
    return ShardDigests.findEqualIndexes(getStates(offer).bucketDigests(), offer.bucketDigests());
  }

  /**
   * Adds the states that agree with all offers, which are of one class, to {@code encoder}. It must
   * serve exactly those peers.
   */
  void seedFromPastStates(Map<Integer, PastStateMessage.Offer> offersByPeer, TrackEncoder encoder) {
    PastStateMessage.Offer offer = offersByPeer.values().iterator().next();
    BitSet agreedBuckets = findAgreedBuckets(offer);
    offersByPeer.values().forEach(other -> agreedBuckets.and(findAgreedBuckets(other)));
    int[] buckets = agreedBuckets.stream().toArray();
    PastStates states = getStates(offer);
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
    PastStateMessage.Seed seed =
        new PastStateMessage.Seed(offer.shard(), buckets, skippedIndexes.toIntArray());
    offersByPeer.keySet().forEach(peerId -> context.sendMessage(peerId, seed));
    context
        .counters()
        .getCounter("picture_states_seeded")
        .add((long) offersByPeer.size() * (tracks.size() - skippedIndexes.size()));
  }

  /** Adds the offered states to {@code encoder}, which must serve only {@code peerId}. */
  void seedFromInventory(int peerId, InventoryMessage.Offer offer, TrackEncoder encoder) {
    Inventory inventory =
        Inventory.fromOffer(offer, replica.getShard(offer.shard()), replica.getHistory());
    int[] skippedIndexes = inventory.findSkippedIndexes(state -> encoder.getSlot(state.id()) >= 0);
    context.sendMessage(peerId, new InventoryMessage.Seed(offer.shard(), skippedIndexes));
    List<TrackState> states = inventory.getSeedStates(skippedIndexes);
    states.forEach(encoder::seedTrack);
    context.counters().getCounter("picture_states_seeded").add(states.size());
  }

  private PastStates getStates(PastStateMessage.Offer offer) {
    if (cache.isEmpty()) {
      cacheEndMillis = context.getNowMillis() + CACHE_MILLIS;
    }
    return cache.computeIfAbsent(
        new StatesKey(offer.shard(), offer.time(), offer.bucketDigests().size()),
        key -> PastStates.fromHistory(replica, key.shard(), key.time(), key.bucketCount()));
  }

  void runDueTasks(long nowMillis) {
    if (nowMillis >= cacheEndMillis && !cache.isEmpty()) {
      cache.clear();
    }
  }
}
