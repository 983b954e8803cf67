package org.trackpicture.core.post;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.ownership.Ownership;

/** One {@link AdminCommand.ForceRecover}, from its validation until each shard has a live owner. */
final class ForcedRecovery {
  private final Membership membership;
  private final Ownership ownership;

  /** The grant of each selected shard when the command arrived. */
  private final List<Grant> lostGrants;

  private ForcedRecovery(Membership membership, Ownership ownership, List<Integer> shards) {
    this.membership = membership;
    this.ownership = ownership;
    lostGrants = shards.stream().map(this::getGrant).toList();
  }

  /**
   * Starts the recovery of {@code requestedShards}, or of every stopped shard if that is empty.
   *
   * @throws IllegalArgumentException if a requested shard is not stopped, or none is
   */
  static ForcedRecovery startRecovery(
      Membership membership, Ownership ownership, List<Integer> requestedShards) {
    List<Integer> stoppedShards = ownership.getStoppedShards();
    List<Integer> shards = requestedShards.isEmpty() ? stoppedShards : requestedShards;
    if (shards.isEmpty()) {
      throw new IllegalArgumentException(
          "every shard has a live owner or standby; nothing was changed");
    }
    for (int shard : shards) {
      if (!stoppedShards.contains(shard)) {
        throw new IllegalArgumentException(
            "shard "
                + shard
                + " is not one of the shards without a live owner or standby: "
                + stoppedShards);
      }
    }
    shards.forEach(ownership::forceRecovery);
    return new ForcedRecovery(membership, ownership, shards);
  }

  /** Returns the command's result once there is one. */
  Optional<AdminResult> runDueTasks() {
    List<Integer> pendingShards =
        lostGrants.stream().filter(lost -> !hasLiveOwnerAfter(lost)).map(Grant::shard).toList();
    // The vote can complete a dead owner's earlier proposal, so the next epoch is forced too.
    pendingShards.stream().filter(ownership::isStopped).forEach(ownership::forceRecovery);
    return pendingShards.isEmpty()
        ? Optional.of(new AdminResult(true, describeOutcome()))
        : Optional.empty();
  }

  private String describeOutcome() {
    String postNames =
        lostGrants.stream()
            .flatMap(this::getLostPosts)
            .map(RosterPost::name)
            .distinct()
            .sorted()
            .collect(Collectors.joining(", "));
    return "shards "
        + lostGrants.stream().map(Grant::shard).toList()
        + " have new owners; updates that were saved only on "
        + postNames
        + " and reached no other reachable post may be lost";
  }

  /** After a forced roster, any post can hold a shard's newest state. */
  private Stream<RosterPost> getLostPosts(Grant grant) {
    return membership.getRoster().posts().stream()
        .filter(
            post ->
                grant.isFence()
                    ? !membership.isReachable(post.id())
                    : grant.getMemberIds().contains(post.id()));
  }

  private boolean hasLiveOwnerAfter(Grant lost) {
    Grant current = getGrant(lost.shard());
    return current.epoch() > lost.epoch() && membership.isAlive(current.owner());
  }

  private Grant getGrant(int shard) {
    return Objects.requireNonNull(membership.getGrant(shard));
  }
}
