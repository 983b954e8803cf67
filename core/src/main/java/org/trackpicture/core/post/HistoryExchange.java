package org.trackpicture.core.post;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.RecordCodec;

/**
 * Exchanges {@link HistoryStatement}s with the posts that have no session with this one, and adopts
 * their history in one of two cases:
 *
 * <ul>
 *   <li>This post has promised or voted for that history, and any peer has it.
 *   <li>A peer reaches voters of that history that are a quorum with this post.
 * </ul>
 *
 * <p>In both, {@link LocalHistory#adoptRoster} first checks this post's data against the roster.
 */
final class HistoryExchange {
  private static final long STATEMENT_INTERVAL_MILLIS = 1_000;

  /** A promise excludes other founders until its offer has not been repeated for this long. */
  static final long PROMISE_TIMEOUT_MILLIS = 6_000;

  /** A mismatch that an adoption ends is shorter, and is not reported. */
  private static final long REPORT_DELAY_MILLIS = 5_000;

  /** A post that has sent no statement for this long counts as stopped. */
  private static final long STATEMENT_TIMEOUT_MILLIS = 30_000;

  private record Received(HistoryStatement statement, long firstMillis, long lastMillis) {}

  private final Clock clock;
  private final Messenger messenger;
  private final Membership membership;
  private final LocalHistory localHistory;
  private final IntConsumer rosterRequester;
  private final Map<Integer, Received> receivedByPeerId = new TreeMap<>();
  private final Map<Integer, Long> sentMillisByPeerId = new HashMap<>();
  private final BitSet queryIds = new BitSet();
  private final BitSet replyIds = new BitSet();
  private final long startMillis;
  private @Nullable UUID promisedId;
  private int founderId = -1;
  private long promiseEndMillis;
  private long nextRosterRequestMillis;
  private @Nullable UUID rejectedId;

  HistoryExchange(
      Clock clock,
      Messenger messenger,
      Membership membership,
      LocalHistory localHistory,
      IntConsumer rosterRequester) {
    this.clock = clock;
    this.messenger = messenger;
    this.membership = membership;
    this.localHistory = localHistory;
    this.rosterRequester = rosterRequester;
    startMillis = clock.getMonotonicMillis();
    messenger.registerHandler(HistoryStatement.class, this::onStatement);
  }

  void onForeignDatagram(int peerId) {
    Long sentMillis = sentMillisByPeerId.get(peerId);
    if (sentMillis == null
        || clock.getMonotonicMillis() - sentMillis >= STATEMENT_INTERVAL_MILLIS) {
      queryIds.set(peerId);
    }
  }

  /** Takes a one-way message from another history. Returns false if it is no statement. */
  boolean onForeignMessage(int peerId, byte[] message) {
    ByteReader reader = new ByteReader(message);
    if (reader.readByte() != MessageType.HISTORY_STATEMENT.ordinal()) {
      return false;
    }
    onStatement(peerId, RecordCodec.read(reader, HistoryStatement.class));
    return true;
  }

  /**
   * Takes a roster of another history, which the host has fetched from a peer. Returns whether a
   * quorum has it, and this post's data prevents its adoption.
   */
  boolean onForeignRoster(Roster roster) {
    UUID baseId = roster.history().baseId();
    if (receivedByPeerId.values().stream()
        .map(Received::statement)
        .anyMatch(statement -> statement.baseId().equals(baseId) && justifiesAdoption(statement))) {
      rejectedId =
          localHistory.adoptRoster(roster, baseId.equals(promisedId))
              ? null
              : roster.history().id();
    }
    return roster.history().id().equals(rejectedId);
  }

  /** Makes every peer compare its history with this post's. */
  void queryAllPeers() {
    membership.getPeerIds().forEach(queryIds::set);
  }

  /** Requests promises for {@code id}, unless this post has promised another founder. */
  void offerHistory(UUID id) {
    if (tryPromise(membership.getLocalPostId(), id)) {
      queryAllPeers();
    }
  }

  void endOffer(UUID id) {
    if (id.equals(promisedId)) {
      promiseEndMillis = clock.getMonotonicMillis();
    }
  }

  /** Returns, by peer id, the statements that have arrived within {@code maxAgeMillis}. */
  Map<Integer, HistoryStatement> getStatements(long maxAgeMillis) {
    Map<Integer, HistoryStatement> statements = new TreeMap<>();
    receivedByPeerId.forEach(
        (peerId, received) -> {
          if (clock.getMonotonicMillis() - received.lastMillis() <= maxAgeMillis) {
            statements.put(peerId, received.statement());
          }
        });
    return statements;
  }

  void runDueTasks() {
    if (queryIds.isEmpty() && replyIds.isEmpty()) {
      return;
    }
    // An uplink without room leaves the remaining peers to the next call.
    for (int peerId : membership.getPeerIds()) {
      if ((queryIds.get(peerId) || replyIds.get(peerId))
          && messenger.trySendOneWayMessage(peerId, createStatement(!queryIds.get(peerId)))) {
        sentMillisByPeerId.put(peerId, clock.getMonotonicMillis());
        queryIds.clear(peerId);
        replyIds.clear(peerId);
      }
    }
  }

  HistoryStatement createStatement(boolean isReply) {
    return localHistory.createStatement(isReply, promisedId, isOffering());
  }

  HistoryStatus getStatus() {
    long nowMillis = clock.getMonotonicMillis();
    Map<Integer, HistoryStatement> mismatches = getStatements(STATEMENT_TIMEOUT_MILLIS);
    UUID baseId = localHistory.getDataHistory().baseId();
    mismatches.values().removeIf(statement -> statement.baseId().equals(baseId));
    mismatches
        .keySet()
        .removeIf(id -> !membership.getRoster().isMember(id) || membership.isReachable(id));
    List<Integer> foreignPeerIds =
        mismatches.entrySet().stream()
            .filter(entry -> !localHistory.isBlank() && !entry.getValue().isBlank())
            .map(Map.Entry::getKey)
            .filter(peerId -> isLasting(peerId, nowMillis))
            .toList();
    return new HistoryStatus(
        findAwaitedCommand(mismatches, nowMillis),
        foreignPeerIds,
        localHistory.isIsolated() ? localHistory.getDataHistory() : null);
  }

  private boolean isLasting(int peerId, long nowMillis) {
    return nowMillis - Objects.requireNonNull(receivedByPeerId.get(peerId)).firstMillis()
        >= REPORT_DELAY_MILLIS;
  }

  private HistoryStatus.Command findAwaitedCommand(
      Map<Integer, HistoryStatement> mismatches, long nowMillis) {
    if (mismatches.values().stream().anyMatch(other -> other.historyId().equals(rejectedId))) {
      return HistoryStatus.Command.SET_ASIDE_DATA;
    }
    if (localHistory.isBlank()
        && membership.getRoster().history().isNone()
        && mismatches.isEmpty()) {
      return HistoryStatus.Command.BOOTSTRAP;
    }
    IntPredicate hasOldDisk =
        postId -> {
          HistoryStatement other = mismatches.get(postId);
          return other != null
              && isLasting(postId, nowMillis)
              && (other.isBlank() || localHistory.hasLeft(other.baseId()));
        };
    int oldVoterCount = membership.getRoster().countVoters(hasOldDisk);
    return nowMillis - startMillis >= REPORT_DELAY_MILLIS
            && localHistory.needsRestore(oldVoterCount)
        ? HistoryStatus.Command.RESTORE
        : HistoryStatus.Command.NONE;
  }

  private void onStatement(int peerId, HistoryStatement statement) {
    long nowMillis = clock.getMonotonicMillis();
    Received previous = receivedByPeerId.get(peerId);
    boolean isRepetition =
        previous != null
            && previous.statement().baseId().equals(statement.baseId())
            && nowMillis - previous.lastMillis() <= STATEMENT_TIMEOUT_MILLIS;
    long firstMillis = previous != null && isRepetition ? previous.firstMillis() : nowMillis;
    receivedByPeerId.put(peerId, new Received(statement, firstMillis, nowMillis));
    if (!statement.isReply()) {
      replyIds.set(peerId);
    }
    if (statement.isOffer() && statement.promisedId() != null) {
      tryPromise(peerId, statement.promisedId());
    }
    if (localHistory.isForeign(statement.baseId())
        && !statement.historyId().equals(rejectedId)
        && nowMillis >= nextRosterRequestMillis
        && justifiesAdoption(statement)) {
      nextRosterRequestMillis = nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
      rosterRequester.accept(peerId);
    }
  }

  private boolean isOffering() {
    return founderId == membership.getLocalPostId()
        && clock.getMonotonicMillis() < promiseEndMillis;
  }

  /** A founder that has not finished yields to one with a lower post id. */
  private boolean tryPromise(int offeringId, UUID id) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis < promiseEndMillis
        && offeringId != founderId
        && !(isOffering() && offeringId < founderId)) {
      return false;
    }
    founderId = offeringId;
    promisedId = id;
    promiseEndMillis = nowMillis + PROMISE_TIMEOUT_MILLIS;
    return true;
  }

  /**
   * A blank post needs only the voters that can start it: as many as intersect every quorum, or any
   * member if it is the sole voter itself.
   */
  private boolean justifiesAdoption(HistoryStatement statement) {
    if (localHistory.hasLeft(statement.baseId())) {
      return false;
    }
    if (statement.baseId().equals(promisedId) || localHistory.hasVotedFor(statement.baseId())) {
      return true;
    }
    int voterCount = statement.voterCount();
    int blankMinCount = voterCount == 1 ? 0 : (voterCount + 1) / 2;
    int ownVoteCount = membership.getRoster().isVoter(membership.getLocalPostId()) ? 1 : 0;
    return statement.hasRosterHistory()
        && !statement.isBlank()
        && statement.reachableVoterCount()
            >= (localHistory.isBlank()
                ? blankMinCount
                : Math.max(blankMinCount, voterCount / 2 + 1 - ownVoteCount));
  }
}
