package org.trackpicture.core.replication.stream;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackState;

/**
 * The subscriber's end of seeding with an {@link Inventory}. The subscriptions do not wait for it:
 * a track that is not seeded in time is sent in full.
 */
final class InventorySender {
  /** Keeps the uplink busy. Offers that wait here follow a further change of relay. */
  private static final int MAX_QUEUED_BYTES = 2 * Network.MAX_DATAGRAM_BYTES;

  private static final int MAX_TRACKS_PER_POLL = 3_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final Set<Integer> waitingShards = new LinkedHashSet<>();
  private final UnansweredOffers<Inventory> offers;

  InventorySender(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    offers = new UnansweredOffers<>(context.getShardCount());
  }

  /** Makes {@code shard} the last one to be offered. */
  void addShard(int shard) {
    waitingShards.remove(shard);
    waitingShards.add(shard);
  }

  /** Sends offers while the uplink has room, except of states that the source has forgotten. */
  void sendOffers(int peerId, IntPredicate needsOffer) {
    int trackCount = 0;
    while (!waitingShards.isEmpty()
        && trackCount < MAX_TRACKS_PER_POLL
        && context.links().isHeard(peerId)
        && context.links().getQueuedBytes(peerId, Channel.PICTURE) < MAX_QUEUED_BYTES) {
      int shard = waitingShards.iterator().next();
      waitingShards.remove(shard);
      ShardReplica held = replica.getShard(shard);
      if (needsOffer.test(shard)
          && context.getNowMillis() - held.getAsOfMillis() < StateHistory.RETENTION_MILLIS
          && held.getEntries().size() > held.getTombstoneCount()
          && offers.canAddOffer(peerId, shard)) {
        Inventory inventory = Inventory.fromReplica(held);
        offers.addOffer(peerId, shard, inventory);
        context.sendMessage(peerId, inventory.createOffer(shard));
        trackCount += held.getEntries().size();
      }
    }
  }

  /** Returns the states that the source has just added to its dictionary. */
  List<TrackState> onSeed(int peerId, InventoryMessage.Seed seed) {
    return offers.removeOffer(peerId, seed.shard()).getSeedStates(seed.skippedIndexes());
  }

  void removePeer(int peerId) {
    offers.removePeer(peerId);
  }
}
