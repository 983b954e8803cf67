package org.trackpicture.core.ownership;

import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.ownership.ShardMessages.LastSavedUpdates;

/**
 * Publishes, from the owner, the updates that a lost standby saved last. The standby may have
 * acknowledged them without publishing them, and its successor publishes only after a vote.
 */
final class FallbackPublisher {
  /** Covers the standby's frame interval and the repair of a lost datagram. */
  private static final long WINDOW_MILLIS = 300;

  private FallbackPublisher() {}

  static void registerHandler(ShardServices services) {
    services
        .context()
        .messenger()
        .registerHandler(
            MessageType.LAST_SAVED_UPDATES,
            LastSavedUpdates::readFrom,
            (senderId, message) -> {
              LogSegment segment =
                  LogSegment.decompressSegment(message.segment(), services.createDecoder());
              services
                  .dissemination()
                  .applySavedStates(message.shard(), segment.index(), segment.states());
            });
  }

  /**
   * Sends to the posts with fast links, this one included. Radios get the updates from their
   * relays.
   */
  static void publishLastSavedUpdates(ShardServices services, ShardMember member) {
    Membership membership = services.membership();
    LogSegment segment =
        member.getStoredLog().getRecentUpdates().getLastSavedUpdates(WINDOW_MILLIS);
    if (segment == null) {
      return;
    }
    int localId = services.context().getPostId();
    LastSavedUpdates message =
        new LastSavedUpdates(member.getShard(), segment.compressSegment(services.createEncoder()));
    // A radio's uplink cannot carry a copy per post without delaying the vote.
    IntStream.range(0, membership.getRoster().posts().size())
        .filter(
            postId ->
                postId == localId
                    || (!membership.isRadio(localId)
                        && !membership.isRadio(postId)
                        && membership.isReachable(postId)))
        .forEach(postId -> services.context().sendMessage(postId, message));
  }
}
