package org.trackpicture.core.post;

import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.Announcements;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.Dissemination;

/** Derives this post's {@link Announcement}. Rate and lag are coarse, so that it rarely changes. */
final class AnnouncementSource {

  /** A smaller lag is announced as 0, so that a healthy post announces nothing. */
  private static final long MIN_ANNOUNCED_LAG_MILLIS = 4_096;

  private static final int ANNOUNCED_RATE_FACTOR = 2;

  /** The announced weights of all posts together err by at most a sixteenth of the capacity. */
  private static final int WEIGHT_STEPS_PER_POST = 16;

  private final Clock clock;
  private final Links links;
  private final RecordLog recordLog;
  private final LocalPost localPost;
  private final Membership membership;
  private final Dissemination dissemination;
  private final Interval lagInterval = new Interval();
  private int announcedKbps;
  private int announcedWeight;
  private long announcedLagMillis;
  private boolean drainsSlowDisk;

  AnnouncementSource(
      Clock clock,
      Links links,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership,
      Dissemination dissemination) {
    this.clock = clock;
    this.links = links;
    this.recordLog = recordLog;
    this.localPost = localPost;
    this.membership = membership;
    this.dissemination = dissemination;
  }

  Announcement createAnnouncement(
      boolean hasCaughtUp, boolean draining, int maxTrackCount, int hiddenWeight) {
    int stepCount = WEIGHT_STEPS_PER_POST * Math.max(32, localPost.getPeerIds().size());
    int weightStep = Math.max(1, membership.getTrackCapacity() / stepCount);
    if (Math.abs(hiddenWeight - announcedWeight) >= weightStep) {
      announcedWeight = hiddenWeight;
    }
    int measuredKbps = links.getMeasuredKbps();
    if (Announcements.isRadioRate(measuredKbps) != Announcements.isRadioRate(announcedKbps)
        || measuredKbps > (long) announcedKbps * ANNOUNCED_RATE_FACTOR
        || measuredKbps < announcedKbps / ANNOUNCED_RATE_FACTOR) {
      announcedKbps = measuredKbps;
    }
    if (lagInterval.isDue(clock.getMonotonicMillis(), TimeBase.LAG_BOUND_MILLIS) && hasCaughtUp) {
      long lagMillis = dissemination.getStatus().lagMillis();
      announcedLagMillis = lagMillis < MIN_ANNOUNCED_LAG_MILLIS ? 0 : Long.highestOneBit(lagMillis);
    }
    drainsSlowDisk = recordLog.isSlow() && (drainsSlowDisk || !areManyPeersDraining());

    return new Announcement(
        localPost.getIncarnation().number(),
        localPost.isActive(),
        hasCaughtUp,
        ((draining || drainsSlowDisk) && !mustReplaceStalledPeer()) || recordLog.isStalled(),
        recordLog.isStalled(),
        drainsSlowDisk,
        announcedKbps,
        dissemination.getRelayId(),
        announcedLagMillis,
        maxTrackCount,
        membership.getOwnMeasurements(!dissemination.getLogs().isFollowing()),
        ClusterVersions.NEWEST,
        links.getBearerStatus().current(),
        announcedWeight);
  }

  /** A stalled disk saves nothing, so a drain waits while no other pair can take its shards. */
  private boolean mustReplaceStalledPeer() {
    return localPost.getPeerIds().stream()
            .filter(membership::isReachable)
            .map(membership::getAnnouncement)
            .anyMatch(announcement -> announcement != null && announcement.storageStalled())
        && localPost.getPeerIds().stream().filter(membership::isEligible).count() < 2;
  }

  /** If many disks are slow, further handoffs would only pile roles on equally slow ones. */
  private boolean areManyPeersDraining() {
    long drainingCount =
        localPost.getPeerIds().stream()
            .filter(peerId -> membership.isReachable(peerId) && membership.isDraining(peerId))
            .map(membership::getAnnouncement)
            .filter(peer -> peer != null && (peer.storageSlow() || peer.storageStalled()))
            .count();
    return drainingCount >= Math.max(2, localPost.getPeerIds().size() / 6);
  }
}
