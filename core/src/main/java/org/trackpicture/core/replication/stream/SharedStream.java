package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.stream.StreamMessage.RetainSlots;

/**
 * One encoder for all subscribers that have the same shards and keep up with every version. Each
 * member gets the same encoded states after its own frame header. A member that falls behind
 * continues with a fork of the encoder, so it never delays the others.
 */
final class SharedStream implements ChangeRouter.Receiver {
  /** A frame goes to every member at once, so a larger one would queue on the uplink. */
  private static final int MAX_FRAME_BYTES = 4_096;

  /** Lets a source catch up whose polls are far apart. */
  private static final int MAX_FRAMES_PER_POLL = 8;

  /**
   * A delay of all members is the source's own, and private encoders would multiply its work. This
   * covers the first states of 600,000 tracks; see journal/shared-streams.md.
   */
  private static final long MAX_SOURCE_DELAY_MILLIS = 12_000;

  private static final long MERGE_INTERVAL_MILLIS = 1_000;

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final List<Integer> shards;
  private final UnsentChanges unsent;
  private final List<OutboundStream> members = new ArrayList<>();
  private long nextMergeMillis;
  private long nextFrameMillis;

  /** {@code unsent} must not be compacting. */
  SharedStream(
      ReplicationContext context,
      Replica replica,
      ChangeRouter router,
      List<Integer> shards,
      UnsentChanges unsent) {
    this.context = context;
    this.replica = replica;
    this.router = router;
    this.shards = shards;
    this.unsent = unsent;
    shards.forEach(shard -> router.addReceiver(shard, this));
    nextMergeMillis = context.getNowMillis() + MERGE_INTERVAL_MILLIS;
  }

  List<Integer> getShards() {
    return shards;
  }

  UnsentChanges getUnsentChanges() {
    return unsent;
  }

  /** Returns whether the last member has left. Such a stream gets no more changes. */
  boolean isClosed() {
    return members.isEmpty();
  }

  List<OutboundStream> getMembers() {
    return List.copyOf(members);
  }

  int getMemberCount() {
    return members.size();
  }

  /** {@code stream} must have this stream's dictionary and unsent changes. */
  void addMember(OutboundStream stream) {
    members.add(stream);
    stream.joinSharedStream(this);
  }

  void removeMember(OutboundStream stream) {
    members.remove(stream);
    if (members.isEmpty()) {
      shards.forEach(shard -> router.removeReceiver(shard, this));
    }
  }

  /** Sends the queued changes and returns true if the members can join another stream now. */
  boolean prepareToMerge(long nowMillis) {
    if (nowMillis < nextMergeMillis) {
      return false;
    }
    nextMergeMillis = nowMillis + MERGE_INTERVAL_MILLIS;
    return tryFlush(nowMillis);
  }

  private boolean tryFlush(long nowMillis) {
    if (!unsent.isEmpty() && members.stream().anyMatch(OutboundStream::hasSendCapacity)) {
      sendFrame(nowMillis);
    }
    return unsent.isEmpty();
  }

  /** Adds each of {@code candidates} whose dictionary is close enough to the shared one. */
  void admitMembers(List<OutboundStream> candidates, long nowMillis) {
    if (!tryFlush(nowMillis)) {
      return;
    }
    CommonDictionary common = new CommonDictionary(unsent.getEncoder(), this::sendsTrack);
    Map<TrackEncoder, List<OutboundStream>> candidatesByEncoder =
        candidates.stream()
            .collect(
                Collectors.groupingBy(
                    stream -> stream.getUnsentChanges().getEncoder(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    candidatesByEncoder
        .entrySet()
        .removeIf(
            entry ->
                !common.tryIntersect(
                    entry.getKey(), entry.getValue().get(0).hasOldSubscriptions(nowMillis)));
    if (!candidatesByEncoder.isEmpty()) {
      candidatesByEncoder.forEach(
          (encoder, streams) -> sendRetainedSlots(streams, common.getSlots(encoder)));
      retainSlots(common);
      candidatesByEncoder.values().forEach(streams -> streams.forEach(this::addMember));
    }
  }

  /** Removes the tracks of other shards from the dictionary, if they are a third of it. */
  void limitDictionary() {
    if (2L * unsent.getDictionarySlotCount() > 3L * replica.countEntries(shards)) {
      CommonDictionary common = new CommonDictionary(unsent.getEncoder(), this::sendsTrack);
      common.removeObsoleteTracks();
      retainSlots(common);
    }
  }

  private boolean sendsTrack(String trackId) {
    ReplicaEntry entry = replica.findEntry(trackId);
    return entry != null && shards.contains(entry.shard);
  }

  private void retainSlots(CommonDictionary common) {
    int[] slots = common.getSlots(unsent.getEncoder());
    sendRetainedSlots(members, slots);
    unsent.getEncoder().retainSlots(slots);
  }

  private void sendRetainedSlots(List<OutboundStream> streams, int[] slots) {
    RetainSlots message = RetainSlots.fromSlots(slots);
    streams.forEach(stream -> context.sendMessage(stream.getPeerId(), message));
  }

  @Override
  public void onChange(UnsentChanges.Change change) {
    unsent.addChange(change);
    if (unsent.isQueueFull()) {
      releaseMembers();
    }
  }

  /** Compaction and priorities are per subscriber, so they need private streams. */
  private void releaseMembers() {
    getMembers().forEach(OutboundStream::leaveAfterOverrun);
  }

  void runDueTasks(long nowMillis) {
    if (unsent.getOldestMillis(Priority.ROUTINE) < nowMillis - MAX_SOURCE_DELAY_MILLIS) {
      releaseMembers();
    }
    // Before any frame, so that the changes for a silent member can be compacted.
    for (int index = members.size() - 1; index >= 0; index--) {
      if (!context.links().isHeard(members.get(index).getPeerId())) {
        members.get(index).leaveAfterOverrun();
      }
    }
    for (int count = 0; count < MAX_FRAMES_PER_POLL && isFrameDue(nowMillis); count++) {
      sendFrame(nowMillis);
    }
  }

  private boolean isFrameDue(long nowMillis) {
    return !unsent.isEmpty()
        && (nowMillis >= nextFrameMillis || unsent.fillsFrame(FrameLimits.MIN_FRAME_BYTES))
        && members.stream().anyMatch(OutboundStream::hasSendCapacity);
  }

  private void sendFrame(long nowMillis) {
    UnsentChanges.Batch batch =
        unsent.takeBatch(MAX_FRAME_BYTES, nowMillis, context.view().getClusterTimeMillis());
    context.counters().getCounter("picture_states_encoded").add(batch.entries().size());
    List<Frame.IndexBound> bounds = Frame.getIndexBounds(batch.entries(), shards);
    long minRoundTripMillis = Long.MAX_VALUE;
    for (OutboundStream member : members) {
      member.sendBatch(batch, bounds, nowMillis);
      minRoundTripMillis =
          Math.min(minRoundTripMillis, context.links().getRoundTripMillis(member.getPeerId()));
    }
    if (unsent.isEmpty()) {
      nextFrameMillis =
          nowMillis + FrameLimits.getFastIntervalMillis(minRoundTripMillis, members.size());
    }
  }
}
