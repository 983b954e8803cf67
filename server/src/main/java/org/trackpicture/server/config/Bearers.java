package org.trackpicture.server.config;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.RosterPost;

/** Reads, writes and validates the bearers of a post. */
public final class Bearers {
  /** The first backup's default port is the post's own plus this, and so on. */
  private static final int PORT_STEP = 100;

  private static final int MAX_PORT = 65_535;

  private Bearers() {}

  /** Reads the {@code [[post.bearer]]} tables of the roster that is given to {@code init}. */
  static List<Bearer> readRosterTables(TomlTable post, HostPort primaryAddress) {
    List<Bearer> bearers = new ArrayList<>();
    for (TomlTable table : post.getTables("bearer")) {
      int defaultPort = primaryAddress.port() + PORT_STEP * (bearers.size() + 1);
      HostPort address =
          new HostPort(
              table.parseString("host", HostPort::validatePostHost),
              table.getInt("peer_port", 1, MAX_PORT, Math.min(MAX_PORT, defaultPort)));
      Bearer bearer =
          new Bearer(
              table.getString("name"),
              address.toString(),
              table.getInt("link_kbps", PostSpec.MIN_LINK_KBPS, PostSpec.MAX_LINK_KBPS),
              table.getString("network", ""));
      try {
        checkBackup(bearer, primaryAddress, bearers);
      } catch (IllegalArgumentException exception) {
        throw post.createError("bearer", ErrorMessages.describeError(exception));
      }
      bearers.add(bearer);
    }
    return bearers;
  }

  /** Throws an {@link IllegalArgumentException} unless a post can have {@code bearer} too. */
  public static void checkBackup(Bearer bearer, HostPort primaryAddress, List<Bearer> others) {
    if (!RosterFile.POST_NAME.matcher(bearer.name()).matches()
        || bearer.name().equals(Bearer.PRIMARY_NAME)) {
      throw new IllegalArgumentException(
          "bearer name '%s': expected a match of %s other than '%s'"
              .formatted(bearer.name(), RosterFile.POST_NAME, Bearer.PRIMARY_NAME));
    }
    checkNetwork(bearer.network());
    if (HostPort.parseDestination(bearer.address()).port() == primaryAddress.port()) {
      throw new IllegalArgumentException(
          "bearer "
              + bearer.name()
              + " needs another port than the post's "
              + primaryAddress.port());
    }
    if (others.size() + 1 >= Bearer.MAX_COUNT) {
      throw new IllegalArgumentException("a post has at most " + Bearer.MAX_COUNT + " bearers");
    }
    if (others.stream()
        .anyMatch(
            other ->
                other.name().equals(bearer.name()) || other.address().equals(bearer.address()))) {
      throw new IllegalArgumentException(
          "another bearer of the post has the name "
              + bearer.name()
              + " or the address "
              + bearer.address());
    }
  }

  /** Returns {@code network}, or throws an {@link IllegalArgumentException}. */
  public static String checkNetwork(String network) {
    if (!network.isEmpty() && !RosterFile.POST_NAME.matcher(network).matches()) {
      throw new IllegalArgumentException(
          "network '" + network + "' does not match " + RosterFile.POST_NAME);
    }
    return network;
  }

  /**
   * Throws an {@link IllegalArgumentException} if {@code address} is on a backup bearer of {@code
   * post}. As its first address, that would draw every peer's traffic onto the backup.
   */
  public static void checkPrimaryAddress(RosterPost post, HostPort address) {
    for (Bearer bearer : post.backupBearers()) {
      HostPort backupAddress = HostPort.parse(bearer.address());
      if (backupAddress.equals(address)
          || (backupAddress.host().equals(address.host())
              && !HostPort.parse(post.address()).host().equals(address.host()))) {
        throw new IllegalArgumentException(
            "%s belongs to the bearer %s of %s, which posts use by themselves when they need it; `admin set-bearer` changes it"
                .formatted(address.host(), bearer.name(), post.name()));
      }
    }
  }

  /** Reads what {@link #writeTables} wrote. */
  static List<Bearer> readTables(TomlTable post) {
    return post.getTables("bearer").stream()
        .map(
            table ->
                new Bearer(
                    table.getString("name"),
                    table.parseString("address", HostPort::parse).toString(),
                    table.getInt("link_kbps", 1, Integer.MAX_VALUE),
                    table.getString("network", "")))
        .toList();
  }

  /** Writes the last keys of a {@code [[post]]} of {@code cluster.toml}. */
  static void writeTables(RosterPost post, TomlWriter writer) {
    if (!post.network().isEmpty()) {
      writer.addValue("network", post.network());
    }
    for (Bearer bearer : post.backupBearers()) {
      writer
          .addHeader("[[post.bearer]]")
          .addValue("name", bearer.name())
          .addValue("address", bearer.address())
          .addValue("link_kbps", bearer.linkKbps())
          .addValue("network", bearer.network());
    }
  }
}
