package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Precision;

/** What the owner of one epoch sends to its standbys: the log that it starts from, then batches. */
final class StandbyStream {
  private record EpochStart(LogWriter writer, LogEntry entry) {}

  private final Precision precision;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final LogReplication logs;
  private final Grant grant;

  /** Holds the first batches until the writer exists. Consecutive epochs share it. */
  private final TaskQueue tasks;

  /** The transfers to the standbys that have not given notice yet. */
  private final Map<Integer, ShardSender> sendersByPost = new TreeMap<>();

  private @Nullable LogWriter writer;
  private boolean hasEnded;

  StandbyStream(
      Precision precision,
      Messenger messenger,
      RecordLog recordLog,
      LogReplication logs,
      TaskQueue tasks,
      Grant grant) {
    this.precision = precision;
    this.messenger = messenger;
    this.recordLog = recordLog;
    this.logs = logs;
    this.tasks = tasks;
    this.grant = grant;
  }

  /**
   * Starts the epoch from {@code snapshot}. Once that is synced, {@code transferStarter} gets each
   * standby and its source.
   *
   * @param logEpoch the epoch whose sequence {@code snapshot} is a prefix of, or 0 if there is none
   * @param hasEntries accepts a standby that holds the last entries of {@code logEpoch}
   */
  void sendStart(
      LogBatch snapshot,
      int logEpoch,
      Predicate<Incarnation> hasEntries,
      BiFunction<Incarnation, ShardSender.Source, ShardSender> transferStarter) {
    tasks.addTask(
        () -> createEpochStart(snapshot, logEpoch),
        start -> {
          writer = start.writer();
          List<LogEntry> startEntries = logEpoch > 0 ? List.of(start.entry()) : List.of();
          logs.addEntries(grant.shard(), startEntries);
          List<LogEntry> tail = logs.getTail(grant, start.entry().end());
          for (Incarnation standby : grant.standbys()) {
            ShardSender.Source source =
                new ShardSender.Source(
                    start.entry().previous(),
                    snapshot,
                    standby.equals(grant.standby()) && !hasEntries.test(standby)
                        ? tail
                        : startEntries);
            recordLog.runAfterSync(
                () -> {
                  if (!hasEnded) {
                    sendersByPost.put(standby.postId(), transferStarter.apply(standby, source));
                  }
                });
          }
        });
  }

  private EpochStart createEpochStart(LogBatch snapshot, int logEpoch) {
    LogPosition start = new LogPosition(grant.epoch(), snapshot.index());
    LogWriter newWriter =
        new LogWriter(precision, start, snapshot.versionFloor(), snapshot.states());
    return new EpochStart(newWriter, newWriter.createEpochStart(logEpoch));
  }

  void onRejection(int senderId, TransferRejection rejection) {
    ShardSender sender = sendersByPost.get(senderId);
    if (sender != null) {
      sender.onRejection(rejection);
    }
  }

  /** Frees the snapshot, which {@code standbyId} has stored. */
  void onNotice(int standbyId) {
    ShardSender sender = sendersByPost.remove(standbyId);
    if (sender != null) {
      sender.stopSending();
    }
  }

  boolean hasFailed(int standbyId) {
    ShardSender sender = sendersByPost.get(standbyId);
    return sender != null && sender.hasFailed();
  }

  void runDueTasks() {
    sendersByPost.values().forEach(ShardSender::runDueTasks);
  }

  /** Ends the transfers. The last batches still leave, so that the logs end at one position. */
  void endEpoch() {
    hasEnded = true;
    sendersByPost.values().forEach(ShardSender::stopSending);
    sendersByPost.clear();
  }

  /** See {@link Append} for the parameters. */
  void sendBatch(LogBatch batch, List<Integer> tags, List<Integer> gateIds, long commitIndex) {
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
          // A notice makes an entry saved, so the entry must be on this disk first.
          recordLog.runAfterSync(
              () ->
                  grant
                      .standbys()
                      .forEach(standby -> messenger.sendToMember(standby.postId(), append)));
        });
  }
}
