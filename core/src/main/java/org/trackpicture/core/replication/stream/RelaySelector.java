package org.trackpicture.core.replication.stream;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;

/**
 * Chooses the relay of a radio post, and the backup that mirrors its stream and succeeds it. A
 * change to any other post delays the picture by several seconds, so it happens only when the relay
 * has been unusable for some time while that post was usable throughout. In particular, the relay
 * is kept across an outage of this post's own link.
 */
final class RelaySelector {
  private static final int NONE = SourceSelector.NONE;
  private static final long REPLACEMENT_DELAY_MILLIS = 3_000;

  /**
   * Time over which other posts are heard while the relay is silent. A live relay answers within it
   * after an outage of this post's link.
   */
  private static final long SILENT_RELAY_CONTACT_MILLIS = 700;

  /** Four heartbeats of a relay. Another post that is heard after them shows that it is silent. */
  private static final long FIRST_CONTACT_MILLIS = 400;

  /** After a shorter outage of this post's link, a live relay is heard within the grace time. */
  private static final long SHORT_OUTAGE_MILLIS = 1_500;

  private static final long SHORT_OUTAGE_GRACE_MILLIS = 250;

  private static final long RANKING_INTERVAL_MILLIS = 100;

  /** Time for which all fast posts are awaited at start-up, when they appear one by one. */
  private static final long FIRST_CHOICE_TIMEOUT_MILLIS = 2_500;

  /** Time allowed for a relay that was chosen while it was still catching up. */
  private static final long CATCH_UP_TIMEOUT_MILLIS = 15_000;

  /** A post whose link has degraded resets its sessions, and lacks announcements for this long. */
  private static final long SESSION_RECOVERY_MILLIS = 4_000;

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;

  private int relayId = NONE;
  private int backupId = NONE;
  private long backupUsableMillis;
  private long relayOverdueMillis = AsOfTimes.NEVER_MILLIS;
  private boolean wasRelayEligible;
  private boolean hasRelayLostState;
  private long sessionResetMillis;
  private long nextRankingMillis;
  private long sessionRecoveryEndMillis = Long.MIN_VALUE;

  /** When another post was first heard during the relay's present silence, or 0. */
  private long firstContactMillis;

  /** Since when a better choice than {@link #relayId} has existed, or 0. */
  private long replaceableSinceMillis;

  RelaySelector(
      Clock clock, Counters counters, ClusterSettings settings, Links links, ClusterView view) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.links = links;

    this.view = view;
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
        : selectBestPost(
            view.getRelayRanking().stream().filter(postId -> postId != relayId).toList());
  }

  /** Returns whether this post is a radio that expects to have a relay shortly. */
  boolean isAwaitingRelay() {
    return relayId == NONE && replaceableSinceMillis != 0;
  }

  /**
   * A relay that has restarted has lost the codec state, so nothing is gained by waiting for it.
   */
  void onSessionReset(int peerId, boolean isBackupReady) {
    if (peerId == relayId && isBackupReady && isUsable(backupId)) {
      setRelay(backupId);
    } else if (peerId == relayId && wasRelayEligible) {
      hasRelayLostState = true;
      sessionResetMillis = clock.getMonotonicMillis();
    }
  }

  /** {@code canContinue} accepts a post at which the stream would continue without a new start. */
  void runDueTasks(IntPredicate canContinue, long nowMillis) {
    if (!view.isRadio(view.getLocalPostId())
        || (relayId != NONE && !view.getRoster().isMember(relayId))) {
      setRelay(NONE);
      return;
    }
    if (nowMillis < sessionRecoveryEndMillis) {
      return;
    }
    if (relayId != NONE && links.isOverdue(relayId)) {
      relayOverdueMillis = nowMillis;
    }
    updateBackup(nowMillis);
    if (hasRelayJustFailed(nowMillis) && !isUsable(relayId) && predictRelayId() != NONE) {
      setRelay(predictRelayId());
    }
    boolean isRelayUsable = relayId != NONE && isUsable(relayId);
    if (isRelayUsable && view.isEligible(relayId)) {
      wasRelayEligible = true;
      hasRelayLostState &= nowMillis - sessionResetMillis < REPLACEMENT_DELAY_MILLIS;
      replaceableSinceMillis = 0;
      followRanking(canContinue, nowMillis);
      return;
    }
    // After an outage of this post's own link, a healthy relay is ineligible for a short time.
    if (isRelayUsable
        && nowMillis - relayOverdueMillis >= SESSION_RECOVERY_MILLIS
        && canContinue.test(backupId)
        && isAvailable(backupId)) {
      setRelay(backupId);
      return;
    }

    if (nowMillis < nextRankingMillis) {
      return;
    }
    nextRankingMillis = nowMillis + RANKING_INTERVAL_MILLIS;
    List<Integer> ranking = view.getRelayRanking();
    int bestId = selectBestPost(ranking);
    boolean isReplaceable =
        isRelayUsable
            ? bestId != NONE && view.isEligible(bestId)
            : bestId != NONE || (relayId != NONE && hearsOtherRadio());
    boolean isRelaySilent = relayId != NONE && !isRelayUsable && !links.isHeard(relayId);
    // Only contact with other posts shows that the silence is not that of this post's link.
    long evidenceMillis = isRelaySilent ? findLastContactMillis() : nowMillis;
    if (!isReplaceable
        || (isRelaySilent
            && evidenceMillis - links.getLastHeardMillis(relayId) < SILENT_RELAY_CONTACT_MILLIS)) {
      replaceableSinceMillis = 0;
      return;
    }
    replaceableSinceMillis = replaceableSinceMillis == 0 ? evidenceMillis : replaceableSinceMillis;
    long delayMillis =
        relayId == NONE
            ? (ranking.size() == getMembers().filter(postId -> !view.isRadio(postId)).count()
                    || view.isEligible(view.getLocalPostId())
                ? 0
                : FIRST_CHOICE_TIMEOUT_MILLIS)
            : isRelayUsable && !wasRelayEligible
                ? CATCH_UP_TIMEOUT_MILLIS
                : isRelaySilent ? SILENT_RELAY_CONTACT_MILLIS : REPLACEMENT_DELAY_MILLIS;
    if (evidenceMillis - replaceableSinceMillis >= delayMillis
        || ((hasRelayLostState || (isRelayUsable && view.isImpaired(relayId)))
            && bestId != NONE
            && view.isEligible(bestId))) {
      setRelay(bestId);
    }
  }

  /**
   * A new backup needs the whole codec state, so the old one gets time to return after an outage.
   */
  private void updateBackup(long nowMillis) {
    boolean isMember = view.getRoster().isMember(backupId);
    backupId = isMember ? backupId : NONE;
    if (relayId == NONE || relayOverdueMillis == nowMillis || (isMember && isAvailable(backupId))) {
      backupUsableMillis = nowMillis;
    } else if (nowMillis - backupUsableMillis
        >= (isMember || hasIneligibleCandidate()
            ? REPLACEMENT_DELAY_MILLIS
            : RANKING_INTERVAL_MILLIS)) {
      backupUsableMillis = nowMillis;
      backupId =
          selectBestPost(
              view.getRelayRanking().stream()
                  .filter(postId -> postId != relayId && view.isEligible(postId))
                  .toList());
    }
  }

  /** In a cold start, all radios would choose the post that has caught up first. */
  private boolean hasIneligibleCandidate() {
    return getMembers().anyMatch(postId -> isUsable(postId) && !view.isEligible(postId));
  }

  /** Returns whether the relay has recently fallen silent while this post's link kept working. */
  private boolean hasRelayJustFailed(long nowMillis) {
    long heardMillis = relayId == NONE ? nowMillis : links.getLastHeardMillis(relayId);
    if (nowMillis - heardMillis < FIRST_CONTACT_MILLIS
        || nowMillis - heardMillis > SHORT_OUTAGE_MILLIS
        || findLastContactMillis() - heardMillis < FIRST_CONTACT_MILLIS) {
      firstContactMillis = 0;
      return false;
    }
    firstContactMillis = firstContactMillis == 0 ? nowMillis : firstContactMillis;
    return nowMillis - firstContactMillis >= SHORT_OUTAGE_GRACE_MILLIS;
  }

  private long findLastContactMillis() {
    return getMembers()
        .filter(postId -> postId != view.getLocalPostId())
        .mapToLong(links::getLastHeardMillis)
        .max()
        .orElse(0);
  }

  /** The ranking favours the relay that this post has announced. */
  private void followRanking(IntPredicate canContinue, long nowMillis) {
    if (nowMillis < nextRankingMillis || view.getRelayId(view.getLocalPostId()) != relayId) {
      return;
    }
    nextRankingMillis = nowMillis + RANKING_INTERVAL_MILLIS;
    List<Integer> ranking = view.getRelayRanking();
    if (ranking.indexOf(relayId) > 0 && view.isEligible(ranking.get(0))) {
      backupId = ranking.get(0);
      if (canContinue.test(backupId)) {
        setRelay(backupId);
      }
    }
  }

  void setRelay(int postId) {
    if (postId != relayId) {
      counters.incrementCounter("picture_relay_changes");
    }
    boolean hasJustDegraded =
        relayId == NONE && postId != NONE && view.isDegraded(view.getLocalPostId());
    sessionRecoveryEndMillis =
        hasJustDegraded ? clock.getMonotonicMillis() + SESSION_RECOVERY_MILLIS : Long.MIN_VALUE;
    relayId = postId;
    backupId = NONE;
    firstContactMillis = 0;
    wasRelayEligible = false;
    hasRelayLostState = false;
    replaceableSinceMillis = 0;
  }

  private boolean isAvailable(int postId) {
    return isUsable(postId) && view.isEligible(postId);
  }

  private boolean isUsable(int postId) {
    return !view.isRadio(postId) && view.isReachable(postId) && !links.isSuspected(postId);
  }

  private boolean hearsOtherRadio() {
    return getMembers()
        .anyMatch(
            postId ->
                postId != view.getLocalPostId()
                    && view.isRadio(postId)
                    && view.isReachable(postId));
  }

  private IntStream getMembers() {
    return IntStream.range(0, view.getRoster().posts().size()).filter(view.getRoster()::isMember);
  }

  private int selectBestPost(List<Integer> ranking) {
    boolean isStarting = relayId == NONE && !view.isEligible(view.getLocalPostId());
    return ranking.stream()
        .filter(this::isUsable)
        .min(
            Comparator.<Integer, Boolean>comparing(
                    postId -> !isStarting && !view.isEligible(postId))
                .thenComparing(postId -> postId != backupId)
                .thenComparing(postId -> relayId == NONE && isKeptAfterRateDrop(postId)))
        .orElse(NONE);
  }

  /** The backlog of such a session would delay a new stream. */
  private boolean isKeptAfterRateDrop(int postId) {
    int localId = view.getLocalPostId();
    String localName = view.getRoster().getPost(localId).name();
    return view.isDegraded(localId)
        && IntStream.range(0, settings.getShardCount())
            .filter(shard -> settings.shardMap().isHomeShard(shard, localName))
            .mapToObj(view::getGrant)
            .anyMatch(
                grant ->
                    grant != null
                        && grant.owner().postId() == localId
                        && grant.standby().postId() == postId);
  }
}
