package org.trackpicture.server.fanout;

import java.util.List;
import org.trackpicture.core.track.TrackState;

/**
 * One cursor that goes round a picture in blocks of slots, for all subscriptions that scan it. A
 * block is read once and encoded once per format. A subscription joins wherever the cursor is, and
 * gets the blocks that it skips while congested on a later round.
 */
final class SharedScan {
  static final int BLOCK_SLOTS = StepBatch.CAPACITY;

  private final StepBatch states = new StepBatch();
  private int block;
  private int cursor;

  /** Loads the next block that a subscription can take now, and returns all that can take it. */
  List<Subscription> loadNextBlock(List<Subscription> subscriptions) {
    states.clear();
    Subscription nearest = null;
    int nearestBlock = 0;
    for (Subscription subscription : subscriptions) {
      if (subscription.isScanning() && subscription.pollWritable()) {
        int pendingBlock = subscription.findPendingBlock(cursor);
        // As an unsigned distance, a block behind the cursor is farther than any block ahead.
        if (nearest == null
            || Integer.compareUnsigned(pendingBlock - cursor, nearestBlock - cursor) < 0) {
          nearest = subscription;
          nearestBlock = pendingBlock;
        }
      }
    }
    if (nearest == null) {
      cursor = 0;
      return List.of();
    }
    block = nearestBlock;
    cursor = block + 1;
    Picture picture = nearest.getPicture();
    int endSlot = Math.min(picture.getSlotCount(), (block + 1) * BLOCK_SLOTS);
    for (int slot = block * BLOCK_SLOTS; slot < endSlot; slot++) {
      TrackState track = picture.getTrack(slot);
      if (track != null) {
        states.addStep(new Step(slot, track, 0, null), picture.getCategories(slot));
      }
    }
    return subscriptions.stream()
        .filter(subscription -> subscription.awaitsBlock(picture, block))
        .toList();
  }

  int getBlock() {
    return block;
  }

  /** Returns the loaded block's tracks, as steps for a subscriber that holds none of them. */
  StepBatch getStates() {
    return states;
  }
}
