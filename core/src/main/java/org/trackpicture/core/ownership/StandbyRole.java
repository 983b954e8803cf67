package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.Notice;
import org.trackpicture.core.ownership.ShardMessages.SealNotice;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReader;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * A standby for one epoch: it syncs the owner's entries and gives notice of them. The first standby
 * also publishes the shard.
 *
 * <p>The seal needs no record on disk, because a restarted process never resumes a role.
 */
final class StandbyRole {
  /** A synced index, of which the standby gives notice once {@code gateIds} have synced it too. */
  private record SyncedIndex(long index, List<Integer> gateIds) {}

  private final Membership membership;
  private final Background background;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final Dissemination dissemination;
  private final StoredLog storedLog;
  private final CommitTracker commits;
  private final Grant grant;
  private final int standbyIndex;

  // The owner limits its unsaved entries, and with them these queues.
  private final List<Append> waitingAppends = new ArrayList<>();
  private final ArrayDeque<Append> unsavedAppends = new ArrayDeque<>();
  private final ArrayDeque<SyncedIndex> unnoticedIndexes = new ArrayDeque<>();

  /** By candidate. The owner's value holds for all of them. */
  private final Map<Integer, Long> copiedIndexesByPost = new HashMap<>();

  private @Nullable LogReader reader;

  /** After the epoch, a copy can take the stored log past the entries that {@code reader} knows. */
  private LogPosition readPosition = LogPosition.NONE;

  /** The log at the start of the epoch, until the first standby publishes it. */
  private @Nullable LogBatch startSnapshot;

  private @Nullable TaskQueue publications;
  private @Nullable Notice lastNotice;
  private long publishedIndex;
  private boolean isSealed;
  private boolean hasSharedLog;
  private boolean hasEnded;

  StandbyRole(
      Membership membership,
      Background background,
      Counters counters,
      ClusterSettings settings,
      Messenger messenger,
      Dissemination dissemination,
      StoredLog storedLog,
      CommitTracker commits,
      Grant grant) {
    this.membership = membership;
    this.background = background;
    this.counters = counters;
    this.settings = settings;
    this.messenger = messenger;
    this.dissemination = dissemination;
    this.storedLog = storedLog;
    this.commits = commits;
    this.grant = grant;
    standbyIndex = grant.standbys().indexOf(membership.getLocalIncarnation());
  }

  int getEpoch() {
    return grant.epoch();
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Fences the owner: it can save nothing in this epoch that this post's log lacks. */
  void sealLog() {
    if (!isSealed && !hasEnded) {
      isSealed = true;
      waitingAppends.clear();
      counters.incrementCounter("sealed_epochs");
      sendSealNotice();
    }
  }

  /**
   * Sends the {@code other} standby the entries of the sealed log that it has not given notice of.
   * It does the same, so the two logs are equal before the vote ends and need no transfer.
   */
  void shareLog(Incarnation other) {
    long noticedIndex = commits.getNoticedIndex(other);
    if (!hasSharedLog && noticedIndex >= 0 && grant.clusterVersion() >= ClusterVersions.V8) {
      hasSharedLog = true;
      unsavedAppends.stream()
          .filter(append -> append.getLastEntry().end().index() > noticedIndex)
          .forEach(append -> messenger.sendToMember(other.postId(), append));
    }
  }

  /** Returns whether the other standby has been sent every entry that it lacks. */
  boolean hasSharedLog() {
    return hasSharedLog;
  }

  /**
   * The reset can have discarded entries or notices, and an owner that does not yet know the grant
   * ignores it.
   */
  void onSessionReset(int peerId) {
    if (peerId != grant.owner().postId()) {
      if (lastNotice != null && grant.getMemberIds().contains(peerId)) {
        messenger.sendToMember(peerId, lastNotice);
      }
    } else if (isSealed) {
      sendSealNotice();
    } else {
      sealLog();
    }
  }

  private void sendSealNotice() {
    messenger.sendToMember(grant.owner().postId(), new SealNotice(grant));
  }

  /** Call it once the stored log is the one from which the owner has started this epoch. */
  void onEpochStored() {
    LogBatch snapshot = storedLog.getLog().createSnapshot();
    readPosition = storedLog.getPosition();
    startSnapshot = standbyIndex == 0 ? snapshot : null;
    giveNoticeAfterSync(snapshot.index(), List.of());
    new TaskQueue(background)
        .addTask(
            () -> new LogReader(settings.precision(), snapshot.states()),
            newReader -> {
              reader = newReader;
              List<Append> appends = List.copyOf(waitingAppends);
              waitingAppends.clear();
              appends.forEach(append -> onAppend(grant.owner().postId(), append));
            });
  }

  /**
   * After the end of the epoch an entry is still stored, without a notice. The next epoch can then
   * start without a transfer, although its grant has overtaken that entry. So is one from the other
   * standby after the seal.
   */
  void onAppend(int senderId, Append append) {
    if (!append.getLastEntry().end().isAfter(readPosition)) {
      return;
    }
    dissemination.getLogs().addEntries(grant.shard(), append.entries());
    if (isSealed && senderId == grant.owner().postId()) {
      counters.incrementCounter("stale_epoch_rejections");
    } else if (reader == null) {
      waitingAppends.add(append);
    } else if (!append.entries().get(0).previous().equals(readPosition)
        || !readPosition.equals(storedLog.getPosition())) {
      sealLog();
    } else {
      try {
        storeBatch(decodeBatch(append), append);
      } catch (MalformedDataException exception) {
        counters.incrementCounter("malformed_messages");
        sealLog();
      }
    }
  }

  private void storeBatch(LogBatch batch, Append append) {
    storedLog.storeBatch(batch, storedLog.getLog().applyBatch(batch), append.tags());
    readPosition = storedLog.getPosition();
    // The owner's commit bypasses a cut path between the standbys.
    commits.addCommit(append.commitIndex(), membership.getClusterTimeMillis());
    if (!isSealed) {
      unsavedAppends.add(append);
      giveNoticeAfterSync(batch.index(), standbyIndex == 0 ? append.gateIds() : List.of());
    }
  }

  private LogBatch decodeBatch(Append append) {
    List<TrackState> states = new ArrayList<>();
    for (LogEntry entry : append.entries()) {
      if (!Objects.requireNonNull(reader).readEntry(entry, (slot, state) -> states.add(state))) {
        throw new MalformedDataException(
            "shard " + grant.shard() + " differs from its owner's digest at " + entry.end());
      }
    }
    LogEntry last = append.getLastEntry();
    return new LogBatch(
        last.end().index(), last.versionFloor(), states, append.records(), append.collectedIds());
  }

  private void giveNoticeAfterSync(long index, List<Integer> gateIds) {
    storedLog.runAfterSync(
        () -> {
          unnoticedIndexes.add(new SyncedIndex(index, gateIds));
          if (CandidateCopies.actsAsSecondStandby(grant, gateIds) && !hasEnded) {
            publishNotice(index, true);
          }
          sendDueNotice();
        });
  }

  void onCopyAcknowledgement(int senderId, LogPosition position) {
    if (position.epoch() == grant.epoch()) {
      copiedIndexesByPost.merge(senderId, position.index(), Math::max);
      sendDueNotice();
    }
  }

  private boolean passesGate(SyncedIndex synced) {
    IntPredicate hasCopied =
        postId -> copiedIndexesByPost.getOrDefault(postId, -1L) >= synced.index();
    return synced.gateIds().isEmpty()
        || synced.gateIds().stream().allMatch(hasCopied::test)
        || hasCopied.test(grant.owner().postId());
  }

  /** A seal stops no notice of what the log held before it, since a copy has that too. */
  private void sendDueNotice() {
    long index = -1;
    while (!unnoticedIndexes.isEmpty() && passesGate(unnoticedIndexes.getFirst())) {
      index = unnoticedIndexes.removeFirst().index();
    }
    if (index < 0 || hasEnded) {
      return;
    }
    Notice notice =
        new Notice(grant.shard(), grant.epoch(), index, membership.getClusterTimeMillis());
    lastNotice = notice;
    int localId = membership.getLocalPostId();
    grant.getMemberIds().stream()
        .filter(postId -> postId != localId)
        .forEach(postId -> messenger.sendToMember(postId, notice));
    publishNotice(index, grant.standbys().size() > 1);
    commits.addNotice(localId, notice);
  }

  private void publishNotice(long index, boolean isOneOfTwo) {
    if (index >= publishedIndex) {
      publishedIndex = index;
      LogPosition position = new LogPosition(grant.epoch(), index);
      dissemination.getLogs().publishNotice(grant, standbyIndex, position, isOneOfTwo);
    }
  }

  /** Applies the saved {@code position} of this epoch to the replica. */
  void onCommit(LogPosition position) {
    while (!unsavedAppends.isEmpty()
        && !unsavedAppends.getFirst().getLastEntry().end().isAfter(position)) {
      unsavedAppends.removeFirst();
    }
    LogBatch snapshot = startSnapshot;
    if (snapshot != null) {
      startSnapshot = null;
      publications =
          dissemination.installShard(
              grant.shard(),
              grant.epoch(),
              snapshot.index(),
              snapshot.versionFloor(),
              snapshot.states());
    }
    if (publications == null) {
      dissemination.getLogs().commitEntries(grant.shard(), position);
      return;
    }
    publications.addAction(
        () -> {
          // A standby whose log fails the owner's digest cannot publish, so the epoch must end.
          if (!dissemination.getLogs().commitEntries(grant.shard(), position)) {
            sealLog();
          }
        });
  }

  void resignRole() {
    hasEnded = true;
    startSnapshot = null;
    if (publications != null) {
      publications.cancelSteps();
      dissemination.stopPublishing(grant.shard());
    }
  }
}
