package org.trackpicture.core.consensus;

import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.ConsensusMessages.BroadcastRequest;
import org.trackpicture.core.messaging.Messenger;

/**
 * Distributes grants so that a radio's traffic depends on neither the number of proposers nor the
 * size of the roster. A radio gets them from its relay, and leaves its own broadcast to a fast
 * neighbour. The {@link Learner}'s digests recover whatever a failure on the way drops.
 */
final class DecisionRouter {
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;

  DecisionRouter(Messenger messenger, LocalPost localPost, Membership membership) {
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
    messenger.registerHandler(
        BroadcastRequest.class,
        (senderId, request) ->
            sendDecision(
                request.decision(), peerId -> peerId != senderId && !membership.isRadio(peerId)));
  }

  /** Announces a {@code decision} that this post's proposal has reached after {@code previous}. */
  void broadcastDecision(Decree decision, @Nullable Decree previous) {
    if (decision.register() == Decree.ROSTER_REGISTER) {
      sendDecision(decision, peerId -> true);
      return;
    }
    if (isRadioPair(decision.toGrant())) {
      broadcastRadioPair(decision);
      return;
    }
    BitSet directIds = new BitSet();
    decision.toGrant().getMemberIds().forEach(directIds::set);
    if (previous != null) {
      previous.toGrant().getMemberIds().forEach(directIds::set);
    }
    OptionalInt delegateId = findDelegate();
    delegateId.ifPresent(directIds::set);
    IntPredicate isRecipient =
        delegateId.isPresent()
            ? peerId -> localPost.getRoster().isVoter(peerId) && !membership.isRadio(peerId)
            : peerId ->
                membership.isRadio(localPost.getPostId())
                    ? !isRelayed(peerId)
                    : !membership.isRadio(peerId);
    sendDecision(decision, isRecipient.or(directIds::get));
    delegateId.ifPresent(peerId -> messenger.sendToMember(peerId, new BroadcastRequest(decision)));
  }

  /**
   * Passes a newly learned {@code decision} to the radios whose relay this post is, or whose fast
   * hub while they have none.
   */
  void relayDecision(Decree decision) {
    if (decision.register() != Decree.ROSTER_REGISTER && localPost.isActive()) {
      for (int peerId : localPost.getPeerIds()) {
        if (membership.getRelayId(peerId) == localPost.getPostId()
            || (isFastHubOf(peerId) && !isRelayed(peerId))) {
          messenger.sendDeferredMessage(peerId, decision);
        }
      }
    }
  }

  /** Such a pair follows the loss of the fast posts, which look like relays for seconds more. */
  private boolean isRadioPair(Grant grant) {
    return membership.isRadio(grant.owner().postId())
        && membership.isRadio(grant.standby().postId());
  }

  /** Only the pair waits for the decision. The other copies must not delay the shard's transfer. */
  private void broadcastRadioPair(Decree decision) {
    Grant grant = decision.toGrant();
    for (int peerId : localPost.getPeerIds()) {
      if (grant.getMemberIds().contains(peerId)) {
        messenger.sendToMember(peerId, decision);
      } else {
        messenger.sendDeferredMessage(peerId, decision);
      }
    }
  }

  private OptionalInt findDelegate() {
    return membership.isRadio(localPost.getPostId())
        ? localPost.getPeerIds().stream()
            .mapToInt(Integer::intValue)
            .filter(membership.getReachability()::isHeardNeighbour)
            .filter(peerId -> !membership.isRadio(peerId))
            .findFirst()
        : OptionalInt.empty();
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

  private void sendDecision(Decree decision, IntPredicate isRecipient) {
    for (int peerId : localPost.getPeerIds()) {
      if (isRecipient.test(peerId)) {
        messenger.sendToMember(peerId, decision);
      }
    }
  }
}
