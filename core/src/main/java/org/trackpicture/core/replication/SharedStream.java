package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.PictureMessage.RetainSlots;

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

  private final ReplicationContext context;
  private final Replica replica;
  private final ChangeRouter router;
  private final List<Integer> shards;
  private final TrackEncoder encoder;
  private final UnsentChanges unsent;
  private final List<OutboundStream> members = new ArrayList<>();
  private long nextFrameMillis;

  /** Takes over the encoder of {@code founder}, which must have sent all its changes. */
  SharedStream(
      ReplicationContext context, Replica replica, ChangeRouter router, OutboundStream founder) {
    this.context = context;
    this.replica = replica;
    this.router = router;
    shards = founder.getShards();
    encoder = founder.getEncoder();
    unsent = new UnsentChanges(encoder, shard -> true);
    shards.forEach(shard -> router.addReceiver(shard, this));
    addMember(founder);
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

  private void addMember(OutboundStream stream) {
    members.add(stream);
    stream.joinSharedStream(this);
  }

  void removeMember(OutboundStream stream) {
    members.remove(stream);
    if (members.isEmpty()) {
      shards.forEach(shard -> router.removeReceiver(shard, this));
    }
  }

  /** Adds each of {@code candidates} whose dictionary is close enough to the shared one. */
  void admitMembers(List<OutboundStream> candidates, long nowMillis) {
    if (!unsent.isEmpty()) {
      sendFrame(nowMillis);
    }
    if (!unsent.isEmpty()) {
      return;
    }
    CommonDictionary common = new CommonDictionary(encoder, replica, shards);
    List<OutboundStream> admitted = new ArrayList<>();
    for (OutboundStream candidate : candidates) {
      if (common.tryIntersect(candidate.getEncoder(), candidate.hasOldSubscriptions(nowMillis))) {
        admitted.add(candidate);
      }
    }
    if (admitted.isEmpty()) {
      return;
    }
    for (OutboundStream stream : admitted) {
      context.sendMessage(
          stream.getPeerId(), RetainSlots.fromSlots(common.getSlots(stream.getEncoder())));
    }
    int[] retainedSlots = common.getSlots(encoder);
    RetainSlots selection = RetainSlots.fromSlots(retainedSlots);
    members.forEach(member -> context.sendMessage(member.getPeerId(), selection));
    encoder.retainSlots(retainedSlots);
    admitted.forEach(this::addMember);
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
    List.copyOf(members).forEach(OutboundStream::leaveAfterOverrun);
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
