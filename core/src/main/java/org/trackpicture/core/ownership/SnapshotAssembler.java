package org.trackpicture.core.ownership;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.replication.log.LogReplay;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Rebuilds a shard from the parts of a {@link SnapshotSender}, in the background. A complete
 * snapshot can be followed by a later one. After a missing, malformed or rejected part it never
 * completes.
 */
final class SnapshotAssembler {
  private enum State {
    INCOMPLETE,
    COMPLETE,
    BROKEN,
    /**
     * A reference did not match this post's log, precopy or replica, and the sender starts again
     * with chunks.
     */
    REJECTED
  }

  private final Counters counters;
  private final ClusterSettings settings;
  private final LogReplication logs;
  private final PrecopyReceiver precopyReceiver;
  private final ReplicaCoverage replicaCoverage;
  private final int shard;
  private final Runnable onRejection;
  private final TaskQueue tasks;
  private State state = State.INCOMPLETE;

  // These belong to the task queue.
  private TrackDecoder decoder;
  private ShardLog log = new ShardLog();
  private OptionalLong expectedDigest = OptionalLong.empty();
  private int nextIndex;
  private int uncountedStateCount;

  SnapshotAssembler(
      Background background,
      Counters counters,
      ClusterSettings settings,
      LogReplication logs,
      PrecopyReceiver precopyReceiver,
      ReplicaCoverage replicaCoverage,
      int shard,
      Runnable onRejection) {
    this.counters = counters;
    this.settings = settings;
    this.logs = logs;
    this.precopyReceiver = precopyReceiver;
    this.replicaCoverage = replicaCoverage;
    this.shard = shard;
    this.onRejection = onRejection;
    tasks = new TaskQueue(background);
    decoder = new TrackDecoder(settings.precision());
  }

  /** Returns the shard if every part so far has been applied, and the last one ended a snapshot. */
  @Nullable ShardLog findCompleteLog() {
    return tasks.isIdle() && state == State.COMPLETE ? log : null;
  }

  boolean isRejected() {
    return state == State.REJECTED;
  }

  void addPart(SnapshotPart part) {
    if (part instanceof PrecopyMessages.Continuation continuation) {
      tasks.addAction(() -> adoptPrecopy(continuation.round()));
      addPart(continuation.firstChunk());
      return;
    }
    if (part instanceof ReplicaChanges changes) {
      counters.incrementCounter("shard_references_received");
      List<TrackState> states = replicaCoverage.getLocalStates(shard);
      tasks.addComputation(
          () -> {
            log = changes.createBase(states, settings);
            expectedDigest = OptionalLong.of(changes.digest());
          });
      addPart(changes.firstChunk());
      return;
    }
    // This post's log can pass the position while earlier parts are applied.
    LogReplay replay =
        part instanceof SnapshotReference reference
            ? logs.createReplay(shard, reference.position())
            : null;
    if (part instanceof SnapshotReference) {
      counters.incrementCounter("shard_references_received");
    }
    tasks.addAction(
        () -> {
          if (state == State.INCOMPLETE || state == State.COMPLETE) {
            tasks.addNextTask(() -> applyPart(part, replay), this::setState);
          }
        });
  }

  /** If the parts so far end a snapshot, applies {@code preparation} to it in the background. */
  <T> void prepareIfComplete(Function<ShardLog, T> preparation, Consumer<T> onPrepared) {
    tasks.addAction(
        () -> {
          if (state == State.COMPLETE) {
            tasks.addNextTask(() -> preparation.apply(log), onPrepared);
          }
        });
  }

  void runAfterParts(Runnable action) {
    tasks.addAction(action);
  }

  private void adoptPrecopy(PrecopyMessages.Round round) {
    PrecopyReceiver.Copy copy = precopyReceiver.takeCopy(shard, round);
    if (copy == null) {
      setState(State.REJECTED);
    } else {
      log = copy.log();
      decoder = copy.decoder();
    }
  }

  private void setState(State newState) {
    state = newState;
    counters.getCounter("shard_states_received").add(uncountedStateCount);
    uncountedStateCount = 0;
    if (state == State.REJECTED) {
      counters.incrementCounter("shard_references_rejected");
      onRejection.run();
    }
  }

  private State applyPart(SnapshotPart part, @Nullable LogReplay replay) {
    try {
      return part instanceof SnapshotChunk chunk
          ? applyChunk(chunk)
          : applyReference((SnapshotReference) part, replay);
    } catch (MalformedDataException exception) {
      return part instanceof SnapshotChunk ? State.BROKEN : State.REJECTED;
    }
  }

  private State applyChunk(SnapshotChunk chunk) {
    if (chunk.index() != nextIndex || chunk.count() == 0) {
      return State.BROKEN;
    }
    LogBatch batch = LogBatch.decompressBatch(chunk.batch(), decoder);
    log.applyBatch(batch);
    uncountedStateCount = batch.states().size();
    nextIndex = (nextIndex + 1) % chunk.count();
    if (nextIndex != 0) {
      return State.INCOMPLETE;
    }
    boolean differs =
        expectedDigest.isPresent()
            && expectedDigest.getAsLong() != SnapshotReference.computeDigest(log.getTracks());
    expectedDigest = OptionalLong.empty();
    return differs ? State.REJECTED : State.COMPLETE;
  }

  private State applyReference(SnapshotReference reference, @Nullable LogReplay replay) {
    ShardLog verifiedLog =
        replay == null ? null : reference.createLog(replay.computeStates(), settings);
    if (verifiedLog == null) {
      return State.REJECTED;
    }
    log = verifiedLog;
    return State.COMPLETE;
  }
}
