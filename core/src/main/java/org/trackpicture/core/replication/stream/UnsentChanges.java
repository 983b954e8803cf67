package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.TrackState;

/**
 * The differences between the replica and one stream's dictionary, which is what the subscriber
 * holds. While the link keeps up, they are a queue of every version. Otherwise they are a {@link
 * Backlog} of tracks.
 */
final class UnsentChanges {
  /** Encoded states, and where their sweep ended. */
  @SuppressWarnings("ArrayRecordComponent")
  record Batch(
      byte[] encodedStates, int stateCount, long previewTime, Frame.@Nullable Cursor cursor) {
    static final Batch EMPTY = new Batch(new byte[0], 0, Frame.NO_PREVIEW, null);
  }

  private record Change(
      ReplicaEntry entry, TrackState state, Priority priority, long changedMillis) {}

  private static final int MAX_QUEUED_CHANGE_COUNT = 1 << 16;

  /** A change that has waited this long shows that the link does not keep up. */
  private static final long MAX_QUEUE_DELAY_MILLIS = 500;

  // The load is the fraction of the link that every version would take, at its size in a sweep.
  // From the first value the stream compacts, because headers and the sparse change sets of a queue
  // need the rest. Up to the second, sweeps become rarer, so that change sets and frequent tracks
  // do not fill the link.
  private static final double BUSY_LOAD = 0.65;
  private static final double FULL_LOAD = 0.9;
  private static final long FULL_LOAD_INTERVAL_MILLIS = 560;

  private static final int LASTING_LOAD_SAMPLE_COUNT = 8;

  // A track's change of sweep costs bits, so an overload ends at a lower load than it starts.
  private static final double MIN_OVERLOAD = 1.5;
  private static final double MIN_LASTING_OVERLOAD = 1.3;

  private final TrackEncoder encoder;
  private final IntFunction<@Nullable Subscription> subscriptionFinder;
  private final Function<ReplicaEntry, @Nullable TrackState> previewFinder;
  private final ArrayDeque<Change> queue = new ArrayDeque<>();
  private final Backlog backlog = new Backlog();
  private final SizeEstimate queueEstimate = new SizeEstimate(2);
  private final SizeEstimate sweepEstimate = new SizeEstimate(25);

  /** By the index of an entry, its probable slot, which saves a lookup by id. */
  private int[] slotHints = {};

  private double load;
  private double lastingLoad;
  private boolean isCompacting;
  private int changeCount;
  private long queueEmptiedMillis = AsOfTimes.NEVER_MILLIS;

  UnsentChanges(
      TrackEncoder encoder,
      IntFunction<@Nullable Subscription> subscriptionFinder,
      Function<ReplicaEntry, @Nullable TrackState> previewFinder) {
    this.previewFinder = previewFinder;
    this.encoder = encoder;
    this.subscriptionFinder = subscriptionFinder;
  }

  void setCursor(Frame.Cursor cursor, long clusterOffsetMillis) {
    backlog.setCursor(cursor, clusterOffsetMillis);
  }

  void setDistantShards(BitSet shards) {
    backlog.setDistantShards(shards);
  }

  /** See {@link Backlog#extendCatchUp}. */
  void extendCatchUp(long endMillis) {
    backlog.extendCatchUp(endMillis);
  }

  /** Compares the changes since the last call with the {@code linkByteCount} of that time. */
  void updateLoad(long linkByteCount) {
    double sample = changeCount * sweepEstimate.getBytesPerState() / linkByteCount;
    // A lasting load falls slowly, so that the pause of a takeover does not end the sweeps.
    load = Math.max(sample, Math.min(lastingLoad, (3 * Math.min(FULL_LOAD, load) + sample) / 4));
    changeCount = 0;
    // New tracks raise the cost of all states until the codec has learned their periods, and so
    // does a catch-up.
    boolean isLoading =
        backlog.countQueuedEntries() > Backlog.MIN_LOADING_TRACK_COUNT || backlog.isCatchingUp();
    lastingLoad +=
        ((isLoading ? Math.min(1, sample) : sample) - lastingLoad) / LASTING_LOAD_SAMPLE_COUNT;
    backlog.isOverloaded =
        lastingLoad > (backlog.isOverloaded ? MIN_LASTING_OVERLOAD : MIN_OVERLOAD);
  }

  /** {@code wasBusy} is the previous result, so that a load at the limit does not alternate. */
  boolean isBusy(boolean wasBusy) {
    return load > BUSY_LOAD * (wasBusy ? 1 : 1.1);
  }

  /** Lets a sweep take the preview of {@code entry}. */
  void addPreview(ReplicaEntry entry, Priority priority, long nowMillis) {
    int slot = findSlot(entry);
    if (slot >= 0 && isCompacting && !entry.isDropped()) {
      backlog.addPreview(entry, slot, priority, nowMillis);
    }
  }

  private int findSlot(ReplicaEntry entry) {
    if (entry.index >= slotHints.length) {
      slotHints = Arrays.copyOf(slotHints, entry.index + entry.index / 4 + 1);
    }
    int slot = slotHints[entry.index];
    if (slot < 0 || slot >= encoder.getSlotCount() || !entry.id.equals(encoder.getTrackId(slot))) {
      slot = encoder.getSlot(entry.id);
      slotHints[entry.index] = slot;
    }
    return slot;
  }

  /** Adds the version {@code state}, which {@code entry} has just received. */
  void addChange(ReplicaEntry entry, TrackState state, Priority priority, long nowMillis) {
    changeCount++;
    isCompacting |= priority.isBulk() || queue.size() == MAX_QUEUED_CHANGE_COUNT;
    if (!isCompacting) {
      queue.add(new Change(entry, state, priority, nowMillis));
    } else if (!backlog.containsCreation(entry, priority)) {
      addEntry(entry, priority, nowMillis);
    }
  }

  /** Adds {@code entry} if the subscriber lacks its state. */
  void addEntry(ReplicaEntry entry, Priority priority, long nowMillis) {
    compactQueue();
    addToBacklog(entry, priority, nowMillis);
  }

  /** Forgets that {@code entry} was to be sent as a new track. */
  void removeQueuedEntry(ReplicaEntry entry) {
    backlog.removeQueuedEntry(entry);
  }

  private void compactQueue() {
    while (!queue.isEmpty()) {
      Change change = queue.remove();
      addToBacklog(change.entry(), change.priority(), change.changedMillis());
    }
  }

  private void addToBacklog(ReplicaEntry entry, Priority priority, long sinceMillis) {
    int slot = findSlot(entry);
    if (!isLacked(entry, slot)) {
      backlog.removeQueuedEntry(entry);
      return;
    }
    backlog.addEntry(entry, slot, priority, sinceMillis);
  }

  /** A subscriber does not need the tombstone of a track that it never held. */
  private boolean isLacked(ReplicaEntry entry, int slot) {
    Subscription subscription = subscriptionFinder.apply(entry.shard);
    if (subscription == null || (entry.isRemoved && !entry.isDropped())) {
      return false;
    }
    return slot >= 0
        ? entry.getVersion() > encoder.getLastVersion(slot)
        : !entry.isDropped() || !subscription.tryOmitTombstone(entry);
  }

  /** Returns a time before which all changes, or all watched ones, have been sent. */
  long getOldestMillis(boolean isWatchedOnly) {
    return Math.min(
        queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().changedMillis(),
        backlog.getOldestMillis(priority -> !isWatchedOnly || priority.isWatched()));
  }

  /**
   * Removes and encodes about {@code budgetBytes} of states, or returns null if none are due.
   *
   * @param intervalMillis the time for which changes wait for others on a link that is not busy
   */
  @Nullable Batch takeDueBatch(
      int budgetBytes, long intervalMillis, long nowMillis, long clusterMillis) {
    isCompacting =
        isBusy(true)
            || getOldestMillis(false) < nowMillis - MAX_QUEUE_DELAY_MILLIS
            || backlog.getOldestMillis(Priority::isBulk) != Long.MAX_VALUE;
    if (isCompacting) {
      compactQueue();
    }
    TextBudget textBudget = new TextBudget(encoder, budgetBytes);
    Backlog.Selection selection =
        backlog.takeEntries(
            budgetBytes, textBudget, getSweepIntervalMillis(intervalMillis), nowMillis);
    if (selection != null) {
      return encodeSelection(selection, nowMillis, clusterMillis);
    }
    int maxCount = queueEstimate.getStateCount(budgetBytes);
    if (queue.size() < (nowMillis - queueEmptiedMillis < intervalMillis ? maxCount : 1)) {
      return null;
    }
    Batch batch =
        encodeStates(
            takeVersions(maxCount, textBudget), 0, Frame.NO_PREVIEW, null, clusterMillis, 0);
    queueEstimate.addFrame(batch.encodedStates().length, batch.stateCount());
    queueEmptiedMillis = queue.isEmpty() ? nowMillis : queueEmptiedMillis;
    return batch;
  }

  /** Below the busy load it is 0, so the backlog is empty before the queue is served. */
  private long getSweepIntervalMillis(long minMillis) {
    double fraction = Math.min(1, (load - BUSY_LOAD) / (FULL_LOAD - BUSY_LOAD));
    return load > BUSY_LOAD
        ? minMillis + (long) (fraction * (FULL_LOAD_INTERVAL_MILLIS - minMillis))
        : 0;
  }

  /** The backlog can have sent a later version since one was queued. */
  private List<TrackState> takeVersions(int maxCount, TextBudget textBudget) {
    List<TrackState> states = new ArrayList<>();
    while (!queue.isEmpty() && states.size() < maxCount) {
      Change change = queue.getFirst();
      int slot = encoder.getSlot(change.entry().id);
      if (!textBudget.tryAddState(change.state(), slot)) {
        break;
      }
      queue.removeFirst();
      if (subscriptionFinder.apply(change.entry().shard) != null
          && (slot < 0 || change.state().version() > encoder.getLastVersion(slot))) {
        states.add(change.state());
      }
    }
    return states;
  }

  private Batch encodeSelection(Backlog.Selection selection, long nowMillis, long clusterMillis) {
    // Collected entries can share an id. A tombstone after a later state would free that one's
    // slot.
    Map<String, TrackState> statesById = new LinkedHashMap<>();
    Consumer<TrackState> collector =
        state ->
            statesById.merge(
                state.id(),
                state,
                BinaryOperator.maxBy(Comparator.comparingLong(TrackState::version)));
    long previewTime = Frame.NO_PREVIEW;
    for (ReplicaEntry entry : selection.entries()) {
      int slot = findSlot(entry);
      TrackState preview = selection.isSweep() && slot >= 0 ? previewFinder.apply(entry) : null;
      if (preview != null && preview.version() > encoder.getLastVersion(slot)) {
        collector.accept(preview);
        previewTime = Math.min(previewTime, preview.observation().time());
      } else if (isLacked(entry, slot)) {
        collector.accept(entry.getState());
        if (!selection.isSweep()) {
          backlog.releaseSlot(slot, entry, waiting -> collector.accept(waiting.getState()));
        }
      }
    }
    List<TrackState> states = new ArrayList<>(statesById.values());
    Backlog.Group group = selection.group();
    Frame.Cursor cursor =
        selection.isSweep() ? backlog.getCursor(group, clusterMillis - nowMillis) : null;
    Batch batch =
        encodeStates(
            states,
            group.getCodecGroup(),
            previewTime,
            cursor,
            clusterMillis,
            selection.holdMillis());
    backlog.recordFrame(selection, batch.encodedStates().length, states.size());
    if (selection.isSweep()) {
      sweepEstimate.addFrame(batch.encodedStates().length, states.size());
    }
    return batch;
  }

  private Batch encodeStates(
      List<TrackState> states,
      int codecGroup,
      long previewTime,
      Frame.@Nullable Cursor cursor,
      long clusterMillis,
      long holdMillis) {
    encoder.setGroup(codecGroup);
    return states.isEmpty()
        ? Batch.EMPTY
        : new Batch(
            encoder.encodeFrame(states, clusterMillis, holdMillis),
            states.size(),
            previewTime,
            cursor);
  }

  /** Frees {@code slot}; see {@link TrackEncoder#freeSlot}. */
  void freeSlot(int slot) {
    backlog.removeSlot(slot);
    encoder.freeSlot(slot);
  }

  /**
   * Returns the digest of what the subscriber must hold of {@code shard} after the frames sent so
   * far.
   */
  long computeDigest(Replica replica, int shard) {
    Set<ReplicaEntry> queuedEntries = queue.stream().map(Change::entry).collect(Collectors.toSet());
    // The replica can collect a tombstone that still waits here.
    long digest =
        Stream.concat(queuedEntries.stream(), backlog.getQueuedEntries())
            .filter(
                entry ->
                    entry.shard == shard
                        && entry.isDropped()
                        && replica.findEntry(entry.id) == null)
            .mapToInt(entry -> encoder.getSlot(entry.id))
            .filter(slot -> slot >= 0)
            .distinct()
            .mapToLong(this::hashLastEncoded)
            .sum();
    for (ReplicaEntry entry : replica.getShard(shard).getEntries()) {
      int slot = encoder.getSlot(entry.id);
      long heldVersion = slot < 0 ? 0 : encoder.getLastVersion(slot);
      // A change that is neither sent nor waiting is a defect, and must cause a mismatch.
      if (heldVersion == entry.getVersion()
          || (heldVersion < entry.getVersion()
              && !queuedEntries.contains(entry)
              && !backlog.containsEntry(entry, slot))) {
        digest += ShardDigests.hashState(entry.getState());
      } else if (slot >= 0) {
        digest += hashLastEncoded(slot);
      }
    }
    return digest;
  }

  private long hashLastEncoded(int slot) {
    return ShardDigests.hashState(Objects.requireNonNull(encoder.getLastEncoded(slot)));
  }
}
