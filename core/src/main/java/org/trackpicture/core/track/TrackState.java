package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * One version of one track. {@code epoch} and {@code ownerId} are those under which the version was
 * sequenced. A {@code dropped} state is a tombstone, which keeps the last observation.
 */
public record TrackState(
    String id,
    long version,
    int epoch,
    int ownerId,
    Observation observation,
    Attributes attributes,
    boolean dropped) {
  /** Returns the same version with other contents. The owner assigns the result its own version. */
  public TrackState withContents(
      Observation newObservation, Attributes newAttributes, boolean newDropped) {
    return new TrackState(id, version, epoch, ownerId, newObservation, newAttributes, newDropped);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(id).writeUnsigned(version).writeUnsigned(epoch).writeUnsigned(ownerId);
    observation.writeTo(writer);
    attributes.writeTo(writer);
    writer.writeBoolean(dropped);
  }

  public static TrackState readFrom(ByteReader reader) {
    return new TrackState(
        reader.readString(),
        reader.readUnsigned(),
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        Observation.readFrom(reader),
        Attributes.readFrom(reader),
        reader.readBoolean());
  }
}
