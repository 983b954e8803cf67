package org.trackpicture.core.ownership;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Announcements;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.Hashes;

/** Chooses owners and standbys. Each post decides alone; a disagreement only costs a vote. */
final class Placement {
  static final int NO_POST = -1;

  private static final int DRAINING_PENALTY = 64;
  private static final int IMPAIRED_PENALTY = 32;
  private static final int NOT_READY_PENALTY = 16;
  private static final int SAME_DOMAIN_PENALTY = 8;
  private static final int RADIO_PENALTY = 4;
  private static final int NOT_PREFERRED_PENALTY = 2;
  private static final int NOT_DESIGNATED_PENALTY = 1;

  private final PostContext context;
  private final Membership membership;
  private final IntSupplier relayPredictor;
  private List<Integer> cachedFounderIds = List.of();
  private int founderRosterVersion = -1;

  Placement(PostContext context, Membership membership, IntSupplier relayPredictor) {
    this.relayPredictor = relayPredictor;
    this.context = context;
    this.membership = membership;
  }

  /** Returns the best available standby for this post, keeping {@code currentId} among equals. */
  int selectStandby(int shard, int currentId) {
    // A radio that has lost its relay would otherwise send its shards twice.
    int designatedId = getDesignatedStandby(shard, relayPredictor.getAsInt());
    return selectStandby(shard, currentId, designatedId, membership::isAvailable);
  }

  /** Returns a standby that is worth a planned epoch change, or {@link #NO_POST}. */
  int selectBetterStandby(int shard, int currentId) {
    int designatedId = getDesignatedStandby(shard, membership.getRelayId(context.getPostId()));
    int currentPenalty = getStandbyPenalty(currentId, designatedId) & ~NOT_READY_PENALTY;
    if (currentPenalty == 0) {
      return NO_POST;
    }
    IntPredicate isReliable =
        membership.isDraining(currentId) ? membership::isEligible : membership::isStable;
    return selectStandby(
        shard,
        currentId,
        designatedId,
        postId ->
            isReliable.test(postId) && getStandbyPenalty(postId, designatedId) < currentPenalty);
  }

  /** Returns the post to which this owner should hand {@code shard}, or {@link #NO_POST}. */
  int selectBetterOwner(int shard) {
    int localId = context.getPostId();
    int preferredId = getPreferredOwner(shard);
    boolean isHome = context.settings().shardMap().getHomeName(shard) != null;
    if (preferredId != NO_POST
        && preferredId != localId
        && membership.isStable(preferredId)
        && (isHome || !membership.isRadio(preferredId) || !hasStableFastPost())) {
      return preferredId;
    }
    if (membership.isDraining(localId)) {
      return selectOwner(shard, postId -> postId != localId && membership.isEligible(postId));
    }
    boolean shedsShard = membership.isRadio(localId) && !(isHome && preferredId == localId);
    return shedsShard
        ? selectOwner(shard, postId -> !membership.isRadio(postId) && membership.isStable(postId))
        : NO_POST;
  }

  /**
   * Returns whether this standby should take {@code shard} from an owner whose fast link has fallen
   * to a radio's rate. A handoff would send the log, which the standby already has, over that link.
   */
  boolean shouldRelieveOwner(int shard, int ownerId) {
    int localId = context.getPostId();
    return membership.isDegraded(ownerId)
        && !membership.isRadio(localId)
        && membership.isStable(localId)
        && (context.settings().shardMap().getHomeName(shard) == null
            || getPreferredOwner(shard) != ownerId);
  }

  /** Returns the post that should propose the first epoch of {@code shard}. */
  int selectFirstOwner(int shard) {
    int preferredId = getPreferredOwner(shard);
    return preferredId != NO_POST && membership.isAvailable(preferredId)
        ? preferredId
        : selectOwner(shard, membership::isAvailable);
  }

  /**
   * Returns the home post, or for a pool shard one of the founding posts with a fast link, in turn.
   * Roster changes do not alter the result, so they move no shard.
   */
  private int getPreferredOwner(int shard) {
    ShardMap shardMap = context.settings().shardMap();
    Roster roster = context.getRoster();
    String homeName = shardMap.getHomeName(shard);
    if (homeName != null) {
      RosterPost home = roster.findPost(homeName);
      return home == null ? NO_POST : home.id();
    }
    List<Integer> founderIds = getFounderIds();
    return founderIds.isEmpty() ? NO_POST : founderIds.get(shard % founderIds.size());
  }

  /**
   * Returns the founder at a distance from this one that depends only on the shard's rank among its
   * owner's shards. Each distance maps owners to standbys one to one, so every post publishes the
   * same number of shards.
   */
  private int getBalancedStandby(int shard) {
    List<Integer> founderIds = getFounderIds();
    int ownIndex = founderIds.indexOf(context.getPostId());
    int count = founderIds.size();
    if (ownIndex < 0 || count < 2) {
      return NO_POST;
    }
    if (Announcements.isRadioRate(context.getRoster().getPost(context.getPostId()).linkKbps())) {
      // Each further partner would cost a radio its heartbeats.
      return founderIds.get((ownIndex + 1) % count);
    }
    int rank =
        context.settings().shardMap().getHomeName(shard) == null
            ? shard / count
            : count / 2 + shard % 2;
    return founderIds.get((ownIndex + 1 + rank % (count - 1)) % count);
  }

  /**
   * Returns the founder a quarter of the way round from this one. No two owners get the same, so
   * the shards of a lost post go to different standbys. Few of those were its partners, which are
   * busy.
   */
  private int getSpareStandby() {
    List<Integer> founderIds = getFounderIds();
    int ownIndex = founderIds.indexOf(context.getPostId());
    int count = founderIds.size();
    return ownIndex < 0 ? NO_POST : founderIds.get((ownIndex + Math.max(1, count / 4)) % count);
  }

  /** Returns the founding posts with fast links or, if there are none, all founding posts. */
  private List<Integer> getFounderIds() {
    if (founderRosterVersion != context.getRoster().version()) {
      founderRosterVersion = context.getRoster().version();
      cachedFounderIds = findFounderIds();
    }
    return cachedFounderIds;
  }

  private List<Integer> findFounderIds() {
    List<RosterPost> founders =
        context.getRoster().posts().stream()
            .filter(post -> context.settings().shardMap().hasHomeShards(post.name()))
            .toList();
    List<RosterPost> fastFounders =
        founders.stream().filter(post -> !Announcements.isRadioRate(post.linkKbps())).toList();
    return (fastFounders.isEmpty() ? founders : fastFounders).stream().map(RosterPost::id).toList();
  }

  private boolean hasStableFastPost() {
    return getPostIds()
        .anyMatch(postId -> !membership.isRadio(postId) && membership.isStable(postId));
  }

  private int selectOwner(int shard, IntPredicate isCandidate) {
    return getPostIds()
        .filter(isCandidate)
        .boxed()
        .min(
            Comparator.comparing(membership::isRadio)
                .thenComparingLong(postId -> Hashes.combineHashes(~shard, postId)))
        .orElse(NO_POST);
  }

  private int selectStandby(int shard, int currentId, int designatedId, IntPredicate isCandidate) {
    int localId = context.getPostId();
    // A radio owner uses one standby for all of its shards.
    long spreadKey = membership.isRadio(localId) ? -1L - localId : shard;
    int spareId = getSpareStandby();
    return getPostIds()
        .filter(postId -> postId != localId && isCandidate.test(postId))
        .boxed()
        .min(
            Comparator.<Integer>comparingInt(postId -> getStandbyPenalty(postId, designatedId))
                .thenComparing(postId -> postId != currentId)
                .thenComparing(postId -> postId != spareId)
                .thenComparingLong(postId -> Hashes.combineHashes(spreadKey, postId)))
        .orElse(NO_POST);
  }

  /** Returns the standby to which the shard returns after faults, so that roles do not pile up. */
  private int getDesignatedStandby(int shard, int relayId) {
    int localId = context.getPostId();
    // A post whose link has fallen keeps its standbys, because a new one needs the whole shard.
    if (membership.isRadio(localId) && !membership.isDegraded(localId) && relayId != NO_POST) {
      return relayId;
    }
    return getPreferredOwner(shard) == localId ? getBalancedStandby(shard) : NO_POST;
  }

  private int getStandbyPenalty(int postId, int designatedId) {
    RosterPost owner = context.getRoster().getPost(context.getPostId());
    RosterPost standby = context.getRoster().getPost(postId);

    return (membership.isDraining(postId) ? DRAINING_PENALTY : 0)
        + (membership.isImpaired(postId) ? IMPAIRED_PENALTY : 0)
        + (membership.isEligible(postId) ? 0 : NOT_READY_PENALTY)
        + (standby.failureDomain().equals(owner.failureDomain()) ? SAME_DOMAIN_PENALTY : 0)
        + (membership.isRadio(postId) ? RADIO_PENALTY : 0)
        + (owner.preferredStandbys().isEmpty() || owner.preferredStandbys().contains(standby.name())
            ? 0
            : NOT_PREFERRED_PENALTY)
        + (designatedId == NO_POST || designatedId == postId ? 0 : NOT_DESIGNATED_PENALTY);
  }

  private IntStream getPostIds() {
    return IntStream.range(0, context.getRoster().posts().size());
  }
}
