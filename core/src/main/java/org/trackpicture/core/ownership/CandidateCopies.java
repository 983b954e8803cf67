package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.TransferMessages.CopyAcknowledgement;
import org.trackpicture.core.replication.log.LogPosition;

/**
 * Copies this post's log to the <em>candidates</em>: the posts that its next proposal would add to
 * the group. Each copy follows the log until the epoch ends.
 *
 * <p>A candidate can be named once it holds all that the epoch can ever save. A standby ensures
 * that by sealing. An owner closes a <em>gate</em> instead: the first standby then gives notice of
 * an entry only after every candidate has synced it, so saving goes on with one more hop.
 */
final class CandidateCopies {
  /** The receiver keeps the batches in memory while it waits for the chunks. */
  private static final int MAX_UNACKNOWLEDGED_UPDATE_COUNT = 500_000;

  /** A candidate whose acknowledgements take at most this long after a round trip is current. */
  private static final long MAX_ACKNOWLEDGEMENT_DELAY_MILLIS = 500;

  private record SentPosition(LogPosition position, long sentAtMillis) {}

  private static final class Copy {
    private final Incarnation candidate;
    private final ArrayDeque<SentPosition> unacknowledged = new ArrayDeque<>();
    private @Nullable LogPosition syncedPosition;
    private long progressMillis;
    private boolean isBroken;

    private Copy(Incarnation candidate) {
      this.candidate = candidate;
    }

    private boolean holds(LogPosition position) {
      return syncedPosition != null && !position.isAfter(syncedPosition);
    }
  }

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final StoredLog storedLog;
  private final ShardSender sender;
  private final Map<Integer, Copy> copiesByPost = new LinkedHashMap<>();
  private @Nullable Grant grant;

  /** The end of the entries that need no candidate, or null while the gate is open. */
  private @Nullable LogPosition gatePosition;

  CandidateCopies(
      Clock clock,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      StoredLog storedLog,
      ShardSender sender) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.storedLog = storedLog;
    this.sender = sender;
  }

  void onGrant(Grant newGrant) {
    grant = newGrant;
    copiesByPost.clear();
    gatePosition = null;
  }

  /** Returns the candidates in the order of their addition. */
  List<Incarnation> getCandidates() {
    return isEmpty()
        ? List.of()
        : copiesByPost.values().stream().map(copy -> copy.candidate).toList();
  }

  boolean addsCandidate(List<Integer> postIds) {
    return !copiesByPost.keySet().containsAll(postIds);
  }

  boolean isEmpty() {
    return copiesByPost.isEmpty();
  }

  /**
   * Makes {@code postIds} the candidates. A change opens the gate, so it must not follow a final
   * proposal. The stored log must end with a whole batch.
   */
  void setCandidates(Collection<Integer> postIds, boolean isUrgent) {
    sender.setCopiesUrgent(isUrgent);
    if (!copiesByPost.keySet().equals(Set.copyOf(postIds))) {
      openGate();
      copiesByPost.keySet().stream()
          .filter(postId -> !postIds.contains(postId))
          .forEach(sender::stopTransfer);
      copiesByPost.keySet().retainAll(postIds);
      postIds.forEach(postId -> copiesByPost.computeIfAbsent(postId, this::startCopy));
    }
  }

  private Copy startCopy(int postId) {
    Copy copy = new Copy(new Incarnation(postId, localPost.getIncarnationNumber(postId)));
    awaitAcknowledgement(copy);
    sender.startTransfer(postId, null, false, false);
    return copy;
  }

  private void awaitAcknowledgement(Copy copy) {
    long nowMillis = clock.getMonotonicMillis();
    copy.progressMillis = copy.unacknowledged.isEmpty() ? nowMillis : copy.progressMillis;
    copy.unacknowledged.add(new SentPosition(storedLog.getPosition(), nowMillis));
  }

  /** Makes every later entry of this owner wait for the candidates. */
  void closeGate() {
    if (gatePosition == null) {
      gatePosition = storedLog.getPosition();
    }
  }

  /** Lets the waiting entries be saved without the candidates. It must not follow a proposal. */
  void openGate() {
    if (gatePosition != null && !copiesByPost.isEmpty()) {
      releaseEntries(storedLog.getPosition());
    }
    gatePosition = null;
  }

  private void releaseEntries(LogPosition position) {
    Grant grant = Objects.requireNonNull(this.grant);
    messenger.sendToMember(
        grant.standby().postId(),
        new CopyAcknowledgement(grant.shard(), grant.epoch(), grant.owner().number(), position));
  }

  /**
   * Returns whether the followers get a notice from the candidate, and one from the standby that
   * does not wait for it. The gate then delays only the results, and not the picture.
   */
  static boolean actsAsSecondStandby(Grant grant, List<Integer> gateIds) {
    return grant.standbys().size() == 1 && gateIds.size() == 1;
  }

  /** Returns the candidates for which a new entry waits. */
  List<Integer> getGateIds() {
    return gatePosition == null ? List.of() : List.copyOf(copiesByPost.keySet());
  }

  /**
   * Returns whether each candidate has synced the log up to the gate, or else to its end. With an
   * open gate that is conclusive only after a seal.
   */
  boolean isComplete() {
    LogPosition required = Objects.requireNonNullElse(gatePosition, storedLog.getPosition());
    return copiesByPost.values().stream().allMatch(copy -> copy.holds(required));
  }

  /** Returns whether a closed gate would delay the entries by little more than a hop. */
  boolean isCurrent() {
    // On slow disks, a gate that opens at each late acknowledgement would never let a move end.
    long maxDelayMillis =
        gatePosition == null ? MAX_ACKNOWLEDGEMENT_DELAY_MILLIS : TimeBase.LAG_BOUND_MILLIS;
    return copiesByPost.values().stream()
        .allMatch(
            copy ->
                copy.syncedPosition != null
                    && (copy.unacknowledged.isEmpty()
                        || clock.getMonotonicMillis()
                                - copy.unacknowledged.getFirst().sentAtMillis()
                            <= maxDelayMillis
                                + Math.min(
                                    TimeBase.ROUND_TRIP_BOUND_MILLIS,
                                    links.getRoundTripMillis(copy.candidate.postId()))));
  }

  /** Returns whether the copy to {@code postId} has ended, or makes no progress. */
  boolean hasFailed(int postId) {
    Copy copy = Objects.requireNonNull(copiesByPost.get(postId));
    SentPosition oldest = copy.unacknowledged.peekFirst();
    if (oldest == null) {
      // A copy follows only batches, and another post's higher log can replace the stored one.
      return copy.isBroken || !copy.holds(storedLog.getPosition());
    }
    // One retransmission on a full geostationary path exceeds the timeout of an urgent copy.
    long timeoutMillis = (sender.areCopiesUrgent() ? 1L : 2L) * TimeBase.VOTE_BOUND_MILLIS;
    return copy.isBroken
        || sender.hasFailed(postId)
        || clock.getMonotonicMillis() - copy.progressMillis > timeoutMillis
        || storedLog.getPosition().index() - oldest.position().index()
            > MAX_UNACKNOWLEDGED_UPDATE_COUNT;
  }

  /** Returns whether {@code member} has the whole log once all that was sent has arrived. */
  boolean hasSentLog(Incarnation member) {
    Copy copy = copiesByPost.get(member.postId());
    return copy != null
        && copy.candidate.equals(member)
        && copy.syncedPosition != null
        && !copy.syncedPosition.isAfter(storedLog.getPosition())
        && !copy.isBroken;
  }

  /** Passes on the batch that the stored log has gained after {@code previous}. */
  void onBatchStored(LogPosition previous, LogBatch batch, List<Integer> tags) {
    for (Copy copy : copiesByPost.values()) {
      awaitAcknowledgement(copy);
      sender.sendBatch(copy.candidate.postId(), previous, batch, tags, getGateIds());
    }
  }

  void onAcknowledgement(int senderId, CopyAcknowledgement message) {
    Copy copy = copiesByPost.get(senderId);
    if (copy == null || copy.candidate.number() != message.incarnationNumber()) {
      return;
    }
    copy.syncedPosition = message.position();
    copy.progressMillis = clock.getMonotonicMillis();
    copy.unacknowledged.removeIf(sent -> copy.holds(sent.position()));
    // The path from a candidate to the first standby can be cut.
    if (gatePosition != null
        && message.position().isAfter(gatePosition)
        && copiesByPost.values().stream().allMatch(other -> other.holds(message.position()))) {
      releaseEntries(message.position());
    }
  }

  void onSessionReset(int peerId) {
    Copy copy = copiesByPost.get(peerId);
    if (copy != null) {
      copy.isBroken = true;
    }
  }

  void runDueTasks(long nowMillis) {
    for (Copy copy : copiesByPost.values()) {
      if (sender.hasUnsentBytes(copy.candidate.postId())) {
        copy.progressMillis = nowMillis;
      }
    }
  }
}
