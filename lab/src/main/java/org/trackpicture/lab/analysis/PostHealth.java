package org.trackpicture.lab.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Submission;

/**
 * Tells which posts are healthy: without a fault of their own, and not on a side of a partition
 * that lacks a quorum. A wrong clock does not count as a fault.
 */
final class PostHealth {
  /** A post counts as healthy this long after the end of its fault. */
  private static final int RECOVERY_MILLIS = 10_000;

  private final LabSpec lab;
  private final List<List<Outage>> outagesByPost;

  PostHealth(LabSpec lab, FaultTimeline faults) {
    this.lab = lab;
    outagesByPost =
        IntStream.range(0, lab.posts().size())
            .mapToObj(
                postIndex ->
                    faults
                        .getOutages(postIndex)
                        .filter(
                            outage ->
                                outage.kind() != Outage.Kind.CLOCK_SKEWED
                                    && !isOnQuorumSide(outage))
                        .toList())
            .toList();
  }

  /** Returns whether {@code outage} is a partition that leaves its post with a quorum. */
  boolean isOnQuorumSide(Outage outage) {
    String postName = lab.posts().get(outage.postIndex()).name();
    return outage.kind() == Outage.Kind.PARTITIONED
        && Fault.parse(outage.fault()).resolvePosts(lab).groups().stream()
            .anyMatch(
                side ->
                    side.contains(postName)
                        && isQuorum(postIndex -> side.contains(lab.posts().get(postIndex).name())));
  }

  boolean isHealthy(int postIndex, int fromMillis, int toMillis) {
    for (Outage outage : outagesByPost.get(postIndex)) {
      if (outage.overlaps((long) fromMillis - RECOVERY_MILLIS, toMillis)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the start of the post's first fault after {@code millis}, or {@link Outage#NEVER}. */
  int findNextFaultMillis(int postIndex, int millis) {
    int nextMillis = Outage.NEVER;
    for (Outage outage : outagesByPost.get(postIndex)) {
      nextMillis =
          outage.startMillis() > millis ? Math.min(nextMillis, outage.startMillis()) : nextMillis;
    }
    return nextMillis;
  }

  /** Returns whether the post of {@code submission} was healthy from its sending to its result. */
  boolean isAtHealthyPost(Submission submission) {
    return isHealthy(submission.postIndex(), submission.sentMillis(), submission.resultMillis());
  }

  boolean hasHealthyQuorum(int fromMillis, int toMillis) {
    return isQuorum(postIndex -> isHealthy(postIndex, fromMillis, toMillis));
  }

  boolean isEveryPostHealthy(int fromMillis, int toMillis) {
    return IntStream.range(0, lab.posts().size())
        .allMatch(postIndex -> isHealthy(postIndex, fromMillis, toMillis));
  }

  /** A member that has restarted since {@code grant} no longer holds its role. */
  long countHealthyMembers(Event.GrantSeen grant, int fromMillis, int toMillis) {
    return grant.listMembers().stream()
        .filter(
            postIndex ->
                isHealthy(postIndex, fromMillis, toMillis)
                    && outagesByPost.get(postIndex).stream()
                        .noneMatch(
                            outage ->
                                outage.kind() == Outage.Kind.STOPPED
                                    && outage.overlaps(grant.atMillis(), toMillis)))
        .count();
  }

  private boolean isQuorum(IntPredicate isIncluded) {
    int[] voterIndexes =
        IntStream.range(0, lab.posts().size())
            .filter(postIndex -> lab.posts().get(postIndex).voter())
            .toArray();
    return 2 * Arrays.stream(voterIndexes).filter(isIncluded).count() > voterIndexes.length;
  }
}
