package org.trackpicture.lab.history;

import org.trackpicture.core.track.Observation;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A value that a console showed for one version of a track. An agent records each distinct value at
 * least once. A drop has only a version.
 *
 * @param identityCode see {@link IdentityCodes}
 * @param postIndex the post of the console that showed it at {@code shownMillis}
 */
public record ShownUpdate(
    long version,
    boolean dropped,
    int observedMillis,
    Observation observation,
    int identityCode,
    int attributesHash,
    int epoch,
    int ownerIndex,
    int postIndex,
    int shownMillis) {
  private static final Observation NO_OBSERVATION = new Observation(0, 0, 0, 0, 0, 0);

  public static ShownUpdate createDrop(long version, int postIndex, int shownMillis) {
    return new ShownUpdate(version, true, 0, NO_OBSERVATION, 0, 0, 0, -1, postIndex, shownMillis);
  }

  public boolean hasSameValue(ShownUpdate other) {
    return dropped == other.dropped
        && observedMillis == other.observedMillis
        && observation.equals(other.observation)
        && attributesHash == other.attributesHash;
  }

  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(version).writeBoolean(dropped).writeSigned(observedMillis);
    observation.writeTo(writer);
    writer
        .writeSigned(identityCode)
        .writeSigned(attributesHash)
        .writeUnsigned(epoch)
        .writeSigned(ownerIndex)
        .writeUnsigned(postIndex)
        .writeSigned(shownMillis);
  }

  static ShownUpdate readFrom(ByteReader reader) {
    return new ShownUpdate(
        reader.readUnsigned(),
        reader.readBoolean(),
        (int) reader.readSigned(),
        Observation.readFrom(reader),
        (int) reader.readSigned(),
        (int) reader.readSigned(),
        reader.readUnsignedInt(),
        (int) reader.readSigned(),
        reader.readUnsignedInt(),
        (int) reader.readSigned());
  }
}
