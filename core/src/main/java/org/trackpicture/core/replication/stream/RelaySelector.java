package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.placement.PlacementPolicy;
import org.trackpicture.core.replication.channel.AsOfTimes;

/**
 * Chooses the relay of a radio post, and the two backups that mirror its stream and succeed it. A
 * backup itself replaces a relay that both miss; see {@link BackupRequester}. A change without a
 * mirror delays the picture by up to 30 s, so it needs a relay that does not work while other posts
 * do. In particular, the relay is kept across an outage of this post's own link.
 */
public final class RelaySelector {

  private static final int NONE = SourceSelector.NONE;
  private static final long REPLACEMENT_DELAY_MILLIS = 3_000;

  /**
   * Time over which other posts are heard while the relay is silent. A live relay answers within it
   * after an outage of this post's link.
   */
  private static final long SILENT_RELAY_CONTACT_MILLIS = 700;

  /** A shorter silence of all posts loses too few datagrams to make the relay look impaired. */
  private static final long MIN_OWN_OUTAGE_MILLIS = 400;

  /** In a cold start, a radio can catch up this long before most fast posts have. */
  private static final long COLD_START_MILLIS = 20_000;

  /** A second mirror would take over a tenth of a slower relay's uplink. */
  private static final int MIN_TWO_MIRRORS_KBPS = 2_500;

  /** The ranking follows the announcements within this time. */
  private static final long RANKING_SETTLING_MILLIS = 750;

  /** Time for which all fast posts are awaited at start-up, when they appear one by one. */
  private static final long FIRST_CHOICE_TIMEOUT_MILLIS = 2_500;

  /** After an outage or a degradation of its link, a post's view is wrong for this long. */
  private static final long VIEW_RECOVERY_MILLIS = 4_000;

  private final StreamContext context;
  private final Links links;
  private final ClusterView view;
  private final long startMillis;

  /** Accepts a post at which the stream would continue without a new start. */
  private final IntPredicate hasMirror;

  private final int[] backupIds = {NONE, NONE};
  private final long[] backupDueMillis = new long[backupIds.length];

  private int relayId = NONE;
  private boolean hasRelayLostStream;
  private boolean wasRelaySecondBackup;
  private boolean isLeavingRelay;
  private long nextRankingMillis;
  private long ownOutageMillis = AsOfTimes.NEVER_MILLIS;

  /** Since when a post that could replace a missing, unusable or silent relay has existed, or 0. */
  private long replaceableSinceMillis;

  RelaySelector(StreamContext context, Links links, ClusterView view, IntPredicate hasMirror) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.hasMirror = hasMirror;
    startMillis = context.clock().getMonotonicMillis();
  }

  public int getRelayId() {
    return relayId;
  }

  /** Returns the first and the second backup. Each can be {@link #NONE}. */
  public List<Integer> getBackupIds() {
    return List.of(backupIds[0], backupIds[1]);
  }

  /** Returns the relay, or its probable successor if the relay is overdue or unusable. */
  public int predictRelayId() {
    return relayId == NONE || (isUsable(relayId) && !links.isOverdue(relayId))
        ? relayId
        : selectSuccessor();
  }

  /** Returns whether this post is a radio that expects to have a relay shortly. */
  boolean isAwaitingRelay() {
    return relayId == NONE && replaceableSinceMillis != 0;
  }

  /** A relay that has closed the stream has a mirror, and one whose session was reset has none. */
  void onStreamEnded(int peerId) {
    if (peerId != relayId) {
      return;
    }
    isLeavingRelay = false;
    hasRelayLostStream = !hasMirror.test(peerId);
    boolean returnsToBackups = wasRelaySecondBackup && !hasRelayLostStream;
    IntStream.of(backupIds)
        .filter(hasMirror.and(this::isUsable))
        .findFirst()
        .ifPresent(this::setRelay);
    if (returnsToBackups && relayId != peerId && !hasMirror.test(backupIds[1])) {
      backupIds[1] = peerId;
    }
  }

  /**
   * Returns whether the relay should end the stream, so that the first ready backup continues it.
   */
  boolean isLeavingRelay() {
    return isLeavingRelay;
  }

  void runDueTasks(long nowMillis) {
    if (!view.isRadio(view.getLocalPostId())
        || (relayId != NONE && (!view.getRoster().isMember(relayId) || hasDegradedWithRelay()))) {
      setRelay(NONE);
      return;
    }

    removeBackups(postId -> !view.getRoster().isMember(postId) || view.isRadio(postId));
    if (nowMillis < nextRankingMillis) {
      return;
    }

    nextRankingMillis = nowMillis + 2 * TimeBase.REFRESH_INTERVAL_MILLIS;
    if (nowMillis - findLastContactMillis() > MIN_OWN_OUTAGE_MILLIS) {
      ownOutageMillis = nowMillis;
    }
    IntStream.range(0, backupIds.length).forEach(index -> updateBackup(index, nowMillis));
    if (relayId == NONE) {
      selectFirstRelay(nowMillis);
    } else if (!isUsable(relayId)) {
      leaveUnusableRelay(nowMillis);
    } else if (view.isEligible(relayId)) {
      followRanking();
    } else {
      leaveIneligibleRelay(nowMillis);
    }
  }

  private void selectFirstRelay(long nowMillis) {
    boolean isViewComplete =
        view.isEligible(view.getLocalPostId())
            || view.getRelayRanking().size()
                == getPeerIds().filter(postId -> !view.isRadio(postId)).count();
    replaceRelayIfDue(
        selectSuccessor() != NONE, nowMillis, isViewComplete ? 0 : FIRST_CHOICE_TIMEOUT_MILLIS);
  }

  /** The ranking favours the relay that this post has announced. */
  private void followRanking() {
    replaceableSinceMillis = 0;
    hasRelayLostStream = false;
    // A relay that still has a mirror has yet to continue the stream.
    if (view.getRelayId(view.getLocalPostId()) != relayId || hasMirror.test(relayId)) {
      return;
    }

    List<Integer> ranking = view.getRelayRanking();
    if (wasRelaySecondBackup && isNearer(backupIds[0], relayId)) {
      // The ranking is unsettled for long after a fault, and each change would restart the mirror.
      isLeavingRelay = hasMirror.test(backupIds[0]);
    } else if (ranking.indexOf(relayId) > 0 && view.isEligible(ranking.get(0))) {
      setBackup(0, ranking.get(0));
      isLeavingRelay = hasMirror.test(backupIds[0]);
    }
  }

  private boolean isNearer(int postId, int otherId) {
    return postId != NONE
        && otherId != NONE
        && isAvailable(postId)
        && view.getLinkDelayMillis(otherId) - view.getLinkDelayMillis(postId)
            >= PlacementPolicy.DELAY_CLASS_MILLIS;
  }

  /** One that is draining or catching up still delivers, so only a mirror replaces it. */
  private void leaveIneligibleRelay(long nowMillis) {
    replaceableSinceMillis = 0;
    boolean isViewCurrent = nowMillis - ownOutageMillis >= VIEW_RECOVERY_MILLIS;
    boolean hasFailed = hasRelayLostStream || (isViewCurrent && view.isImpaired(relayId));
    if (hasFailed && selectEligibleSuccessor() != NONE) {
      setRelay(selectEligibleSuccessor());
    } else if (isViewCurrent) {
      isLeavingRelay = hasMirror.test(backupIds[0]) && isAvailable(backupIds[0]);
    }
  }

  private long findLastContactMillis() {
    return getPeerIds().mapToLong(links::getLastHeardMillis).max().orElse(0);
  }

  private void leaveUnusableRelay(long nowMillis) {
    // Radios that hear each other can do without a relay.
    boolean hasAlternative =
        selectSuccessor() != NONE || getPeerIds().filter(view::isRadio).anyMatch(view::isReachable);
    if (links.isHeard(relayId)) {
      // It does not hear this post, or has become a radio.
      boolean hasEnded = hasRelayLostStream && view.isRadio(relayId) && selectSuccessor() != NONE;
      replaceRelayIfDue(hasAlternative, nowMillis, hasEnded ? 0 : REPLACEMENT_DELAY_MILLIS);
      return;
    }
    // Only contact with other posts shows that the silence is not that of this post's link.
    long contactMillis = findLastContactMillis();
    // A backup that has not acknowledged its request is probably lost too, which the view will
    // show.
    int successorId = selectSuccessor();
    boolean awaitsBackup = hasMirror.test(successorId) && !links.isHeard(successorId);
    replaceRelayIfDue(
        hasAlternative
            && contactMillis - links.getLastHeardMillis(relayId) >= SILENT_RELAY_CONTACT_MILLIS,
        contactMillis,
        awaitsBackup ? REPLACEMENT_DELAY_MILLIS : SILENT_RELAY_CONTACT_MILLIS);
  }

  /** Changes the relay once it has been replaceable for {@code delayMillis}. */
  private void replaceRelayIfDue(boolean isReplaceable, long evidenceMillis, long delayMillis) {
    if (!isReplaceable) {
      replaceableSinceMillis = 0;
      return;
    }

    replaceableSinceMillis = replaceableSinceMillis == 0 ? evidenceMillis : replaceableSinceMillis;
    if (evidenceMillis - replaceableSinceMillis >= delayMillis) {
      setRelay(selectSuccessor());
    }
  }

  /**
   * A new backup needs the whole codec state, so the old one gets time to return after an outage.
   * In a cold start, all radios would choose the post that has caught up first, so they wait.
   */
  private void updateBackup(int index, long nowMillis) {
    if (relayId == NONE
        || links.isOverdue(relayId)
        || (backupIds[index] != NONE && (isSuitableBackup(index) || !view.hasQuorumContact()))) {
      backupDueMillis[index] = nowMillis + REPLACEMENT_DELAY_MILLIS;
    } else if (isColdStart()) {
      backupDueMillis[index] = nowMillis + RANKING_SETTLING_MILLIS;
    } else if (nowMillis >= backupDueMillis[index]) {
      setBackup(index, selectBackup(index));
    }
  }

  /**
   * The ranking of a cold start can make a near post the second backup. That post shares groups
   * with the relay, and has no room to send its mirror, so it stays only as the last mirror.
   */
  private boolean isSuitableBackup(int index) {
    int backupId = backupIds[index];
    return isAvailable(backupId)
        && (index == 0
            || (hasMirror.test(backupId) && !hasMirror.test(backupIds[0]))
            || !isNearer(backupId, selectBackup(index)));
  }

  /** The second backup comes from the ranking's end, if the fast posts can carry its mirror. */
  private int selectBackup(int index) {
    List<Integer> ranking = view.getRelayRanking();
    boolean isFirst = index == 0;
    boolean hasRoom =
        ranking.size() > 1 + getPeerIds().filter(view::isRadio).count()
            && view.getLinkKbps(relayId) >= MIN_TWO_MIRRORS_KBPS;
    return ranking.stream()
        .filter(postId -> postId != relayId && isAvailable(postId))
        .filter(postId -> isFirst || (hasRoom && postId != backupIds[0]))
        .reduce((earlierId, laterId) -> isFirst ? earlierId : laterId)
        .orElse(NONE);
  }

  private void setBackup(int index, int postId) {
    backupIds[1 - index] =
        postId == backupIds[1 - index] && postId != NONE ? backupIds[index] : backupIds[1 - index];
    backupIds[index] = postId;
  }

  private void removeBackups(IntPredicate isRemoved) {
    for (int index = 0; index < backupIds.length; index++) {
      if (backupIds[index] != NONE && isRemoved.test(backupIds[index])) {
        backupIds[index] = NONE;
      }
    }
  }

  private boolean isColdStart() {
    int[] otherIds = getPeerIds().filter(postId -> postId != relayId && isUsable(postId)).toArray();
    return (!view.isEligible(view.getLocalPostId())
            || context.clock().getMonotonicMillis() - startMillis < COLD_START_MILLIS)
        && 2 * IntStream.of(otherIds).filter(view::isEligible).count() < otherIds.length;
  }

  void setRelay(int postId) {
    if (postId != relayId) {
      context.counters().incrementCounter("picture_relay_changes");
    }

    nextRankingMillis =
        postId == NONE
            ? Long.MIN_VALUE
            : context.clock().getMonotonicMillis()
                + (hasJustDegraded() ? VIEW_RECOVERY_MILLIS : 2 * TimeBase.REFRESH_INTERVAL_MILLIS);
    links.resumeSession(postId);
    wasRelaySecondBackup = postId == relayId ? wasRelaySecondBackup : postId == backupIds[1];
    relayId = postId;
    removeBackups(backupId -> backupId == postId || postId == NONE);
    Arrays.setAll(
        backupDueMillis,
        index -> backupIds[index] == NONE ? nextRankingMillis : backupDueMillis[index]);
    hasRelayLostStream = false;
    isLeavingRelay = false;
    replaceableSinceMillis = 0;
  }

  /** Returns to a relay that was cut off, and to the backups that have its mirrors. */
  void restoreRelay(int postId, List<Integer> restoredIds) {
    setRelay(postId);
    ownOutageMillis = context.clock().getMonotonicMillis();
    Arrays.setAll(backupIds, restoredIds::get);
    Arrays.fill(backupDueMillis, ownOutageMillis + VIEW_RECOVERY_MILLIS);
  }

  private boolean hasDegradedWithRelay() {
    return view.isDegraded(view.getLocalPostId())
        && view.isDegraded(relayId)
        && view.isEligible(relayId);
  }

  private boolean hasJustDegraded() {
    return relayId == NONE && view.hasLinkJustFallen(view.getLocalPostId());
  }

  private boolean isAvailable(int postId) {
    return isUsable(postId) && view.isEligible(postId);
  }

  private boolean isUsable(int postId) {
    return !view.isRadio(postId) && view.isReachable(postId) && !links.isSuspected(postId);
  }

  private IntStream getPeerIds() {
    return IntStream.range(0, view.getRoster().posts().size())
        .filter(postId -> postId != view.getLocalPostId() && view.getRoster().isMember(postId));
  }

  private int selectEligibleSuccessor() {
    return selectBestPost(view::isEligible);
  }

  private int selectSuccessor() {
    return selectBestPost(postId -> true);
  }

  private int selectBestPost(IntPredicate isCandidate) {
    boolean isStarting = relayId == NONE && !view.isEligible(view.getLocalPostId());
    return view.getRelayRanking().stream()
        .filter(postId -> postId != relayId && isUsable(postId) && isCandidate.test(postId))
        // The fault that has degraded this post's link can have cut off any post that it misses.
        .filter(postId -> !hasJustDegraded() || links.isHeard(postId))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    postId -> !isStarting && !view.isEligible(postId))
                .thenComparing(postId -> !hasMirror.test(postId))
                .thenComparing(postId -> postId != backupIds[0]))
        .orElse(NONE);
  }
}
