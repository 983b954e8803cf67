package org.trackpicture.core.consensus;

import java.util.function.IntPredicate;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.link.Links;

/**
 * Selects the voters that get a proposal first. Any quorum decides, so the selection affects only
 * time and traffic: a lost post has many proposers, and each would cost every radio several
 * datagrams per phase.
 */
final class VoterSelector {
  /** Selected voters beyond a quorum, which cover losses that are not yet detected. */
  private static final int SPARE_VOTER_COUNT = 2;

  /** A voter whose round trip exceeds the median by more than this would delay the quorum. */
  private static final long ROUND_TRIP_TOLERANCE_MILLIS = 150;

  private final Links links;
  private final Membership membership;

  VoterSelector(Links links, Membership membership) {
    this.links = links;
    this.membership = membership;
  }

  /** Returns a filter of post ids that omits other radios if the fast voters suffice. */
  IntPredicate selectFirstVoters() {
    int localId = membership.getLocalPostId();
    int answerCount = countPromptFastVoters() + (membership.getRoster().isVoter(localId) ? 1 : 0);
    return answerCount >= membership.getRoster().getQuorumSize() + SPARE_VOTER_COUNT
        ? postId -> postId == localId || !membership.isRadio(postId)
        : postId -> true;
  }

  /** Requests to lost fast posts would delay a radio's votes and shards on its uplink. */
  boolean isLostFastVoter(int voterId) {
    return !membership.isRadio(voterId)
        && !membership.getPlanner().hearsFastPost()
        && membership.getRoster().hasRadioQuorumWithBackups();
  }

  private int countPromptFastVoters() {
    long[] roundTripsMillis =
        membership.getPeerIds().stream()
            .filter(peerId -> membership.getRoster().isVoter(peerId) && !membership.isRadio(peerId))
            .filter(peerId -> membership.isAvailable(peerId) && !membership.isDraining(peerId))
            .mapToLong(links::getRoundTripMillis)
            .sorted()
            .toArray();
    int voterCount = roundTripsMillis.length;
    while (voterCount > 0
        && roundTripsMillis[voterCount - 1]
            > roundTripsMillis[roundTripsMillis.length / 2] + ROUND_TRIP_TOLERANCE_MILLIS) {
      voterCount--;
    }
    return voterCount;
  }
}
