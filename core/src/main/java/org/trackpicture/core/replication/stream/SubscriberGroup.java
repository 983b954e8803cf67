package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * Subscribers with one encoder that make the same {@link SubscriptionChange}. They continue on one
 * fork of it, so that a new shard is seeded and encoded once.
 */
final class SubscriberGroup {
  /**
   * What the members have in common.
   *
   * @param origin null for streams that have no dictionary yet
   */
  record Key(
      @Nullable SharedStream origin,
      List<Integer> shards,
      Map<Integer, DictionarySeeder.OfferClass> offerClassesByShard) {}

  /** Later changes of all shards wait for the initial entries, whatever their priority. */
  private static final long MAX_TRANSFER_MILLIS = 1_000;

  private static final int BITS_PER_SEEDED_STATE = 25;
  private static final int BITS_PER_NEW_STATE = 90;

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
    if (!stream.canChangeInGroup()
        || change.watermarksByShard().entrySet().stream()
            .anyMatch(
                added -> replica.getShard(added.getKey()).lacksTombstonesAfter(added.getValue()))) {
      return null;
    }
    Map<Integer, DictionarySeeder.OfferClass> offerClassesByShard = new TreeMap<>();
    change
        .offersByShard()
        .forEach((shard, offer) -> offerClassesByShard.put(shard, seeder.classifyOffer(offer)));
    return new Key(stream.getSharedStream(), change.shards(), offerClassesByShard);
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
    long bitCount = 0;
    for (int shard : change.watermarksByShard().keySet()) {
      List<ReplicaEntry> entries = replica.getShard(shard).getEntriesAfter(getMinWatermark(shard));
      initialEntries.addAll(entries);
      bitCount +=
          (long) entries.size()
              * (change.offersByShard().containsKey(shard)
                  ? BITS_PER_SEEDED_STATE
                  : BITS_PER_NEW_STATE);
    }
    boolean isLoneCatchUp = changesByMember.size() == 1 && first.getSharedStream() == null;
    if (isLoneCatchUp
        || bitCount > MAX_TRANSFER_MILLIS * getMinMemberKbps()
        || !first.getUnsentChanges().hasQueueCapacity(initialEntries.size())) {
      return false;
    }
    SharedStream stream = sharedStreams.forkStream(first.getUnsentChanges(), change.shards());
    changesByMember.forEach((member, ownChange) -> member.applyChange(ownChange, stream));
    stream.limitDictionary();
    TrackEncoder encoder = stream.getUnsentChanges().getEncoder();
    change
        .offersByShard()
        .keySet()
        .forEach(shard -> seeder.seedFromPastStates(getOffers(shard), encoder));
    stream.getUnsentChanges().queueEntries(initialEntries, context.getNowMillis());
    return true;
  }

  /**
   * Returns the rate of the slowest member, or each member's share of the uplink if that is lower.
   */
  private int getMinMemberKbps() {
    ClusterView view = context.view();
    return getMembers().stream()
        .mapToInt(member -> view.getLinkKbps(member.getPeerId()))
        .reduce(view.getLinkKbps(view.getLocalPostId()) / changesByMember.size(), Math::min);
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
