package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The shared streams of a source, at most one for each set of shards. */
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
      SharedStream stream =
          streams.stream()
              .filter(shared -> shared.getShards().equals(subscriber.getShards()))
              .findFirst()
              .orElse(null);
      if (stream == null) {
        streams.add(new SharedStream(context, replica, router, subscriber));
      } else {
        candidatesByStream.computeIfAbsent(stream, unused -> new ArrayList<>()).add(subscriber);
        slotCount += stream.getUnsentChanges().getDictionarySlotCount();
      }
    }
    candidatesByStream.forEach((stream, candidates) -> stream.admitMembers(candidates, nowMillis));
  }
}
