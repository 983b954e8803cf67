package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;

/** The shared streams of a source. Those with the same shards merge into the largest. */
final class SharedStreams {
  private static final long ADMISSION_INTERVAL_MILLIS = 200;

  /** Limits the time that comparing dictionaries takes from one poll. */
  private static final int COMPARED_SLOTS_PER_SUBSCRIBER = 2_500;

  private static final int MIN_COMPARED_SLOT_COUNT = 40_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final List<SharedStream> streams = new ArrayList<>();
  private long nextAdmissionMillis;

  SharedStreams(ReplicationContext context, Replica replica, ChangeRouter router) {
    this.context = context;
    this.replica = replica;
    this.router = router;
  }

  /** Returns a stream without members that continues {@code unsent} with {@code shards}. */
  SharedStream forkStream(UnsentChanges unsent, List<Integer> shards) {
    return addStream(shards, unsent.forkChanges(toSet(shards)::get));
  }

  private static BitSet toSet(List<Integer> shards) {
    BitSet set = new BitSet();
    shards.forEach(set::set);
    return set;
  }

  private SharedStream addStream(List<Integer> shards, UnsentChanges unsent) {
    SharedStream stream = new SharedStream(context, replica, router, shards, unsent);
    streams.add(stream);
    return stream;
  }

  /** Admits those of {@code subscribers} that keep up, and sends the frames that are due. */
  void runDueTasks(List<OutboundStream> subscribers, long nowMillis) {
    streams.removeIf(SharedStream::isClosed);
    if (nowMillis >= nextAdmissionMillis) {
      nextAdmissionMillis = nowMillis + ADMISSION_INTERVAL_MILLIS;
      admitSubscribers(subscribers, nowMillis);
    }
    streams.forEach(stream -> stream.runDueTasks(nowMillis));
  }

  private void admitSubscribers(List<OutboundStream> subscribers, long nowMillis) {
    Map<SharedStream, List<OutboundStream>> candidatesByStream = new LinkedHashMap<>();
    int maxSlotCount =
        Math.max(MIN_COMPARED_SLOT_COUNT, COMPARED_SLOTS_PER_SUBSCRIBER * subscribers.size());
    int slotCount = 0;
    for (OutboundStream subscriber : subscribers) {
      if (slotCount >= maxSlotCount || !subscriber.prepareToShare(nowMillis)) {
        continue;
      }
      SharedStream target = findLargestStream(subscriber.getShards());
      if (target == null) {
        TrackEncoder encoder = subscriber.getUnsentChanges().getEncoder();
        SharedStream stream =
            addStream(subscriber.getShards(), new UnsentChanges(encoder, shard -> true));
        stream.addMember(subscriber);
        stream.limitDictionary();
      } else {
        candidatesByStream.computeIfAbsent(target, unused -> new ArrayList<>()).add(subscriber);
        slotCount += target.getUnsentChanges().getDictionarySlotCount();
      }
    }
    for (SharedStream stream : streams) {
      SharedStream target = Objects.requireNonNull(findLargestStream(stream.getShards()));
      if (slotCount < maxSlotCount && !target.equals(stream) && stream.prepareToMerge(nowMillis)) {
        candidatesByStream
            .computeIfAbsent(target, unused -> new ArrayList<>())
            .addAll(stream.getMembers());
        slotCount += target.getUnsentChanges().getDictionarySlotCount();
      }
    }
    candidatesByStream.forEach((stream, candidates) -> stream.admitMembers(candidates, nowMillis));
  }

  private @Nullable SharedStream findLargestStream(List<Integer> shards) {
    return streams.stream()
        .filter(stream -> stream.getShards().equals(shards))
        .max(Comparator.comparingInt(SharedStream::getMemberCount))
        .orElse(null);
  }
}
