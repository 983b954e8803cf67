package org.trackpicture.core.post;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/**
 * Decides whether {@code admin finalize-upgrade} may raise the cluster version.
 *
 * @param newestVersions by post id, the newest cluster version that the post has announced, or 0
 * @param availablePosts the posts that can vote now
 */
record UpgradeFinalization(
    int localPostId, IntUnaryOperator newestVersions, IntPredicate availablePosts) {
  /**
   * Returns the roster with the next cluster version, or {@code roster} if no member's build has
   * one.
   *
   * @param excludedPostNames the posts that may lack that version, and are then cut off
   * @throws IllegalArgumentException if another member lacks it, or the rest are no quorum
   */
  Roster createNextRoster(Roster roster, List<String> excludedPostNames) {
    excludedPostNames.forEach(name -> RosterChanges.getPost(roster, name));
    int nextVersion = roster.clusterVersion() + 1;
    IntPredicate isUpgraded = postId -> newestVersions.applyAsInt(postId) >= nextVersion;
    List<RosterPost> members = roster.posts().stream().filter(post -> !post.retired()).toList();
    if (members.stream().noneMatch(post -> isUpgraded.test(post.id()))) {
      return roster;
    }
    String missingNames =
        members.stream()
            .filter(post -> !isUpgraded.test(post.id()))
            .filter(post -> post.id() == localPostId || !excludedPostNames.contains(post.name()))
            .map(RosterPost::name)
            .collect(Collectors.joining(", "));
    if (!missingNames.isEmpty()) {
      throw new IllegalArgumentException(
          "no support for cluster version %s is known of %s; upgrade them, or name them with --without at an upgraded post"
              .formatted(nextVersion, missingNames));
    }
    int voterCount = roster.countVoters(isUpgraded.and(availablePosts));
    if (voterCount < roster.getQuorumSize()) {
      throw new IllegalArgumentException(
          "cluster version %s needs a quorum of %s upgraded voters, but only %s are reachable"
              .formatted(nextVersion, roster.getQuorumSize(), voterCount));
    }
    return roster.createSuccessor(nextVersion, roster.federates());
  }
}
