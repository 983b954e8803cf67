package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;

/** Adds one subscriber's positions and as-of times to encoded states, and sends the frame. */
final class FrameWriter {
  private final ReplicationContext context;
  private final int peerId;
  private final PositionAnnouncer announcer;
  private final FrameFormat format;
  private final Counters.Counter sentStateCounter;
  private final Counters.Counter sentByteCounter;

  FrameWriter(
      ReplicationContext context, Replica replica, Subscriptions subscriptions, int peerId) {
    this.context = context;
    this.peerId = peerId;
    announcer = new PositionAnnouncer(context, replica, subscriptions);
    format = new FrameFormat(context.getShardCount());
    sentStateCounter = context.counters().getCounter("picture_states_sent");
    sentByteCounter = context.counters().getCounter("picture_frame_bytes_sent");
  }

  /** Sends {@code batch}, which was just taken from {@code unsent}, and returns the byte count. */
  int sendFrame(
      UnsentChanges.Batch batch,
      List<Frame.IndexBound> indexBounds,
      UnsentChanges unsent,
      boolean isRelayed) {
    List<Frame.Position> positions =
        announcer.takePositions(
            isRelayed,
            unsent.getOldestMillis(Priority.ROUTINE),
            unsent.getOldestMillis(Priority.WATCHED));
    byte[] message =
        format.writeFrame(
            new Frame(
                indexBounds,
                positions,
                announcer.getAsOfClusterMillis(),
                announcer.getWatchedAsOfClusterMillis(),
                batch.encodedStates()));
    context.links().sendMessage(peerId, Channel.PICTURE, message);
    sentStateCounter.add(batch.entries().size());
    sentByteCounter.add(message.length);
    return message.length;
  }
}
