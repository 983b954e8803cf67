package org.trackpicture.core.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.RecordCodec;

/** Assembles the Paxos roles of one post, and stores and restores their state. */
public final class Consensus {

  /** Time that a proposal found at start-up gets to finish before this post finishes it. */
  private static final long SETTLE_DELAY_MILLIS = 4_000;

  private final Clock clock;
  private final ClusterSettings settings;
  private final LocalPost localPost;
  private final Membership membership;
  private final GrantTable grants;
  private final Learner learner;
  private final Voter voter;
  private final VoterLog voterLog;
  private final Proposer proposer;
  private final StateMerge stateMerge;
  private final DecisionRouter router;
  private final RosterSurvey rosterSurvey;
  private final Consumer<Decree> acceptanceListener;
  private final Interval digestInterval = new Interval();
  private final Interval mergeInterval = new Interval();

  /** By shard, an epoch that may have been chosen before this process started. */
  private final Map<Integer, Integer> unsettledEpochs = new TreeMap<>();

  private long activationMillis;
  private long rosterSettledMillis;

  /**
   * Creates the roles.
   *
   * @param decisionListener receives each newer decision, restored ones included
   * @param acceptanceListener receives each undecided value that the local voter accepts
   */
  public Consensus(
      Clock clock,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership,
      GrantTable grants,
      Consumer<Decree> decisionListener,
      Consumer<Decree> acceptanceListener) {
    this.clock = clock;
    this.settings = settings;
    this.localPost = localPost;
    this.membership = membership;
    this.grants = grants;
    this.acceptanceListener = acceptanceListener;
    voterLog = new VoterLog(clock, recordLog);
    router = new DecisionRouter(messenger, localPost, membership);
    learner =
        new Learner(
            clock,
            settings,
            messenger,
            recordLog,
            membership,
            decisionListener.andThen(this::onDecision));
    AcceptanceCounter acceptances =
        new AcceptanceCounter(messenger, voterLog, localPost, membership, learner);
    voter =
        new Voter(
            counters,
            messenger,
            recordLog,
            voterLog,
            localPost,
            learner,
            request -> {
              acceptanceListener.accept(request.toDecree());
              acceptances.announceAcceptance(request);
            });
    proposer =
        new Proposer(clock, random, links, messenger, localPost, membership, learner, router);
    stateMerge =
        new StateMerge(
            clock,
            links,
            messenger,
            recordLog,
            voterLog,
            localPost,
            membership,
            learner,
            voter,
            this::onActivation);
    rosterSurvey =
        new RosterSurvey(
            clock, random, settings, messenger, recordLog, voterLog, membership, learner, voter);
  }

  public Proposer getProposer() {
    return proposer;
  }

  public RosterSurvey getRosterSurvey() {
    return rosterSurvey;
  }

  public boolean hasMergedState() {
    return localPost.hasMergedState();
  }

  /** Returns whether voters with {@code disks} can finish starting without any other voter. */
  public boolean canStartFromDisks(List<DiskIdentity> disks) {
    return stateMerge.canStartFromDisks(localPost.getRoster(), disks);
  }

  /** Decides {@code roster} without a vote. All of its members must have reserved its era. */
  public void forceRoster(Roster roster) {
    Decree decision = Decree.fromRoster(roster);
    learner.learnDecision(decision);
    router.broadcastDecision(decision, null);
  }

  public DiskIdentity getDiskIdentity() {
    return voter.getDiskIdentity();
  }

  /** {@code listener} receives a peer's roster that has this post's version and other contents. */
  public void setRosterConflictListener(Consumer<Roster> listener) {
    learner.setRosterConflictListener(listener);
  }

  /** Learns {@code roster}, which another post has reported as decided. */
  public void learnRoster(Roster roster) {
    learner.learnDecision(Decree.fromRoster(roster));
  }

  /** Returns how many of {@code voterCount} voters with complete disks can start together. */
  public static int getColdStartCount(int voterCount) {
    return Math.min(voterCount, StateMerge.getIntersectingCount(voterCount) + 1);
  }

  public @Nullable Roster findStoredRoster() {
    Decree decision = learner.getDecision(Decree.ROSTER_REGISTER);
    return decision == null ? null : decision.toRoster();
  }

  /** Returns whether this disk holds no grant and no vote, and has never had a right to vote. */
  public boolean isBlank() {
    return voter.getDiskIdentity().equals(DiskIdentity.EMPTY)
        && voter.getUndecidedVoteStates().isEmpty()
        && learner.getDecisions().stream()
            .allMatch(
                decree ->
                    decree.register() == Decree.ROSTER_REGISTER || decree.toGrant().isFence());
  }

  /** Returns whether the local voter has accepted a roster of the history {@code baseId}. */
  public boolean hasAcceptedHistory(UUID baseId) {
    return findAcceptedRoster()
        .filter(roster -> roster.history().baseId().equals(baseId))
        .isPresent();
  }

  private Optional<Roster> findAcceptedRoster() {
    return voter.getUndecidedVoteStates().stream()
        .filter(state -> state.register() == Decree.ROSTER_REGISTER && state.accepted() != null)
        .map(state -> state.toDecree().toRoster())
        .findFirst();
  }

  /** {@code otherOldCount} voters have old or empty disks, and no session with this post. */
  public boolean needsRestore(int otherOldCount) {
    return stateMerge.needsRestore(otherOldCount);
  }

  /**
   * Stores {@code roster}, which is of another history, whatever its version.
   *
   * @param isFounder whether this process has run since before that history, and so lacks no vote
   */
  public void adoptRoster(Roster roster, boolean isFounder) {
    localPost.setRoster(roster);
    learner.storeDecision(Decree.fromRoster(roster));
    stateMerge.discardAnswers();
    if (isFounder
        && roster.version() == roster.history().firstRosterVersion()
        && !voter.isVoting()) {
      voter.markComplete(roster);
    }
  }

  /**
   * Runs {@code onSynced} once a restart would find {@code roster}, which this post has created.
   */
  public void storeRoster(Roster roster, Runnable onSynced) {
    learner.syncDecision(Decree.fromRoster(roster), onSynced);
  }

  /** A process that has reserved an era lacks none of its votes in that era, whatever its disk. */
  private void onDecision(Decree decision) {
    int era = Eras.getEra(decision.instance());
    if (decision.register() == Decree.ROSTER_REGISTER
        && decision.instance() == Eras.getFirstInstance(era)
        && rosterSurvey.hasReservedEra(era)
        && !localPost.isActive()
        && voter.isRolledBack()) {
      voter.markComplete(decision.toRoster());
    }
    router.relayDecision(decision);
  }

  /** Returns the reachable peers that know another grant than this post for the same epoch. */
  public List<Integer> getConflictingPeerIds() {
    return localPost.getPeerIds().stream()
        .filter(peerId -> learner.hasConflictingGrant(peerId) && membership.isReachable(peerId))
        .toList();
  }

  /** Passes {@code proposal} to the acceptance listener ahead of its vote. */
  public void reportProposal(Grant proposal) {
    acceptanceListener.accept(Decree.fromGrant(proposal));
  }

  /** Learns {@code grant}, which another post has reported as decided. */
  public void learnGrant(Grant grant) {
    learner.learnDecision(Decree.fromGrant(grant));
  }

  /**
   * Runs the prepare phase of the epoch after {@code grant}, unless this post needs none. Returns
   * whether it could propose in one phase.
   */
  public boolean prepareNextEpoch(Grant grant) {
    int register = Decree.getRegister(grant.shard());
    Ballot promised = voter.findPromise(register, grant.epoch() + 1);
    if (promised == null && grant.getBallotOwner().equals(localPost.getIncarnation())) {
      return true;
    }
    proposer.prepareInstance(register, grant.epoch() + 1, promised);
    return proposer.isPrepared(register);
  }

  /** Returns the post that probably holds the highest ballot for the epoch after {@code grant}. */
  public Incarnation getBallotHolder(Grant grant) {
    int register = Decree.getRegister(grant.shard());
    Ballot promised = voter.findPromise(register, grant.epoch() + 1);
    if (promised != null) {
      return promised.proposer();
    }
    return proposer.isPrepared(register) ? localPost.getIncarnation() : grant.getBallotOwner();
  }

  /**
   * Returns whether {@code post} has run the last prepare phase of the epoch after {@code grant}.
   */
  public boolean hasPrepared(Incarnation post, Grant grant) {
    Ballot promised = voter.findPromise(Decree.getRegister(grant.shard()), grant.epoch() + 1);
    return promised != null && promised.round() > 0 && promised.proposer().equals(post);
  }

  public void runDueTasks() {
    long nowMillis = clock.getMonotonicMillis();
    if (mergeInterval.isDue(nowMillis, TimeBase.CHECK_INTERVAL_MILLIS)) {
      stateMerge.runDueTasks();
      unsettledEpochs.entrySet().removeIf(entry -> settleShard(entry.getKey(), entry.getValue()));
    }
    if (digestInterval.isDue(nowMillis, 2 * TimeBase.HEARTBEAT_MILLIS)) {
      learner.exchangeDigests();
      settleRoster(nowMillis);
      rosterSurvey.runDueTasks();
    }
    proposer.runDueTasks();
    voterLog.runDueTasks(this::encodeState);
  }

  public void restoreRecord(RecordType type, ByteReader reader) {
    switch (type) {
      case DISK_IDENTITY -> voter.restoreDiskIdentity(reader);
      case INCARNATIONS -> localPost.mergeIncarnations(reader.readList(ByteReader::readUnsigned));
      case DECISION -> learner.restoreDecision(Decree.readFrom(reader));
      case VOTE_STATE -> voter.restoreVoteState(RecordCodec.read(reader, VoteState.class));
      case VOTER_MARK -> voterLog.restoreMark(reader);
      case FORMAT_3_DISK_IDENTITY -> voter.restoreFormat3DiskIdentity(reader);
      case FORMAT_3_VOTE_STATE -> voter.restoreVoteState(VoteState.readFormat3(reader));
      case RESERVED_ERA -> rosterSurvey.restoreReservation(reader);
      default -> throw new IllegalArgumentException("type " + type + " is not a consensus record");
    }
  }

  /** Follows the log's records. A full disk can have a later state than those. */
  public void restoreVoterSnapshot() {
    for (byte[] record : voterLog.recoverSnapshot()) {
      ByteReader reader = new ByteReader(record);
      restoreRecord(reader.readEnum(RecordType.values()), reader);
    }
  }

  /** The configured roster can be of a later era than the stored grants. */
  public void finishRestoration() {
    learner.applyFenceGrants();
  }

  public List<Supplier<byte[]>> getCheckpointRecords() {
    return encodeState().stream().<Supplier<byte[]>>map(record -> () -> record).toList();
  }

  private List<byte[]> encodeState() {
    List<byte[]> records = new ArrayList<>();
    records.add(voter.encodeDiskIdentity());
    records.add(voter.encodeIncarnations());
    records.add(rosterSurvey.encodeReservation());
    for (Decree decree : learner.getDecisions()) {
      records.add(RecordLog.encodeRecord(RecordType.DECISION, decree::writeTo));
    }
    for (VoteState voteState : voter.getUndecidedVoteStates()) {
      records.add(RecordLog.encodeRecord(RecordType.VOTE_STATE, voteState));
    }
    records.add(voterLog.encodeMark());
    return records;
  }

  /**
   * A value that some voter has accepted may be chosen already, and this post's previous run may
   * have shown updates of that epoch. The shard's grant is not current until that is settled.
   */
  private void onActivation() {
    activationMillis = clock.getMonotonicMillis();
    for (VoteState voteState : voter.getUndecidedVoteStates()) {
      if (voteState.register() != Decree.ROSTER_REGISTER && voteState.accepted() != null) {
        unsettledEpochs.put(Decree.getShard(voteState.register()), voteState.instance());
      }
    }
    IntStream.range(0, settings.getShardCount())
        .filter(shard -> !unsettledEpochs.containsKey(shard))
        .forEach(grants::markCurrent);
  }

  /** An accepted roster may be chosen, and its proposer lost before anyone else learned that. */
  private void settleRoster(long nowMillis) {
    Optional<Roster> accepted = findAcceptedRoster();
    if (accepted.isEmpty() || !localPost.isActive()) {
      rosterSettledMillis = nowMillis;
    } else if (nowMillis - rosterSettledMillis >= SETTLE_DELAY_MILLIS) {
      proposer.prepareInstance(Decree.ROSTER_REGISTER, accepted.get().version(), null);
    }
  }

  private boolean settleShard(int shard, int epoch) {
    int register = Decree.getRegister(shard);
    if (learner.getDecidedInstance(register) >= epoch || proposer.isPrepared(register)) {
      grants.markCurrent(shard);
      return true;
    }
    if (clock.getMonotonicMillis() - activationMillis >= SETTLE_DELAY_MILLIS) {
      proposer.prepareInstance(register, epoch, null);
    }
    return false;
  }
}
