package org.trackpicture.core.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;

/**
 * Another cluster with which this one exchanges tracks.
 *
 * @param gateways its gateways in order of preference, or none once it is revoked
 * @param localName this cluster's name in the federation
 * @param localGatewayNames the posts of this cluster whose keys the federate accepts
 * @param globalPrefixes the configured prefixes of the ids that mean one object in both clusters
 * @param filter the exported tracks, or null for none
 * @param markings the security markings that an exported track can have
 */
public record Federate(
    String name,
    List<Gateway> gateways,
    String localName,
    List<String> localGatewayNames,
    List<String> globalPrefixes,
    @Nullable TrackFilter filter,
    List<String> markings,
    Quota quota) {

  /** A post of a federate. {@code address} and {@code publicKey} are opaque to protocol code. */
  public record Gateway(String name, String address, String publicKey, int linkKbps) {}

  /** Limits the imports. {@code maxTrackCount} includes their tombstones. */
  public record Quota(int maxTrackCount, int maxUpdatesPerSecond) {
    public static final Quota DEFAULT = new Quota(20_000, 5_000);
  }

  /** Returns the default gateways: the first two of the posts with the fastest link. */
  public static List<RosterPost> selectGateways(Roster roster) {
    return selectGateways(roster, post -> true);
  }

  /** As {@link #selectGateways(Roster)}, among the posts that {@code isAvailable} accepts. */
  public static List<RosterPost> selectGateways(Roster roster, Predicate<RosterPost> isAvailable) {
    return roster.posts().stream()
        .filter(post -> !post.retired() && isAvailable.test(post))
        .sorted(Comparator.comparingInt(RosterPost::linkKbps).reversed())
        .limit(2)
        .toList();
  }

  public boolean isRevoked() {
    return gateways.isEmpty();
  }

  /** Returns whether {@code other} gets the same tracks. */
  public boolean hasExportOf(Federate other) {
    return Objects.equals(filter, other.filter)
        && markings.equals(other.markings)
        && gateways.equals(other.gateways);
  }

  Federate withoutExport() {
    return new Federate(
        name, gateways, localName, localGatewayNames, globalPrefixes, null, List.of(), quota);
  }

  public Federate toRevoked() {
    return new Federate(
        name, List.of(), localName, localGatewayNames, List.of(), null, List.of(), quota);
  }
}
