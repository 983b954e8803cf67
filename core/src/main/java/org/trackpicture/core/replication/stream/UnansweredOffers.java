package org.trackpicture.core.replication.stream;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The states that a subscriber has offered as seeds, per source and shard. A source answers every
 * offer, even after it has closed an earlier stream, so they outlive their {@link InboundStream}.
 */
final class UnansweredOffers<T> {
  /** On average. An offer holds its states until it is answered, which a lost source never does. */
  private static final int MAX_OFFERS_PER_SHARD = 2;

  private record Key(int peerId, int shard) {}

  private final int maxOfferCount;
  private final Map<Key, T> offers = new HashMap<>();

  UnansweredOffers(int shardCount) {
    maxOfferCount = MAX_OFFERS_PER_SHARD * shardCount;
  }

  boolean canAddOffer(int peerId, int shard) {
    return offers.size() < maxOfferCount && !offers.containsKey(new Key(peerId, shard));
  }

  void addOffer(int peerId, int shard, T states) {
    offers.put(new Key(peerId, shard), states);
  }

  T removeOffer(int peerId, int shard) {
    T states = offers.remove(new Key(peerId, shard));
    if (states == null) {
      throw new MalformedDataException("shard " + shard + " has no unanswered offer");
    }
    return states;
  }

  void removePeer(int peerId) {
    offers.keySet().removeIf(key -> key.peerId() == peerId);
  }
}
