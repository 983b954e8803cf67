package org.trackpicture.core.cluster;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * What a post tells every other post about itself, on each change.
 *
 * @param active whether the incarnation can vote and hold roles
 * @param ready whether it has caught up since it started
 * @param draining whether it sheds its roles, on request or because its disk is stalled
 * @param maxTrackCount the number of tracks and tombstones that fit its heap
 */
public record Announcement(
    long incarnationNumber,
    boolean active,
    boolean ready,
    boolean draining,
    boolean storageStalled,
    int linkKbps,
    int relayId,
    long lagMillis,
    int maxTrackCount,
    Measurements measurements) {
  /** Returns whether {@code other} qualifies its post for the same roles. */
  boolean hasSameEligibility(Announcement other) {
    return incarnationNumber == other.incarnationNumber
        && active == other.active
        && ready == other.ready
        && draining == other.draining
        && Announcements.isRadioRate(linkKbps) == Announcements.isRadioRate(other.linkKbps);
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeUnsigned(incarnationNumber)
        .writeBoolean(active)
        .writeBoolean(ready)
        .writeBoolean(draining)
        .writeBoolean(storageStalled);
    writer
        .writeUnsigned(linkKbps)
        .writeSigned(relayId)
        .writeUnsigned(lagMillis)
        .writeUnsigned(maxTrackCount);
    measurements.writeTo(writer);
  }

  static Announcement readFrom(ByteReader reader) {
    return new Announcement(
        reader.readUnsigned(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readUnsignedInt(),
        (int) reader.readSigned(),
        reader.readUnsigned(),
        reader.readUnsignedInt(),
        Measurements.readFrom(reader));
  }
}
