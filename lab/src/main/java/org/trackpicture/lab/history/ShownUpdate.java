package org.trackpicture.lab.history;

import org.trackpicture.core.track.Observation;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * A value that a console showed for one version of a track. An agent records each distinct value at
 * least once. A drop has only a version.
 *
 * @param postIndex the post of the console that showed it at {@code shownMillis}
 */
public record ShownUpdate(
    long version,
    boolean dropped,
    int observedMillis,
    int observationHash,
    int attributesHash,
    int epoch,
    int ownerIndex,
    int postIndex,
    int shownMillis) {
  public static ShownUpdate createDrop(long version, int postIndex, int shownMillis) {
    return new ShownUpdate(version, true, 0, 0, 0, 0, -1, postIndex, shownMillis);
  }

  public static int hashObservation(Observation observation) {
    long hash =
        Hashes.combineHashes(
            Hashes.combineHashes(observation.time(), observation.latitude()),
            observation.longitude());
    return (int)
        Hashes.combineHashes(
            Hashes.combineHashes(
                Hashes.combineHashes(hash, observation.altitude()), observation.speed()),
            observation.course());
  }

  public boolean hasSameValue(ShownUpdate other) {
    return dropped == other.dropped
        && observedMillis == other.observedMillis
        && observationHash == other.observationHash
        && attributesHash == other.attributesHash;
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(version)
        .writeBoolean(dropped)
        .writeSigned(observedMillis)
        .writeSigned(observationHash)
        .writeSigned(attributesHash);
    writer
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
        (int) reader.readSigned(),
        (int) reader.readSigned(),
        reader.readUnsignedInt(),
        (int) reader.readSigned(),
        reader.readUnsignedInt(),
        (int) reader.readSigned());
  }
}
