package org.trackpicture.core.replication.log;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.log.RecordFormat.Kind;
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

  void writePosition(Kind kind, int shard, LogPosition position) {
    format.writePosition(kind, shard, position, RecordFormat.NO_TIME, writer);
  }

  /** Also writes the local time before which nothing after {@code position} was saved. */
  void writeClaim(Kind kind, int shard, LogPosition position, long asOfMillis) {
    long clusterMillis =
        asOfMillis == AsOfTimes.NEVER_MILLIS
            ? RecordFormat.NO_TIME
            : asOfMillis + AsOfTimes.getClusterOffsetMillis(view, clock);
    format.writePosition(kind, shard, position, clusterMillis, writer);
  }

  void flushRecords() {
    if (getByteCount() > 0) {
      sentByteCounter.add(writer.getLength());
      links.sendMessage(peerId, Channel.PICTURE, writer.toByteArray());
      writer = new ByteWriter().writeByte(LogMessage.RECORDS_TYPE);
    }
  }
}
