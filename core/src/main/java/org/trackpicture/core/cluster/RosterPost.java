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
 * @param pendingVoter whether this non-voter becomes a sole voter's second voter once it runs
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
    boolean retired,
    boolean pendingVoter) {
  /** Takes the place of the boolean {@code voter} in the encoding. */
  private static final int PENDING_VOTER_CODE = 2;

  public RosterPost {
    preferredStandbys = List.copyOf(preferredStandbys);
  }

  /** Creates a post that is no pending voter. */
  public RosterPost(
      int id,
      String name,
      String address,
      String publicKey,
      int linkKbps,
      boolean voter,
      String failureDomain,
      List<String> preferredStandbys,
      boolean retired) {
    this(
        id,
        name,
        address,
        publicKey,
        linkKbps,
        voter,
        failureDomain,
        preferredStandbys,
        retired,
        false);
  }

  public RosterPost toRetired() {
    return new RosterPost(
        id, name, address, publicKey, linkKbps, voter, failureDomain, preferredStandbys, true);
  }

  public RosterPost toVoter() {
    return new RosterPost(
        id, name, address, publicKey, linkKbps, true, failureDomain, preferredStandbys, retired);
  }

  public RosterPost toPendingVoter() {
    return new RosterPost(
        id,
        name,
        address,
        publicKey,
        linkKbps,
        false,
        failureDomain,
        preferredStandbys,
        retired,
        true);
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
        retired,
        pendingVoter);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeUnsigned(id).writeString(name).writeString(address).writeString(publicKey);
    writer.writeUnsigned(linkKbps).writeByte(voter ? 1 : pendingVoter ? PENDING_VOTER_CODE : 0);
    writer.writeString(failureDomain);
    writer.writeList(preferredStandbys, (value, output) -> output.writeString(value));
    writer.writeBoolean(retired);
  }

  public static RosterPost readFrom(ByteReader reader) {
    int id = reader.readUnsignedInt();
    String name = reader.readString();
    String address = reader.readString();
    String publicKey = reader.readString();
    int linkKbps = reader.readUnsignedInt();
    int voterCode = reader.readByte();
    return new RosterPost(
        id,
        name,
        address,
        publicKey,
        linkKbps,
        voterCode == 1,
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readBoolean(),
        voterCode == PENDING_VOTER_CODE);
  }
}
