package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.TransferMessages.CopyAcknowledgement;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;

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
    private final ShardSender sender;
    private final ArrayDeque<SentPosition> unacknowledged = new ArrayDeque<>();
    private @Nullable LogPosition syncedPosition;
    private long progressMillis;
    private boolean isBroken;

    private Copy(Incarnation candidate, ShardSender sender) {
      this.candidate = candidate;
      this.sender = sender;
    }

    private boolean holds(LogPosition position) {
      return syncedPosition != null && !position.isAfter(syncedPosition);
    }
  }

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final TransferPacer pacer;
  private final LogReplication logs;
  private final StoredLog storedLog;
  private final Grant grant;
  private final IntFunction<ShardSender> senderFactory;
  private final Map<Integer, Copy> copiesByPost = new TreeMap<>();

  /** The end of the entries that need no candidate, or null while the gate is open. */
  private @Nullable LogPosition gatePosition;

  private boolean isUrgent;

  CandidateCopies(
      Clock clock,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      TransferPacer pacer,
      LogReplication logs,
      StoredLog storedLog,
      Grant grant,
      IntFunction<ShardSender> senderFactory) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.pacer = pacer;
    this.logs = logs;
    this.storedLog = storedLog;
    this.grant = grant;
    this.senderFactory = senderFactory;
  }

  List<Incarnation> getCandidates() {
    return copiesByPost.values().stream().map(copy -> copy.candidate).toList();
  }

  boolean addsCandidate(List<Integer> postIds) {
    return !copiesByPost.keySet().containsAll(postIds);
  }

  /** Returns whether the shard saves nothing until a candidate is a member. */
  boolean isUrgent() {
    return isUrgent;
  }

  boolean isEmpty() {
    return copiesByPost.isEmpty();
  }

  /**
   * Makes {@code postIds} the candidates. A change opens the gate, so it must not follow a
   * proposal. The stored log must end with a whole batch.
   */
  void setCandidates(Collection<Integer> postIds, boolean isUrgent) {
    this.isUrgent = isUrgent;
    if (!copiesByPost.keySet().equals(Set.copyOf(postIds))) {
      openGate();
      copiesByPost.forEach(
          (postId, copy) -> {
            if (!postIds.contains(postId)) {
              copy.sender.stopSending();
            }
          });
      copiesByPost.keySet().retainAll(postIds);
    }
    for (int postId : postIds) {
      Copy copy = copiesByPost.get(postId);
      if (copy == null) {
        startCopy(postId);
      } else {
        copy.sender.setUrgent(isUrgent);
      }
    }
  }

  private void startCopy(int postId) {
    Copy copy =
        new Copy(
            new Incarnation(postId, localPost.getIncarnationNumber(postId)),
            senderFactory.apply(postId));
    copiesByPost.put(postId, copy);
    copy.progressMillis = clock.getMonotonicMillis();
    copy.unacknowledged.add(new SentPosition(storedLog.getPosition(), copy.progressMillis));
    copy.sender.setUrgent(isUrgent);
    copy.sender.startTransfer(false, logs.isFollower(postId));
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
    messenger.sendToMember(
        grant.standby().postId(),
        new CopyAcknowledgement(grant.shard(), grant.epoch(), grant.owner().number(), position));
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
    return copy.isBroken
        || copy.sender.hasFailed()
        || (!copy.unacknowledged.isEmpty()
            && (clock.getMonotonicMillis() - copy.progressMillis > TimeBase.VOTE_BOUND_MILLIS
                || storedLog.getPosition().index()
                        - copy.unacknowledged.getFirst().position().index()
                    > MAX_UNACKNOWLEDGED_UPDATE_COUNT));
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
      if (copy.unacknowledged.isEmpty()) {
        copy.progressMillis = clock.getMonotonicMillis();
      }
      copy.unacknowledged.add(
          new SentPosition(storedLog.getPosition(), clock.getMonotonicMillis()));
      copy.sender.sendBatch(
          previous,
          batch,
          tags,
          gatePosition == null ? Placement.NO_POST : grant.standby().postId());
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

  void onRejection(int senderId, TransferRejection rejection) {
    Copy copy = copiesByPost.get(senderId);
    if (copy != null) {
      copy.progressMillis = clock.getMonotonicMillis();
      copy.sender.onRejection(rejection);
    }
  }

  void onSessionReset(int peerId) {
    Copy copy = copiesByPost.get(peerId);
    if (copy != null) {
      copy.isBroken = true;
    }
  }

  void runDueTasks() {
    copiesByPost.forEach(
        (postId, copy) -> {
          copy.sender.runDueTasks();
          if (copy.sender.hasUnsentChunks()
              || pacer.getQueuedBytes(postId) > Network.MAX_DATAGRAM_BYTES) {
            copy.progressMillis = clock.getMonotonicMillis();
          }
        });
  }

  void stopSending() {
    copiesByPost.values().forEach(copy -> copy.sender.stopSending());
  }
}
