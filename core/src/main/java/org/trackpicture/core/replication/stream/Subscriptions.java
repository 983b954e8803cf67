package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ShardDigests;

/** The subscriptions of one stream, by shard. */
final class Subscriptions {

  private final @Nullable Subscription[] subscriptionsByShard;
  private List<Subscription> all = List.of();
  private List<Integer> shards = List.of();

  Subscriptions(int shardCount) {
    subscriptionsByShard = new Subscription[shardCount];
  }

  @Nullable Subscription findSubscription(int shard) {
    return subscriptionsByShard[shard];
  }

  /** Returns an immutable list in shard order. */
  List<Subscription> getAll() {
    return all;
  }

  boolean containsShard(int shard) {
    return subscriptionsByShard[shard] != null;
  }

  /** Returns an immutable list in ascending order. */
  List<Integer> getShards() {
    return shards;
  }

  /** Returns the current subscription whose digest is most overdue, or null. */
  @Nullable Subscription findDigestDue(long nowMillis, int replicaEntryCount) {
    long intervalMillis = ShardDigests.getIntervalMillis(replicaEntryCount);
    return all.stream()
        .filter(
            subscription ->
                subscription.isAnnouncedCurrent
                    && nowMillis - subscription.lastDigestMillis >= intervalMillis)
        .min(Comparator.comparingLong(subscription -> subscription.lastDigestMillis))
        .orElse(null);
  }

  /** Replaces the subscription of {@code shard}, or removes it if {@code subscription} is null. */
  void setSubscription(int shard, @Nullable Subscription subscription) {
    subscriptionsByShard[shard] = subscription;
    all = Arrays.stream(subscriptionsByShard).filter(Objects::nonNull).toList();
    shards = all.stream().map(member -> member.shard).toList();
  }
}
