package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;

/** Decides from log summaries whether a post's log is known to hold every saved update. */
final class LogSearch {
  private LogSearch() {}

  /**
   * The conclusion that the local post may propose itself.
   *
   * @param reliesOnDisks whether a restarted post's disk, which can be old, took part
   * @param predecessors the lineage without the epochs that were never installed
   * @param holderId the member whose log the local post must fetch, or {@link Placement#NO_POST}
   */
  record Finding(boolean reliesOnDisks, List<Pair> predecessors, int holderId) {
    Finding(boolean reliesOnDisks, List<Pair> predecessors) {
      this(reliesOnDisks, predecessors, Placement.NO_POST);
    }

    /** Returns whether no epoch was ever installed, so that the shard starts empty. */
    boolean isEmptyShard() {
      return predecessors.get(0).epoch() == 0;
    }
  }

  /**
   * Walks {@code lineage} from the newest epoch to the first that can have saved an update. Returns
   * null if another post holds that log, or if the summaries do not yet decide.
   *
   * @param isAbsent whether a post has been unreachable for too long to wait for its disk
   * @param isStalled whether a post's disk is stalled, so that another post must propose its log
   */
  static @Nullable Finding findOwnLog(
      List<Pair> lineage,
      Map<Integer, LogSummary> summariesByPost,
      Incarnation local,
      IntPredicate isAbsent,
      IntPredicate isStalled) {
    LogSummary own = summariesByPost.get(local.postId());
    boolean reliesOnDisks = false;
    for (int index = 0; own != null && index < lineage.size(); index++) {
      Pair pair = lineage.get(index);
      boolean isLiveMember = pair.owner().equals(local) || pair.standby().equals(local);
      if (pair.epoch() == 0 || (isLiveMember && own.logEpoch() >= pair.epoch())) {
        return new Finding(reliesOnDisks, lineage.subList(index, lineage.size()));
      }
      Incarnation soleMember = findSoleConclusiveMember(pair, summariesByPost, isAbsent);
      if (soleMember != null) {
        reliesOnDisks = true;
        if (Objects.requireNonNull(summariesByPost.get(soleMember.postId())).logEpoch()
            < pair.epoch()) {
          continue;
        }
        if (soleMember.postId() != local.postId() && isStalled.test(soleMember.postId())) {
          return new Finding(true, lineage.subList(index, lineage.size()), soleMember.postId());
        }
        return soleMember.postId() == local.postId()
            ? new Finding(true, lineage.subList(index, lineage.size()))
            : null;
      }
      LogSummary owner = summariesByPost.get(pair.owner().postId());
      LogSummary standby = summariesByPost.get(pair.standby().postId());
      if (standby != null && standby.incarnationNumber() == pair.standby().number()) {
        if (standby.sealed() && standby.logEpoch() < pair.epoch()) {
          continue;
        }
        return null;
      }
      if (owner == null || standby == null || !areDisksConclusive(pair, owner, standby)) {
        return null;
      }
      reliesOnDisks = true;
      if (Math.max(owner.logEpoch(), standby.logEpoch()) >= pair.epoch()) {
        Incarnation holder = isNewer(standby, owner) ? pair.standby() : pair.owner();
        Incarnation partner = holder.equals(pair.owner()) ? pair.standby() : pair.owner();
        if (holder.postId() != local.postId()
            && isStalled.test(holder.postId())
            && (partner.postId() == local.postId() || isStalled.test(partner.postId()))) {
          return new Finding(true, lineage.subList(index, lineage.size()), holder.postId());
        }
        return holder.postId() == local.postId()
            ? new Finding(true, lineage.subList(index, lineage.size()))
            : null;
      }
    }
    return null;
  }

  /**
   * Returns the member that stopped cleanly, if its partner is absent. Either member syncs an
   * update before it is saved, so one complete disk holds all that the epoch has saved or can still
   * save.
   */
  private static @Nullable Incarnation findSoleConclusiveMember(
      Pair pair, Map<Integer, LogSummary> summariesByPost, IntPredicate isAbsent) {
    boolean isOwnerAbsent = isAbsent.test(pair.owner().postId());
    if (isOwnerAbsent == isAbsent.test(pair.standby().postId())) {
      return null;
    }
    Incarnation member = isOwnerAbsent ? pair.standby() : pair.owner();
    LogSummary summary = summariesByPost.get(member.postId());
    return summary != null && summary.cleanlyStoppedEpochs().contains(pair.epoch()) ? member : null;
  }

  /** Both members must have restarted, and one of the two disks may be old or empty. */
  private static boolean areDisksConclusive(Pair pair, LogSummary owner, LogSummary standby) {
    return owner.incarnationNumber() > pair.owner().number()
        && standby.incarnationNumber() > pair.standby().number()
        && (owner.firstIncarnationNumber() <= pair.owner().number()
            || standby.firstIncarnationNumber() <= pair.standby().number()
            || owner.cleanlyStoppedEpochs().contains(pair.epoch())
            || standby.cleanlyStoppedEpochs().contains(pair.epoch()));
  }

  private static boolean isNewer(LogSummary first, LogSummary second) {
    return first.logEpoch() != second.logEpoch()
        ? first.logEpoch() > second.logEpoch()
        : first.logIndex() > second.logIndex();
  }
}
