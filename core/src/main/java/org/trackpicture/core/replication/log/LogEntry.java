package org.trackpicture.core.replication.log;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * One step of a shard's log: a batch of updates, or the start of an epoch at an unchanged index. An
 * entry is not necessarily saved.
 *
 * @param versionFloor the shard's version floor at {@code end}
 * @param digest that of the live tracks at {@code end}, or {@link #NO_DIGEST}. After an entry with
 *     a digest, the codec restarts from those tracks alone.
 * @param isForwarded whether one post sends it to every follower, so that sources omit it
 * @param frame a frame of the epoch's encoder, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record LogEntry(
    LogPosition previous,
    LogPosition end,
    long versionFloor,
    long digest,
    boolean isForwarded,
    byte[] frame) {
  static final long NO_DIGEST = 0;

  /** The usual size of an entry's header and of its commit on a link. */
  private static final int OVERHEAD_BYTES = 6;

  boolean startsEpoch() {
    return end.epoch() != previous.epoch();
  }

  long getUpdateCount() {
    return end.index() - previous.index();
  }

  int getByteCount() {
    return OVERHEAD_BYTES + frame.length;
  }

  LogEntry markForwarded() {
    return new LogEntry(previous, end, versionFloor, digest, true, frame);
  }

  /** Returns this entry, which a peer has sent, unless it could close a cycle. */
  LogEntry requireAscending() {
    if (!end.isAfter(previous)) {
      throw new MalformedDataException("entry leads from " + previous + " back to " + end);
    }
    return this;
  }

  public void writeTo(ByteWriter writer) {
    previous.writeTo(writer).writeUnsigned(end.epoch()).writeUnsigned(getUpdateCount());
    writer.writeUnsigned(versionFloor).writeUnsigned(digest);
    writer.writeBoolean(isForwarded).writeBytes(frame);
  }

  public static LogEntry readFrom(ByteReader reader) {
    LogPosition previous = LogPosition.readFrom(reader);
    LogPosition end =
        new LogPosition(reader.readUnsignedInt(), previous.index() + reader.readUnsigned());
    return new LogEntry(
            previous,
            end,
            reader.readUnsigned(),
            reader.readUnsigned(),
            reader.readBoolean(),
            reader.readBytes())
        .requireAscending();
  }
}
