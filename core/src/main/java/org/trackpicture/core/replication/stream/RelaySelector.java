package org.trackpicture.core.replication.stream;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.replication.channel.ReplicationContext;
import org.trackpicture.core.replication.replica.Replica;

/**
 * Chooses the relay of a radio post. A change of relay delays the picture by several seconds, so a
 * relay is replaced only when it has been unusable for some time while another post was usable
 * throughout. In particular, it is kept across an outage of this post's own link. While the relay
 * is overdue, a backup sends the picture too, and succeeds the relay if that is replaced.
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

  /** Limits the traffic of the backups of a relay that stalls repeatedly. */
  private static final long MIN_BACKUP_INTERVAL_MILLIS = 3_000;

  /**
   * A backup sends tracks in full, and this many take 3 s of the link. With more it gains nothing,
   * and competes with the relay after an outage of this post's link; see journal/relay-change.md.
   */
  private static final int MAX_BACKUP_TRACKS_PER_KBPS = 20;

  private static final long RANKING_INTERVAL_MILLIS = 100;

  /** Time for which all fast posts are awaited at start-up, when they appear one by one. */
  private static final long FIRST_CHOICE_TIMEOUT_MILLIS = 2_500;

  /** Time allowed for a relay that was chosen while it was still catching up. */
  private static final long CATCH_UP_TIMEOUT_MILLIS = 15_000;

  /** A post whose link has degraded resets its sessions, and lacks announcements for this long. */
  private static final long SESSION_RECOVERY_MILLIS = 4_000;

  private final ReplicationContext context;
  private final ClusterView view;
  private final Replica replica;
  private int relayId = NONE;
  private int backupId = NONE;
  private long nextBackupMillis;
  private boolean wasRelayEligible;
  private boolean hasRelayLostState;
  private long sessionResetMillis;
  private long nextRankingMillis;
  private long sessionRecoveryEndMillis = Long.MIN_VALUE;

  /** When another post was first heard during the relay's present silence, or 0. */
  private long firstContactMillis;

  /** Since when a better choice than {@link #relayId} has existed, or 0. */
  private long replaceableSinceMillis;

  RelaySelector(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    view = context.view();
  }

  int getRelayId() {
    return relayId;
  }

  /** Returns the post that sends the picture while the relay is overdue, or {@link #NONE}. */
  int getBackupId() {
    return backupId;
  }

  /** Returns the relay, or its probable successor if the relay is overdue or unusable. */
  int predictRelayId() {
    return relayId == NONE || (isUsable(relayId) && !context.links().isOverdue(relayId))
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
  void onSessionReset(int peerId) {
    if (peerId == relayId && wasRelayEligible) {
      hasRelayLostState = true;
      sessionResetMillis = context.getNowMillis();
    }
  }

  void runDueTasks(long nowMillis) {
    if (!view.isRadio(view.getLocalPostId())
        || (relayId != NONE && !view.getRoster().isMember(relayId))) {
      setRelay(NONE);
      return;
    }
    if (nowMillis < sessionRecoveryEndMillis) {
      return;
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
      followRanking(nowMillis);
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
    boolean isRelaySilent = relayId != NONE && !isRelayUsable && !context.links().isHeard(relayId);
    // Only contact with other posts shows that the silence is not that of this post's link.
    long evidenceMillis = isRelaySilent ? findLastContactMillis() : nowMillis;
    if (!isReplaceable
        || (isRelaySilent
            && evidenceMillis - context.links().getLastHeardMillis(relayId)
                < SILENT_RELAY_CONTACT_MILLIS)) {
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
        || (hasRelayLostState && bestId != NONE && view.isEligible(bestId))) {
      setRelay(bestId);
    }
  }

  /** A backup that is silent too shows an outage of this post's link, and has no successor. */
  private void updateBackup(long nowMillis) {
    boolean isRelayOverdue = relayId != NONE && context.links().isOverdue(relayId);
    if (backupId != NONE && (!isRelayOverdue || !isUsable(backupId))) {
      backupId = NONE;
      nextBackupMillis = nowMillis + MIN_BACKUP_INTERVAL_MILLIS;
    } else if (backupId == NONE
        && isRelayOverdue
        && nowMillis >= nextBackupMillis
        && nowMillis - context.links().getLastHeardMillis(relayId) <= SHORT_OUTAGE_MILLIS
        && replica.getEntryCount()
            <= MAX_BACKUP_TRACKS_PER_KBPS * view.getLinkKbps(view.getLocalPostId())) {
      // The second hub is heard, so its round trip and its share of the downlink are current.
      int hubId =
          selectBestPost(
              view.getRelayRanking().stream()
                  .filter(postId -> postId != relayId && view.isEligible(postId))
                  .filter(context.links()::isHeard)
                  .toList());
      backupId = hubId != NONE ? hubId : predictRelayId();
      if (backupId != NONE) {
        context.counters().incrementCounter("picture_backup_subscriptions");
      }
    }
  }

  /** Returns whether the relay has recently fallen silent while this post's link kept working. */
  private boolean hasRelayJustFailed(long nowMillis) {
    long heardMillis = relayId == NONE ? nowMillis : context.links().getLastHeardMillis(relayId);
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
        .mapToLong(context.links()::getLastHeardMillis)
        .max()
        .orElse(0);
  }

  /** The ranking favours the relay that this post has announced. */
  private void followRanking(long nowMillis) {
    if (nowMillis < nextRankingMillis || view.getRelayId(view.getLocalPostId()) != relayId) {
      return;
    }
    nextRankingMillis = nowMillis + RANKING_INTERVAL_MILLIS;
    List<Integer> ranking = view.getRelayRanking();
    if (ranking.indexOf(relayId) > 0 && view.isEligible(ranking.get(0))) {
      setRelay(ranking.get(0));
    }
  }

  private void setRelay(int postId) {
    if (postId != relayId) {
      context.counters().incrementCounter("picture_relay_changes");
    }
    boolean hasJustDegraded =
        relayId == NONE && postId != NONE && view.isDegraded(view.getLocalPostId());
    sessionRecoveryEndMillis =
        hasJustDegraded ? context.getNowMillis() + SESSION_RECOVERY_MILLIS : Long.MIN_VALUE;
    relayId = postId;
    backupId = NONE;
    firstContactMillis = 0;
    wasRelayEligible = false;
    hasRelayLostState = false;
    replaceableSinceMillis = 0;
  }

  private boolean isUsable(int postId) {
    return !view.isRadio(postId)
        && view.isReachable(postId)
        && !context.links().isSuspected(postId);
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
        && IntStream.range(0, context.getShardCount())
            .filter(shard -> context.settings().shardMap().isHomeShard(shard, localName))
            .mapToObj(view::getGrant)
            .anyMatch(
                grant ->
                    grant != null
                        && grant.owner().postId() == localId
                        && grant.standby().postId() == postId);
  }
}
