package org.trackpicture.core.post;

import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;

/**
 * The history of this post's disk, which is that of its stored roster.
 *
 * <p>A post is <em>isolated</em> if its configured roster is of a later history than its data, as
 * after the restore of an old backup. It then keeps that roster's members and revocations, but
 * opens no session until it has adopted a history.
 */
final class LocalHistory {
  private final RandomGenerator random;
  private final LocalPost localPost;
  private final Membership membership;
  private final Consensus consensus;
  private final LongSupplier progressSource;
  private boolean isIsolated;
  private int isolatedTag;

  LocalHistory(
      RandomGenerator random,
      LocalPost localPost,
      Membership membership,
      Consensus consensus,
      LongSupplier progressSource) {
    this.random = random;
    this.localPost = localPost;
    this.membership = membership;
    this.consensus = consensus;
    this.progressSource = progressSource;
  }

  /** Chooses between the configured roster and the stored one, after the records are restored. */
  void selectRoster() {
    Roster configured = localPost.getRoster();
    Roster stored = consensus.findStoredRoster();
    History dataHistory = stored == null ? History.NONE : stored.history();
    if (configured.history().hasSameBase(dataHistory)) {
      if (stored != null && stored.version() >= configured.version()) {
        localPost.setRoster(stored);
      }
    } else if (stored != null && !configured.history().includesHistory(dataHistory.id())) {
      localPost.setRoster(stored);
    } else if (isBlank() || hasVotedFor(configured.history().baseId())) {
      consensus.adoptRoster(configured, /* isFounder= */ false);
    } else {
      isIsolated = true;
      isolatedTag = random.nextInt();
    }
  }

  boolean isIsolated() {
    return isIsolated;
  }

  boolean isBlank() {
    return consensus.isBlank();
  }

  boolean hasVotedFor(UUID baseId) {
    return consensus.hasAcceptedHistory(baseId);
  }

  History getDataHistory() {
    Roster roster = isIsolated ? consensus.findStoredRoster() : localPost.getRoster();
    return roster == null ? History.NONE : roster.history();
  }

  /** Returns whether this post's data is of a successor of the history {@code baseId}. */
  boolean hasLeft(UUID baseId) {
    History history = getDataHistory();
    return !history.baseId().equals(baseId) && history.includesHistory(baseId);
  }

  /** Returns whether this post has no session with the posts of the history {@code baseId}. */
  boolean isForeign(UUID baseId) {
    return !baseId.equals(History.NONE.baseId())
        && (isIsolated || !baseId.equals(localPost.getRoster().history().baseId()));
  }

  /** Returns the part of the history's id that each session id repeats. */
  int getSessionTag() {
    return isIsolated ? isolatedTag : localPost.getRoster().history().baseId().hashCode();
  }

  /** {@code otherOldCount} voters have old or empty disks, and have no session with this post. */
  boolean needsRestore(int otherOldCount) {
    return isIsolated || consensus.needsRestore(otherOldCount);
  }

  /** Returns whether all founders have stored this post's history; if not, asks them. */
  boolean pollAdoption() {
    return consensus.getRosterSurvey().pollRosterAdoption();
  }

  /**
   * Replaces the roster with one of another history, unless this post's data is no part of that.
   *
   * @param hasPromised whether this process has answered the offer of that history
   */
  boolean adoptRoster(Roster roster, boolean hasPromised) {
    History history = roster.history();
    Roster stored = consensus.findStoredRoster();
    int storedVersion = stored == null ? 0 : stored.version();
    boolean isFounder = hasPromised && history.founderIds().contains(localPost.getPostId());
    UUID dataId = getDataHistory().id();
    boolean isContinued =
        isFounder
            ? history.includesHistory(dataId) || history.hasSameBase(getDataHistory())
            : history.continuesData(dataId, storedVersion, progressSource.getAsLong());
    // Even a blank post has the fence grants of its era.
    if (!(isContinued || isBlank()) || Eras.getEra(storedVersion) > Eras.getEra(roster.version())) {
      return false;
    }
    isIsolated = false;
    consensus.adoptRoster(roster, isFounder);
    return true;
  }

  /** No peer may adopt a history that its founder can forget, so the roster is synced first. */
  void foundHistory(History history, List<String> suspendedExports) {
    Roster roster = localPost.getRoster().withHistory(history).withoutExports(suspendedExports);
    consensus.storeRoster(roster, () -> adoptRoster(roster, /* hasPromised= */ true));
  }

  HistoryStatement createStatement(boolean isReply, @Nullable UUID promisedId, boolean isOffer) {
    Roster roster = localPost.getRoster();
    History history = getDataHistory();
    return new HistoryStatement(
        isReply,
        history.id(),
        history.baseId(),
        isBlank(),
        !roster.history().isNone(),
        roster.version(),
        roster.getVoterCount(),
        isIsolated ? 0 : roster.countVoters(this::sharesHistory),
        progressSource.getAsLong(),
        consensus.getRosterSurvey().getMinNextEra(),
        promisedId,
        isOffer);
  }

  /** A stall heartbeat makes any post reachable, but only a session carries its announcement. */
  private boolean sharesHistory(int postId) {
    return membership.isReachable(postId) && membership.getAnnouncement(postId) != null;
  }
}
