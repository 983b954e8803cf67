package org.trackpicture.core.replication.log;

import java.util.List;
import java.util.function.IntPredicate;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.ShardReplica;

/**
 * Chooses the posts at which this one follows one shard. The <em>primary</em> is the first standby,
 * or the relay of one that is a radio. While it does not deliver, the second standby or another
 * follower is a <em>substitute</em>. Substitutes are tried in turn, so the logs of a lost pair
 * converge to the newest one among them.
 */
final class LogSources {
  static final int NONE = -1;

  /** A longer pause of a primary that is heard shows a retransmission on a long or lossy path. */
  private static final double CLAIM_TIMEOUT_IDLE_INTERVALS = 2.5;

  /**
   * After a cut, the silence, a new subscription and its answer each take the one-way delay. From
   * this delay on, they come close to the lag bound, so a member subscribes beforehand.
   */
  private static final int MIN_REDUNDANCY_DELAY_MILLIS = 450;

  /** The replacement of a lost standby explains this much lag, so the follower has no backlog. */
  private static final int MAX_REPLACEMENT_LAG_MILLIS =
      TimeBase.TAKEOVER_BOUND_MILLIS + TimeBase.LAG_BOUND_MILLIS;

  private final Links links;
  private final ClusterView view;
  private final CutPaths cutPaths;
  private final ShardReplica held;
  private int primaryId = NONE;
  private int substituteId = NONE;
  private int proposedStandbyId = NONE;
  private int lastCandidateId;
  private long primaryAsOfMillis = RecordFormat.NO_TIME;
  private long primaryDeadlineMillis;
  private long claimDueMillis = Long.MAX_VALUE;
  private long nextSubstituteMillis;
  private boolean isPrimaryLate;

  /** {@code candidateOffset} differs between posts, so that they choose different substitutes. */
  LogSources(
      Links links, ClusterView view, CutPaths cutPaths, ShardReplica held, int candidateOffset) {
    this.links = links;
    this.cutPaths = cutPaths;
    this.held = held;
    this.view = view;
    lastCandidateId = candidateOffset;
  }

  int getPrimaryId() {
    return primaryId;
  }

  int getSubstituteId() {
    return substituteId;
  }

  /** Returns whether the primary is reachable but does not deliver. */
  boolean isPrimaryLate() {
    return primaryId != NONE && isPrimaryLate;
  }

  boolean isPathSilent() {
    return primaryId != NONE && cutPaths.isSilent(primaryId);
  }

  boolean hasNoBacklog(long nowMillis) {
    return nowMillis - held.getAsOfMillis() < MAX_REPLACEMENT_LAG_MILLIS;
  }

  boolean containsPeer(int peerId) {
    return peerId == primaryId || peerId == substituteId;
  }

  /** A primary delivers for as long as its as-of times change, however late they arrive. */
  void onClaim(int peerId, long asOfMillis, long nowMillis) {
    if (peerId == primaryId) {
      if (asOfMillis > primaryAsOfMillis) {
        primaryDeadlineMillis = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
      }
      primaryAsOfMillis = asOfMillis;
      claimDueMillis =
          nowMillis
              + (long)
                  (CLAIM_TIMEOUT_IDLE_INTERVALS
                      * BatchingPolicy.getIdleIntervalMillis(view.isRadio(peerId)));
    }
  }

  /** A subscription that waits at the next standby gets its first commit a round trip sooner. */
  void onProposal(int standbyId) {
    proposedStandbyId = standbyId;
  }

  void clearSources() {
    primaryId = NONE;
    substituteId = NONE;
  }

  /**
   * {@code isSubstituteBusy} keeps a substitute that is sending a snapshot. With {@code
   * isOverloaded}, only an unreachable primary has one.
   */
  void selectSources(Grant grant, boolean isSubstituteBusy, boolean isOverloaded, long nowMillis) {
    long trialEndMillis = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
    int preferredId = view.getPreferredSource(grant.standby().postId());
    boolean isCurrent = nowMillis - held.getAsOfMillis() < SourceMonitor.SOURCE_TRIAL_MILLIS;
    if (preferredId != primaryId) {
      // A first standby is often replaced because its successor does not hear it. It cannot detect
      // that, so it has a substitute until the successor's first claim.
      boolean wasPublisher = primaryId == NONE && isCurrent;
      claimDueMillis = wasPublisher ? nowMillis : Long.MAX_VALUE;
    }
    boolean isPrimarySilent =
        !isPeer(preferredId) || cutPaths.isSilent(preferredId) || nowMillis >= claimDueMillis;
    if (preferredId != primaryId || isPrimarySilent) {
      // A primary that is heard again needs a round trip or more for its retransmissions.
      primaryDeadlineMillis = isPrimarySilent && isCurrent ? nowMillis : trialEndMillis;
    }
    primaryId = isPeer(preferredId) ? preferredId : NONE;

    boolean delivers = !isPrimarySilent && nowMillis < primaryDeadlineMillis;
    isPrimaryLate = !delivers && primaryId != NONE && view.isReachable(primaryId);
    int outsiderId = !isOverloaded && needsOutsider(grant) ? findOutsider(grant) : NONE;
    if (outsiderId != NONE && hasNoBacklog(nowMillis) && !isSubstituteBusy) {
      substituteId = outsiderId;
      nextSubstituteMillis = trialEndMillis;
    } else if (delivers || (isPrimaryLate && isOverloaded)) {
      substituteId = NONE;
      // A post that is far behind would get its backlog twice, so it waits longer for its primary.
      nextSubstituteMillis = isCurrent ? nowMillis : trialEndMillis;
    } else if (hasNoBacklog(nowMillis) && !isSubstituteBusy && isCandidate(proposedStandbyId)) {
      substituteId = proposedStandbyId;
      nextSubstituteMillis = trialEndMillis;
    } else if (substituteId == NONE
        ? nowMillis >= nextSubstituteMillis
            || (cutPaths.isCut(preferredId) && hasNoBacklog(nowMillis))
        : !isCandidate(substituteId)
            || (nowMillis >= nextSubstituteMillis && !isCurrent && !isSubstituteBusy)) {
      int lastStandbyId = grant.getLastStandby().postId();
      substituteId =
          substituteId == NONE && isCandidate(lastStandbyId)
              ? lastStandbyId
              : findNextPost(this::isCandidate);
      nextSubstituteMillis = trialEndMillis;
    }
    proposedStandbyId = NONE;
  }

  /**
   * After a cut between members, only a post outside the group gets the notices of all standbys.
   */
  boolean needsOutsider(Grant grant) {
    int localId = view.getLocalPostId();
    List<Integer> memberIds = grant.getMemberIds();
    return memberIds.contains(localId)
        && memberIds.stream()
            .anyMatch(
                id ->
                    id != localId
                        && (cutPaths.isCut(id)
                            || view.getLinkDelayMillis(localId) + view.getLinkDelayMillis(id)
                                >= MIN_REDUNDANCY_DELAY_MILLIS));
  }

  private int findOutsider(Grant grant) {
    IntPredicate isOutsider = id -> isCandidate(id) && !grant.getMemberIds().contains(id);
    return isOutsider.test(substituteId) ? substituteId : findNextPost(isOutsider);
  }

  private int findNextPost(IntPredicate isSuitable) {
    int postCount = view.getRoster().posts().size();
    for (int count = 0; count < postCount; count++) {
      lastCandidateId = (lastCandidateId + 1) % postCount;
      if (isSuitable.test(lastCandidateId)) {
        return lastCandidateId;
      }
    }
    return NONE;
  }

  private boolean isCandidate(int postId) {
    return postId != primaryId
        && isPeer(postId)
        && !view.isRadio(postId)
        && links.isHeard(postId)
        && !cutPaths.isSilent(postId);
  }

  private boolean isPeer(int postId) {
    return postId != view.getLocalPostId() && view.getRoster().isMember(postId);
  }
}
