package org.trackpicture.server.config;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.RosterPost;

/**
 * One post as {@link ClusterInitializer} needs it. Addresses are {@code host:port}.
 *
 * @param peerAddress the UDP address at which other posts first contact this one
 * @param peerBindAddress the UDP address on which the post listens
 * @param cotAddress the address of CoT over TLS, or null for none
 * @param dataDirectory absolute, or relative to the bundle
 * @param hostNames further names and IP addresses for the post's TLS certificate
 * @param network the {@link Bearer#network} of {@code peerAddress}
 * @param site see {@link RosterPost#site}
 */
public record PostSpec(
    String name,
    String peerAddress,
    String peerBindAddress,
    String httpAddress,
    @Nullable String cotAddress,
    int linkKbps,
    boolean voter,
    String failureDomain,
    List<String> preferredStandbys,
    String dataDirectory,
    List<String> hostNames,
    String network,
    List<Bearer> backupBearers,
    String site) {
  public static final int DEFAULT_LINK_KBPS = 10_000;
  public static final int MIN_LINK_KBPS = 16;
  public static final int MAX_LINK_KBPS = 100_000_000;

  public PostSpec {
    preferredStandbys = List.copyOf(preferredStandbys);
    hostNames = List.copyOf(hostNames);
  }

  /** Returns {@code site} if it is empty or a valid name. */
  public static String checkSite(String site) {
    if (!site.matches("([a-z][a-z0-9-]{0,31})?")) {
      throw new IllegalArgumentException(
          "expected a site of up to 32 lower-case letters, digits or '-', starting with a letter");
    }
    return site;
  }

  PostSpec withoutVote() {
    return new PostSpec(
        name,
        peerAddress,
        peerBindAddress,
        httpAddress,
        cotAddress,
        linkKbps,
        false,
        failureDomain,
        preferredStandbys,
        dataDirectory,
        hostNames,
        network,
        backupBearers,
        site);
  }

  /** Returns the base URL at which a client reaches the HTTP API. */
  public String getUrl(boolean tls) {
    return HostPort.parse(httpAddress)
        .withDefaultHost(HostPort.parse(peerAddress).host())
        .formatUrl(tls);
  }

  List<String> getPeerAddresses() {
    return toRosterPost(0, "").getBearers().stream().map(Bearer::address).toList();
  }

  List<String> getNetworks() {
    return toRosterPost(0, "").getBearers().stream().map(Bearer::network).toList();
  }

  public boolean isLoopback() {
    return HostPort.parse(httpAddress).isLoopback();
  }

  RosterPost toRosterPost(int postId, String publicKey) {
    return new RosterPost(
            postId,
            name,
            peerAddress,
            publicKey,
            linkKbps,
            voter,
            failureDomain,
            preferredStandbys,
            false)
        .withBearers(network, backupBearers)
        .withSite(site);
  }
}
