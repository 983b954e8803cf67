package org.trackpicture.core.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.messaging.Messenger;

/**
 * Distributes grants so that a radio's traffic depends on neither the number of proposers nor the
 * size of the roster. A radio gets them from its relay, or else from a hub or the proposer. The
 * {@link Learner}'s digests recover whatever a failure on the way drops.
 */
final class DecisionRouter {
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;

  DecisionRouter(Messenger messenger, LocalPost localPost, Membership membership) {
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
  }

  /** Announces a {@code decision} that this post's proposal has reached after {@code previous}. */
  void broadcastDecision(Decree decision, @Nullable Decree previous) {
    if (decision.register() == Decree.ROSTER_REGISTER) {
      localPost.getPeerIds().forEach(peerId -> messenger.sendToMember(peerId, decision));
      return;
    }
    List<Integer> memberIds = decision.toGrant().getMemberIds();
    List<Integer> previousIds = previous == null ? List.of() : previous.toGrant().getMemberIds();
    boolean isRadio = membership.isRadio(localPost.getPostId());
    boolean hasOnlyRadios = hasOnlyRadios(decision);
    for (int peerId : localPost.getPeerIds()) {
      if (memberIds.contains(peerId)
          || previousIds.contains(peerId)
          || (!isRadio && !membership.isRadio(peerId))) {
        messenger.sendToMember(peerId, decision);
      } else if (hasOnlyRadios || (isRadio && !isRelayed(peerId))) {
        // These copies must not delay the start of the epoch on this radio's uplink.
        messenger.sendDeferredMessage(peerId, decision);
      }
    }
  }

  /**
   * Passes a newly learned {@code decision} to the radios whose relay this post is, or whose fast
   * hub while they have none.
   */
  void relayDecision(Decree decision) {
    if (decision.register() != Decree.ROSTER_REGISTER
        && localPost.isActive()
        && !hasOnlyRadios(decision)) {
      for (int peerId : localPost.getPeerIds()) {
        if (membership.getRelayId(peerId) == localPost.getPostId()
            || (isFastHubOf(peerId) && !isRelayed(peerId))) {
          messenger.sendDeferredMessage(peerId, decision);
        }
      }
    }
  }

  /**
   * Such a group follows the loss of the fast posts, which look like relays for seconds more. Its
   * proposer tells every radio, so the fast posts need not repeat it when they return.
   */
  private boolean hasOnlyRadios(Decree decision) {
    return decision.toGrant().getMemberIds().stream().allMatch(membership::isRadio);
  }

  private boolean isFastHubOf(int peerId) {
    return membership.getReachability().isHeardNeighbour(peerId)
        && membership.isRadio(peerId)
        && !membership.isRadio(localPost.getPostId());
  }

  private boolean isRelayed(int peerId) {
    int relayId = membership.getRelayId(peerId);
    return relayId >= 0 && membership.isAvailable(relayId);
  }
}
