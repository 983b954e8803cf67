package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.replication.log.LogPosition;

/** Computes from the standbys' notices how far one epoch is saved. */
final class CommitTracker {
  /** {@code position} is saved since the cluster time {@code savedAtMillis}. */
  record Commit(LogPosition position, long savedAtMillis) {}

  private final Grant grant;
  private final Consumer<Commit> onCommit;

  /** By standby, the notices above the commit. The owner limits its unsaved entries. */
  private final List<ArrayDeque<Notice>> openNotices;

  /** The elements of {@code openNotices} for which a commit waits. */
  private List<ArrayDeque<Notice>> requiredNotices;

  private final long[] noticedIndexes = {-1, -1};
  private long minSavedAtMillis;
  private long commitIndex = -1;

  CommitTracker(Grant grant, Consumer<Commit> onCommit) {
    this.grant = grant;
    this.onCommit = onCommit;
    openNotices = grant.standbys().stream().map(standby -> new ArrayDeque<Notice>()).toList();
    requiredNotices = openNotices;
  }

  /** Returns the index of the last notice of {@code member}, or -1. */
  long getNoticedIndex(Incarnation member) {
    int standbyIndex = grant.standbys().indexOf(member);
    return standbyIndex < 0 ? -1 : noticedIndexes[standbyIndex];
  }

  /** Ignores a notice of another epoch, which says nothing about this one's log. */
  void addNotice(int senderId, Notice notice) {
    int standbyIndex = grant.getMemberIds().indexOf(senderId) - 1;
    if (notice.epoch() != grant.epoch()
        || standbyIndex < 0
        || notice.index() <= noticedIndexes[standbyIndex]) {
      return;
    }
    noticedIndexes[standbyIndex] = notice.index();
    if (notice.index() > commitIndex) {
      openNotices.get(standbyIndex).add(notice);
    }
    computeCommits();
  }

  /**
   * Stops waiting for a standby that the decided {@code next} has removed. What the remaining
   * members hold is saved from {@code clusterMillis} on, a round trip before {@code next} starts.
   */
  void onNextGrant(Grant next, long clusterMillis) {
    if (next.epoch() == grant.epoch() + 1
        && next.generation() == grant.generation()
        && grant.getMembers().containsAll(next.getMembers())) {
      requiredNotices =
          grant.standbys().stream()
              .filter(next.getMembers()::contains)
              .map(standby -> openNotices.get(grant.standbys().indexOf(standby)))
              .toList();
      minSavedAtMillis = requiredNotices.size() < openNotices.size() ? clusterMillis : 0;
      computeCommits();
    }
  }

  private void computeCommits() {
    while (true) {
      long index = Long.MAX_VALUE;
      long savedAtMillis = minSavedAtMillis;
      for (ArrayDeque<Notice> notices : requiredNotices) {
        if (notices.isEmpty()) {
          return;
        }
        index = Math.min(index, notices.getFirst().index());
        savedAtMillis = Math.max(savedAtMillis, notices.getFirst().syncedAtMillis());
      }
      addCommit(index, savedAtMillis);
    }
  }

  /** Records a commit, which another member can have computed. */
  void addCommit(long index, long savedAtMillis) {
    if (index > commitIndex) {
      commitIndex = index;
      for (ArrayDeque<Notice> notices : openNotices) {
        while (!notices.isEmpty() && notices.getFirst().index() <= index) {
          notices.removeFirst();
        }
      }
      onCommit.accept(new Commit(new LogPosition(grant.epoch(), index), savedAtMillis));
    }
  }
}
