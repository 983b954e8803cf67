package org.trackpicture.core.replication;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The subscriber's end of the {@link Inventory} exchanges with one source. The subscriptions do not
 * wait for them: a track that is not seeded in time is sent in full.
 */
final class InventorySender {
  /** A longer queue would delay the answers to the source's matches. */
  private static final int MAX_QUEUED_BYTES = 2 * Network.MAX_DATAGRAM_BYTES;

  private static final int MAX_TRACKS_PER_POLL = 3_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final int peerId;
  private final Set<Integer> waitingShards = new LinkedHashSet<>();
  private final Map<Integer, Inventory> inventoriesByShard = new HashMap<>();

  InventorySender(ReplicationContext context, Replica replica, int peerId) {
    this.context = context;
    this.replica = replica;
    this.peerId = peerId;
  }

  void addShard(int shard) {
    waitingShards.add(shard);
  }

  /** Sends offers while the uplink has room, except of states that the source has forgotten. */
  void sendOffers(IntPredicate needsOffer) {
    int trackCount = 0;
    while (!waitingShards.isEmpty()
        && trackCount < MAX_TRACKS_PER_POLL
        && context.links().isHeard(peerId)
        && context.links().getQueuedBytes(peerId, Channel.PICTURE) < MAX_QUEUED_BYTES) {
      int shard = waitingShards.iterator().next();
      waitingShards.remove(shard);
      ShardReplica held = replica.getShard(shard);
      if (needsOffer.test(shard)
          && context.getNowMillis() - held.asOfMillis < StateHistory.RETENTION_MILLIS
          && held.entries.size() > held.tombstoneCount
          && !inventoriesByShard.containsKey(shard)) {
        // Each poll has its own time, and offers a shard at most once.
        Inventory inventory = Inventory.fromReplica(context.getNowMillis(), held);
        inventoriesByShard.put(shard, inventory);
        context.sendMessage(
            peerId,
            new InventoryMessage.Offer(shard, inventory.serial, inventory.getFingerprints()));
        trackCount += held.entries.size();
      }
    }
  }

  void onMatch(InventoryMessage.Match match) {
    Inventory inventory = inventoriesByShard.get(match.shard());
    int[] blocks = {};
    // An offer is forgotten if the source closes the stream that preceded it.
    if (inventory != null && inventory.serial == match.serial()) {
      inventory.removeStates(match.unmatchedIndexes());
      blocks = inventory.findEqualBlocks(match.blockDigests());
      inventory.retainBlocks(blocks);
      if (blocks.length == 0) {
        inventoriesByShard.remove(match.shard());
      }
    }
    context.sendMessage(peerId, new InventoryMessage.Accept(match.shard(), match.serial(), blocks));
  }

  /** Returns the states that the source has just added to its dictionary. */
  List<TrackState> onSeed(InventoryMessage.Seed seed) {
    Inventory inventory = inventoriesByShard.remove(seed.shard());
    if (inventory == null || inventory.serial != seed.serial()) {
      throw new MalformedDataException("no inventory has serial " + seed.serial());
    }
    inventory.removeStates(seed.skippedIndexes());
    return inventory.getSeedStates();
  }
}
