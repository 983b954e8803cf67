package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.replication.log.LogPosition;

/** Decides whose log holds every saved update once no member of a grant runs any more. */
final class RestartedLogs {
  private RestartedLogs() {}

  /** Returns the posts whose logs can be needed. */
  static List<Integer> getHolderIds(Grant grant) {
    Grant.FormerHolders former = grant.formerHolders();
    return Stream.concat(
            grant.getMemberIds().stream(), former == null ? Stream.of() : former.postIds().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the posts with the highest log, or none if {@code summariesByPost} do not yet decide. A
   * disk can be an old copy that nothing reveals, so one disk is conclusive only after a clean
   * stop, or if those of all other members are known to be replaced.
   *
   * @param isAbsent whether a post has been unreachable for too long to wait for its disk
   */
  static List<Integer> findHighestLogs(
      Grant grant, Map<Integer, LogSummary> summariesByPost, IntPredicate isAbsent) {
    int answerCount = 0;
    int originalDiskCount = 0;
    boolean hasCleanStop = false;
    for (Incarnation member : grant.getMembers()) {
      LogSummary summary = summariesByPost.get(member.postId());
      if (summary != null && summary.incarnationNumber() > member.number()) {
        answerCount++;
        originalDiskCount += summary.firstIncarnationNumber() <= member.number() ? 1 : 0;
        hasCleanStop |= summary.hasStoppedCleanly();
      } else if (!isAbsent.test(member.postId())) {
        return List.of();
      }
    }
    if (!hasCleanStop && originalDiskCount < (answerCount == grant.getMembers().size() ? 1 : 2)) {
      return List.of();
    }
    LogPosition highest = getHighestPosition(grant.getMemberIds(), summariesByPost);
    Grant.FormerHolders former = grant.formerHolders();
    if (former != null && highest.epoch() < grant.epoch()) {
      highest = getHighestPosition(getHolderIds(grant), summariesByPost);
      if (!summariesByPost.keySet().containsAll(former.postIds())
          || highest.epoch() < former.minEpoch()) {
        return List.of();
      }
    }
    LogPosition position = highest;
    return getHolderIds(grant).stream()
        .filter(
            postId ->
                summariesByPost.containsKey(postId)
                    && summariesByPost.get(postId).position().equals(position))
        .toList();
  }

  private static LogPosition getHighestPosition(
      List<Integer> postIds, Map<Integer, LogSummary> summariesByPost) {
    return postIds.stream()
        .map(summariesByPost::get)
        .filter(Objects::nonNull)
        .map(LogSummary::position)
        .reduce(LogPosition.NONE, LogPosition::getLater);
  }
}
