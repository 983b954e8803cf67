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
  private long deferralEndMillis = Long.MIN_VALUE;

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
      if (membership.getPeerIds().stream().filter(this::isFastPeer).count()
          >= MIN_FAST_PEER_COUNT) {
        deferralEndMillis = nowMillis + PartnerMonitor.DEFERRAL_MILLIS;
        resetSessions();
      }
    }
  }

  /**
   * Returns whether the partner should propose the epoch after {@code grant}, and not this post.
   */
  boolean defersToPartner(Grant grant) {
    return clock.getMonotonicMillis() < deferralEndMillis && !isKept(grant);
  }

  private boolean isFastPeer(int peerId) {
    return membership.isReachable(peerId) && !membership.isRadio(peerId);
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
    // A failover loses a second of the fast rate on each session, which would delay the picture.
    boolean isOnPrimary = links.getBearerStatus().current() == 0;
    return grant.owner().postId() == membership.getLocalPostId()
        && ((isOnPrimary && settings.shardMap().isHomeShard(grant.shard(), localName))
            || membership.isRadio(grant.standby().postId()));
  }
}
