package org.trackpicture.core.ownership;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;

/**
 * Ends this post's sessions, and with them its roles, when its fast link falls to a radio's rate.
 *
 * <p>Until the rate drop is measured, every peer sends at the fast rate, and most of that is lost.
 * The retransmission of those seconds would occupy the slow link for ten times as long, with
 * expired requests and superseded states. Only the sessions with the standbys of the home shards
 * are kept.
 */
final class LinkDegradation {

  /** One to own a shard and one as its standby. */
  private static final int MIN_FAST_PEER_COUNT = 2;

  private final Clock clock;
  private final ClusterSettings settings;
  private final Links links;
  private final Membership membership;
  private long fastUntilMillis;
  private boolean isResetPending;

  LinkDegradation(Clock clock, ClusterSettings settings, Links links, Membership membership) {
    this.clock = clock;
    this.settings = settings;
    this.links = links;
    this.membership = membership;
  }

  void runDueTasks(long nowMillis) {
    if (!membership.isDegraded(membership.getLocalPostId())) {
      fastUntilMillis = nowMillis;
      isResetPending = true;
      // Lets the post choose its relay first, while it still has the announcements of its peers.
    } else if (isResetPending
        && nowMillis - fastUntilMillis >= 2 * TimeBase.REFRESH_INTERVAL_MILLIS) {
      isResetPending = false;
      if (!hasFailedOver() && hasFastPeers()) {
        resetSessions();
      }
    }
  }

  /**
   * Returns whether the partner should propose the epoch after {@code grant}, and not this post.
   */
  boolean defersToPartner(Grant grant) {
    return membership.isDegraded(membership.getLocalPostId())
        && clock.getMonotonicMillis() - fastUntilMillis < PartnerMonitor.DEFERRAL_MILLIS
        && hasFastPeers()
        && !isKept(grant);
  }

  private boolean hasFastPeers() {
    return membership.getPeerIds().stream()
            .filter(peerId -> membership.isReachable(peerId) && !membership.isRadio(peerId))
            .count()
        >= MIN_FAST_PEER_COUNT;
  }

  /** The link layer replaces every session of a post that has moved to a slow bearer. */
  private boolean hasFailedOver() {
    return links.getBearerStatus().current() > 0;
  }

  private void resetSessions() {
    BitSet keptIds = new BitSet();
    IntStream.range(0, settings.getShardCount())
        .mapToObj(membership::getGrant)
        .filter(grant -> grant != null && isKept(grant))
        .forEach(grant -> grant.getMemberIds().forEach(keptIds::set));
    membership.getPeerIds().stream()
        .filter(peerId -> !keptIds.get(peerId))
        .forEach(links::resetSession);
  }

  private boolean isKept(Grant grant) {
    String localName = membership.getRoster().getPost(membership.getLocalPostId()).name();
    return grant.owner().postId() == membership.getLocalPostId()
        && !hasFailedOver()
        && (settings.shardMap().isHomeShard(grant.shard(), localName)
            || membership.isRadio(grant.standby().postId()));
  }
}
