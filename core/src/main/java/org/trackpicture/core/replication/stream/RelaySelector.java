package org.trackpicture.core.replication.stream;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;

/**
 * Chooses the relay of a radio post, and the backup that mirrors its stream and succeeds it. The
 * backup itself replaces a relay that both miss; see {@link BackupRequester}. A change without a
 * mirror delays the picture by several seconds, so it needs a relay that does not work while other
 * posts do. In particular, the relay is kept across an outage of this post's own link.
 */
final class RelaySelector {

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

  /** The ranking follows the announcements within this time. */
  private static final long RANKING_SETTLING_MILLIS = 750;

  /** Time for which all fast posts are awaited at start-up, when they appear one by one. */
  private static final long FIRST_CHOICE_TIMEOUT_MILLIS = 2_500;

  /** After an outage or a degradation of its link, a post's view is wrong for this long. */
  private static final long VIEW_RECOVERY_MILLIS = 4_000;

  private final Clock clock;
  private final Counters counters;
  private final Links links;
  private final ClusterView view;
  private final long startMillis;

  private int relayId = NONE;
  private int backupId = NONE;
  private boolean hasRelayLostStream;
  private long nextRankingMillis;
  private long backupDueMillis;
  private long ownOutageMillis = AsOfTimes.NEVER_MILLIS;

  /** Since when a post that could replace a missing, unusable or silent relay has existed, or 0. */
  private long replaceableSinceMillis;

  RelaySelector(Clock clock, Counters counters, Links links, ClusterView view) {
    this.clock = clock;
    this.counters = counters;

    this.links = links;
    this.view = view;
    startMillis = clock.getMonotonicMillis();
  }

  int getRelayId() {
    return relayId;
  }

  /** Returns the post that mirrors the relay's stream and succeeds it, or {@link #NONE}. */
  int getBackupId() {
    return backupId;
  }

  /** Returns the relay, or its probable successor if the relay is overdue or unusable. */
  int predictRelayId() {
    return relayId == NONE || (isUsable(relayId) && !links.isOverdue(relayId))
        ? relayId
        : selectSuccessor();
  }

  /** Returns whether this post is a radio that expects to have a relay shortly. */
  boolean isAwaitingRelay() {
    return relayId == NONE && replaceableSinceMillis != 0;
  }

  /**
   * A relay that has restarted has lost the codec state, so nothing is gained by waiting for it.
   */
  void onSessionReset(int peerId, boolean isBackupReady) {
    if (peerId != relayId) {
      return;
    }

    if (isBackupReady && isUsable(backupId)) {
      setRelay(backupId);
    } else {
      hasRelayLostStream = true;
    }
  }

  /** {@code hasMirror} accepts a post at which the stream would continue without a new start. */
  void runDueTasks(IntPredicate hasMirror, long nowMillis) {
    if (!view.isRadio(view.getLocalPostId())
        || (relayId != NONE && (!view.getRoster().isMember(relayId) || hasDegradedWithRelay()))) {
      setRelay(NONE);
      return;
    }

    backupId = view.getRoster().isMember(backupId) ? backupId : NONE;
    if (nowMillis < nextRankingMillis) {
      return;
    }

    nextRankingMillis = nowMillis + 2 * TimeBase.REFRESH_INTERVAL_MILLIS;
    if (nowMillis - findLastContactMillis() > MIN_OWN_OUTAGE_MILLIS) {
      ownOutageMillis = nowMillis;
    }
    if (backupId != NONE && view.isRadio(backupId)) {
      // A new mirror would fill its link.
      backupId = NONE;
    }
    updateBackup(nowMillis);
    if (relayId == NONE) {
      selectFirstRelay(nowMillis);
    } else if (!isUsable(relayId)) {
      leaveUnusableRelay(nowMillis);
    } else if (view.isEligible(relayId)) {
      followRanking(hasMirror);
    } else {
      leaveIneligibleRelay(hasMirror, nowMillis);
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
  private void followRanking(IntPredicate hasMirror) {
    replaceableSinceMillis = 0;
    hasRelayLostStream = false;
    if (view.getRelayId(view.getLocalPostId()) != relayId) {
      return;
    }

    List<Integer> ranking = view.getRelayRanking();
    if (ranking.indexOf(relayId) > 0 && view.isEligible(ranking.get(0))) {
      backupId = ranking.get(0);
      if (hasMirror.test(backupId)) {
        setRelay(backupId);
      }
    }
  }

  /** One that is draining or catching up still delivers, so only a mirror replaces it. */
  private void leaveIneligibleRelay(IntPredicate hasMirror, long nowMillis) {
    replaceableSinceMillis = 0;
    boolean isViewCurrent = nowMillis - ownOutageMillis >= VIEW_RECOVERY_MILLIS;
    boolean hasFailed = hasRelayLostStream || (isViewCurrent && view.isImpaired(relayId));
    if (hasFailed && selectEligibleSuccessor() != NONE) {
      setRelay(selectEligibleSuccessor());
    } else if (isViewCurrent && hasMirror.test(backupId) && isAvailable(backupId)) {
      setRelay(backupId);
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
    replaceRelayIfDue(
        hasAlternative
            && contactMillis - links.getLastHeardMillis(relayId) >= SILENT_RELAY_CONTACT_MILLIS,
        contactMillis,
        SILENT_RELAY_CONTACT_MILLIS);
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
  private void updateBackup(long nowMillis) {
    if (relayId == NONE
        || links.isOverdue(relayId)
        || (backupId != NONE && isAvailable(backupId))) {
      backupDueMillis = nowMillis + REPLACEMENT_DELAY_MILLIS;
    } else if (isColdStart()) {
      backupDueMillis = nowMillis + RANKING_SETTLING_MILLIS;
    } else if (nowMillis >= backupDueMillis) {
      backupId = selectEligibleSuccessor();
    }
  }

  private boolean isColdStart() {
    int[] otherIds = getPeerIds().filter(postId -> postId != relayId && isUsable(postId)).toArray();
    return (!view.isEligible(view.getLocalPostId())
            || clock.getMonotonicMillis() - startMillis < COLD_START_MILLIS)
        && 2 * IntStream.of(otherIds).filter(view::isEligible).count() < otherIds.length;
  }

  void setRelay(int postId) {
    if (postId != relayId) {
      counters.incrementCounter("picture_relay_changes");
    }

    nextRankingMillis =
        postId == NONE
            ? Long.MIN_VALUE
            : clock.getMonotonicMillis()
                + (hasJustDegraded() ? VIEW_RECOVERY_MILLIS : 2 * TimeBase.REFRESH_INTERVAL_MILLIS);
    links.resumeSession(postId);
    relayId = postId;
    backupId = NONE;
    backupDueMillis = nextRankingMillis;
    hasRelayLostStream = false;
    replaceableSinceMillis = 0;
  }

  private boolean hasDegradedWithRelay() {
    return view.isDegraded(view.getLocalPostId())
        && view.isDegraded(relayId)
        && view.isEligible(relayId);
  }

  private boolean hasJustDegraded() {
    return relayId == NONE && view.isDegraded(view.getLocalPostId());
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
                .thenComparing(postId -> postId != backupId))
        .orElse(NONE);
  }
}
