package org.trackpicture.core.cluster;

import java.util.List;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * One post of the roster.
 *
 * @param id small non-negative number that is never reused
 * @param address {@code host:port} at which the post is first contacted; opaque to protocol code
 * @param publicKey the post's transport key; opaque to protocol code
 * @param linkKbps upper bound of the post's link rate
 * @param retired whether the post was retired or revoked; its id and name then stay reserved
 */
public record RosterPost(
    int id,
    String name,
    String address,
    String publicKey,
    int linkKbps,
    boolean voter,
    String failureDomain,
    List<String> preferredStandbys,
    boolean retired) {
  public RosterPost {
    preferredStandbys = List.copyOf(preferredStandbys);
  }

  public RosterPost toRetired() {
    return new RosterPost(
        id, name, address, publicKey, linkKbps, voter, failureDomain, preferredStandbys, true);
  }

  public RosterPost toVoter() {
    return new RosterPost(
        id, name, address, publicKey, linkKbps, true, failureDomain, preferredStandbys, retired);
  }

  public RosterPost withAddress(String newAddress) {
    return new RosterPost(
        id,
        name,
        newAddress,
        publicKey,
        linkKbps,
        voter,
        failureDomain,
        preferredStandbys,
        retired);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(id).writeString(name).writeString(address).writeString(publicKey);
    writer.writeUnsigned(linkKbps).writeBoolean(voter).writeString(failureDomain);
    writer.writeList(preferredStandbys, (value, output) -> output.writeString(value));
    writer.writeBoolean(retired);
  }

  public static RosterPost readFrom(ByteReader reader) {
    return new RosterPost(
        reader.readUnsignedInt(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readUnsignedInt(),
        reader.readBoolean(),
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readBoolean());
  }
}
