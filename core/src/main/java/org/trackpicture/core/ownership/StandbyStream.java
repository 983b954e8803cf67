package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardSender.Source;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Precision;

/** What an owner sends to its standbys: in each epoch the log that it starts from, then batches. */
final class StandbyStream {
  private final Precision precision;
  private final Messenger messenger;
  private final LogReplication logs;
  private final StoredLog storedLog;
  private final ShardSender sender;
  private final UnsavedBytes.Account unsavedBytes;

  /** Holds the first batches of an epoch until its writer exists. */
  private final TaskQueue tasks;

  private @Nullable LogWriter writer;

  /** The grant whose start can still be sent. */
  private @Nullable Grant openGrant;

  StandbyStream(
      Background background,
      Precision precision,
      Messenger messenger,
      LogReplication logs,
      StoredLog storedLog,
      ShardSender sender,
      UnsavedBytes.Account unsavedBytes) {
    this.precision = precision;
    this.messenger = messenger;
    this.logs = logs;
    this.storedLog = storedLog;
    this.sender = sender;
    this.unsavedBytes = unsavedBytes;
    tasks = new TaskQueue(background);
  }

  UnsavedBytes.Account getUnsavedBytes() {
    return unsavedBytes;
  }

  /**
   * Starts the epoch of {@code grant} from the stored log, once that is synced.
   *
   * @param logEpoch the epoch whose sequence that log is a prefix of, or 0 if there is none
   * @param standbysAtEnd those that probably hold that log already
   */
  void sendStart(
      Grant grant,
      int logEpoch,
      List<Incarnation> standbysAtEnd,
      List<Incarnation> previousStandbys) {
    openGrant = grant;
    LogBatch snapshot = storedLog.getLog().createSnapshot();
    LogPosition start = new LogPosition(grant.epoch(), snapshot.index());
    tasks.addTask(
        () -> {
          LogWriter newWriter =
              new LogWriter(precision, start, snapshot.versionFloor(), snapshot.states());
          return Map.entry(newWriter, newWriter.createEpochStart(logEpoch));
        },
        writerAndEntry -> {
          writer = writerAndEntry.getKey();
          LogEntry entry = writerAndEntry.getValue();
          List<LogEntry> startEntries =
              logs.appendEntries(grant, logEpoch > 0 ? List.of(entry) : List.of());
          List<LogEntry> tail = logs.getTail(grant, entry.end());
          for (Incarnation standby : grant.standbys()) {
            boolean isAtEnd = standbysAtEnd.contains(standby);
            boolean wasStandby = previousStandbys.contains(standby);
            boolean needsTail =
                standby.equals(grant.standby())
                    && !(isAtEnd && wasStandby)
                    && sender.hasFollowers();
            Source source = new Source(entry.previous(), snapshot, needsTail ? tail : startEntries);
            storedLog.runAfterSync(
                () -> {
                  if (grant.equals(openGrant)) {
                    sender.startTransfer(standby.postId(), source, isAtEnd, wasStandby);
                  }
                });
          }
        });
  }

  /** The last batches still leave, so that the logs end at one position. */
  void endEpoch() {
    openGrant = null;
  }

  /** See {@link Append} for the parameters. */
  void sendBatch(
      Grant grant, LogBatch batch, List<Integer> tags, List<Integer> gateIds, long commitIndex) {
    tasks.addAction(
        () -> {
          List<LogEntry> entries =
              logs.appendEntries(
                  grant,
                  Objects.requireNonNull(writer)
                      .encodeBatch(batch.index(), batch.versionFloor(), batch.states()));
          Append append =
              new Append(
                  grant.shard(),
                  entries,
                  batch.records(),
                  batch.collectedIds(),
                  tags,
                  gateIds,
                  commitIndex);
          unsavedBytes.addBatch(batch.index(), append.countBytes(), grant.getMemberIds());
          // A notice makes an entry saved, so the entry must be on this disk first.
          storedLog.runAfterSync(
              () ->
                  grant
                      .standbys()
                      .forEach(standby -> messenger.sendToMember(standby.postId(), append)));
        });
  }
}
