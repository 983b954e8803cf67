package org.trackpicture.core.link;

/** A message that selects its channel and encodes itself. */
public interface ChannelMessage {
  Channel getChannel();

  byte[] toByteArray();
}
