package org.trackpicture.core.replication.log;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** A point in a shard's log. Saved positions of one generation form one chain, in this order. */
public record LogPosition(int epoch, long index) implements Comparable<LogPosition> {
  /** Precedes every position. No entry continues from it. */
  public static final LogPosition NONE = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(index, other.index);
  }

  public boolean isAfter(LogPosition other) {
    return compareTo(other) > 0;
  }

  public static LogPosition getLater(LogPosition first, LogPosition second) {
    return first.isAfter(second) ? first : second;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeUnsigned(epoch).writeUnsigned(index);
  }

  public static LogPosition readFrom(ByteReader reader) {
    return new LogPosition(reader.readUnsignedInt(), reader.readUnsigned());
  }
}
