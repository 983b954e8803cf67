package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one subscriber adds to its stream and removes from it, as after a change of
 * standby. Only such requests can be applied to several subscribers at once.
 *
 * @param shards the shards of the stream after the change, in ascending order
 * @param watermarksByShard the subscriber's watermark of each added shard
 */
record SubscriptionChange(
    List<Integer> shards,
    List<Integer> removedShards,
    SortedMap<Integer, Long> watermarksByShard,
    Map<Integer, PastStateMessage.Offer> offersByShard) {

  /** Returns null if {@code requests} do anything else, or leave the stream without a shard. */
  static @Nullable SubscriptionChange fromRequests(
      List<StreamMessage.StreamRequest> requests, List<Integer> oldShards) {
    SortedMap<Integer, Long> watermarksByShard = new TreeMap<>();
    Map<Integer, PastStateMessage.Offer> offersByShard = new TreeMap<>();
    List<Integer> removedShards = new ArrayList<>();
    boolean isValid = true;
    for (StreamMessage.StreamRequest request : requests) {
      if (request instanceof PastStateMessage.Offer offer) {
        isValid &= offersByShard.put(offer.shard(), offer) == null;
      } else if (request instanceof StreamMessage.Unsubscribe unsubscribe) {
        removedShards.addAll(unsubscribe.shards());
      } else if (request instanceof StreamMessage.Subscribe subscribe && !subscribe.isRelayed()) {
        for (StreamMessage.ShardRequest shard : subscribe.shards()) {
          isValid &= !shard.isRepair() && !oldShards.contains(shard.shard());
          watermarksByShard.put(shard.shard(), shard.watermark());
        }
      } else {
        return null;
      }
    }
    List<Integer> shards =
        Stream.concat(oldShards.stream(), watermarksByShard.keySet().stream())
            .filter(shard -> !removedShards.contains(shard))
            .sorted()
            .toList();
    return isValid
            && !shards.isEmpty()
            && oldShards.containsAll(removedShards)
            && watermarksByShard.keySet().containsAll(offersByShard.keySet())
        ? new SubscriptionChange(shards, removedShards, watermarksByShard, offersByShard)
        : null;
  }
}
