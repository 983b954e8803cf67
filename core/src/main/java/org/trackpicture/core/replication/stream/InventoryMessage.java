package org.trackpicture.core.replication.stream;

import java.util.BitSet;
import java.util.List;
import org.trackpicture.core.wire.Signed;
import org.trackpicture.core.wire.Sorted;

/**
 * The messages in which a source learns what a subscriber holds of one shard; see {@link
 * Inventory}.
 */
@SuppressWarnings("ArrayRecordComponent")
interface InventoryMessage extends StreamMessage {

  /**
   * The ascending fingerprints and low version bits of the subscriber's live states, and the limits
   * of their times and versions.
   */
  record Offer(
      int shard,
      int @Sorted [] fingerprints,
      BitSet versionBits,
      @Signed long newestTime,
      long newestVersion,
      long digest)
      implements InventoryMessage, Request, OfShard {}

  /**
   * The source's guesses for the oldest unanswered offer. An index in neither list has a partial
   * state.
   */
  record Match(
      int @Sorted [] unknownIndexes,
      int @Sorted [] wholeIndexes,
      List<Long> identityDigests,
      List<Long> stateDigests)
      implements InventoryMessage {}

  /**
   * The subscriber's result for each block, and its other live tracks. An empty shard starts with
   * this.
   */
  record Accept(int shard, List<Inventory.Agreement> agreements, IdSet unseededIds)
      implements InventoryMessage, Request, OfShard {}

  /** The states of the oldest unanswered acceptance enter the dictionary now. */
  record Seed(int shard) implements InventoryMessage, OfShard {}

  /**
   * Tracks that the subscriber's consoles show, which the source cannot tell from its dictionary.
   */
  record WatchedTracks(int shard, IdSet ids) implements InventoryMessage, Request, OfShard {}

  /**
   * Precedes an offer that is probably needless. A source with the same digest seeds all live
   * states at once. A source that follows the log compares its states at the subscription's
   * watermark.
   */
  record Summary(int shard, long digest) implements InventoryMessage, Request, OfShard {}

  /** Answers an offer whose digest confirms every guess. Its seed follows without an acceptance. */
  record FullMatch() implements InventoryMessage {}

  /** Answers a summary in place of a seed. */
  record Mismatch(int shard) implements InventoryMessage, OfShard {}
}
