package org.trackpicture.core.cluster;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * What a post tells every other post about itself, on each change.
 *
 * @param active whether the incarnation can vote and hold roles
 * @param ready whether it has caught up since it started
 * @param draining whether it sheds its roles, on request or because its disk is stalled
 * @param storageSlow whether a slow disk is a cause of {@code draining}
 * @param maxTrackCount the number of tracks and tombstones that fit its heap
 */
public record Announcement(
    long incarnationNumber,
    boolean active,
    boolean ready,
    boolean draining,
    boolean storageStalled,
    boolean storageSlow,
    int linkKbps,
    int relayId,
    long lagMillis,
    int maxTrackCount,
    Measurements measurements) {
  private static final int STALLED_FLAG = 1;
  private static final int SLOW_FLAG = 2;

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
        .writeByte((storageStalled ? STALLED_FLAG : 0) | (storageSlow ? SLOW_FLAG : 0));
    writer
        .writeUnsigned(linkKbps)
        .writeSigned(relayId)
        .writeUnsigned(lagMillis)
        .writeUnsigned(maxTrackCount);
    measurements.writeTo(writer);
  }

  static Announcement readFrom(ByteReader reader) {
    long incarnationNumber = reader.readUnsigned();
    boolean active = reader.readBoolean();
    boolean ready = reader.readBoolean();
    boolean draining = reader.readBoolean();
    int storageFlags = reader.readByte();
    return new Announcement(
        incarnationNumber,
        active,
        ready,
        draining,
        (storageFlags & STALLED_FLAG) != 0,
        (storageFlags & SLOW_FLAG) != 0,
        reader.readUnsignedInt(),
        (int) reader.readSigned(),
        reader.readUnsigned(),
        reader.readUnsignedInt(),
        Measurements.readFrom(reader));
  }
}
