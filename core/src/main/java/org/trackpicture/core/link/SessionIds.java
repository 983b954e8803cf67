package org.trackpicture.core.link;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The sender's session id and the receiver's, which is {@link #UNKNOWN} before the first answer.
 */
record SessionIds(long senderId, long receiverId) {
  static final long UNKNOWN = 0;

  int computeTag() {
    return (int) Hashes.combineHashes(senderId, receiverId);
  }

  /** The low half of a session id names the history of the post that has chosen it. */
  int getHistoryTag() {
    return (int) senderId;
  }

  void writeTo(ByteWriter writer) {
    FixedWidth.writeValue(writer, senderId, Long.BYTES);
    FixedWidth.writeValue(writer, receiverId, Long.BYTES);
  }

  static SessionIds readFrom(ByteReader reader) {
    long senderId = FixedWidth.readValue(reader, Long.BYTES);
    if (senderId == UNKNOWN) {
      throw new MalformedDataException("senderId is 0");
    }
    return new SessionIds(senderId, FixedWidth.readValue(reader, Long.BYTES));
  }
}
