package org.trackpicture.core.post;

import static org.trackpicture.core.post.AdminResult.createRefusal;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.DiskIdentity;
import org.trackpicture.core.consensus.RosterSurvey;
import org.trackpicture.core.consensus.SurveyAnswer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;

/**
 * One {@link AdminCommand.ForceRoster}. Each phase needs an answer from every survivor.
 *
 * <ol>
 *   <li>{@code SURVEY} repeats until all have lost the quorum and reach the same posts. A dry run
 *       ends here.
 *   <li>{@code RESERVATION} confirms that, and reserves a new era durably, so that two forced
 *       rosters with a common post never share an era. A failure leads back to {@code SURVEY}.
 *   <li>{@code ADOPTION} starts with the decision, and ends when all have stored it.
 * </ol>
 */
final class ForcedRoster {
  /** Below the timeout of {@link Administration}, whose message does not name the cause. */
  private static final long TIMEOUT_MILLIS = 13_500;

  /** No decision is made later, so that the command has time to report its adoption. */
  private static final long DECISION_TIMEOUT_MILLIS = 11_000;

  private enum Phase {
    SURVEY,
    RESERVATION,
    ADOPTION
  }

  private final Clock clock;
  private final RandomGenerator random;
  private final ClusterSettings settings;
  private final Membership membership;
  private final Consensus consensus;
  private final RosterSurvey survey;
  private final AdminCommand.ForceRoster command;
  private final long startMillis;
  private Phase phase = Phase.SURVEY;
  private ForcedRosterPlan plan;
  private RosterSurvey.Round round;
  private long roundStartMillis;
  private int era;
  private String obstacle = "";

  ForcedRoster(
      Clock clock,
      RandomGenerator random,
      ClusterSettings settings,
      Membership membership,
      Consensus consensus,
      AdminCommand.ForceRoster command) {
    this.clock = clock;
    this.random = random;
    this.settings = settings;
    this.membership = membership;
    this.consensus = consensus;
    this.command = command;
    survey = consensus.getRosterSurvey();
    startMillis = clock.getMonotonicMillis();
    roundStartMillis = startMillis;
    plan =
        ForcedRosterPlan.createPlan(settings.getShardCount(), membership, survey.getReachableIds());
    round = survey.createRound(plan.survivorIds(), 0);
  }

  /**
   * Returns the command's result once it has succeeded.
   *
   * @throws IllegalArgumentException if it is refused or has failed
   */
  Optional<AdminResult> runDueTasks() {
    if (phase == Phase.ADOPTION) {
      return pollAdoption();
    }
    checkPreconditions();
    if (membership.getRoster().version() != plan.roster().version()
        || !survey.getReachableIds().equals(plan.survivorIds())) {
      restartSurvey("the roster or the reachable posts keep changing");
    }
    return clock.getMonotonicMillis() < roundStartMillis
        ? Optional.empty()
        : survey.pollAnswers(round).flatMap(this::evaluateAnswers);
  }

  private void checkPreconditions() {
    if (survey.hasVotingQuorum()) {
      throw createRefusal(
          "a quorum of %s voters of roster version %s is reachable, so use retire-post"
              .formatted(membership.getRoster().getQuorumSize(), membership.getRoster().version()));
    }
    if (clock.getMonotonicMillis() - startMillis >= DECISION_TIMEOUT_MILLIS) {
      throw createRefusal(
          obstacle.isEmpty()
              ? plan.formatNames(survey.getUnansweredIds(round)) + " did not answer"
              : obstacle);
    }
  }

  private Optional<AdminResult> evaluateAnswers(Map<Integer, SurveyAnswer> answers) {
    Optional<String> objection = findObjection(answers);
    if (objection.isPresent()) {
      restartSurvey(objection.get());
      return Optional.empty();
    }
    checkPlan(answers);
    if (command.isDryRun()) {
      return Optional.of(new AdminResult(true, plan.describeDryRun()));
    }
    if (phase == Phase.SURVEY) {
      era =
          Eras.checkEra(
              answers.values().stream().mapToInt(SurveyAnswer::minNextEra).max().orElseThrow());
      phase = Phase.RESERVATION;
      round = survey.createRound(plan.survivorIds(), era);
    } else {
      Roster forced = plan.createRoster(era).withoutExports(command.suspendedExports());
      List<Integer> survivorIds = plan.survivorIds().stream().boxed().toList();
      UUID id = History.generateId(random);
      History history =
          forced.history().createForced(id, plan.roster().version(), era, survivorIds);
      consensus.forceRoster(history.isNone() ? forced : forced.withHistory(history));
      phase = Phase.ADOPTION;
      round = survey.createRound(plan.survivorIds(), 0);
    }
    obstacle = "";
    return Optional.empty();
  }

  private Optional<String> findObjection(Map<Integer, SurveyAnswer> answers) {
    for (Map.Entry<Integer, SurveyAnswer> entry : answers.entrySet()) {
      String name = plan.roster().getPost(entry.getKey()).name();
      SurveyAnswer answer = entry.getValue();
      if (!answer.reachableIds().equals(plan.survivorIds())) {
        return Optional.of(
            "%s has recently reached %s, but this post reaches %s"
                .formatted(
                    name,
                    plan.formatNames(answer.reachableIds()),
                    plan.formatNames(plan.survivorIds())));
      }
      if (!answer.hasLostQuorum()) {
        return Optional.of(name + " has started or reached a quorum in the last seconds");
      }
      if (phase == Phase.RESERVATION && !answer.isReservedForRound()) {
        return Optional.of(name + " takes part in another force-roster");
      }
    }
    return Optional.empty();
  }

  private void checkPlan(Map<Integer, SurveyAnswer> answers) {
    Roster roster = plan.roster();
    // A copied disk has the empty identity too, but it holds grants and the roster of its time.
    boolean knowsGrant =
        IntStream.range(0, settings.getShardCount())
            .mapToObj(membership::getGrant)
            .anyMatch(grant -> grant != null && !grant.isFence());
    if (!knowsGrant
        && answers.values().stream().allMatch(answer -> answer.disk().equals(DiskIdentity.EMPTY))) {
      throw createRefusal(
          "no reachable post has stored state, so roster version %s can lack members and revocations; install current bundles until the cluster starts"
              .formatted(roster.version()));
    }
    List<DiskIdentity> voterDisks =
        answers.entrySet().stream()
            .filter(entry -> roster.isVoter(entry.getKey()))
            .map(entry -> entry.getValue().disk())
            .toList();
    // A sole voter is a quorum, but cannot start before another member answers.
    if (answers.size() > 1
        && voterDisks.size() >= roster.getQuorumSize()
        && consensus.canStartFromDisks(voterDisks)) {
      throw createRefusal(
          "a quorum is reachable: its %s voters are enough to finish starting, or for admin restore"
              .formatted(voterDisks.size()));
    }
    BitSet namedIds = new BitSet();
    command.lostPostNames().forEach(name -> namedIds.set(RosterChanges.getPost(roster, name).id()));
    if (!namedIds.isEmpty() && !namedIds.equals(plan.getFencedIds())) {
      throw createRefusal(
          "the unreachable posts are %s, not %s"
              .formatted(plan.formatNames(plan.getFencedIds()), plan.formatNames(namedIds)));
    }
  }

  /** The random delay ends a contest of two commands for the reservation. */
  private void restartSurvey(String cause) {
    obstacle = cause;
    roundStartMillis =
        clock.getMonotonicMillis()
            + (phase == Phase.RESERVATION
                ? random.nextLong(DECISION_TIMEOUT_MILLIS / 2)
                : TimeBase.HEARTBEAT_MILLIS);
    phase = Phase.SURVEY;
    plan =
        ForcedRosterPlan.createPlan(settings.getShardCount(), membership, survey.getReachableIds());
    round = survey.createRound(plan.survivorIds(), 0);
  }

  private Optional<AdminResult> pollAdoption() {
    Optional<Map<Integer, SurveyAnswer>> answers = survey.pollAnswers(round);
    if (Eras.getEra(membership.getRoster().version()) != era
        || answers.orElse(Map.of()).values().stream()
            .anyMatch(answer -> answer.reservedEra() > era)) {
      throw new IllegalArgumentException(
          "a concurrent force-roster can replace this one's roster; check the status of every survivor");
    }
    if (answers.isEmpty() && clock.getMonotonicMillis() - startMillis >= TIMEOUT_MILLIS) {
      throw new IllegalArgumentException(
          plan.formatNames(plan.getFencedIds())
              + " are fenced at this post, but "
              + plan.formatNames(survey.getUnansweredIds(round))
              + " did not confirm the new roster; each adopts it when its link returns");
    }
    return answers.map(unused -> new AdminResult(true, plan.describeOutcome(era)));
  }
}
