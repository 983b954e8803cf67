package org.trackpicture.core.cluster;

import java.util.BitSet;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A post's view of reachability, sent to its neighbours on each change.
 *
 * @param monitoring whether the sender itself requests the receiver as a neighbour
 * @param oneHop the neighbours that the sender hears
 * @param twoHops {@code oneHop} and the posts that those hear
 * @param hearsRelay whether the sender is a radio that has just heard its relay
 */
record Beacon(boolean monitoring, BitSet oneHop, BitSet twoHops, boolean hearsRelay)
    implements Message {
  @Override
  public MessageType getType() {
    return MessageType.BEACON;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeBoolean(monitoring)
        .writeBytes(oneHop.toByteArray())
        .writeBytes(twoHops.toByteArray())
        .writeBoolean(hearsRelay);
  }

  static Beacon readFrom(ByteReader reader) {
    return new Beacon(
        reader.readBoolean(),
        BitSet.valueOf(reader.readBytes()),
        BitSet.valueOf(reader.readBytes()),
        reader.readBoolean());
  }
}
