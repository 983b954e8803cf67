package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Acknowledgement;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.GrantOnlyMessage;
import org.trackpicture.core.ownership.ShardMessages.Install;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogReader;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * A shard's standby for one epoch: the commit point and the publisher.
 *
 * <p>The seal needs no record on disk, because a restarted process never resumes a role.
 */
final class StandbyRole {
  private record Installation(ShardLog log, LogBatch snapshot, LogReader reader) {}

  private final LongSupplier clusterClock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final Dissemination dissemination;
  private final StoredLog storedLog;
  private final Grant grant;
  private final ProposedLogs proposedLogs;
  private @Nullable SnapshotAssembler assembler;
  private @Nullable LogReader reader;

  /** Null until the installation is durable. */
  private @Nullable TaskQueue publications;

  private boolean sealed;
  private boolean ended;

  StandbyRole(
      LongSupplier clusterClock,
      Counters counters,
      ClusterSettings settings,
      Messenger messenger,
      RecordLog recordLog,
      Dissemination dissemination,
      StoredLog storedLog,
      ProposedLogs proposedLogs,
      Grant grant) {
    this.clusterClock = clusterClock;
    this.counters = counters;
    this.settings = settings;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.dissemination = dissemination;
    this.storedLog = storedLog;
    this.grant = grant;
    this.proposedLogs = proposedLogs;
  }

  /** Returns whether this post holds the owner's log of this epoch, synced or not. */
  boolean hasLog() {
    return storedLog.getEpoch() == grant.epoch();
  }

  boolean isInstalled() {
    return publications != null;
  }

  boolean isSealed() {
    return sealed;
  }

  /** Fences the owner: it can save nothing more in this epoch. */
  void sealLog() {
    if (!sealed) {
      adoptProposedLog();
      sealed = true;
      counters.incrementCounter("sealed_epochs");
      sendSealNotice();
    }
  }

  /**
   * The reset can have discarded an earlier notice, and an owner that does not yet know the grant
   * ignores the reset.
   */
  void onSessionReset() {
    if (sealed) {
      sendSealNotice();
    } else {
      sealLog();
    }
  }

  /**
   * An epoch that ends before its installation has saved nothing itself. If the previous one could
   * save nothing after the proposal, the proposed copy holds every saved update, and this post can
   * take over without the proposer.
   */
  private void adoptProposedLog() {
    if (!hasLog() && grant.hasFinalProposedLog()) {
      SnapshotAssembler copy = proposedLogs.findCopy(grant.pair());
      ShardLog log = copy == null ? null : copy.findCompleteLog();
      proposedLogs.removeCopy(grant.pair());
      if (log != null) {
        storedLog.adoptProposedCopy(grant.epoch(), log);
      }
    }
  }

  private void sendSealNotice() {
    messenger.sendToMember(
        grant.owner().postId(), new GrantOnlyMessage(MessageType.SEAL_NOTICE, grant));
  }

  void onInstall(Install install) {
    assembler = proposedLogs.findCopy(grant.pair());
    if (assembler == null || hasLog()) {
      sealLog();
      return;
    }
    SnapshotAssembler copy = assembler;
    copy.addPart(install.part());
    copy.prepareIfComplete(this::prepareInstallation, this::installLog);
  }

  /** Runs in the background. */
  private Installation prepareInstallation(ShardLog log) {
    LogBatch snapshot = log.createSnapshot();
    return new Installation(log, snapshot, new LogReader(settings.precision(), snapshot.states()));
  }

  private void installLog(Installation installation) {
    if (sealed || ended) {
      return;
    }
    LogBatch snapshot = installation.snapshot();
    assembler = null;
    proposedLogs.removeCopy(grant.pair());
    reader = installation.reader();
    storedLog.replaceLog(grant.epoch(), installation.log());
    commitAfterSync(
        snapshot,
        () ->
            publications =
                dissemination.installShard(
                    grant.shard(),
                    grant.epoch(),
                    snapshot.index(),
                    snapshot.versionFloor(),
                    snapshot.states()));
  }

  /** An append waits for the installation. After a rejection, the owner sends it again. */
  void onAppend(Append append) {
    SnapshotAssembler copy = assembler;
    if (copy == null) {
      applyAppend(append);
      return;
    }
    copy.runAfterParts(
        () -> {
          if (!copy.isRejected() && !ended) {
            applyAppend(append);
          }
        });
  }

  private void applyAppend(Append append) {
    if (!hasLog() || append.entries().get(0).previous().index() != storedLog.getLog().getIndex()) {
      sealLog();
    }
    if (sealed) {
      counters.incrementCounter("stale_epoch_rejections");
      return;
    }
    LogBatch batch;
    try {
      batch = decodeBatch(append);
    } catch (MalformedDataException exception) {
      counters.incrementCounter("malformed_messages");
      sealLog();
      return;
    }
    List<TrackState> replacedStates = storedLog.getLog().applyBatch(batch);
    storedLog.storeBatch(batch, replacedStates, append.tags());
    commitAfterSync(
        batch,
        () -> {
          dissemination.getLogs().addEntries(grant.shard(), append.entries());
          Objects.requireNonNull(publications).addAction(() -> publishEntries(append));
        });
  }

  private void publishEntries(Append append) {
    // A standby whose log fails the owner's digest cannot publish, so the epoch must end.
    if (!dissemination.getLogs().commitEntries(grant.shard(), append.getLastEntry().end())) {
      sealLog();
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

  void resignRole() {
    ended = true;
    if (publications != null) {
      publications.cancelSteps();
      dissemination.stopPublishing(grant.shard());
    }
  }

  private void commitAfterSync(LogBatch batch, Runnable publication) {
    recordLog.runAfterSync(
        () -> {
          if (!ended) {
            long savedAtMillis = clusterClock.getAsLong();
            storedLog.getRecentUpdates().markSaved(batch.index(), savedAtMillis);
            messenger.sendToMember(
                grant.owner().postId(),
                new Acknowledgement(grant.shard(), grant.epoch(), batch.index(), savedAtMillis));
            publication.run();
          }
        });
  }
}
