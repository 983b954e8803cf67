package org.trackpicture.core.replication;

/**
 * Decides up to when a standby's own shards count as current. One that was cut off or paused may
 * have been replaced, and learns that only some time after its return.
 */
final class PublisherCurrency {
  private static final long MAX_POLL_GAP_MILLIS = 2_000;

  /**
   * Time after an outage within which a forced recovery, which the owner also missed, is learned.
   */
  private static final long SETTLING_MILLIS = 3_000;

  /** A planned change that is under way replaces a silent standby before any timeout. */
  private static final long MAX_SILENCE_MILLIS = 600;

  private final int shardCount;
  private long lastPollMillis;
  private long settledAtMillis;

  PublisherCurrency(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Advances the as-of time of each published shard, unless this post may have been replaced. */
  void runDueTasks(ReplicationContext context, Replica replica) {
    long nowMillis = context.getNowMillis();
    if (!context.view().hasQuorumContact()
        || (lastPollMillis != 0 && nowMillis - lastPollMillis > MAX_POLL_GAP_MILLIS)) {
      settledAtMillis = nowMillis + SETTLING_MILLIS;
    }
    lastPollMillis = nowMillis;
    if (nowMillis < settledAtMillis
        || !context.view().hasQuorumContactSince(nowMillis - MAX_SILENCE_MILLIS)) {
      return;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      if (replica.getShard(shard).publishingEpoch != 0
          && context.view().isStandbyConfirmed(shard)) {
        replica.advanceAsOf(shard, nowMillis, nowMillis);
      }
    }
  }
}
