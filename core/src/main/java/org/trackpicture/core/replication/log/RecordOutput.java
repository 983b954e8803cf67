package org.trackpicture.core.replication.log;

import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.wire.ByteWriter;

/** The records that wait for the next message to one peer. */
final class RecordOutput {
  private final ReplicationContext context;
  private final int peerId;
  private final RecordFormat format;
  private final Counters.Counter sentStateCounter;
  private final Counters.Counter sentByteCounter;
  private ByteWriter writer = PictureMessage.startMessage(PictureMessage.Type.LOG_RECORDS);

  RecordOutput(ReplicationContext context, int peerId) {
    this.context = context;
    this.peerId = peerId;
    format = new RecordFormat(context.getShardCount());
    sentStateCounter = context.counters().getCounter("picture_states_sent");
    sentByteCounter = context.counters().getCounter("picture_frame_bytes_sent");
  }

  int getByteCount() {
    return writer.getLength() - 1;
  }

  /** Returns whether the link can take a further record without building a queue. */
  boolean hasCapacity() {
    return context.links().getSendCapacityBytes(peerId, Channel.PICTURE) > getByteCount();
  }

  void writeEntry(int shard, LogEntry entry) {
    format.writeEntry(shard, entry, writer);
    sentStateCounter.add(entry.end().index() - entry.previous().index());
  }

  void writeCommit(int shard, LogPosition position) {
    format.writeCommit(shard, position, RecordFormat.NO_TIME, false, writer);
  }

  /** Writes a commit with the local time before which nothing after {@code position} was saved. */
  void writeClaim(int shard, LogPosition position, long asOfMillis, boolean isAhead) {
    format.writeCommit(
        shard,
        position,
        asOfMillis == ReplicationContext.NEVER_MILLIS
            ? RecordFormat.NO_TIME
            : asOfMillis + context.getClusterOffsetMillis(),
        isAhead,
        writer);
  }

  void flushRecords() {
    if (getByteCount() > 0) {
      sentByteCounter.add(writer.getLength());
      context.links().sendMessage(peerId, Channel.PICTURE, writer.toByteArray());
      writer = PictureMessage.startMessage(PictureMessage.Type.LOG_RECORDS);
    }
  }
}
