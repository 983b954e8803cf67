package org.trackpicture.core.post;

import static org.trackpicture.core.post.AdminResult.createRefusal;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;

/**
 * One {@link AdminCommand.Bootstrap} or {@link AdminCommand.Restore}. It offers a new id to every
 * member, and adopts it once enough voters have promised to follow. A post promises one founder at
 * a time, so at most one of several concurrent commands succeeds.
 */
final class HistoryFounding {
  private static final long TIMEOUT_MILLIS = 11_000;
  private static final long OFFER_INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final LocalPost localPost;
  private final Membership membership;
  private final LocalHistory localHistory;
  private final HistoryExchange exchange;
  private final UUID id;
  private final AdminCommand.@Nullable Restore restore;
  private final Interval offerInterval = new Interval();
  private final History initialHistory;
  private final long startMillis;
  private @Nullable AdminResult outcome;

  /** {@code restore} is null for a bootstrap. */
  HistoryFounding(
      Clock clock,
      LocalPost localPost,
      Membership membership,
      LocalHistory localHistory,
      HistoryExchange exchange,
      UUID id,
      AdminCommand.@Nullable Restore restore) {
    this.clock = clock;
    this.localPost = localPost;
    this.membership = membership;
    this.localHistory = localHistory;
    this.exchange = exchange;
    this.id = id;
    this.restore = restore;
    startMillis = clock.getMonotonicMillis();
    initialHistory = localPost.getRoster().history();
    checkStatement(localPost.getPostId(), exchange.createStatement(false));
  }

  /**
   * Returns the command's result once every founder has stored the history.
   *
   * @throws IllegalArgumentException if it is refused
   */
  Optional<AdminResult> runDueTasks() {
    if (outcome != null) {
      boolean isStored =
          localPost.getRoster().history().id().equals(id) && localHistory.pollAdoption();
      return isStored ? Optional.of(outcome) : Optional.empty();
    }
    try {
      outcome = collectPromises().orElse(null);
    } catch (IllegalArgumentException refusal) {
      exchange.endOffer(id);
      throw refusal;
    }
    if (outcome != null) {
      exchange.endOffer(id);
    }
    return restore != null && restore.isDryRun() ? Optional.ofNullable(outcome) : Optional.empty();
  }

  private Optional<AdminResult> collectPromises() {
    long nowMillis = clock.getMonotonicMillis();
    if (!localPost.getRoster().history().equals(initialHistory)) {
      throw createRefusal("another command has started a history meanwhile");
    }
    if (offerInterval.isDue(nowMillis, OFFER_INTERVAL_MILLIS)) {
      exchange.offerHistory(id);
    }
    Roster roster = localPost.getRoster();
    Map<Integer, HistoryStatement> founders =
        exchange.getStatements(
            Math.min(nowMillis - startMillis, HistoryExchange.PROMISE_TIMEOUT_MILLIS / 2));
    founders.keySet().removeIf(postId -> !roster.isMember(postId));
    founders.put(localPost.getPostId(), exchange.createStatement(false));
    founders.forEach(this::checkStatement);
    founders
        .values()
        .removeIf(statement -> !id.equals(statement.promisedId()) || !canJoin(statement));
    List<Integer> absentIds =
        localPost.getPeerIds().stream().filter(peerId -> !founders.containsKey(peerId)).toList();
    boolean hasOwnPromise = founders.containsKey(localPost.getPostId());
    if (hasOwnPromise
        && (absentIds.isEmpty()
            || (nowMillis - startMillis >= TimeBase.VOTE_BOUND_MILLIS
                && canStart(founders.keySet())
                && absentIds.stream().noneMatch(membership::isReachable)))) {
      return AdminResult.createSuccess(
          restore == null ? bootstrap(founders) : restore(restore, founders, absentIds));
    }
    if (nowMillis - startMillis >= TIMEOUT_MILLIS && !hasOwnPromise) {
      throw createRefusal("another bootstrap or restore is running");
    }
    if (nowMillis - startMillis >= TIMEOUT_MILLIS) {
      throw createRefusal(
          "the command needs %d voters%s, but %s %s"
              .formatted(
                  Consensus.getColdStartCount(roster.getVoterCount()),
                  restore == null ? " and over half of all posts" : "",
                  formatNames(absentIds),
                  AdminResult.UNANSWERED_DETAIL));
    }
    return Optional.empty();
  }

  private void checkStatement(int postId, HistoryStatement statement) {
    Roster roster = localPost.getRoster();
    String name = roster.getPost(postId).name();
    if (restore == null && !statement.isBlank()) {
      throw createRefusal(name + " has data, so the cluster has been started before");
    }
    if (restore == null && statement.hasRosterHistory()) {
      throw createRefusal(
          "%s has the roster of history %s, so the cluster has been started before; if its data is lost, use admin restore"
              .formatted(name, History.formatId(statement.historyId())));
    }
    if (postId == localPost.getPostId() && !canJoin(statement)) {
      throw createRefusal(name + " has data of another history than its configured roster");
    }
    boolean isNew = localHistory.isBlank() && roster.history().isNone();
    if ((isNew && (statement.hasRosterHistory() || !statement.isBlank()))
        || (statement.rosterVersion() > roster.version() && canJoin(statement))) {
      throw createRefusal(name + " has a newer roster, so send the command to that post");
    }
  }

  private boolean canJoin(HistoryStatement statement) {
    return statement.isBlank()
        || localPost.getRoster().history().includesHistory(statement.historyId());
  }

  /** Reinstalled voters cannot be told from new ones, so a bootstrap also asks most non-voters. */
  private boolean canStart(Set<Integer> founderIds) {
    Roster roster = localPost.getRoster();
    return roster.countVoters(founderIds::contains)
            >= Consensus.getColdStartCount(roster.getVoterCount())
        && founderIds.size() > (restore == null ? (localPost.getPeerIds().size() + 1) / 2 : 1);
  }

  private String bootstrap(Map<Integer, HistoryStatement> founders) {
    int version = localPost.getRoster().version();
    localHistory.foundHistory(
        History.createBootstrapped(id, version, List.copyOf(founders.keySet())), List.of());
    return "history " + History.formatId(id) + " starts with " + formatNames(founders.keySet());
  }

  private String restore(
      AdminCommand.Restore command,
      Map<Integer, HistoryStatement> founders,
      List<Integer> absentIds) {
    Roster roster = localPost.getRoster();
    if (localHistory.isBlank() && roster.history().isNone()) {
      throw createRefusal("no reachable post has been part of a cluster, so use admin bootstrap");
    }
    Set<Integer> namedIds =
        command.absentPostNames().stream()
            .map(name -> RosterChanges.getPost(roster, name).id())
            .collect(Collectors.toSet());
    boolean isRunning = localPost.isActive() && !localHistory.needsRestore(0);
    if (!command.isDryRun()
        && (isRunning || !namedIds.isEmpty())
        && !namedIds.equals(Set.copyOf(absentIds))) {
      throw createRefusal(
          "the command must name exactly the absent posts, which are "
              + (absentIds.isEmpty() ? "none" : formatNames(absentIds)));
    }
    int era =
        Eras.checkEra(
            founders.values().stream().mapToInt(HistoryStatement::minNextEra).max().orElseThrow());
    String effect =
        " every shard from the newest state of %s. Saved results that none of them holds are void."
            .formatted(formatNames(founders.keySet()));
    if (!absentIds.isEmpty()) {
      effect +=
          " Of %s, any post that has later data stays outside until admin set-aside-data."
              .formatted(formatNames(absentIds));
    }
    if (command.isDryRun()) {
      return "dry run, nothing was changed: a new history would restart" + effect;
    }
    long progress =
        founders.values().stream().mapToLong(HistoryStatement::progress).max().orElseThrow();
    List<Integer> founderIds = List.copyOf(founders.keySet());
    localHistory.foundHistory(
        roster.history().createRestored(id, roster.version(), progress, era, founderIds),
        command.suspendedExports());
    return "history " + History.formatId(id) + " restarts" + effect;
  }

  private String formatNames(Collection<Integer> postIds) {
    return postIds.stream()
        .map(postId -> localPost.getRoster().getPost(postId).name())
        .collect(Collectors.joining(", "));
  }
}
