package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;

/**
 * Subscribers with one encoder that make the same {@link SubscriptionChange}. They continue on one
 * fork of it, so that a new shard is seeded and encoded once.
 */
final class SubscriberGroup {
  /**
   * What the members have in common.
   *
   * @param origin null for streams that have no dictionary yet
   * @param startsByShard for each added shard, the class of the offer or else the watermark
   */
  record Key(@Nullable SharedStream origin, List<Integer> shards, Map<Integer, ?> startsByShard) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final DictionarySeeder seeder;
  private final Map<OutboundStream, SubscriptionChange> changesByMember = new LinkedHashMap<>();

  SubscriberGroup(ReplicationContext context, Replica replica, DictionarySeeder seeder) {
    this.context = context;
    this.replica = replica;
    this.seeder = seeder;
  }

  /** Returns null if {@code stream} cannot make {@code change} together with others. */
  static @Nullable Key findKey(
      OutboundStream stream, SubscriptionChange change, Replica replica, DictionarySeeder seeder) {
    Map<Integer, Object> startsByShard = new TreeMap<>();
    for (Map.Entry<Integer, Long> added : change.watermarksByShard().entrySet()) {
      if (replica.getShard(added.getKey()).lacksTombstonesAfter(added.getValue())) {
        return null;
      }
      PastStateMessage.Offer offer = change.offersByShard().get(added.getKey());
      startsByShard.put(
          added.getKey(), offer == null ? added.getValue() : seeder.classifyOffer(offer));
    }
    return stream.canChangeInGroup()
        ? new Key(stream.getSharedStream(), change.shards(), startsByShard)
        : null;
  }

  void addMember(OutboundStream stream, SubscriptionChange change) {
    changesByMember.put(stream, change);
  }

  List<OutboundStream> getMembers() {
    return List.copyOf(changesByMember.keySet());
  }

  /**
   * Makes the change, or nothing if it is a catch-up that needs the priorities of a private stream.
   */
  boolean tryApplyChange(SharedStreams sharedStreams) {
    OutboundStream first = getMembers().get(0);
    SubscriptionChange change = Objects.requireNonNull(changesByMember.get(first));
    List<ReplicaEntry> initialEntries = new ArrayList<>();
    for (int shard : change.watermarksByShard().keySet()) {
      initialEntries.addAll(replica.getShard(shard).getEntriesAfter(getMinWatermark(shard)));
    }
    boolean isLoneCatchUp = changesByMember.size() == 1 && first.getSharedStream() == null;
    if (isLoneCatchUp || !first.getUnsentChanges().hasQueueCapacity(initialEntries.size())) {
      return false;
    }
    SharedStream stream = sharedStreams.forkStream(first.getUnsentChanges(), change.shards());
    changesByMember.forEach((member, ownChange) -> member.applyChange(ownChange, stream));
    stream.limitDictionary();
    TrackEncoder encoder = stream.getUnsentChanges().getEncoder();
    change.offersByShard().keySet().forEach(shard -> seeder.onOffers(getOffers(shard), encoder));
    stream.getUnsentChanges().queueEntries(initialEntries, context.getNowMillis());
    return true;
  }

  private long getMinWatermark(int shard) {
    return changesByMember.values().stream()
        .mapToLong(change -> Objects.requireNonNull(change.watermarksByShard().get(shard)))
        .min()
        .orElseThrow();
  }

  private Map<Integer, PastStateMessage.Offer> getOffers(int shard) {
    Map<Integer, PastStateMessage.Offer> offersByPeer = new TreeMap<>();
    changesByMember.forEach(
        (member, change) ->
            offersByPeer.put(
                member.getPeerId(), Objects.requireNonNull(change.offersByShard().get(shard))));
    return offersByPeer;
  }
}
