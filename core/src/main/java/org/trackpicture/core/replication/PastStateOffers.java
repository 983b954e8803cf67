package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The subscriber's end of seeding with {@link PastStates}. A source answers every offer, even after
 * it has closed an earlier stream, so the offers outlive their {@link InboundStream}.
 */
final class PastStateOffers {
  /** Nearly every report that was observed this long before the as-of time has been applied. */
  private static final long ARRIVAL_MARGIN_MILLIS = 1_500;

  /** Subscribers that choose the same time get the same dictionary, and can share a stream. */
  private static final long TIME_STEP_MILLIS = 3_000;

  /** On average. An offer holds its states until it is answered, which a lost source never does. */
  private static final int MAX_OFFERS_PER_SHARD = 2;

  private record Key(int peerId, int shard) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<Key, PastStates> unansweredOffers = new HashMap<>();

  PastStateOffers(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Offers the past states of {@code shard}, unless the source has probably forgotten them. */
  void sendOffer(int peerId, int shard) {
    ShardReplica held = replica.getShard(shard);
    Key key = new Key(peerId, shard);
    if (held.entries.isEmpty()
        || context.getNowMillis() - held.asOfMillis > StateHistory.RETENTION_MILLIS / 2
        || unansweredOffers.size() >= MAX_OFFERS_PER_SHARD * context.getShardCount()
        || unansweredOffers.containsKey(key)) {
      return;
    }
    long millis = held.asOfMillis + context.getClusterOffsetMillis() - ARRIVAL_MARGIN_MILLIS;
    long time =
        context.settings().precision().toTime(millis - Math.floorMod(millis, TIME_STEP_MILLIS));
    PastStates states =
        PastStates.fromHistory(replica, shard, time, PastStates.selectBucketCount(held));
    unansweredOffers.put(key, states);
    context.sendMessage(peerId, new PastStateMessage.Offer(shard, time, states.bucketDigests()));
  }

  /** Returns the states that the source has just added to its dictionary. */
  List<TrackState> onSeed(int peerId, PastStateMessage.Seed seed) {
    PastStates offered = unansweredOffers.remove(new Key(peerId, seed.shard()));
    if (offered == null) {
      throw new MalformedDataException("shard " + seed.shard() + " has no unanswered offer");
    }
    List<PastStates.Track> tracks = offered.getTracks(seed.buckets());
    List<TrackState> states = new ArrayList<>();
    for (int index = 0; index < tracks.size(); index++) {
      if (Arrays.binarySearch(seed.skippedIndexes(), index) < 0) {
        states.add(tracks.get(index).state());
      }
    }
    return states;
  }

  void removePeer(int peerId) {
    unansweredOffers.keySet().removeIf(key -> key.peerId() == peerId);
  }
}
