package org.trackpicture.core.cluster;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The owner and the standby of one epoch of a shard. */
public record Pair(int epoch, Incarnation owner, Incarnation standby) {
  /** Returns whether this is the first epoch of a forced roster's era, which has no members. */
  public boolean isFence() {
    return owner.equals(Eras.NO_INCARNATION);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(epoch);
    owner.writeTo(writer);
    standby.writeTo(writer);
  }

  public static Pair readFrom(ByteReader reader) {
    return new Pair(
        reader.readUnsignedInt(), Incarnation.readFrom(reader), Incarnation.readFrom(reader));
  }
}
