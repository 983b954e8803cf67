package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackState;

/** The subscriber's end of seeding with {@link PastStates}. */
final class PastStateOffers {
  /** Nearly every report that was observed this long before the as-of time has been applied. */
  private static final long ARRIVAL_MARGIN_MILLIS = 1_500;

  /** Subscribers that choose the same time get the same dictionary, and can share a stream. */
  private static final long TIME_STEP_MILLIS = 3_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final UnansweredOffers<PastStates> offers;

  PastStateOffers(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    offers = new UnansweredOffers<>(context.getShardCount());
  }

  /** Offers the past states of {@code shard}, unless the source has probably forgotten them. */
  void sendOffer(int peerId, int shard) {
    ShardReplica held = replica.getShard(shard);
    if (held.getEntries().isEmpty()
        || context.getNowMillis() - held.getAsOfMillis() > StateHistory.RETENTION_MILLIS / 2
        || !offers.canAddOffer(peerId, shard)) {
      return;
    }
    long millis = held.getAsOfMillis() + context.getClusterOffsetMillis() - ARRIVAL_MARGIN_MILLIS;
    long time =
        context.settings().precision().toTime(millis - Math.floorMod(millis, TIME_STEP_MILLIS));
    PastStates states =
        PastStates.fromHistory(replica, shard, time, PastStates.selectBucketCount(held));
    offers.addOffer(peerId, shard, states);
    context.sendMessage(peerId, new PastStateMessage.Offer(shard, time, states.bucketDigests()));
  }

  /** Returns the states that the source has just added to its dictionary. */
  List<TrackState> onSeed(int peerId, PastStateMessage.Seed seed) {
    PastStates offered = offers.removeOffer(peerId, seed.shard());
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
    offers.removePeer(peerId);
  }
}
