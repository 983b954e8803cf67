package org.trackpicture.core.post;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/**
 * The roster that {@code survivorIds} would form from {@code roster}, and what it can lose.
 *
 * @param lostShards the shards whose last known group has no survivor
 */
record ForcedRosterPlan(Roster roster, BitSet survivorIds, List<Integer> lostShards) {
  /** Fewer voters tolerate no loss, so non-voters are promoted up to this count. */
  private static final int MIN_VOTER_COUNT = 3;

  static ForcedRosterPlan createPlan(int shardCount, Membership membership, BitSet survivorIds) {
    return new ForcedRosterPlan(
        membership.getRoster(),
        survivorIds,
        IntStream.range(0, shardCount)
            .mapToObj(membership::getGrant)
            .filter(Objects::nonNull)
            .filter(
                grant ->
                    grant.isFence() || grant.getMemberIds().stream().noneMatch(survivorIds::get))
            .map(Grant::shard)
            .toList());
  }

  BitSet getFencedIds() {
    return roster.selectMembers(postId -> !survivorIds.get(postId));
  }

  Roster createRoster(int era) {
    List<RosterPost> posts = new ArrayList<>(roster.posts());
    posts.replaceAll(post -> survivorIds.get(post.id()) ? post : post.toRetired());
    survivorIds.stream()
        .mapToObj(roster::getPost)
        .sorted(
            Comparator.comparing(RosterPost::voter)
                .thenComparingInt(RosterPost::linkKbps)
                .reversed())
        .limit(MIN_VOTER_COUNT)
        .forEach(post -> posts.set(post.id(), post.toVoter()));
    return roster.withMembers(Eras.getFirstInstance(era), posts, roster.revokedCredentials());
  }

  String describeDryRun() {
    return "dry run, nothing was changed: the new roster would have %s. It would fence %s permanently. %s"
        .formatted(describeMembers(), formatNames(getFencedIds()), describeLosses());
  }

  String describeOutcome(int era) {
    return "roster version %s has %s. It fences %s permanently. %s"
        .formatted(
            Eras.getFirstInstance(era),
            describeMembers(),
            formatNames(getFencedIds()),
            describeLosses());
  }

  /** {@code postIds} can come from a peer, so ids outside the roster are skipped. */
  String formatNames(BitSet postIds) {
    return roster.posts().stream()
        .filter(post -> postIds.get(post.id()))
        .map(RosterPost::name)
        .collect(Collectors.joining(", "));
  }

  private String describeMembers() {
    Roster next = createRoster(0);
    return "%s, with a quorum of %s of %s voters"
        .formatted(formatNames(survivorIds), next.getQuorumSize(), next.getVoterCount());
  }

  private String describeLosses() {
    String shardsText =
        "the last ones of shards "
            + lostShards
            + ", which have no surviving owner or standby, and ";
    return "Saved updates that reached no survivor may be lost: %severy result that %s have given on their own or still give, which is void. Revocations and other roster changes after version %s may be lost too"
        .formatted(
            lostShards.isEmpty() ? "" : shardsText, formatNames(getFencedIds()), roster.version());
  }
}
