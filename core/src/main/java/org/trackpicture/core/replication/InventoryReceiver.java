package org.trackpicture.core.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.TrackState;

/** The source's end of the {@link Inventory} exchanges with one subscriber. */
final class InventoryReceiver {
  private final ReplicationContext context;
  private final Replica replica;
  private final int peerId;
  private final Map<Integer, Inventory> inventoriesByShard = new HashMap<>();

  InventoryReceiver(ReplicationContext context, Replica replica, int peerId) {
    this.context = context;
    this.replica = replica;
    this.peerId = peerId;
  }

  void onOffer(InventoryMessage.Offer offer) {
    Inventory inventory =
        Inventory.fromOffer(offer, replica.getShard(offer.shard()), replica.getHistory());
    inventoriesByShard.put(offer.shard(), inventory);
    context.sendMessage(
        peerId,
        new InventoryMessage.Match(
            offer.shard(),
            offer.serial(),
            inventory.getUnknownIndexes(),
            inventory.computeBlockDigests()));
  }

  /** Adds the accepted states to {@code encoder}, which must serve only this subscriber. */
  void onAccept(InventoryMessage.Accept accept, TrackEncoder encoder) {
    Inventory inventory = inventoriesByShard.get(accept.shard());
    if (inventory == null || inventory.serial != accept.serial()) {
      return;
    }
    inventoriesByShard.remove(accept.shard());
    if (accept.blocks().length == 0) {
      return;
    }
    inventory.retainBlocks(accept.blocks());
    int[] skippedIndexes = inventory.findIndexes(state -> encoder.getSlot(state.id()) >= 0);
    inventory.removeStates(skippedIndexes);
    context.sendMessage(
        peerId, new InventoryMessage.Seed(accept.shard(), accept.serial(), skippedIndexes));
    List<TrackState> states = inventory.getSeedStates();
    states.forEach(encoder::seedTrack);
    context.counters().getCounter("picture_states_seeded").add(states.size());
  }
}
