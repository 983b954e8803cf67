package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The subscriptions of one stream, by shard. */
final class Subscriptions {
  private static final long MIN_DIGEST_INTERVAL_MILLIS = 30_000;

  /** A post hashes about its whole replica per interval, so a larger one has a longer interval. */
  private static final int DIGESTED_TRACKS_PER_MILLISECOND = 3;

  /** A track that has not changed for this long after a subscription counts as idle. */
  private static final long OLD_SUBSCRIPTION_MILLIS = 30_000;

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

  /** Returns whether every track that is not idle has changed since the subscriptions started. */
  boolean areAllOld(long nowMillis) {
    return all.stream()
        .allMatch(subscription -> nowMillis - subscription.startMillis >= OLD_SUBSCRIPTION_MILLIS);
  }

  /** Returns the current subscription whose digest is most overdue, or null. */
  @Nullable Subscription findDigestDue(long nowMillis, int replicaEntryCount) {
    long intervalMillis =
        Math.max(MIN_DIGEST_INTERVAL_MILLIS, replicaEntryCount / DIGESTED_TRACKS_PER_MILLISECOND);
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
