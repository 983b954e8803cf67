package org.trackpicture.core.cluster;

import org.trackpicture.core.wire.Signed;

/**
 * What a post tells every other post about itself, on each change.
 *
 * @param active whether the incarnation can vote and hold roles
 * @param ready whether it has caught up since it started
 * @param draining whether it sheds its roles, on request or because its disk is stalled
 * @param storageSlow whether a slow disk is a cause of {@code draining}
 * @param maxTrackCount the units of {@code TrackWeight} that fit its heap
 * @param newestClusterVersion its build's {@link ClusterVersions#NEWEST}
 * @param bearer the index of its current bearer
 * @param hiddenWeight roughly the units of the hidden facts of the shards it owns
 */
public record Announcement(
    long incarnationNumber,
    boolean active,
    boolean ready,
    boolean draining,
    boolean storageStalled,
    boolean storageSlow,
    int linkKbps,
    @Signed int relayId,
    long lagMillis,
    int maxTrackCount,
    Measurements measurements,
    int newestClusterVersion,
    int bearer,
    int hiddenWeight) {

  /** Returns whether {@code other} qualifies its post for the same roles. */
  boolean hasSameEligibility(Announcement other) {
    return incarnationNumber == other.incarnationNumber
        && active == other.active
        && ready == other.ready
        && draining == other.draining
        && Announcements.isRadioRate(linkKbps) == Announcements.isRadioRate(other.linkKbps);
  }
}
