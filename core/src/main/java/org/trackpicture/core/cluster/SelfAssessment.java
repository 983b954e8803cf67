package org.trackpicture.core.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;
import org.trackpicture.core.link.PathQuality;

/**
 * Decides whether a bad path is this post's fault. Both ends of a path see it fail, so each
 * compares it with its paths to <em>references</em>: the neighbours that any post still hears. A
 * fault of one post's link or processor affects nearly all of its paths, and one of each peer's.
 */
public final class SelfAssessment {
  /** Peers are heard again one by one after an outage, each within two heartbeats. */
  private static final long CONFIRMATION_MILLIS = 500;

  /** The announcements that waited for the end of an outage are replaced within this time. */
  private static final long RECOVERY_MILLIS = 3_000;

  /** A report takes about eight polls of its posts, so slower ones make it miss its deadline. */
  private static final long MAX_POLL_INTERVAL_MILLIS = 400;

  /** Fewer slow polls in a row also follow a garbage collection or a cold start. */
  private static final int MAX_SLOW_POLL_COUNT = 3;

  /**
   * One pause explains one long interval between polls, but not two of this length in quick
   * succession.
   */
  private static final long STARVED_POLL_INTERVAL_MILLIS = 500;

  /**
   * Several polls of this length within {@link #OVERLOAD_MEMORY_MILLIS} show a lack of processor
   * time.
   */
  private static final long LONG_POLL_MILLIS = 200;

  private static final long OVERLOAD_MEMORY_MILLIS = 10_000;
  private static final int SHARED_OVERLOAD_COUNT = 3;

  /** A radio has no room for the repairs of this loss, or of half of it while its link is full. */
  private static final double JAMMED_LOSS_FRACTION = 0.24;

  private static final long FULL_QUEUE_MILLIS = 200;

  private final LocalPost localPost;
  private final Links links;
  private final Announcements announcements;
  private final Reachability reachability;
  private List<Integer> referenceIds = List.of();
  private final Deque<Long> longPollTimesMillis = new ArrayDeque<>();
  private final Map<Integer, Long> slowAtMillisByPeer = new HashMap<>();
  private int slowPollCount;
  private int starvedPollCount;
  private long starvedAtMillis;
  private long inputDelayMillis;
  private long refreshedAtMillis;
  private long neighbourHeardAtMillis;
  private long healthyAtMillis;
  private long unhealthyAtMillis;

  SelfAssessment(
      Links links, LocalPost localPost, Announcements announcements, Reachability reachability) {
    this.localPost = localPost;
    this.announcements = announcements;
    this.reachability = reachability;
    this.links = links;
  }

  /** Call it before each announcement is created, because the next poll can be a second later. */
  public void refreshAssessment(long nowMillis) {
    List<Integer> neighbourIds =
        localPost.getPeerIds().stream()
            .filter(peerId -> reachability.isNeighbour(peerId) && reachability.isReachable(peerId))
            .filter(peerId -> !hasStoppedAfterDrain(peerId))
            .toList();
    List<Integer> fastIds =
        neighbourIds.stream().filter(peerId -> !announcements.isRadio(peerId)).toList();
    neighbourHeardAtMillis = neighbourIds.isEmpty() ? neighbourHeardAtMillis : nowMillis;
    // A post that receives nothing keeps its references until it has announced its impairment.
    if (!neighbourIds.isEmpty() || nowMillis - neighbourHeardAtMillis > 2 * CONFIRMATION_MILLIS) {
      // A post that reaches only radios cannot serve the fast posts, unless those are all lost.
      boolean needsFastPosts =
          !announcements.isRadio(localPost.getPostId()) || reachability.hearsRelayedRadio();
      referenceIds = fastIds.size() >= 2 && needsFastPosts ? fastIds : neighbourIds;
    }
    long delayMillis = Math.max(nowMillis - refreshedAtMillis, inputDelayMillis);
    slowPollCount = delayMillis > MAX_POLL_INTERVAL_MILLIS ? slowPollCount + 1 : 0;
    if (refreshedAtMillis - starvedAtMillis > MAX_POLL_INTERVAL_MILLIS) {
      starvedPollCount = 0;
    }
    if (refreshedAtMillis != 0 && nowMillis - refreshedAtMillis > STARVED_POLL_INTERVAL_MILLIS) {
      starvedPollCount++;
      starvedAtMillis = nowMillis;
    }
    recordOverload(delayMillis, nowMillis);
    inputDelayMillis = 0;
    refreshedAtMillis = nowMillis;
    if (slowPollCount > MAX_SLOW_POLL_COUNT || starvedPollCount > 1 || hasFailingPaths()) {
      unhealthyAtMillis = nowMillis;
    } else {
      healthyAtMillis = nowMillis;
      unhealthyAtMillis = reachability.hasQuorumContact() ? unhealthyAtMillis : nowMillis;
    }
  }

  private boolean hasStoppedAfterDrain(int peerId) {
    Announcement announcement = announcements.getAnnouncement(peerId);
    return announcement != null && announcement.draining() && links.isOverdue(peerId);
  }

  /**
   * Records the age of the oldest datagram that waits in the host. A host bounds the work of one
   * poll, so a lack of processor time can delay its inputs without lengthening its polls.
   */
  public void recordInputDelay(long inputDelayMillis) {
    this.inputDelayMillis = Math.max(this.inputDelayMillis, inputDelayMillis);
  }

  private void recordOverload(long delayMillis, long nowMillis) {
    if (delayMillis > LONG_POLL_MILLIS) {
      longPollTimesMillis.add(nowMillis);
    }
    for (int peerId : localPost.getPeerIds()) {
      Announcement announcement = announcements.getAnnouncement(peerId);
      if (announcement != null
          && (announcement.measurements().impaired()
              || announcement.measurements().overloaded()
              || links.getPathQuality(peerId) == PathQuality.FAILING)
          && reachability.isReachable(peerId)
          && !announcements.isRadio(peerId)) {
        slowAtMillisByPeer.put(peerId, nowMillis);
      }
    }
    Predicate<Long> isForgotten = timeMillis -> nowMillis - timeMillis > OVERLOAD_MEMORY_MILLIS;
    longPollTimesMillis.removeIf(isForgotten);
    slowAtMillisByPeer.values().removeIf(isForgotten);
  }

  /**
   * Returns whether this post, or at least three fast peers, were slow in the last seconds. No
   * single post is then at fault, and moving roles would add to the overload.
   */
  boolean isOverloadShared() {
    return isOverloaded() || slowAtMillisByPeer.size() >= SHARED_OVERLOAD_COUNT;
  }

  /** Returns whether inputs have waited lately. That precedes an impairment by about a second. */
  public boolean isOverloaded() {
    return longPollTimesMillis.size() >= SHARED_OVERLOAD_COUNT;
  }

  List<Integer> getReferenceIds() {
    return referenceIds;
  }

  /** Returns whether this post's paths or polls fail. It announces that, and loses its roles. */
  public boolean isImpaired() {
    return unhealthyAtMillis - healthyAtMillis >= CONFIRMATION_MILLIS;
  }

  /** Returns whether this post has been neither impaired nor cut off in the last seconds. */
  public boolean hasRecovered() {
    return healthyAtMillis - unhealthyAtMillis >= RECOVERY_MILLIS;
  }

  /** Returns whether most paths are good, apart from the one to {@code excludedId}. */
  boolean hasGoodPathsExcept(int excludedId) {
    int margin = 0;
    for (int peerId : referenceIds) {
      if (peerId != excludedId) {
        boolean isGood =
            links.getPathQuality(peerId) == PathQuality.GOOD && !links.isSuspected(peerId);
        margin += isGood ? 1 : -1;
      }
    }
    return margin > 0;
  }

  /** Returns whether nearly all references have been silent since {@code sinceMillis}. */
  public boolean hearsFewSince(long sinceMillis) {
    return affectsNearlyAll(peerId -> links.getLastHeardMillis(peerId) < sinceMillis);
  }

  /** An impairment begins with nearly all paths, and lasts until half of them work. */
  private boolean hasFailingPaths() {
    IntPredicate isFailing =
        peerId ->
            links.isOverdue(peerId)
                || links.isSuspected(peerId)
                || links.getPathQuality(peerId) == PathQuality.FAILING
                || (!announcements.isRadio(peerId) && isRadioPathJammed(peerId));
    return isImpaired()
        ? 2 * countReferences(isFailing) > referenceIds.size()
        : affectsNearlyAll(isFailing);
  }

  /** Returns whether the path between a radio and a fast post loses too much to carry a role. */
  boolean isRadioPathJammed(int peerId) {
    // The estimate of loss can take 4 s, and a commit waits for the oldest segment meanwhile.
    boolean isStalled =
        links.getUnacknowledgedMillis(peerId) > TimeBase.LAG_BOUND_MILLIS
            && announcements.isRadio(peerId)
            && getQueueMillis(peerId) > FULL_QUEUE_MILLIS
            && localPost.getRoster().hasRadioQuorum();
    return isStalled
        ? mayRadioPathBeJammed(peerId)
        : exceedsRadioLoss(peerId, JAMMED_LOSS_FRACTION);
  }

  /** Returns whether that path has half of such a loss, which precedes it by about a second. */
  public boolean mayRadioPathBeJammed(int peerId) {
    return exceedsRadioLoss(peerId, JAMMED_LOSS_FRACTION / 2);
  }

  private boolean exceedsRadioLoss(int peerId, double lossFraction) {
    PathMeasurement path = links.getPathMeasurement(peerId);
    int radioId = announcements.isRadio(peerId) ? peerId : localPost.getPostId();
    // The loss after the fall of a fast link ends with the new rate estimate.
    if (path == null
        || !links.isHeard(peerId)
        || !Announcements.isRadioRate(localPost.getRoster().getPost(radioId).linkKbps())
        || announcements.isRadio(peerId) == announcements.isRadio(localPost.getPostId())) {
      return false;
    }
    // Radios that are a quorum are in every group, so an early verdict is worth some wrong ones.
    long queueStepCount =
        Math.min(
            getQueueMillis(peerId) / (FULL_QUEUE_MILLIS + 1),
            localPost.getRoster().hasRadioQuorum() ? 2 : 1);
    return path.lossFraction() > lossFraction / (1 + Math.max(0, queueStepCount));
  }

  /** Returns whether the fast link of {@code peerId} has a queue, which most other paths lack. */
  public boolean isPeerLinkFull(int peerId) {
    return getQueueMillis(peerId) > FULL_QUEUE_MILLIS
        && !announcements.isRadio(peerId)
        && !announcements.isRadio(localPost.getPostId())
        && !isOverloadShared()
        && 2 * countReferences(otherId -> getQueueMillis(otherId) > FULL_QUEUE_MILLIS / 4)
            < referenceIds.size();
  }

  /**
   * Returns whether that queue overflows. The peer announces its lower rate only a second later.
   */
  public boolean isPeerLinkOverflowing(int peerId) {
    PathMeasurement path = links.getPathMeasurement(peerId);
    return path != null && path.lossFraction() > JAMMED_LOSS_FRACTION / 2 && isPeerLinkFull(peerId);
  }

  private long getQueueMillis(int peerId) {
    PathMeasurement path = links.getPathMeasurement(peerId);
    return path == null ? 0 : links.getRoundTripMillis(peerId) - path.minRoundTripMillis();
  }

  private long countReferences(IntPredicate isCounted) {
    return referenceIds.stream().filter(isCounted::test).count();
  }

  private boolean affectsNearlyAll(IntPredicate isAffected) {
    long affectedCount = countReferences(isAffected);
    return affectedCount >= 2 && 4 * affectedCount > 3L * referenceIds.size();
  }
}
