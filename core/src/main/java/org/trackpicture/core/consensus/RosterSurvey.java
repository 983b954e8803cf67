package org.trackpicture.core.consensus;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.messaging.SentAs;
import org.trackpicture.core.wire.ByteReader;

/**
 * The unanimous rounds of a forced roster, which replace the missing quorum. A post answers also
 * while it is starting, but only with durable state and under the asker's roster version.
 */
public final class RosterSurvey {

  /** Past this count the oldest round gets no answers until it is polled again. */
  private static final int MAX_ROUND_COUNT = 128;

  /** One question to a fixed set of posts. */
  public static final class Round {
    private final Query query;
    private final BitSet postIds;
    private final Map<Integer, SurveyAnswer> answers = new TreeMap<>();
    private long retryMillis = Long.MIN_VALUE;

    private Round(Query query, BitSet postIds) {
      this.query = query;
      this.postIds = postIds;
    }
  }

  /** {@code era} is the one to reserve for the sender's forced roster, or 0. */
  @SentAs(MessageType.SURVEY_QUERY)
  private record Query(long roundId, int rosterVersion, int era) implements Message {}

  private final Clock clock;
  private final RandomGenerator random;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final VoterLog voterLog;
  private final Membership membership;
  private final Learner learner;
  private final Voter voter;
  private final Map<Long, Round> roundsById = new LinkedHashMap<>();
  private final Map<Integer, Long> reachableMillisByPostId = new TreeMap<>();
  private @Nullable Round rosterRound;
  private int reservedEra;
  private long reservingRoundId = -1;
  private long quorumMillis;

  RosterSurvey(
      Clock clock,
      RandomGenerator random,
      ClusterSettings settings,
      Messenger messenger,
      RecordLog recordLog,
      VoterLog voterLog,
      Membership membership,
      Learner learner,
      Voter voter) {
    this.clock = clock;
    this.random = random;
    this.settings = settings;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.voterLog = voterLog;
    this.voter = voter;
    this.membership = membership;
    this.learner = learner;
    quorumMillis = clock.getMonotonicMillis();
    messenger.registerHandler(Query.class, this::onQuery);
    messenger.registerHandler(SurveyAnswer.class, this::onAnswer);
    messenger.subscribeToSessionResets(
        peerId -> roundsById.values().forEach(round -> round.answers.remove(peerId)));
  }

  /** Returns the ids of the reachable members, this post included. */
  public BitSet getReachableIds() {
    return membership.getRoster().selectMembers(membership::isReachable);
  }

  /** Returns whether a quorum is reachable, not counting voters that are still starting. */
  public boolean hasVotingQuorum() {
    return membership.getRoster().isQuorum(membership::isAvailable);
  }

  /** Prepares a round that asks {@code postIds} to reserve {@code era}, or nothing if that is 0. */
  public Round createRound(BitSet postIds, int era) {
    long roundId = random.nextLong(Long.MAX_VALUE);
    return new Round(new Query(roundId, membership.getRoster().version(), era), postIds);
  }

  /** Sends the queries that are due, and returns the answers by post id once all have arrived. */
  public Optional<Map<Integer, SurveyAnswer>> pollAnswers(Round round) {
    roundsById.put(round.query.roundId(), round);
    if (roundsById.size() > MAX_ROUND_COUNT) {
      Round oldest = roundsById.values().iterator().next();
      roundsById.remove(oldest.query.roundId());
      oldest.answers.clear();
    }
    if (round.postIds.stream().allMatch(round.answers::containsKey)) {
      return Optional.of(Collections.unmodifiableMap(round.answers));
    }
    if (clock.getMonotonicMillis() >= round.retryMillis) {
      round.retryMillis = clock.getMonotonicMillis() + TimeBase.ROUND_TRIP_BOUND_MILLIS;
      getUnansweredIds(round).stream()
          .forEach(postId -> messenger.sendToMember(postId, round.query));
    }
    return Optional.empty();
  }

  public BitSet getUnansweredIds(Round round) {
    BitSet postIds = (BitSet) round.postIds.clone();
    round.answers.keySet().forEach(postIds::clear);
    return postIds;
  }

  /**
   * Returns whether the posts whose state starts this era are reachable and have stored this
   * roster; if not, asks them. They are all members after a forced roster or a conversion, and
   * otherwise the founders.
   */
  public boolean pollRosterAdoption() {
    Roster roster = membership.getRoster();
    History history = roster.history();
    boolean isFounded =
        history.origin() == History.Origin.RESTORE || history.origin() == History.Origin.BOOTSTRAP;
    BitSet postIds = roster.selectMembers(id -> !isFounded || history.founderIds().contains(id));
    if (!postIds.stream().allMatch(membership::isReachable)) {
      return false;
    }
    if (rosterRound == null || rosterRound.query.rosterVersion() != roster.version()) {
      rosterRound = createRound(postIds, 0);
    }
    return pollAnswers(rosterRound).isPresent();
  }

  void runDueTasks() {
    getReachableIds().stream()
        .forEach(postId -> reachableMillisByPostId.put(postId, clock.getMonotonicMillis()));
    if (hasVotingQuorum()) {
      quorumMillis = clock.getMonotonicMillis();
    }
  }

  /** Returns whether this process, and no earlier one, has reserved {@code era}. */
  boolean hasReservedEra(int era) {
    return reservingRoundId >= 0 && reservedEra == era;
  }

  void restoreReservation(ByteReader reader) {
    reservedEra = reader.readUnsignedInt();
  }

  byte[] encodeReservation() {
    return RecordLog.encodeRecord(
        RecordType.RESERVED_ERA, writer -> writer.writeUnsigned(reservedEra));
  }

  private void onQuery(int senderId, Query query) {
    if (voterLog.isStalled() || !learner.reconcileRoster(senderId, query.rosterVersion())) {
      return;
    }
    if (query.era() > reservedEra) {
      reservedEra = query.era();
      reservingRoundId = query.roundId();
      recordLog.appendRecord(encodeReservation());
    }
    // A post or a quorum counts as lost after this long, which exceeds a cold start's delay.
    SurveyAnswer answer =
        new SurveyAnswer(
            query.roundId(),
            reservedEra,
            reservingRoundId == query.roundId(),
            getMinNextEra(),
            !hasVotingQuorum()
                && clock.getMonotonicMillis() - quorumMillis >= 2 * TimeBase.VOTE_BOUND_MILLIS,
            getRecentlyReachableIds(),
            voter.getDiskIdentity());
    voterLog.runAfterSync(() -> messenger.sendToMember(senderId, answer));
  }

  private void onAnswer(int senderId, SurveyAnswer answer) {
    Round round = roundsById.get(answer.roundId());
    if (round != null && round.postIds.get(senderId)) {
      round.answers.put(senderId, answer);
    }
  }

  private BitSet getRecentlyReachableIds() {
    BitSet postIds = getReachableIds();
    reachableMillisByPostId.forEach(
        (postId, reachableMillis) -> {
          if (clock.getMonotonicMillis() - reachableMillis < 2 * TimeBase.VOTE_BOUND_MILLIS) {
            postIds.set(postId);
          }
        });
    return postIds;
  }

  /** Returns the first era above every reservation and generation that this post has known. */
  public int getMinNextEra() {
    int maxGeneration =
        IntStream.range(0, settings.getShardCount())
            .mapToObj(membership::getGrant)
            .filter(Objects::nonNull)
            .mapToInt(Grant::generation)
            .reduce(recordLog.getStorage().getMaxGeneration(), Math::max);
    return Math.max(
        Math.max(reservedEra, Eras.getEra(membership.getRoster().version())) + 1,
        Eras.getEraAfterGeneration(maxGeneration));
  }
}
