package org.trackpicture.core.post;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;

/** Tells the receiver to start or cancel its drain. */
record DrainRequest(boolean draining) implements Message {
  @Override
  public MessageType getType() {
    return MessageType.DRAIN_REQUEST;
  }
}
