package org.trackpicture.core.placement;

import java.util.Set;

/**
 * One post, as the {@link PlacementPolicy} sees it.
 *
 * @param delayMillis the one-way delay of its access link; a hop takes that of both of its ends
 * @param preferredIds the posts to try first as its standbys and its relay
 * @param relayId its present relay, or {@link Plan#NO_POST}
 * @param site empty for a post without one
 * @param hasBackupBearer false if no quorum would remain without the satellite links
 */
public record Candidate(
    Health health,
    boolean radio,
    int linkKbps,
    int delayMillis,
    int lossPercent,
    String failureDomain,
    Set<Integer> preferredIds,
    int relayId,
    String site,
    boolean hasBackupBearer) {
  /** Whether a post can hold roles. */
  public enum Health {
    STABLE,
    /** It works, but had an outage recently or is behind with the picture. */
    UNSTABLE,
    CATCHING_UP,
    /** It is heard, but its paths make no progress. */
    IMPAIRED,
    DRAINING,
    UNAVAILABLE
  }

  boolean isAvailable() {
    return health != Health.UNAVAILABLE;
  }

  public Candidate withHealth(Health newHealth) {
    return new Candidate(
        newHealth,
        radio,
        linkKbps,
        delayMillis,
        lossPercent,
        failureDomain,
        preferredIds,
        relayId,
        site,
        hasBackupBearer);
  }

  boolean sharesSiteWith(Candidate other) {
    return !site.isEmpty() && site.equals(other.site);
  }

  public boolean keepsRoles() {
    return health.compareTo(Health.IMPAIRED) < 0;
  }

  /** A lost datagram costs about a second. */
  int getExpectedDelayMillis() {
    return delayMillis + 10 * lossPercent;
  }
}
