package org.trackpicture.core.messaging;

import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.RecordCodec;

/** A message between posts. Its class has the annotation {@link SentAs}. */
public interface Message {
  default MessageType getType() {
    return MessageType.BY_CLASS.get(getClass());
  }

  /**
   * Writes this record's tagged fields. Only a message that carries every update overrides this,
   * and its handler is then registered with a decoder.
   */
  default void writeTo(ByteWriter writer) {
    RecordCodec.write((Record) this, writer);
  }
}
