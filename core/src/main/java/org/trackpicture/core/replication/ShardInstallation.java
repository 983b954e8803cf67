package org.trackpicture.core.replication;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReader;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Brings a new standby's log and replica to the start of its epoch, a part per step. */
record ShardInstallation(
    LogReplication logs,
    Replica replica,
    TaskQueue tasks,
    int shard,
    LogPosition start,
    long versionFloor,
    List<TrackState> tracks) {
  /** Showing this many states takes about 5 ms. */
  private static final int MAX_STATES_PER_STEP = 4_000;

  private record Preparation(LogReader reader, Set<String> trackIds) {}

  /** Adds no background task if the log's own entries lead to the start. */
  void addTasks(Precision precision) {
    if (!logs.commitEntries(shard, start)) {
      tasks.addTask(
          () ->
              new Preparation(
                  new LogReader(precision, tracks),
                  tracks.stream().map(TrackState::id).collect(Collectors.toSet())),
          preparation -> applyStates(preparation, 0));
    }
    tasks.addAction(this::addOmittedTombstones);
  }

  /** A radio can have followed a stream beside its log. A standby must be a complete source. */
  private void addOmittedTombstones() {
    if (replica.getShard(shard).lacksRetainedTombstones()) {
      tracks.stream()
          .filter(TrackState::dropped)
          .forEach(state -> replica.applySnapshotState(shard, state, start.index()));
      replica.markTombstonesComplete(shard, start.index());
    }
  }

  private void applyStates(Preparation preparation, int startOffset) {
    // A source can have brought the log to the start, or past it, meanwhile.
    if (logs.commitEntries(shard, start)) {
      return;
    }
    int endOffset = Math.min(tracks.size(), startOffset + MAX_STATES_PER_STEP);
    for (TrackState state : tracks.subList(startOffset, endOffset)) {
      replica.applySnapshotState(shard, state, start.index());
    }
    if (endOffset < tracks.size()) {
      // The task only lets the protocol thread do other work.
      tasks.addNextTask(() -> endOffset, offset -> applyStates(preparation, offset));
    } else {
      logs.resetLog(shard, start, versionFloor, preparation.reader());
      replica.completeInstallation(shard, start.index(), versionFloor, preparation.trackIds());
    }
  }
}
