package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * The changes that one stream has yet to send, and its encoder. While the link keeps up, they are a
 * queue of every version. Otherwise they are a {@link Backlog} of tracks, until that is empty.
 */
final class UnsentChanges {
  /** One version of a track, and the state that it replaced. All streams share the instance. */
  record Change(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long changedMillis) {}

  /** The states of one frame, and the entry of each. */
  record Batch(List<ReplicaEntry> entries, byte[] encodedStates) {}

  private static final int MAX_QUEUED_CHANGE_COUNT = 1 << 16;
  private static final int MAX_EXCLUDED_ID_COUNT = 8;

  /**
   * Further changes of a track that has waited this long do not affect its schedule. Skipping them
   * saves most lookups of a relay whose picture is many times larger than its radio's rate.
   */
  private static final long LONG_WAIT_MILLIS = 6_000;

  /**
   * A radio is busy if every version, at the size that a state has in a sweep, would take this
   * fraction of its rate. Headers and smaller frames need the rest.
   */
  private static final double BUSY_LINK_FRACTION = 0.8;

  /** A moving average of the encoded size of the states of one kind of frame. */
  private static final class SizeEstimate {
    private double byteCount = 24 * 16;
    private double stateCount = 16;

    double getBytesPerState() {
      return byteCount / stateCount;
    }

    int getStateCount(int budgetBytes) {
      return (int) Math.max(1, budgetBytes / getBytesPerState());
    }

    void addFrame(int frameByteCount, int frameStateCount) {
      byteCount = byteCount / 2 + frameByteCount;
      stateCount = stateCount / 2 + frameStateCount;
    }
  }

  private final IntPredicate isSubscribed;
  private final ArrayDeque<Change> queue = new ArrayDeque<>();
  private final Backlog backlog = new Backlog();
  private final Object backlogToken = new Object();
  private final SizeEstimate queueEstimate = new SizeEstimate();
  private final SizeEstimate sweepEstimate = new SizeEstimate();
  private final SizeEstimate newTrackEstimate = new SizeEstimate();
  private TrackEncoder encoder;

  /** Keeps a busy radio compacting when a frame happens to empty its backlog. */
  private boolean isCompactionLatched;

  private int radioBytesPerSecond;
  private List<TrackFilter> watchedFilters = List.of();

  UnsentChanges(TrackEncoder encoder, IntPredicate isSubscribed) {
    this.encoder = encoder;
    this.isSubscribed = isSubscribed;
  }

  /** The backlog refers to slots, so it must be empty or discarded. */
  void setEncoder(TrackEncoder newEncoder) {
    encoder = newEncoder;
  }

  TrackEncoder getEncoder() {
    return encoder;
  }

  /** Returns whether the next change would start compaction. */
  private boolean isQueueFull() {
    return queue.size() >= MAX_QUEUED_CHANGE_COUNT;
  }

  /**
   * Returns {@code entries} in the order that takes the fewest bits: by slot, and then new tracks
   * by id.
   */
  private List<ReplicaEntry> sortEntries(List<ReplicaEntry> entries) {
    LongStream.Builder keys = LongStream.builder();
    List<ReplicaEntry> newEntries = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      long slot = encoder.getSlot(entries.get(index).id);
      if (slot < 0) {
        newEntries.add(entries.get(index));
      } else {
        keys.add(slot << Integer.SIZE | index);
      }
    }
    newEntries.sort(Comparator.comparing(entry -> entry.id, TrackEncoder.ID_ORDER));
    return Stream.concat(
            keys.build().sorted().mapToObj(key -> entries.get((int) key)), newEntries.stream())
        .toList();
  }

  void setWatchedFilters(List<TrackFilter> filters, long nowMillis) {
    watchedFilters = filters;
    backlog.promoteEntries(entry -> classifyEntry(entry) == Priority.WATCHED, nowMillis);
  }

  /** Makes {@code entry} watched if it is queued. The dictionary classifies all other entries. */
  void promoteQueuedEntry(ReplicaEntry entry, long nowMillis) {
    if (backlog.isQueued(entry)) {
      backlog.addChange(entry, -1, Priority.WATCHED, nowMillis);
    }
  }

  boolean isEmpty() {
    return queue.isEmpty() && backlog.isEmpty();
  }

  boolean isCompacting() {
    return !backlog.isEmpty();
  }

  int getBacklogEntryCount() {
    return backlog.getEntryCount();
  }

  int getDictionarySlotCount() {
    return encoder.getSlotCount();
  }

  /** Returns whether the queued versions fill a frame of {@code byteCount} bytes. */
  boolean fillsFrame(int byteCount) {
    return queue.size() >= queueEstimate.getStateCount(byteCount);
  }

  /** Tells a radio's rate, or 0 for a fast link, and the rate of changes, once per second. */
  void updateLink(int radioKbps, double changesPerSecond) {
    radioBytesPerSecond = radioKbps * 1000 / Byte.SIZE;
    backlog.setBusy(
        radioKbps > 0
            && changesPerSecond * sweepEstimate.getBytesPerState()
                > BUSY_LINK_FRACTION * radioBytesPerSecond);
  }

  long getNextBacklogFrameMillis() {
    return backlog.getNextFrameMillis();
  }

  void addChange(Change change) {
    isCompactionLatched = !backlog.isEmpty() || (isCompactionLatched && backlog.isBusy());
    if (!isCompactionLatched && !isQueueFull()) {
      queue.add(change);
    } else {
      compactQueue();
      addToBacklog(change);
    }
  }

  /** Adds the {@code entries} that the subscriber lacks at the start of {@code subscription}. */
  void addInitialEntries(
      List<ReplicaEntry> entries, Subscription subscription, @Nullable StateHistory history) {
    sortEntries(entries).forEach(entry -> addInitialEntry(entry, subscription, history));
  }

  /**
   * A console can still show any state in {@code history} from an earlier source, so a track that
   * has since left its filter is watched.
   */
  private void addInitialEntry(
      ReplicaEntry entry, Subscription subscription, @Nullable StateHistory history) {
    compactQueue();
    TrackState watchedState =
        history == null || watchedFilters.isEmpty()
            ? null
            : history.findNewestState(
                entry, state -> Priority.classifyTrack(state, watchedFilters) == Priority.WATCHED);
    backlog.addInitialEntry(
        entry, subscription, watchedState != null ? Priority.WATCHED : classifyEntry(entry));
  }

  void markSeeded(int shard) {
    backlog.markSeeded(shard);
  }

  /** Starts compacting if a version has been queued since before {@code limitMillis}. */
  void compactIfOlder(long limitMillis) {
    if (!queue.isEmpty() && queue.getFirst().changedMillis() < limitMillis) {
      compactQueue();
    }
  }

  private void compactQueue() {
    while (!queue.isEmpty()) {
      addToBacklog(queue.remove());
    }
  }

  private void addToBacklog(Change change) {
    ReplicaEntry entry = change.entry();
    Priority priority = classifyChange(change.state(), change.previous());
    if (!backlogToken.equals(entry.backlogToken)
        || priority.ordinal() < entry.backlogPriorityOrdinal) {
      entry.backlogToken = backlogToken;
      entry.backlogSinceMillis = change.changedMillis();
      entry.backlogPriorityOrdinal = priority.ordinal();
    } else if (change.changedMillis() - entry.backlogSinceMillis >= LONG_WAIT_MILLIS) {
      return;
    }
    backlog.addChange(entry, encoder.getSlot(entry.id), priority, change.changedMillis());
  }

  private Priority classifyEntry(ReplicaEntry entry) {
    int slot = encoder.getSlot(entry.id);
    return classifyChange(entry.getState(), slot < 0 ? null : encoder.getLastEncoded(slot));
  }

  /**
   * A console shows a track that has left its filter until the change arrives, so that is watched.
   */
  private Priority classifyChange(TrackState state, @Nullable TrackState previous) {
    return previous != null
            && !previous.dropped()
            && Priority.classifyTrack(previous, watchedFilters) == Priority.WATCHED
        ? Priority.WATCHED
        : Priority.classifyTrack(state, watchedFilters);
  }

  /** Returns a time before which all changes up to {@code lowestPriority} have been sent. */
  long getOldestMillis(Priority lowestPriority) {
    long oldestMillis = queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().changedMillis();
    if (!backlog.isEmpty()) {
      for (Priority priority : EnumSet.range(Priority.WATCHED, lowestPriority)) {
        oldestMillis = Math.min(oldestMillis, backlog.getOldestMillis(priority));
      }
    }
    return oldestMillis;
  }

  /** Removes and encodes about {@code budgetBytes} of states. */
  Batch takeBatch(int budgetBytes, long nowMillis, long clusterTimeMillis) {
    encoder.setMinimizesBits(radioBytesPerSecond > 0);
    encoder.setGroup(0);
    List<ReplicaEntry> entries = new ArrayList<>();
    List<TrackState> states = new ArrayList<>();
    SizeEstimate estimate = queueEstimate;
    if (backlog.isEmpty()) {
      for (int count = Math.min(queue.size(), queueEstimate.getStateCount(budgetBytes));
          count > 0;
          count--) {
        Change change = queue.remove();
        if (isSubscribed.test(change.entry().shard)) {
          entries.add(change.entry());
          states.add(change.state());
        }
      }
    } else {
      Backlog.Selection selection =
          backlog.takeEntries(
              nowMillis,
              new Backlog.Capacity(
                  newTrackEstimate.getStateCount(budgetBytes),
                  sweepEstimate.getStateCount(budgetBytes),
                  sweepEstimate.getStateCount(radioBytesPerSecond)),
              entries);
      estimate = selection.isSweep() ? sweepEstimate : newTrackEstimate;
      encoder.setGroup(selection.priority() == null ? 0 : selection.priority().ordinal() + 1);
      for (ReplicaEntry entry : entries) {
        entry.backlogToken = null;
      }
      entries.removeIf(entry -> !isSubscribed.test(entry.shard));
      entries.forEach(entry -> states.add(entry.getState()));
    }
    if (states.isEmpty()) {
      return new Batch(entries, new byte[0]);
    }
    byte[] encodedStates =
        radioBytesPerSecond > 0
            ? encoder.encodeFrame(states, clusterTimeMillis)
            : encoder.encodeFrame(states);
    estimate.addFrame(encodedStates.length, states.size());
    return new Batch(entries, encodedStates);
  }

  /**
   * Returns the digest of what the subscriber holds of {@code shard} after the frames sent so far,
   * or null if too much of that is unknown.
   */
  StreamMessage.@Nullable Digest createDigest(int shard, ShardReplica replica) {
    // A stream that compacts on a fast link can be seeded with states older than those that the
    // subscriber holds.
    if (!backlog.isEmpty() && radioBytesPerSecond == 0) {
      return null;
    }
    Map<ReplicaEntry, Change> firstChanges = new HashMap<>();
    queue.forEach(change -> firstChanges.putIfAbsent(change.entry(), change));
    List<String> excludedIds = new ArrayList<>();
    long digest = 0;
    for (ReplicaEntry entry : replica.getEntries()) {
      Change firstChange = firstChanges.get(entry);
      int slot = backlog.isEmpty() ? -1 : encoder.getSlot(entry.id);
      TrackState held =
          firstChange != null
              ? firstChange.previous()
              : slot >= 0 && backlog.isSlotDirty(slot)
                  ? encoder.getLastEncoded(slot)
                  : entry.getState();
      if (held == null || backlog.isQueued(entry)) {
        excludedIds.add(entry.id);
      } else {
        digest += ShardDigests.hashState(held);
      }
    }
    return excludedIds.size() > MAX_EXCLUDED_ID_COUNT
        ? null
        : new StreamMessage.Digest(shard, replica.getWatermark(), digest, excludedIds);
  }
}
