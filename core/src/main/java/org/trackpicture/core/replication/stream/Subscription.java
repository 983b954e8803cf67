package org.trackpicture.core.replication.stream;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ShardPosition;

/** A source's record of one subscriber's interest in one shard. A restart creates a new one. */
final class Subscription {
  final int shard;

  /** The subscriber holds every state up to this index, so those are not sent; -1 for none. */
  final long skippedIndex;

  /** The position that the subscriber reaches once the initial entries are sent. */
  final ShardPosition initialPosition;

  final long startMillis;

  /** The highest watermark that the subscriber is known to reach. */
  long subscriberWatermark;

  int unsentInitialEntryCount;
  @Nullable ShardPosition announcedPosition;
  boolean isAnnouncedCurrent;
  int announcementCount;
  long lastDigestMillis;

  Subscription(
      int shard,
      long subscriberWatermark,
      boolean isReplacing,
      ShardPosition initialPosition,
      long nowMillis) {
    this.shard = shard;
    this.subscriberWatermark = subscriberWatermark;
    this.initialPosition = initialPosition;
    skippedIndex = isReplacing ? -1 : subscriberWatermark;
    startMillis = nowMillis;
    lastDigestMillis = nowMillis;
  }
}
