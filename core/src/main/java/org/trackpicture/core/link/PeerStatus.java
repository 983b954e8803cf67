package org.trackpicture.core.link;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Slowly changing facts that the sender repeats.
 *
 * @param shareKbps the part of the sender's downlink that the receiver may use
 * @param linkKbps the measured rate of the sender's link
 * @param skewMillis the sender's wall clock minus its cluster time
 */
record PeerStatus(
    int shareKbps, int linkKbps, long wallMillis, long skewMillis, ClockStatus clockStatus) {
  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(shareKbps).writeUnsigned(linkKbps).writeSigned(wallMillis);
    clockStatus.writeTo(writer.writeSigned(skewMillis));
  }

  static PeerStatus readFrom(ByteReader reader) {
    return new PeerStatus(
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        reader.readSigned(),
        reader.readSigned(),
        ClockStatus.readFrom(reader));
  }
}
