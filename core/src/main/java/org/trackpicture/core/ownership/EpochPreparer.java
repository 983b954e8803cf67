package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;

/**
 * Runs the prepare phase of the epoch after one grant early, so that a proposal takes one round
 * trip.
 */
final class EpochPreparer {
  /** Any vote that another post has prepared starts within this time. */
  private static final long ABANDONED_BALLOT_MILLIS = 2 * TimeBase.TAKEOVER_BOUND_MILLIS;

  /** Two heartbeats of a pair. An outage of this post silences all peers within less. */
  private static final long OUTAGE_SPREAD_MILLIS = 150;

  private static final long MAX_IDLE_QUEUE_MILLIS = 100;

  private final Links links;
  private final Membership membership;
  private final Consensus consensus;
  private final Grant grant;
  private int foreignRound;
  private long foreignRoundSinceMillis;
  private long outageAtMillis = Long.MIN_VALUE / 2;
  private long sinceOutageMillis;

  EpochPreparer(Links links, Membership membership, Consensus consensus, Grant grant) {
    this.links = links;
    this.membership = membership;
    this.consensus = consensus;
    this.grant = grant;
  }

  /** After an outage of this post, a quorum can be heard again before the partner is. */
  void detectOutage(int partnerId, long nowMillis) {
    if (partnerId != Placement.NO_POST) {
      long sinceMillis = links.getLastHeardMillis(partnerId) + OUTAGE_SPREAD_MILLIS;
      if (nowMillis >= sinceMillis + TimeBase.REFRESH_INTERVAL_MILLIS
          && membership.getPeerIds().stream()
              .allMatch(peerId -> links.getLastHeardMillis(peerId) < sinceMillis)) {
        outageAtMillis = nowMillis;
      }
    }
    sinceOutageMillis = nowMillis - outageAtMillis;
  }

  /** The owner prepares while its standby alone is overdue, only sends or has a full link. */
  void prepareReplacement(Handoff handoff, boolean isSyncOverdue) {
    if ((isSyncOverdue && !hasPathQueue(grant.standby().postId()))
        || isOverdueAlone(grant.standby().postId())
        || (isUnheardBy(grant.standby().postId()) && sinceOutageMillis > TimeBase.VOTE_BOUND_MILLIS)
        || (!handoff.isOfferOpen()
            && membership.getSelfAssessment().isPeerLinkFull(grant.standby().postId()))) {
      handoff.withdrawOffer();
      consensus.prepareEpoch(grant.shard(), grant.epoch() + 1);
    }
  }

  /** The queue can be on this post's link, and the standby then needs its first ballot. */
  private boolean hasPathQueue(int peerId) {
    PathMeasurement path = links.getPathMeasurement(peerId);
    return path != null
        && links.getRoundTripMillis(peerId) > path.minRoundTripMillis() + MAX_IDLE_QUEUE_MILLIS;
  }

  /** The standby needs no prepare phase, unless another post's has defeated its ballot. */
  void prepareTakeover(long nowMillis) {
    int round = consensus.getForeignRound(grant.shard(), grant.epoch() + 1);
    if (round != foreignRound) {
      foreignRound = round;
      foreignRoundSinceMillis = nowMillis;
    }
    if (round > 0 && nowMillis - foreignRoundSinceMillis >= ABANDONED_BALLOT_MILLIS) {
      consensus.prepareEpoch(grant.shard(), grant.epoch() + 1);
    }
  }

  /** Returns whether {@code postId} is heard, and reports that it does not hear this post. */
  boolean isUnheardBy(int postId) {
    return links.isOverdueEitherWay(postId) && !links.isOverdue(postId);
  }

  boolean isOverdueAlone(int partnerId) {
    return links.isOverdue(partnerId)
        && sinceOutageMillis >= OUTAGE_SPREAD_MILLIS
        && membership
            .getReachability()
            .hearsQuorumSince(links.getLastHeardMillis(partnerId) + OUTAGE_SPREAD_MILLIS);
  }
}
