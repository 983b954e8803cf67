package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.ownership.ShardMessages.LastSavedUpdates;

/**
 * Publishes, from the owner, the updates that a lost standby saved last. The standby may have
 * acknowledged them without publishing them, and its successor publishes only after a vote.
 */
final class FallbackPublisher {
  /** Covers the standby's frame interval and the repair of a lost datagram. */
  private static final long WINDOW_MILLIS = 450;

  /** The timeout of a standby that has stalled before is up to three times as long. */
  private static final long MIN_SILENCE_MILLIS = 500;

  private final ShardServices services;
  private final ShardMember member;
  private final int standbyId;
  private boolean hasPublished;

  FallbackPublisher(ShardServices services, ShardMember member, int standbyId) {
    this.services = services;
    this.member = member;
    this.standbyId = standbyId;
  }

  static void registerHandler(ShardServices services) {
    services
        .context()
        .messenger()
        .registerHandler(
            MessageType.LAST_SAVED_UPDATES,
            LastSavedUpdates::readFrom,
            (senderId, message) -> onLastSavedUpdates(services, senderId, message));
  }

  private static void onLastSavedUpdates(
      ShardServices services, int senderId, LastSavedUpdates message) {
    int shard = services.context().checkShard(message.shard());
    LogSegment segment = LogSegment.decompressSegment(message.segment(), services.createDecoder());
    services.dissemination().applySavedStates(shard, segment.index(), segment.states());
    Membership membership = services.membership();
    if (membership.isRadio(senderId) && !membership.isRadio(membership.getLocalPostId())) {
      sendToFastPeers(services, message);
    }
  }

  /** Publishes once per silence of the standby. Saved updates can be shown even if it is alive. */
  void checkStandby(boolean hasStandbyFailed) {
    Links links = services.context().links();
    boolean isDue =
        hasStandbyFailed
            || (services.getNowMillis() - links.getLastHeardMillis(standbyId) >= MIN_SILENCE_MILLIS
                && links.isOverdue(standbyId));
    if (isDue && !hasPublished) {
      publishLastSavedUpdates();
    }
    hasPublished = isDue;
  }

  private void publishLastSavedUpdates() {
    LogSegment segment =
        member.getStoredLog().getRecentUpdates().getLastSavedUpdates(WINDOW_MILLIS);
    if (segment == null) {
      return;
    }
    Membership membership = services.membership();
    int localId = membership.getLocalPostId();
    LastSavedUpdates message =
        new LastSavedUpdates(member.getShard(), segment.compressSegment(services.createEncoder()));
    services.context().sendMessage(localId, message);
    int relayId = services.dissemination().predictRelayId();
    if (!membership.isRadio(localId)) {
      sendToFastPeers(services, message);
    } else if (relayId >= 0 && !membership.isDegraded(localId)) {
      // A radio's uplink cannot carry a copy per post without delaying the vote.
      services.context().sendMessage(relayId, message);
    }
  }

  /** Radios get the updates from their relays. */
  private static void sendToFastPeers(ShardServices services, LastSavedUpdates message) {
    Membership membership = services.membership();
    services.context().getPeerIds().stream()
        .filter(peerId -> !membership.isRadio(peerId) && membership.isReachable(peerId))
        .forEach(peerId -> services.context().sendMessage(peerId, message));
  }
}
