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

  /**
   * Starts the recovery of {@code requestedShards}, or of every stopped shard if that is empty.
   *
   * @throws IllegalArgumentException if a requested shard is not stopped, or none is
   */
  ForcedRecovery(Membership membership, Ownership ownership, List<Integer> requestedShards) {
    this.membership = membership;
    this.ownership = ownership;
    List<Integer> stoppedShards = ownership.getStoppedShards();
    List<Integer> shards = requestedShards.isEmpty() ? stoppedShards : requestedShards;
    if (shards.isEmpty()) {
      throw AdminResult.createRefusal("every shard has a live owner or standby");
    }
    for (int shard : shards) {
      if (!stoppedShards.contains(shard)) {
        throw new IllegalArgumentException(
            "shard %s is not one of the shards without a live owner or standby: %s"
                .formatted(shard, stoppedShards));
      }
    }
    shards.forEach(ownership::forceRecovery);
    lostGrants = shards.stream().map(this::getGrant).toList();
  }

  /** Returns the command's result once there is one. */
  Optional<AdminResult> runDueTasks() {
    List<Integer> pendingShards =
        lostGrants.stream().filter(lost -> !hasLiveOwnerAfter(lost)).map(Grant::shard).toList();
    // The vote can complete a dead owner's earlier proposal, so the next epoch is forced too.
    pendingShards.stream().filter(ownership::isStopped).forEach(ownership::forceRecovery);
    return pendingShards.isEmpty()
        ? AdminResult.createSuccess(describeOutcome())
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
    return "shards %s have new owners; updates that were saved only on %s and reached no other reachable post may be lost"
        .formatted(lostGrants.stream().map(Grant::shard).toList(), postNames);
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
