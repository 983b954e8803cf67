package org.trackpicture.core.cluster;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Tells a process that the sender knows a higher incarnation {@code number} of its post.
 *
 * @param contactAgeMillis the time since the sender first heard that incarnation, or {@link
 *     #NOT_RUNNING}
 */
record IncarnationNotice(long number, long contactAgeMillis) implements Message {
  /** The sender has not heard the incarnation in the last seconds. */
  static final long NOT_RUNNING = -1;

  @Override
  public MessageType getType() {
    return MessageType.INCARNATION_NOTICE;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(number).writeSigned(contactAgeMillis);
  }

  static IncarnationNotice readFrom(ByteReader reader) {
    return new IncarnationNotice(reader.readUnsigned(), reader.readSigned());
  }
}
