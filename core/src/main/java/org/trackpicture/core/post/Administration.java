package org.trackpicture.core.post;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.Ownership;

/** Runs administrators' commands until they take effect or time out. */
final class Administration {
  private static final long TIMEOUT_MILLIS = 14_000;
  private static final int MAX_PENDING_COMMAND_COUNT = 64;

  /** The time for the command's answer to leave before the post halts. */
  private static final long SET_ASIDE_DELAY_MILLIS = 1_000;

  /** {@code step} advances the command, and returns its result once there is one. */
  private record PendingCommand(
      Supplier<Optional<AdminResult>> step, Consumer<AdminResult> onResult, long deadlineMillis) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final Ownership ownership;
  private final LocalHistory localHistory;
  private final HistoryExchange historyExchange;
  private final List<PendingCommand> pendingCommands = new ArrayList<>();
  private int proposedRosterVersion;
  private long setAsideMillis = Long.MAX_VALUE;

  Administration(
      Clock clock,
      RandomGenerator random,
      ClusterSettings settings,
      Messenger messenger,
      LocalPost localPost,
      Membership membership,
      Consensus consensus,
      Ownership ownership,
      LocalHistory localHistory,
      HistoryExchange historyExchange) {
    this.clock = clock;
    this.random = random;
    this.settings = settings;
    this.messenger = messenger;
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.ownership = ownership;
    this.localHistory = localHistory;
    this.historyExchange = historyExchange;
  }

  void executeCommand(AdminCommand command, Consumer<AdminResult> onResult) {
    boolean changesHistory =
        command instanceof AdminCommand.Bootstrap
            || command instanceof AdminCommand.Restore
            || command instanceof AdminCommand.SetAsideData;
    boolean needsQuorum = !changesHistory && !(command instanceof AdminCommand.ForceRoster);
    try {
      if (localHistory.isIsolated() && !changesHistory) {
        throw new IllegalArgumentException(
            "this post's data is of an earlier history than its roster; use another post or admin restore");
      }
      if (!membership.hasQuorumContact() && needsQuorum) {
        throw new IllegalArgumentException(
            "this post has no contact with a quorum of %s voters"
                .formatted(localPost.getRoster().getQuorumSize()));
      }
      if (!localPost.isActive() && needsQuorum) {
        throw new IllegalArgumentException(
            "this post cannot propose, because it is still starting or cannot write to its disk; use another post");
      }
      if (pendingCommands.size() >= MAX_PENDING_COMMAND_COUNT) {
        throw new IllegalArgumentException(
            "this post has reached its limit of "
                + MAX_PENDING_COMMAND_COUNT
                + " pending commands");
      }
      pendingCommands.add(
          new PendingCommand(
              startCommand(command), onResult, clock.getMonotonicMillis() + TIMEOUT_MILLIS));
    } catch (IllegalArgumentException exception) {
      onResult.accept(new AdminResult(false, String.valueOf(exception.getMessage())));
    }
  }

  void runDueTasks() {
    for (PendingCommand pending : List.copyOf(pendingCommands)) {
      Optional<AdminResult> result = advanceCommand(pending);
      if (result.isPresent()) {
        pendingCommands.remove(pending);
        pending.onResult().accept(result.get());
      }
    }
    promotePendingVoter();
    proposeConversion();
  }

  private boolean canProposeRoster() {
    Roster roster = localPost.getRoster();
    return localPost.isActive()
        && roster.isVoter(localPost.getPostId())
        && proposedRosterVersion <= roster.version();
  }

  private boolean isAvailableVoter(int postId) {
    return membership.isAvailable(postId) && !membership.isDraining(postId);
  }

  /** The available voter with the lowest id proposes the id of a cluster of an earlier release. */
  private void proposeConversion() {
    Roster roster = localPost.getRoster();
    if (roster.history().isNone()
        && canProposeRoster()
        && roster.countVoters(id -> id < localPost.getPostId() && isAvailableVoter(id)) == 0) {
      proposeRoster(
          roster.withHistory(
              History.createConverted(History.generateId(random), roster.version())));
    }
  }

  private AdminResult scheduleSetAside(AdminCommand.SetAsideData command) {
    String postName = command.postName();
    if (RosterChanges.getPost(localPost.getRoster(), postName).id() != localPost.getPostId()) {
      throw new IllegalArgumentException("only " + postName + " itself accepts this command");
    }
    HistoryStatus status = historyExchange.getStatus();
    Roster roster = localPost.getRoster();
    boolean hasMissedDowngrade =
        roster.isQuorum(postId -> command.olderPostNames().contains(roster.getPost(postId).name()));
    if (status.awaitedCommand() != HistoryStatus.Command.SET_ASIDE_DATA
        && !hasMissedDowngrade
        && status.foreignPeerIds().isEmpty()) {
      throw AdminResult.createRefusal(postName + " hears no post of another history");
    }
    setAsideMillis = clock.getMonotonicMillis() + SET_ASIDE_DELAY_MILLIS;
    return new AdminResult(
        true, postName + " moves its data to set-aside-TIME in its data_dir, and starts again");
  }

  boolean isSetAsideDue() {
    return clock.getMonotonicMillis() >= setAsideMillis;
  }

  private void promotePendingVoter() {
    Roster roster = localPost.getRoster();
    if (canProposeRoster()) {
      RosterChanges.findPendingVoter(roster)
          .filter(post -> isAvailableVoter(post.id()))
          .ifPresent(post -> proposeRoster(RosterChanges.promotePost(roster, post)));
    }
  }

  private void proposeRoster(Roster next) {
    proposedRosterVersion = next.version();
    consensus.getProposer().proposeDecree(Decree.fromRoster(next), false);
  }

  private Optional<AdminResult> advanceCommand(PendingCommand pending) {
    try {
      if (clock.getMonotonicMillis() >= pending.deadlineMillis()) {
        throw new IllegalArgumentException(
            "no quorum decided within " + TIMEOUT_MILLIS + " ms; " + AdminResult.PENDING_DETAIL);
      }
      return pending.step().get();
    } catch (IllegalArgumentException exception) {
      return Optional.of(new AdminResult(false, String.valueOf(exception.getMessage())));
    }
  }

  private Supplier<Optional<AdminResult>> startCommand(AdminCommand command) {
    if (command instanceof AdminCommand.Bootstrap || command instanceof AdminCommand.Restore) {
      AdminCommand.Restore restore = command instanceof AdminCommand.Restore given ? given : null;
      UUID id = History.generateId(random);
      return new HistoryFounding(
              clock, localPost, membership, localHistory, historyExchange, id, restore)
          ::runDueTasks;
    }
    if (command instanceof AdminCommand.SetAsideData setAside) {
      AdminResult result = scheduleSetAside(setAside);
      return () -> Optional.of(result);
    }
    if (command instanceof AdminCommand.ForceRecover force) {
      return new ForcedRecovery(membership, ownership, force.shards())::runDueTasks;
    }
    if (command instanceof AdminCommand.ForceRoster force) {
      return new ForcedRoster(clock, random, settings, membership, consensus, force)::runDueTasks;
    }
    if (command instanceof AdminCommand.DrainPost drain) {
      int postId = RosterChanges.getPost(localPost.getRoster(), drain.postName()).id();
      if (!membership.isReachable(postId)) {
        throw new IllegalArgumentException("post " + drain.postName() + " is unreachable");
      }
      messenger.sendToMember(postId, new DrainRequest(drain.draining()));
      String state = drain.draining() ? " is draining" : " accepts roles again";
      return () -> AdminResult.createSuccess("post " + drain.postName() + state);
    }
    if (command instanceof AdminCommand.FinalizeUpgrade upgrade) {
      return () -> finalizeUpgrade(upgrade.excludedPostNames());
    }
    return () -> changeRoster(command);
  }

  private Optional<AdminResult> finalizeUpgrade(List<String> excludedPostNames) {
    Roster roster = localPost.getRoster();
    Roster next =
        new UpgradeFinalization(
                localPost.getPostId(), this::getNewestClusterVersion, membership::isAvailable)
            .createNextRoster(roster, excludedPostNames);
    if (next.version() == roster.version()) {
      return AdminResult.createSuccess(
          "the cluster has version %s, and no post has announced a newer build"
              .formatted(roster.clusterVersion()));
    }
    if (proposedRosterVersion < next.version()) {
      proposeRoster(next);
    }
    return Optional.empty();
  }

  private int getNewestClusterVersion(int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return announcement == null ? 0 : announcement.newestClusterVersion();
  }

  private Optional<AdminResult> changeRoster(AdminCommand command) {
    Roster next = RosterChanges.applyCommand(localPost.getRoster(), command);
    if (next.version() == localPost.getRoster().version()) {
      String pendingText =
          RosterChanges.findPendingVoter(next)
              .map(post -> "; " + post.name() + " becomes a voter once it runs")
              .orElse("");
      return AdminResult.createSuccess(
          "roster version %s has %s voters and a quorum of %s%s"
              .formatted(next.version(), next.getVoterCount(), next.getQuorumSize(), pendingText));
    }
    if (proposedRosterVersion < next.version()) {
      int reachableCount = next.countVoters(membership::isAvailable);
      if (reachableCount < next.getQuorumSize()) {
        throw new IllegalArgumentException(
            "the new roster needs a quorum of %s voters, but only %s are reachable"
                .formatted(next.getQuorumSize(), reachableCount));
      }
      proposeRoster(next);
    }
    return Optional.empty();
  }
}
