package org.trackpicture.core.replication.log;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.wire.ByteWriter;

/** The records that wait for the next message to one peer. */
final class RecordOutput {
  private final Clock clock;
  private final Links links;
  private final ClusterView view;
  private final int peerId;
  private final RecordFormat format;
  private final Counters.Counter sentStateCounter;
  private final Counters.Counter sentByteCounter;
  private ByteWriter writer = new ByteWriter().writeByte(LogMessage.RECORDS_TYPE);

  RecordOutput(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      int peerId) {
    this.clock = clock;
    this.links = links;
    this.view = view;
    this.peerId = peerId;
    format = new RecordFormat(settings.getShardCount());
    sentStateCounter = counters.getCounter("picture_states_sent");
    sentByteCounter = counters.getCounter("picture_frame_bytes_sent");
  }

  int getByteCount() {
    return writer.getLength() - 1;
  }

  /** Returns whether the link can take a further record without building a queue. */
  boolean hasCapacity() {
    return links.getSendCapacityBytes(peerId, Channel.PICTURE) > getByteCount();
  }

  void writeEntry(int shard, LogEntry entry) {
    format.writeEntry(shard, entry, writer);
    sentStateCounter.add(entry.getUpdateCount());
  }

  void writeCommit(int shard, LogPosition position) {
    format.writeCommit(shard, position, RecordFormat.NO_TIME, false, writer);
  }

  /** Writes a commit with the local time before which nothing after {@code position} was saved. */
  void writeClaim(int shard, LogPosition position, long asOfMillis, boolean isAhead) {
    format.writeCommit(shard, position, toClusterMillis(asOfMillis), isAhead, writer);
  }

  void writeNotice(int shard, int standbyIndex, LogPosition position, long asOfMillis) {
    format.writeNotice(shard, standbyIndex, position, toClusterMillis(asOfMillis), writer);
  }

  private long toClusterMillis(long asOfMillis) {
    return asOfMillis == AsOfTimes.NEVER_MILLIS
        ? RecordFormat.NO_TIME
        : asOfMillis + AsOfTimes.getClusterOffsetMillis(view, clock);
  }

  void flushRecords() {
    if (getByteCount() > 0) {
      sentByteCounter.add(writer.getLength());
      links.sendMessage(peerId, Channel.PICTURE, writer.toByteArray());
      writer = new ByteWriter().writeByte(LogMessage.RECORDS_TYPE);
    }
  }
}
