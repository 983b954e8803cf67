package org.trackpicture.core.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.ConsensusMessages.DecisionDigest;
import org.trackpicture.core.consensus.ConsensusMessages.DecisionQuery;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.Hashes;

/** Stores the newest decision of each register, and recovers missed ones between neighbours. */
final class Learner {
  /** The bits of a digest that hash the granted pairs. */
  private static final long PAIR_HASH_MASK = (1L << 24) - 1;

  /** The bits of a digest that hash the contents of the decided roster. */
  private static final long ROSTER_HASH_MASK = ((1L << 16) - 1) << 24;

  private static final long INSTANCE_HASH_MASK = ~(PAIR_HASH_MASK | ROSTER_HASH_MASK);

  private final Clock clock;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final Membership membership;
  private final Consumer<Decree> decisionListener;
  private final @Nullable Decree[] decisions;
  private final Map<Integer, Long> sentDigests = new HashMap<>();
  private final Map<Integer, Long> receivedDigests = new HashMap<>();
  private final BitSet unqueriedRadioIds = new BitSet();
  private final long[] pairHashes;
  private final long[] learnedAtMillis;
  private Consumer<Roster> rosterConflictListener = roster -> {};
  private long rosterHash;
  private long digest;
  private long lastDecisionMillis;

  Learner(
      Clock clock,
      ClusterSettings settings,
      Messenger messenger,
      RecordLog recordLog,
      Membership membership,
      Consumer<Decree> decisionListener) {
    this.clock = clock;
    this.settings = settings;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.membership = membership;
    this.decisionListener = decisionListener;
    decisions = new Decree[Decree.getRegister(settings.getShardCount())];
    pairHashes = new long[decisions.length];
    learnedAtMillis = new long[decisions.length];
    messenger.registerHandler(
        MessageType.DECISION, Decree::readFrom, (senderId, decree) -> onDecision(decree));
    messenger.registerHandler(DecisionDigest.class, this::onDigest);
    messenger.registerHandler(DecisionQuery.class, this::onDecisionQuery);

    messenger.subscribeToSessionResets(sentDigests::remove);
    messenger.subscribeToSessionResets(receivedDigests::remove);
  }

  void setRosterConflictListener(Consumer<Roster> listener) {
    rosterConflictListener = listener;
  }

  private void onDigest(int senderId, DecisionDigest message) {
    receivedDigests.put(senderId, message.digest());
    if (message.digest() != digest && membership.isRadio(senderId)) {
      unqueriedRadioIds.set(senderId);
    } else if (message.digest() != digest) {
      messenger.sendToMember(senderId, createQuery());
    }
    if (isRosterDecided() && hasConflict(senderId, ROSTER_HASH_MASK)) {
      sendRoster(senderId);
    }
  }

  /** After a rollback that no disk reveals, one version of the roster can be decided twice. */
  private void onDecision(Decree decree) {
    Decree own = decisions[Decree.ROSTER_REGISTER];
    if (decree.register() == Decree.ROSTER_REGISTER
        && own != null
        && own.instance() == decree.instance()
        && !Arrays.equals(own.value(), decree.value())) {
      rosterConflictListener.accept(decree.toRoster());
    }
    learnDecision(decree);
  }

  private void onDecisionQuery(int senderId, DecisionQuery query) {
    // Every post has at least version 1, which no quorum has decided.
    int senderVersion = Math.max(1, query.instances().get(Decree.ROSTER_REGISTER));
    if (!isRosterDecided() && membership.getRoster().version() > senderVersion) {
      sendRoster(senderId);
    }
    getNewerDecisions(query).forEach(decree -> messenger.sendToMember(senderId, decree));
  }

  /** After the loss of a disk, the roster that this post started with is in no stored decision. */
  private boolean isRosterDecided() {
    return getDecidedInstance(Decree.ROSTER_REGISTER) == membership.getRoster().version();
  }

  private void sendRoster(int peerId) {
    messenger.sendToMember(peerId, Decree.fromRoster(membership.getRoster()));
  }

  /** {@code register} can come from a peer, so it is checked. */
  @Nullable Decree getDecision(int register) {
    if (register != Decree.ROSTER_REGISTER) {
      settings.checkShard(Decree.getShard(register));
    }
    return decisions[register];
  }

  /**
   * Returns a hash of the decided instances, roster and pairs, which is 0 before the first
   * decision.
   */
  long getDigest() {
    return digest;
  }

  /** Returns whether {@code peerId} has this post's epochs, and another pair for one of them. */
  boolean hasConflictingGrant(int peerId) {
    return hasConflict(peerId, PAIR_HASH_MASK);
  }

  private boolean hasConflict(int peerId, long hashMask) {
    long difference = receivedDigests.getOrDefault(peerId, digest) ^ digest;
    return (difference & hashMask) != 0 && (difference & INSTANCE_HASH_MASK) == 0;
  }

  /** Returns whether the decision of {@code register} can still be on its way to other posts. */
  boolean isRecent(int register) {
    return clock.getMonotonicMillis() - learnedAtMillis[register] < TimeBase.VOTE_BOUND_MILLIS;
  }

  int getDecidedInstance(int register) {
    Decree decision = getDecision(register);
    return decision == null ? 0 : decision.instance();
  }

  List<Decree> getDecisions() {
    return Arrays.stream(decisions).filter(Objects::nonNull).toList();
  }

  List<Decree> getNewerDecisions(DecisionQuery query) {
    return getDecisions().stream()
        .filter(decree -> decree.instance() > query.instances().get(decree.register()))
        .toList();
  }

  DecisionQuery createQuery() {
    return new DecisionQuery(
        IntStream.range(0, decisions.length).mapToObj(this::getDecidedInstance).toList());
  }

  void learnDecision(Decree decree) {
    if (decree.instance() > getDecidedInstance(decree.register()) && !isAheadOfRoster(decree)) {
      storeDecision(decree);
    }
  }

  /** Replaces the register's decision, even with a lower instance. */
  void storeDecision(Decree decree) {
    recordLog.appendRecord(RecordType.DECISION, decree::writeTo);
    restoreDecision(decree);
    if (decree.register() == Decree.ROSTER_REGISTER) {
      applyFenceGrants();
    }
  }

  /** Appends {@code decree} to the log without learning it. */
  void syncDecision(Decree decree, Runnable onSynced) {
    recordLog.appendRecord(RecordType.DECISION, decree::writeTo);
    recordLog.runAfterSync(onSynced);
  }

  /**
   * A grant can overtake the roster that adds its posts or starts its era. Digests deliver both
   * again, in order.
   */
  private boolean isAheadOfRoster(Decree decree) {
    Roster roster = membership.getRoster();
    return decree.register() != Decree.ROSTER_REGISTER
        && (Collections.max(decree.toGrant().getMemberIds()) >= roster.posts().size()
            || Eras.getEra(decree.instance()) > Eras.getEra(roster.version()));
  }

  void restoreDecision(Decree decree) {
    decisions[decree.register()] = decree;
    if (decree.register() != Decree.ROSTER_REGISTER) {
      Grant grant = decree.toGrant();
      pairHashes[decree.register()] =
          grant.getMembers().stream()
              .mapToLong(Incarnation::number)
              .reduce(0, Hashes::combineHashes);
    } else {
      rosterHash = Hashes.mixBits(Arrays.hashCode(decree.value()));
    }
    long instanceHash =
        createQuery().instances().stream()
            .mapToLong(Integer::longValue)
            .reduce(0, Hashes::combineHashes);
    long pairHash = Arrays.stream(pairHashes).reduce(0, Hashes::combineHashes);
    digest =
        (instanceHash & INSTANCE_HASH_MASK)
            | (rosterHash & ROSTER_HASH_MASK)
            | (pairHash & PAIR_HASH_MASK);
    lastDecisionMillis = clock.getMonotonicMillis();
    learnedAtMillis[decree.register()] = lastDecisionMillis;
    decisionListener.accept(decree);
  }

  /**
   * Ends the grants of eras before the roster's. The fence grants follow from the roster alone, so
   * no post ever votes on an epoch of one era under the roster of another.
   */
  void applyFenceGrants() {
    int era = Eras.getEra(membership.getRoster().version());
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      if (getDecidedInstance(Decree.getRegister(shard)) < Eras.getFirstInstance(era)) {
        restoreDecision(Decree.fromGrant(Eras.createFenceGrant(shard, era)));
      }
    }
  }

  /** Returns whether {@code rosterVersion} equals ours. If not, the side that is behind learns. */
  boolean reconcileRoster(int peerId, int rosterVersion) {

    if (rosterVersion > membership.getRoster().version()) {
      messenger.sendToMember(peerId, createQuery());
    } else if (rosterVersion < membership.getRoster().version()) {
      sendRoster(peerId);
    }
    return rosterVersion == membership.getRoster().version();
  }

  /** Radios are queried one at a time, because after a partition each would send every grant. */
  void exchangeDigests() {
    for (int radioId : unqueriedRadioIds.stream().toArray()) {
      unqueriedRadioIds.clear(radioId);
      if (receivedDigests.getOrDefault(radioId, digest) != digest) {
        messenger.sendToMember(radioId, createQuery());
        break;
      }
    }
    // The proposer's broadcast normally arrives first, so digests wait until decisions pause.
    if (clock.getMonotonicMillis() - lastDecisionMillis < TimeBase.ROUND_TRIP_BOUND_MILLIS) {
      return;
    }
    for (int peerId : membership.getPeerIds()) {
      if (membership.getReachability().isHeardNeighbour(peerId)
          && !Objects.equals(sentDigests.put(peerId, digest), digest)) {
        messenger.sendDeferredMessage(peerId, new DecisionDigest(digest));
      }
    }
  }
}
