package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.wire.ByteReader;

/**
 * One post of the roster.
 *
 * @param id small non-negative number that is never reused
 * @param address {@code host:port} at which the post is first contacted; opaque to protocol code
 * @param publicKey the post's transport key; opaque to protocol code
 * @param linkKbps upper bound of the post's link rate
 * @param retired whether the post was retired or revoked; its id and name then stay reserved
 * @param pendingVoter whether this non-voter becomes a sole voter's second voter once it runs
 * @param network the {@link Bearer#network} of the first bearer, which has {@code address}
 * @param backupBearers the further bearers, in order of preference
 * @param site names the posts that stay connected to each other, or is empty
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
    boolean pendingVoter,
    String network,
    List<Bearer> backupBearers,
    String site) {
  /** Takes the place of the boolean {@code voter} in the encoding. */
  private static final int PENDING_VOTER_CODE = 2;

  public RosterPost {
    preferredStandbys = List.copyOf(preferredStandbys);
    backupBearers = List.copyOf(backupBearers);
    if (backupBearers.size() >= Bearer.MAX_COUNT) {
      throw new IllegalArgumentException(
          "post " + name + " would have more than " + Bearer.MAX_COUNT + " bearers");
    }
  }

  /** Creates a post that has one bearer and no site, and is no pending voter. */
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
        false,
        "",
        List.of(),
        "");
  }

  public RosterPost toRetired() {
    return withStatus(voter, true, false);
  }

  public RosterPost toVoter() {
    return withStatus(true, retired, false);
  }

  public RosterPost toPendingVoter() {
    return withStatus(false, retired, true);
  }

  private RosterPost withStatus(boolean isVoter, boolean isRetired, boolean isPendingVoter) {
    return new RosterPost(
        id,
        name,
        address,
        publicKey,
        linkKbps,
        isVoter,
        failureDomain,
        preferredStandbys,
        isRetired,
        isPendingVoter,
        network,
        backupBearers,
        site);
  }

  public RosterPost withAddress(String newAddress) {
    return withLocation(newAddress, network, backupBearers, site);
  }

  public RosterPost withBearers(String newNetwork, List<Bearer> newBackupBearers) {
    return withLocation(address, newNetwork, newBackupBearers, site);
  }

  public RosterPost withSite(String newSite) {
    return withLocation(address, network, backupBearers, newSite);
  }

  private RosterPost withLocation(
      String newAddress, String newNetwork, List<Bearer> newBackupBearers, String newSite) {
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
        pendingVoter,
        newNetwork,
        newBackupBearers,
        newSite);
  }

  /** Returns all bearers, in order of preference. */
  public List<Bearer> getBearers() {
    return Stream.concat(
            Stream.of(new Bearer(Bearer.PRIMARY_NAME, address, linkKbps, network)),
            backupBearers.stream())
        .toList();
  }

  /** Returns null for an index that only another version of the roster has. */
  public @Nullable String findBearerName(int index) {
    return index > backupBearers.size() ? null : getBearers().get(index).name();
  }

  /** Returns the paths from this post to {@code peer}: the pairs of bearers on one network. */
  public List<BearerPair> getBearerPairs(RosterPost peer) {
    List<Bearer> localBearers = getBearers();
    List<Bearer> remoteBearers = peer.getBearers();
    List<BearerPair> pairs = new ArrayList<>();
    for (int local = 0; local < localBearers.size(); local++) {
      for (int remote = 0; remote < remoteBearers.size(); remote++) {
        if (localBearers.get(local).network().equals(remoteBearers.get(remote).network())) {
          pairs.add(new BearerPair(local, remote));
        }
      }
    }
    return pairs;
  }

  /** Reads the encoding of data formats 1 to 3. */
  static RosterPost readFormat3(ByteReader reader) {
    int id = reader.readUnsignedInt();
    String name = reader.readString();
    String address = reader.readString();
    String publicKey = reader.readString();
    int linkKbps = reader.readUnsignedInt();
    int voterCode = reader.readByte();
    String domain = reader.readString();
    List<String> standbys = reader.readList(ByteReader::readString);
    boolean isRetired = reader.readBoolean();
    return new RosterPost(id, name, address, publicKey, linkKbps, false, domain, standbys, false)
        .withStatus(voterCode == 1, isRetired, voterCode == PENDING_VOTER_CODE);
  }
}
