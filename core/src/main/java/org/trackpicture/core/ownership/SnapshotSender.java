package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.LogTail;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;

/**
 * Sends a shard to one {@link SnapshotAssembler}, and other messages in order with it. A follower
 * of the shard's log gets {@link SnapshotReference}s, and the holder of a precopy gets the changes
 * since then. Any other post can get {@link ReplicaChanges}. If the receiver rejects one of these,
 * all is sent again with chunks.
 *
 * <p>A sender serves one epoch, so it holds at most two snapshots of a shard and the owner's
 * unsaved updates. {@link OwnerRole} limits those, and refuses further requests as overloaded.
 */
final class SnapshotSender {
  /** Small shards are split too, so that there is one code path for every size. */
  private static final int MIN_CHUNK_COUNT = 2;

  private final Background background;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final ClusterView view;
  private final LogReplication logs;
  private final PrecopySender precopySender;
  private final int shard;
  private final int receiverId;
  private final Consumer<Runnable> sendGate;

  /** What a rejection repeats. It is empty unless {@link #canBeRejected}. */
  private final List<Runnable> repeatableSteps = new ArrayList<>();

  private TaskQueue tasks;
  private boolean usesReferences;
  private boolean usesPrecopy;
  private @Nullable Consumer<Consumer<ReplicaCoverage.Estimate>> estimateRequester;
  private TrackEncoder encoder;
  private @Nullable LogBatch lastSnapshot;
  private LogPosition sentTailEnd = LogPosition.NONE;

  /** {@code sendGate} runs each transmission, in order, once it is permitted. */
  SnapshotSender(
      Background background,
      ClusterSettings settings,
      Messenger messenger,
      ClusterView view,
      LogReplication logs,
      PrecopySender precopySender,
      int shard,
      int receiverId,
      Consumer<Runnable> sendGate) {
    this.background = background;
    this.settings = settings;
    this.messenger = messenger;
    this.view = view;
    this.logs = logs;
    this.precopySender = precopySender;
    this.shard = shard;
    this.receiverId = receiverId;
    this.sendGate = sendGate;
    tasks = new TaskQueue(background);
    encoder = new TrackEncoder(settings.precision());
    usesReferences = logs.isFollower(receiverId);
  }

  /**
   * Lets the first snapshot omit the states that {@code requester} finds in the receiver's replica.
   */
  void useReplicaAsBase(Consumer<Consumer<ReplicaCoverage.Estimate>> requester) {
    estimateRequester = requester;
  }

  /**
   * Brings the receiver's copy to {@code snapshot}.
   *
   * @param logEpoch the epoch whose sequence {@code snapshot} is a prefix of, or 0 if there is none
   */
  void sendSnapshot(
      LogBatch snapshot, int logEpoch, Function<SnapshotPart, Message> createMessage) {
    usesReferences &= logEpoch > 0;
    PrecopySender.Base precopy =
        lastSnapshot != null ? null : precopySender.takeBase(shard, logEpoch, receiverId);
    if (precopy != null) {
      usesReferences = false;
      usesPrecopy = true;
      lastSnapshot = precopy.snapshot();
      encoder = precopy.encoder();
    }
    runStep(
        () -> {
          LogBatch base = lastSnapshot;
          lastSnapshot = snapshot;
          PrecopyMessages.Round round = precopy != null && usesPrecopy ? precopy.round() : null;
          Consumer<SnapshotPart> sender =
              part ->
                  transmitMessage(
                      createMessage.apply(
                          round != null && part.isFirst()
                              ? new PrecopyMessages.Continuation(round, (SnapshotChunk) part)
                              : part));
          if (usesReferences && (base == null || base.index() != snapshot.index())) {
            sendReference(snapshot, new LogPosition(logEpoch, snapshot.index()), sender);
          } else if (base == null && estimateRequester != null) {
            sendReplicaChanges(snapshot, estimateRequester, sender);
          } else {
            sendChunks(() -> base == null ? snapshot : snapshot.subtractSnapshot(base), sender);
          }
        });
  }

  /** Sends the last entries up to {@code end}, except those that it has sent. */
  void sendTail(LogPosition end) {
    runStep(() -> addTail(end));
  }

  void sendMessage(Message message) {
    runStep(() -> tasks.addAction(() -> transmitMessage(message)));
  }

  void onRejection() {
    if (canBeRejected()) {
      List<Runnable> steps = List.copyOf(repeatableSteps);
      releaseSnapshots();
      tasks.cancelSteps();
      tasks = new TaskQueue(background);
      steps.forEach(Runnable::run);
    }
  }

  /** Frees the memory of the snapshots. Call it once the receiver has stored the last one. */
  void releaseSnapshots() {
    usesReferences = false;
    usesPrecopy = false;
    estimateRequester = null;
    repeatableSteps.clear();
    lastSnapshot = null;
    encoder = new TrackEncoder(settings.precision());
  }

  void stopSending() {
    releaseSnapshots();
    tasks.cancelSteps();
  }

  private boolean canBeRejected() {
    return usesReferences || usesPrecopy || estimateRequester != null;
  }

  private void runStep(Runnable step) {
    if (canBeRejected()) {
      repeatableSteps.add(step);
    }
    step.run();
  }

  private void sendReference(LogBatch snapshot, LogPosition end, Consumer<SnapshotPart> sender) {
    long retentionMillis = view.getClusterTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS;
    addTail(end);
    tasks.addTask(
        () -> SnapshotReference.fromSnapshot(snapshot, end, settings, retentionMillis), sender);
  }

  private void sendReplicaChanges(
      LogBatch snapshot,
      Consumer<Consumer<ReplicaCoverage.Estimate>> requester,
      Consumer<SnapshotPart> sender) {
    long retentionMillis = view.getClusterTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS;
    List<ReplicaCoverage.Estimate> estimate = new ArrayList<>(1);
    List<Long> digest = new ArrayList<>(1);
    tasks.addAction(
        () ->
            tasks.addNextWait(
                resume ->
                    requester.accept(
                        received -> {
                          estimate.add(received);
                          resume.run();
                        })));
    tasks.addComputation(() -> digest.add(SnapshotReference.computeDigest(snapshot.states())));
    sendChunks(
        () -> ReplicaChanges.selectChanges(snapshot, estimate.get(0), settings, retentionMillis),
        part ->
            sender.accept(
                part.isFirst()
                    ? new ReplicaChanges(
                        retentionMillis,
                        estimate.get(0).lacksTombstones(),
                        digest.get(0),
                        (SnapshotChunk) part)
                    : part));
  }

  private void sendChunks(Supplier<LogBatch> changes, Consumer<SnapshotPart> sender) {
    TrackEncoder chunkEncoder = encoder;
    tasks.addTask(
        () -> new ChunkSeries(changes.get(), chunkEncoder),
        series -> sendNextChunk(series, sender));
  }

  private void sendNextChunk(ChunkSeries series, Consumer<SnapshotPart> sender) {
    tasks.addNextTask(
        series::encodeChunk,
        chunk -> {
          sender.accept(chunk);
          if (chunk.index() + 1 < chunk.count()) {
            sendNextChunk(series, sender);
            tasks.addNextWait(action -> messenger.runWhenWritable(receiverId, action));
          }
        });
  }

  private void addTail(LogPosition end) {
    tasks.addAction(() -> sendGate.accept(() -> transmitTail(end)));
  }

  private void transmitTail(LogPosition end) {
    // The entries serve only followers, and would delay the installation at a radio.
    if (!usesReferences
        && IntStream.range(0, view.getRoster().posts().size())
            .noneMatch(
                postId ->
                    postId != view.getLocalPostId()
                        && view.isReachable(postId)
                        && !view.isSuspectedBy(postId, view.getLocalPostId())
                        && logs.isFollower(postId))) {
      return;
    }
    List<LogEntry> entries =
        logs.getTail(shard, end).stream()
            .filter(entry -> entry.end().isAfter(sentTailEnd))
            .toList();
    if (!entries.isEmpty()) {
      sentTailEnd = end;
      messenger.sendToMember(receiverId, new LogTail(shard, entries));
    }
  }

  private void transmitMessage(Message message) {
    sendGate.accept(() -> messenger.sendToMember(receiverId, message));
  }

  /** Encodes a batch as consecutive chunks. */
  static final class ChunkSeries {
    private final LogBatch batch;
    private final TrackEncoder encoder;
    private final SnapshotParts parts;
    private final int chunkCount;

    ChunkSeries(LogBatch batch, TrackEncoder encoder) {
      this.batch = batch;
      this.encoder = encoder;
      parts = new SnapshotParts(batch.states(), MIN_CHUNK_COUNT);
      chunkCount = parts.getRemainingCount();
    }

    SnapshotChunk encodeChunk() {
      int index = chunkCount - parts.getRemainingCount();
      LogBatch chunk =
          new LogBatch(
              batch.index(),
              batch.versionFloor(),
              parts.takePart(),
              index == 0 ? batch.records() : List.of(),
              index == 0 ? batch.collectedIds() : List.of());
      return new SnapshotChunk(index, chunkCount, chunk.compressBatch(encoder));
    }
  }
}
