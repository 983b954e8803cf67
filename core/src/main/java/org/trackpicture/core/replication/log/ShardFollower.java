package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;

/**
 * Keeps one shard subscribed at its {@link LogSources}, and requests the entries that do not
 * arrive.
 */
final class ShardFollower {

  private static final int NONE = LogSources.NONE;

  private final Counters counters;
  private final Links links;
  private final ClusterView view;
  private final CutPaths cutPaths;
  private final SourceMonitor sourceMonitor;
  private final ReplicatedLog log;
  private final LogSources sources;

  private boolean lacksEntries;

  /** See {@link LogMessage.Subscribe#cutIds}. */
  private List<Integer> cutIds = List.of();

  /** The {@code cutIds} when all subscriptions were last started. */
  private List<Integer> subscribedCutIds = List.of();

  private LogPosition checkedPosition = LogPosition.NONE;

  /** The commits at the last searches for gaps. Entries up to the first one are late. */
  private final ArrayDeque<LogPosition> recentCommits =
      new ArrayDeque<>(Collections.nCopies(FetchSchedule.SEARCHES_PER_WAIT, LogPosition.NONE));

  private LogPosition fetchedPosition = LogPosition.NONE;
  private LogPosition lastGapEnd = LogPosition.NONE;
  private LogPosition sentPosition = LogPosition.NONE;
  private long refetchMillis;

  ShardFollower(
      Counters counters,
      Links links,
      ClusterView view,
      CutPaths cutPaths,
      SourceMonitor sourceMonitor,
      ReplicatedLog log,
      int candidateOffset) {
    this.counters = counters;
    this.links = links;
    this.view = view;
    this.sourceMonitor = sourceMonitor;
    this.cutPaths = cutPaths;
    this.log = log;
    sources = new LogSources(links, view, cutPaths, log.getShardReplica(), candidateOffset);
  }

  /** Records that a source has sent or omitted every entry up to {@code position}. */
  void onEntriesSent(LogPosition position) {
    sentPosition = LogPosition.getLater(sentPosition, position);
  }

  boolean hasFetched(LogEntry entry) {
    return !entry.end().isAfter(lastGapEnd);
  }

  LogSources getSources() {
    return sources;
  }

  /** {@code grant} is null if this post does not follow the shard. */
  void updateSubscriptions(
      @Nullable Grant grant, boolean isSubstituteBusy, boolean isOverloaded, long nowMillis) {
    int oldPrimaryId = sources.getPrimaryId();
    int oldSubstituteId = sources.getSubstituteId();
    boolean hasSenderPathChanged = false;
    if (grant == null) {
      sources.clearSources();
    } else {
      // A replaced first standby has had no source, and the owner may not reach it.
      lacksEntries = oldPrimaryId == NONE && grant.standby().postId() != view.getLocalPostId();
      // A post that is far behind would get its backlog twice.
      cutIds = isOverloaded || !sources.hasNoBacklog(nowMillis) ? List.of() : findCutIds(grant);
      hasSenderPathChanged = hasSenderPathChanged(grant);
      sources.selectSources(grant, isSubstituteBusy, isOverloaded, nowMillis);
    }
    boolean restarts = log.takeFailure() || hasSenderPathChanged;
    if (!log.getPosition().equals(checkedPosition)) {
      checkedPosition = log.getPosition();
      refetchMillis = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
    }
    if (restarts
        || oldPrimaryId != sources.getPrimaryId()
        || oldSubstituteId != sources.getSubstituteId()) {
      changeSources(toPeerIds(oldPrimaryId, oldSubstituteId), restarts);
    }
  }

  /** A member's cut partner can become the owner by a grant that this post learns only late. */
  private boolean hasSenderPathChanged(Grant grant) {
    int senderId = LogForwarder.getSenderId(grant, view);
    return cutIds.contains(senderId) != subscribedCutIds.contains(senderId)
        || (!subscribedCutIds.containsAll(cutIds)
            && grant.getMemberIds().contains(view.getLocalPostId()));
  }

  /** The last entries of a lost owner can have reached its standbys, but no follower. */
  private List<Integer> findCutIds(Grant grant) {
    int logSenderId = log.getSenderId(log.getPosition().epoch());
    List<Integer> memberIds = cutPaths.findCutMemberIds(grant);
    return logSenderId == NONE || !cutPaths.isCut(logSenderId) || memberIds.contains(logSenderId)
        ? memberIds
        : Stream.concat(memberIds.stream(), Stream.of(logSenderId)).toList();
  }

  private LogPosition findReceivedPosition() {
    LogPosition end = log.getPosition();
    for (LogEntry next = log.getStore().findEntryAfter(end);
        next != null && next.previous().equals(end);
        next = log.getStore().findEntryAfter(end)) {
      end = next.end();
    }
    return end;
  }

  private void changeSources(List<Integer> oldPeerIds, boolean restarts) {
    subscribedCutIds = restarts ? cutIds : subscribedCutIds;
    for (int peerId : getSourceIds()) {
      boolean isNew = !oldPeerIds.contains(peerId);
      if (isNew) {
        sourceMonitor.addSource(peerId);
        counters.incrementCounter(
            peerId == sources.getPrimaryId()
                ? "picture_source_changes"
                : "picture_substitute_subscriptions");
      }
      if (isNew || restarts) {
        sendSubscription(peerId, log.getBaseIndex());
      }
    }
    for (int peerId : oldPeerIds) {
      if (!sources.containsPeer(peerId)) {
        sourceMonitor.removeSource(peerId);
        sendToMember(peerId, new LogMessage.Unsubscribe(log.getShard()));
      }
    }
  }

  /** Starts the subscription at {@code peerId} again, if that post is a source. */
  void sendSubscription(int peerId, long baseIndex) {
    if (sources.containsPeer(peerId)) {
      fetchedPosition = LogPosition.NONE;
      // A replica that a stream has taken past the log needs a snapshot, not the entries between.
      LogPosition position = log.isAtWatermark() ? log.getPosition() : LogPosition.NONE;
      sendToMember(
          peerId,
          new LogMessage.Subscribe(
              log.getShard(),
              position,
              baseIndex,
              lacksEntries,
              cutIds,
              cutIds.isEmpty() ? null : findReceivedPosition()));
    }
  }

  /** Requests the entries that are late by the {@link FetchSchedule}. */
  void fetchLateEntries(long nowMillis) {
    // While the log is stalled, the store can discard entries that were present at the last search.
    if (nowMillis >= refetchMillis) {
      refetchMillis = nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS;
      fetchedPosition = LogPosition.NONE;
    }
    LogPosition duePosition = recentCommits.removeFirst();
    LogPosition start = LogPosition.getLater(log.getPosition(), fetchedPosition);
    if (log.getPosition().isAfter(LogPosition.NONE) && duePosition.isAfter(start)) {
      for (EntryStore.Range gap :
          log.getStore().findGaps(new EntryStore.Range(start, duePosition))) {
        counters.incrementCounter("picture_fetches");
        lastGapEnd = gap.end();
        LogMessage fetch = new LogMessage.Fetch(log.getShard(), gap, log.getBaseIndex());
        getSourceIds().stream().filter(links::isHeard).forEach(id -> sendToMember(id, fetch));
      }
      fetchedPosition = duePosition;
    }
    LogPosition commit = log.getStore().getCommit();
    recentCommits.add(sentPosition.isAfter(commit) ? commit : sentPosition);
  }

  private List<Integer> getSourceIds() {
    return toPeerIds(sources.getPrimaryId(), sources.getSubstituteId());
  }

  private static List<Integer> toPeerIds(int primaryId, int substituteId) {
    return Stream.of(primaryId, substituteId).filter(peerId -> peerId != NONE).toList();
  }

  private void sendToMember(int peerId, LogMessage message) {
    if (view.getRoster().isMember(peerId)) {
      links.sendMessage(peerId, message);
    }
  }
}
