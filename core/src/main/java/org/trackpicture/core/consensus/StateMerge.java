package org.trackpicture.core.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.ConsensusMessages.StateAnswer;
import org.trackpicture.core.consensus.ConsensusMessages.StateQuery;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/**
 * Merges other voters' state into this post's: at every start, because a disk can be old or empty,
 * and after every roster change. Each answering voter first records this incarnation durably, so a
 * proposer can discard the votes of this post's earlier runs.
 */
final class StateMerge {
  private static final long QUERY_INTERVAL_MILLIS = 1_000;

  /** Answers from disk count only after active voters have had this long to answer. */
  private static final long COLD_START_DELAY_MILLIS = 4_000;

  /** Queries to hundreds of voters at once would be repeated faster than a radio sends them. */
  private static final int MAX_RADIO_UNANSWERED_COUNT = 24;

  /**
   * A radio's answer waits behind those to all other starting voters, so a repeat waits as long.
   */
  private static final long TIMEOUT_MILLIS_PER_VOTER = 80;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final VoterLog voterLog;
  private final LocalPost localPost;
  private final Membership membership;
  private final Learner learner;
  private final Voter voter;
  private final Runnable activationListener;
  private final Map<Integer, StateAnswer> answers = new TreeMap<>();

  private final Map<Integer, Long> nextQueryMillis = new HashMap<>();
  private final Map<Integer, Long> unansweredUntilMillis = new HashMap<>();
  private final Set<Integer> mismatchedPeerIds = new HashSet<>();
  private final long startMillis;
  private int nextPeerIndex;
  private long storedNumber;
  private boolean awaitingSync;
  private boolean hasMerged;
  private boolean hasAnyAnswer;
  private long firstAnswerMillis = Long.MAX_VALUE;

  StateMerge(
      Clock clock,
      Links links,
      Messenger messenger,
      RecordLog recordLog,
      VoterLog voterLog,
      LocalPost localPost,
      Membership membership,
      Learner learner,
      Voter voter,
      Runnable activationListener) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.voterLog = voterLog;
    this.localPost = localPost;
    this.membership = membership;
    this.learner = learner;
    this.voter = voter;
    this.activationListener = activationListener;
    startMillis = clock.getMonotonicMillis();
    messenger.registerHandler(StateAnswer.class, this::onAnswer);
    messenger.subscribeToSessionResets(nextQueryMillis::remove);
    messenger.subscribeToSessionResets(unansweredUntilMillis::remove);
  }

  void runDueTasks() {
    if (hasMerged && recordLog.isStalled() && !localPost.hasMergedState()) {
      localPost.markStateMerged();
      activationListener.run();
    }

    if (storedNumber < localPost.getIncarnation().number()) {
      // Peers learn the number before the activation, so the next process on this disk must exceed
      // it.
      storedNumber = localPost.getIncarnation().number();
      recordLog.appendRecord(voter.encodeIncarnations());
    }
    Roster roster = localPost.getRoster();
    if (awaitingSync
        || localPost.hasConflictingNumber()
        || (voter.isVoting()
            && voter.getDiskIdentity().mergedRosterVersion() == roster.version())) {
      return;
    }
    answers.entrySet().removeIf(entry -> !isValid(entry.getKey(), entry.getValue()));
    if (voter.isVoting() ? hasActiveQuorum(roster) : canActivate(roster)) {
      finishMerge(roster);
    } else {
      sendQueries(roster);
    }
  }

  private void sendQueries(Roster roster) {
    long nowMillis = clock.getMonotonicMillis();
    // A radio first learns the decisions from one voter; otherwise every answer would repeat them.
    boolean queriesOneVoter =
        !hasAnyAnswer
            && nowMillis - startMillis < 2 * QUERY_INTERVAL_MILLIS
            && membership.isRadio(localPost.getPostId());
    unansweredUntilMillis.values().removeIf(untilMillis -> nowMillis >= untilMillis);
    int maxUnansweredCount =
        membership.isRadio(localPost.getPostId()) ? MAX_RADIO_UNANSWERED_COUNT : Integer.MAX_VALUE;
    List<Integer> peerIds = localPost.getPeerIds();

    int firstIndex = nextPeerIndex;
    for (int count = 0; count < peerIds.size(); count++) {
      int peerIndex = (firstIndex + count) % peerIds.size();
      if (unansweredUntilMillis.size() >= maxUnansweredCount) {
        nextPeerIndex = peerIndex;
        return;
      }
      int peerId = peerIds.get(peerIndex);
      StateAnswer answer = answers.get(peerId);
      if (!isQueried(roster, peerId)
          || (answer != null && answer.active())
          || (unansweredUntilMillis.containsKey(peerId) && membership.hasRadioEnd(peerId))) {
        continue;
      }
      Long dueMillis = nextQueryMillis.get(peerId);
      if (dueMillis == null
          || (nowMillis >= dueMillis
              && (membership.isReachable(peerId) || links.isHeard(peerId)))) {
        nextQueryMillis.put(
            peerId, nowMillis + QUERY_INTERVAL_MILLIS + 2 * links.getRoundTripMillis(peerId));
        unansweredUntilMillis.put(
            peerId,
            nowMillis + QUERY_INTERVAL_MILLIS + TIMEOUT_MILLIS_PER_VOTER * roster.getVoterCount());
        // Over a radio, a list of instances per voter would cost the square of the roster size.
        boolean listsInstances =
            queriesOneVoter
                || mismatchedPeerIds.contains(peerId)
                || !membership.hasRadioEnd(peerId);
        messenger.sendToMember(
            peerId,
            new StateQuery(
                localPost.getIncarnation().number(),
                roster.version(),
                KnownIncarnations.computeDigest(localPost),
                learner.getDigest(),
                listsInstances ? learner.createQuery() : null));
      }
      if (queriesOneVoter) {
        return;
      }
    }
  }

  private void onAnswer(int senderId, StateAnswer answer) {
    unansweredUntilMillis.remove(senderId);
    localPost.mergeIncarnations(answer.incarnations().numbers());
    if (answer.needsInstances()) {
      mismatchedPeerIds.add(senderId);
      nextQueryMillis.remove(senderId);
      return;
    }
    mismatchedPeerIds.remove(senderId);
    answer.decisions().forEach(learner::learnDecision);
    answer.voteStates().forEach(voter::storeVoteState);
    answers.put(senderId, answer);
    hasAnyAnswer = true;
    firstAnswerMillis = Math.min(firstAnswerMillis, clock.getMonotonicMillis());
    if (!isValid(senderId, answer)) {
      nextQueryMillis.remove(senderId);
    }
  }

  /** An answer counts only between the newest incarnations of both posts, in the current roster. */
  private boolean isValid(int peerId, StateAnswer answer) {

    return answer.rosterVersion() == localPost.getRoster().version()
        && isQueried(localPost.getRoster(), peerId)
        && localPost.isNewest(new Incarnation(peerId, answer.incarnations().voterNumber()))
        && answer.incarnations().requesterNumber() == localPost.getIncarnation().number();
  }

  private boolean isQueried(Roster roster, int peerId) {
    return roster.isVoter(peerId) || (isSoleVoter(roster) && roster.isMember(peerId));
  }

  private boolean isSoleVoter(Roster roster) {
    return roster.getVoterCount() == 1 && roster.isVoter(localPost.getPostId());
  }

  /**
   * Only the other members hold the decisions that a sole voter's old or empty disk lacks, and any
   * of them can be the only one.
   */
  private boolean haveMembersAnswered() {
    return answers.size() == localPost.getPeerIds().size()
        || (hasWaitedForMembers() && !voter.isRolledBack());
  }

  private boolean hasWaitedForMembers() {
    return !answers.isEmpty()
        && clock.getMonotonicMillis() - firstAnswerMillis >= COLD_START_DELAY_MILLIS;
  }

  private boolean hasActiveQuorum(Roster roster) {
    return countAnswers(StateAnswer::active) + (roster.isVoter(localPost.getPostId()) ? 1 : 0)
        >= roster.getQuorumSize();
  }

  private boolean canActivate(Roster roster) {
    if (isQuorumRolledBack(0)) {
      return false;
    }
    if (isSoleVoter(roster)) {
      return haveMembersAnswered();
    }
    List<DiskIdentity> disks = getDisks(roster);
    return hasEnoughActiveVoters(roster)
        || disks.size() == roster.getVoterCount()
        || (hasEnoughDisks(roster, disks)
            && clock.getMonotonicMillis() - startMillis >= COLD_START_DELAY_MILLIS);
  }

  private List<DiskIdentity> getDisks(Roster roster) {
    List<DiskIdentity> disks =
        new ArrayList<>(answers.values().stream().map(StateAnswer::disk).toList());
    if (roster.isVoter(localPost.getPostId())) disks.add(voter.getDiskIdentity());
    return disks;
  }

  /** Returns whether enough voters run for a start, but too many have old or empty disks. */
  boolean needsRestore(int otherOldCount) {
    Roster roster = localPost.getRoster();
    List<DiskIdentity> disks = getDisks(roster);
    return isQuorumRolledBack(otherOldCount)
        || (!voter.isVoting()
            && isSoleVoter(roster)
            && hasWaitedForMembers()
            && !haveMembersAnswered())
        || (!voter.isVoting()
            && !isSoleVoter(roster)
            && disks.size() + otherOldCount >= Consensus.getColdStartCount(roster.getVoterCount())
            && (otherOldCount > 0 || disks.stream().filter(DiskIdentity::isEmptyOrCopy).count() > 1)
            && !canStartFromDisks(roster, disks));
  }

  boolean canStartFromDisks(Roster roster, List<DiskIdentity> disks) {
    return disks.size() == roster.getVoterCount() || hasEnoughDisks(roster, disks);
  }

  private boolean hasEnoughActiveVoters(Roster roster) {
    List<DiskIdentity> disks =
        answers.values().stream().filter(StateAnswer::active).map(StateAnswer::disk).toList();
    return disks.size() >= getIntersectingCount(roster, disks);
  }

  /**
   * Disks need one answer more, so that one of them can be stale; known empty disks and copies,
   * which can be of any age, together count as that one.
   */
  private boolean hasEnoughDisks(Roster roster, List<DiskIdentity> disks) {
    int emptyDiskCount = (int) disks.stream().filter(DiskIdentity::isEmptyOrCopy).count();
    return disks.size() - Math.max(1, emptyDiskCount) >= getIntersectingCount(roster, disks);
  }

  /**
   * Returns how many answers intersect every quorum of {@code roster} and of the one before it. A
   * voter that has merged under {@code roster} also holds the values of earlier ones.
   */
  private static int getIntersectingCount(Roster roster, List<DiskIdentity> disks) {
    // The largest voter count that the previous roster can have had.
    int previousVoterCount = roster.getVoterCount() + 1;
    for (DiskIdentity disk : disks) {
      if (disk.mergedRosterVersion() >= roster.version() - 1)
        previousVoterCount = Math.min(previousVoterCount, disk.mergedVoterCount());
    }
    return getIntersectingCount(Math.max(roster.getVoterCount(), previousVoterCount));
  }

  /** Returns {@code voterCount - quorum + 1}: that many voters intersect every quorum. */
  static int getIntersectingCount(int voterCount) {
    return (voterCount + 1) / 2;
  }

  private int countAnswers(Predicate<StateAnswer> isCounted) {
    return (int) answers.values().stream().filter(isCounted).count();
  }

  /**
   * Returns whether the voters can have forgotten a decision. Only a new history lets them start. A
   * sole voter's decisions are on the other members' disks too.
   *
   * @param otherOldCount the number of old or empty disks among the voters that cannot answer
   */
  private boolean isQuorumRolledBack(int otherOldCount) {
    Roster roster = localPost.getRoster();
    int answerCount = countAnswers(StateAnswer::isRolledBack) + otherOldCount;
    if (isSoleVoter(roster)) {
      return voter.isRolledBack() && (answerCount > 0 || localPost.getPeerIds().isEmpty());
    }
    return answerCount + (roster.isVoter(localPost.getPostId()) && voter.isRolledBack() ? 1 : 0)
        >= roster.getQuorumSize();
  }

  void discardAnswers() {
    answers.clear();
    nextQueryMillis.clear();
  }

  private void finishMerge(Roster roster) {
    Incarnation incarnation = localPost.getIncarnation();
    recordLog.appendRecord(voter.encodeIncarnations());
    voter.markComplete(roster);
    discardAnswers();
    awaitingSync = true;
    hasMerged = true;
    voterLog.runAfterSync(
        () -> {
          awaitingSync = false;
          voter.startVoting(incarnation);
        });
    recordLog.runAfterSync(
        () -> {
          if (!localPost.isActive()
              && !localPost.hasConflictingNumber()
              && incarnation.equals(localPost.getIncarnation())) {
            localPost.activateIncarnation();
            activationListener.run();
          }
        });
  }
}
