package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.SelfAssessment;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;

/**
 * Gives each partner of this post's groups a {@link Verdict}. A post that hears no quorum is
 * probably the one that is cut off, so it treats no partner as lost, and a blackout changes no
 * epoch. Both members see a fault of the path between them, so the one with the better other paths
 * acts.
 */
final class PartnerMonitor {
  /** From best to worst. */
  enum Verdict {
    HEALTHY,

    /** It has missed heartbeats, which an outage of this post can explain. */
    SILENT,

    /** It will probably fail, so the reversible steps of its replacement can start. */
    SUSPECT,

    /** It is lost, or it cannot do its work and another post can. */
    FAILED
  }

  /** The time in which a partner proposes the next epoch and this post learns the result. */
  static final long DEFERRAL_MILLIS = 2L * TimeBase.VOTE_BOUND_MILLIS;

  /** Two heartbeats of a group. An outage of this post silences all peers within less. */
  private static final long OUTAGE_SPREAD_MILLIS = 150;

  /** Other posts must have been heard this shortly before a suspicion began, or later. */
  private static final long QUORUM_FRESHNESS_MILLIS = 2 * OUTAGE_SPREAD_MILLIS;

  /** A few full datagrams at a radio's rate. */
  private static final long MAX_QUEUE_MILLIS = 150;

  private static final long NEVER = Long.MAX_VALUE;
  private static final int PARTITION_PARTNER_COUNT = 3;

  /** A silence of a partner, from the time at which it is overdue. */
  private static final class Silence {
    private long suspectedAtMillis = NEVER;

    /** Until then, an outage of this post's own link can explain the silence. */
    private long graceEndMillis;
  }

  private final Clock clock;
  private final Links links;
  private final LocalPost localPost;
  private final Membership membership;
  private final Map<Integer, Silence> silences = new HashMap<>();

  /** For each impaired partner in this post's site, when this post first saw that. */
  private final Map<Integer, Long> impairedAtMillisByPost = new HashMap<>();

  private BitSet partnerIds = new BitSet();
  private long outageAtMillis = Long.MIN_VALUE / 2;

  PartnerMonitor(Clock clock, Links links, LocalPost localPost, Membership membership) {
    this.clock = clock;
    this.links = links;
    this.localPost = localPost;
    this.membership = membership;
  }

  void setPartners(BitSet newPartnerIds) {
    for (int peerId : localPost.getPeerIds()) {
      if (newPartnerIds.get(peerId) != partnerIds.get(peerId)) {
        links.setInterest(peerId, Links.Interest.PAIR, newPartnerIds.get(peerId));
        silences.remove(peerId);
        impairedAtMillisByPost.remove(peerId);
      }
    }
    partnerIds = newPartnerIds;
  }

  void refreshPartners() {
    long nowMillis = clock.getMonotonicMillis();
    long sinceMillis = nowMillis - OUTAGE_SPREAD_MILLIS - TimeBase.REFRESH_INTERVAL_MILLIS;
    if (!membership.hasQuorumContact()
        || localPost.getPeerIds().stream()
            .allMatch(peerId -> links.getLastHeardMillis(peerId) < sinceMillis)) {
      outageAtMillis = nowMillis;
    }
    for (int peerId = partnerIds.nextSetBit(0);
        peerId >= 0;
        peerId = partnerIds.nextSetBit(peerId + 1)) {
      if (localPost.getRoster().isMember(peerId)
          && (links.isOverdue(peerId) || links.isSuspected(peerId))) {
        updateSilence(peerId, nowMillis);
      } else {
        silences.remove(peerId);
      }
      if (localPost.getRoster().shareSite(localPost.getPostId(), peerId)
          && membership.isImpaired(peerId)) {
        impairedAtMillisByPost.putIfAbsent(peerId, nowMillis);
      } else {
        impairedAtMillisByPost.remove(peerId);
      }
    }
  }

  private void updateSilence(int peerId, long nowMillis) {
    Silence silence = silences.computeIfAbsent(peerId, unused -> new Silence());
    long startMillis = Math.min(silence.suspectedAtMillis, nowMillis);
    silence.suspectedAtMillis = links.isSuspected(peerId) ? startMillis : NEVER;
    if (!membership
        .getReachability()
        .hasQuorumContactSince(startMillis - QUORUM_FRESHNESS_MILLIS)) {
      // After this post's own outage, its partners need time to be heard again.
      silence.graceEndMillis =
          nowMillis
              + (nowMillis - startMillis < TimeBase.ROUND_TRIP_BOUND_MILLIS
                  ? OUTAGE_SPREAD_MILLIS + TimeBase.REFRESH_INTERVAL_MILLIS
                  : TimeBase.VOTE_BOUND_MILLIS);
    }
    if (silence.suspectedAtMillis != NEVER) {
      // On a LAN, the takeover ends the suspicion before the membership's next refresh.
      membership.recordOutage(peerId);
    }
  }

  /** Returns how long {@code partner} has been suspected, or 0. */
  long getSuspectedMillis(Incarnation partner) {
    Silence silence = silences.get(partner.postId());
    return silence == null || silence.suspectedAtMillis == NEVER
        ? 0
        : 1 + clock.getMonotonicMillis() - silence.suspectedAtMillis;
  }

  boolean isNewlySuspected(Incarnation partner) {
    long suspectedMillis = getSuspectedMillis(partner);
    return suspectedMillis > 0 && suspectedMillis < TimeBase.ROUND_TRIP_BOUND_MILLIS;
  }

  /** Judges the contact with {@code partner}. See also {@link Placement#shouldReplace}. */
  Verdict assessPartner(Incarnation partner) {
    int postId = partner.postId();
    Silence silence = silences.get(postId);
    long nowMillis = clock.getMonotonicMillis();
    if (!localPost.getRoster().isMember(postId)
        || !localPost.isNewest(partner)
        || isDeafWithItsSite(postId)
        || (silence != null
            && nowMillis >= Math.max(silence.suspectedAtMillis, silence.graceEndMillis)
            && !defersTo(postId, silence.suspectedAtMillis))) {
      return Verdict.FAILED;
    }
    // After an outage of this post, a quorum can be heard again before a partner is.
    long sinceOutageMillis = nowMillis - outageAtMillis;
    boolean isSuspect =
        links.isOverdue(postId)
            ? sinceOutageMillis >= OUTAGE_SPREAD_MILLIS
                && membership
                    .getReachability()
                    .hearsQuorumSince(links.getLastHeardMillis(postId) + OUTAGE_SPREAD_MILLIS)
            : links.isUnheardBy(postId) && sinceOutageMillis > TimeBase.VOTE_BOUND_MILLIS;
    // After a long outage, the grants that were decided meanwhile need a round trip to arrive.
    if (isSuspect
        && (silence == null
            || nowMillis >= silence.graceEndMillis - TimeBase.ROUND_TRIP_BOUND_MILLIS)) {
      return Verdict.SUSPECT;
    }
    return links.isSilent(postId) ? Verdict.SILENT : Verdict.HEALTHY;
  }

  /**
   * A post that still hears its site announces no impairment, but it misses what a quorum has
   * answered.
   */
  private boolean isDeafWithItsSite(int partnerId) {
    Roster roster = localPost.getRoster();
    long sinceMillis =
        links.getLastAnsweredMillis(partnerId) + TimeBase.ROUND_TRIP_BOUND_MILLIS / 2;
    return links.isUnheardBy(partnerId)
        && clock.getMonotonicMillis() - outageAtMillis > TimeBase.VOTE_BOUND_MILLIS
        && !roster.getPost(partnerId).site().isEmpty()
        && !roster.shareSite(localPost.getPostId(), partnerId)
        && roster.isQuorum(
            postId ->
                postId == localPost.getPostId()
                    || links.getLastAnsweredMillis(postId) > sinceMillis);
  }

  /** Returns whether {@code candidate} cannot complete its copy soon. */
  boolean isUnusable(Incarnation candidate) {
    return assessPartner(candidate) == Verdict.FAILED
        || !membership.isAvailable(candidate.postId())
        || hasStalledDisk(candidate.postId());
  }

  /** Returns whether this owner's entries queue for {@code slowId}, and not for {@code otherId}. */
  boolean isSlowerStandby(int slowId, int otherId) {
    return IntStream.of(slowId, otherId)
            .allMatch(
                postId ->
                    localPost.getRoster().isMember(postId)
                        && !membership.hasRadioEnd(postId)
                        && !links.isSilent(postId))
        && links.getQueuedBytes(slowId, Channel.LOG) > membership.getPathBytesPerSecond(slowId)
        && links.getQueuedBytes(otherId, Channel.LOG) <= Network.MAX_DATAGRAM_BYTES;
  }

  /** Returns whether datagrams wait in a modem's queue between this post and {@code partnerId}. */
  boolean isPathQueued(int partnerId) {
    PathMeasurement path = links.getPathMeasurement(partnerId);
    return path != null
        && links.getRoundTripMillis(partnerId) - path.minRoundTripMillis() > MAX_QUEUE_MILLIS;
  }

  /** Returns whether {@code partner} is heard, but cannot do its work through its own fault. */
  boolean isFailing(Incarnation partner) {
    return (membership.isImpaired(partner.postId())
            || (hasStalledDisk(partner.postId()) && !hasStalledDisk(localPost.getPostId())))
        && membership.getSelfAssessment().hasRecovered();
  }

  /**
   * Returns whether an outage of the whole site can explain the impairment of {@code partnerId}.
   */
  boolean mayBeCutOffWith(int partnerId) {
    return localPost.getRoster().shareSite(localPost.getPostId(), partnerId)
        && membership.isImpaired(partnerId)
        && mayBeSiteCutOffSince(
            impairedAtMillisByPost.getOrDefault(partnerId, clock.getMonotonicMillis()));
  }

  /** Returns a time at which a fault of {@code partner} that has just been noticed had begun. */
  long getFaultMillis(Incarnation partner) {
    return Math.max(
        clock.getMonotonicMillis() - TimeBase.ROUND_TRIP_BOUND_MILLIS,
        links.getLastHeardMillis(partner.postId()) + OUTAGE_SPREAD_MILLIS);
  }

  /**
   * Returns whether this post's site can have lost the quorum by {@code faultMillis}, although the
   * beacons do not show that yet. An answer from outside to a later datagram rules it out.
   */
  boolean mayBeSiteCutOffSince(long faultMillis) {
    Roster roster = localPost.getRoster();
    int localId = localPost.getPostId();
    IntPredicate hasAnswered = peerId -> links.getLastAnsweredMillis(peerId) > faultMillis;
    return clock.getMonotonicMillis() - faultMillis < DEFERRAL_MILLIS
        && !roster.isQuorum(postId -> postId == localId || hasAnswered.test(postId))
        && localPost.getPeerIds().stream()
            .noneMatch(peerId -> !roster.shareSite(localId, peerId) && hasAnswered.test(peerId));
  }

  boolean hasStalledDisk(int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return announcement != null && announcement.storageStalled() && membership.isReachable(postId);
  }

  /** A post that reaches few others lets a partner that others still hear propose first. */
  private boolean defersTo(int partnerId, long suspectedAtMillis) {
    SelfAssessment self = membership.getSelfAssessment();
    long sinceMillis = suspectedAtMillis - QUORUM_FRESHNESS_MILLIS;
    boolean reachesFewer =
        membership.isReachable(partnerId) && (self.isImpaired() || self.hearsFewSince(sinceMillis));
    return clock.getMonotonicMillis() - suspectedAtMillis < DEFERRAL_MILLIS
        && (reachesFewer || mayBeInMinority(sinceMillis));
  }

  /** Several silent partners suggest a partition, which the beacons show only seconds later. */
  private boolean mayBeInMinority(long sinceMillis) {
    return silences.size() >= PARTITION_PARTNER_COUNT
        && !membership.isRadio(localPost.getPostId())
        && !membership.getReachability().hearsQuorumSince(sinceMillis)
        && (localPost.getRoster().hasRadioQuorum() || !hearsMostFastPostsSince(sinceMillis));
  }

  /** A post hears few radios itself, so it can be in a quorum without hearing one. */
  private boolean hearsMostFastPostsSince(long sinceMillis) {
    List<Integer> fastIds =
        localPost.getPeerIds().stream().filter(id -> !membership.isRadio(id)).toList();
    return 2 * fastIds.stream().filter(id -> links.getLastHeardMillis(id) >= sinceMillis).count()
        >= fastIds.size();
  }
}
