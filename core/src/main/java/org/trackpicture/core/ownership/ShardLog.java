package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.ownership.LogBatch.Operation;
import org.trackpicture.core.track.AppliedOperations;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

/** A pair member's copy of one shard: every sequenced update, compacted to each track's newest. */
final class ShardLog {
  static final long OPERATION_RETENTION_MILLIS = AppliedOperations.RETENTION_MILLIS;

  /** This many of the newest operation ids are remembered at any age. */
  private static final int MIN_OPERATION_COUNT = 4_096;

  private static final Comparator<TrackState> SEQUENCE_ORDER =
      Comparator.comparingInt(TrackState::epoch).thenComparingLong(TrackState::version);

  private final Map<String, TrackState> tracks = new LinkedHashMap<>();
  private final Map<Long, Operation> operations = new LinkedHashMap<>();
  private final Map<String, Integer> trackCountsBySource = new HashMap<>();
  private long index;
  private long versionFloor;

  static ShardLog fromSnapshot(LogBatch snapshot) {
    ShardLog log = new ShardLog();
    log.applyBatch(snapshot);
    return log;
  }

  long getIndex() {
    return index;
  }

  long getVersionFloor() {
    return versionFloor;
  }

  @Nullable TrackState getTrack(String trackId) {
    return tracks.get(trackId);
  }

  Collection<TrackState> getTracks() {
    return tracks.values();
  }

  /**
   * Returns the total {@link TrackWeight} of the tracks and tombstones whose primary source is
   * {@code source}.
   */
  int getTrackCount(String source) {
    return trackCountsBySource.getOrDefault(source, 0);
  }

  @Nullable Operation getOperation(long operationId) {
    return operations.get(operationId);
  }

  /**
   * Returns whether this log's state of the track follows from {@code operation}, which was saved.
   */
  boolean hasEffectOf(Operation operation) {
    if (operation.isSourceDrop()) {
      return true;
    }
    TrackState state = tracks.get(operation.trackId());
    return state != null
        && state.epoch() >= operation.epoch()
        && state.version() >= operation.version()
        && Generations.getGeneration(state.version())
            == Generations.getGeneration(operation.version());
  }

  /**
   * Adds the saved {@code operation} if this log, which follows {@code grant}, has its effect. A
   * witness can have missed a later operation with the same id.
   */
  void addWitnessedOperation(Operation operation, Grant grant) {
    Operation held = operations.get(operation.id());
    if ((held == null || held.sequencedAtMillis() <= operation.sequencedAtMillis())
        && (hasEffectOf(operation) || precedesDiskRecovery(operation, grant))) {
      addOperation(operation);
    }
  }

  /** A recovery from disks starts its generation with every saved update. */
  private boolean precedesDiskRecovery(Operation operation, Grant grant) {
    TrackState state = tracks.get(operation.trackId());
    int generation = Generations.getGeneration(operation.version());
    return state != null
        && Generations.getGeneration(state.version()) > generation
        && Generations.getGeneration(state.version()) <= grant.generation()
        && !grant.canLackUpdatesOf(generation);
  }

  LogBatch createSnapshot() {
    return new LogBatch(
        index,
        versionFloor,
        List.copyOf(tracks.values()),
        List.copyOf(operations.values()),
        List.of());
  }

  void appendState(TrackState state) {
    putTrack(state);
    index++;
  }

  /** Adds a new {@code operation}. A superseded one has no state, so it takes an index itself. */
  void appendOperation(Operation operation) {
    addOperation(operation);
    index += operation.isSuperseded() ? 1 : 0;
  }

  /** Returns the state that {@code state} replaces. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable TrackState putTrack(TrackState state) {
    TrackState previous = tracks.put(state.id(), state);
    if (previous == null || previous.attributes() != state.attributes()) {
      addTrackCount(previous, -1);
      addTrackCount(state, 1);
    }
    return previous;
  }

  private void removeTrack(String trackId) {
    addTrackCount(tracks.remove(trackId), -1);
  }

  private void addTrackCount(@Nullable TrackState state, int change) {
    if (state != null) {
      trackCountsBySource.merge(
          state.attributes().sources().getPrimarySource(),
          change * TrackWeight.computeWeight(state),
          (count, added) -> count + added == 0 ? null : count + added);
    }
  }

  void addOperation(Operation operation) {
    // The order of the map is that of eviction.
    Operation replaced = operations.get(operation.id());
    if (replaced != null && replaced.sequencedAtMillis() < operation.sequencedAtMillis()) {
      operations.remove(operation.id());
    }
    operations.put(operation.id(), operation);
    evictOperations(operation.sequencedAtMillis());
  }

  /** Evicts the operations that are past their retention, and returns the number that remain. */
  int evictOperations(long clusterTimeMillis) {
    Iterator<Operation> oldest = operations.values().iterator();
    while (operations.size() > MIN_OPERATION_COUNT && oldest.hasNext()) {
      Operation operation = oldest.next();
      long retentionMillis =
          OPERATION_RETENTION_MILLIS
              + (operation.isSourceDrop() ? ClusterSettings.MAX_VALIDITY_MILLIS : 0);
      if (operation.sequencedAtMillis() < clusterTimeMillis - retentionMillis) {
        oldest.remove();
      } else if (!operation.isSourceDrop()) {
        break;
      }
    }
    return operations.size();
  }

  /** Takes an index without a change, so that the standby must acknowledge in the owner's epoch. */
  void appendBarrier() {
    index++;
  }

  void collectTombstone(TrackState tombstone) {
    removeTrack(tombstone.id());
    versionFloor = Math.max(versionFloor, tombstone.version());
    index++;
  }

  /** Returns the states that {@code batch} has replaced. */
  List<TrackState> applyBatch(LogBatch batch) {
    batch.collectedIds().forEach(this::removeTrack);
    List<TrackState> replacedStates = new ArrayList<>();
    for (TrackState state : batch.states()) {
      TrackState replaced = putTrack(state);
      if (replaced != null) {
        replacedStates.add(replaced);
      }
    }
    batch.operations().forEach(this::addOperation);
    index = batch.index();
    versionFloor = batch.versionFloor();
    return replacedStates;
  }

  /**
   * Keeps the later state of each track. A track that only {@code other} has is ignored if it has
   * expired, since this log may have collected its tombstone.
   */
  void mergeSnapshot(LogBatch other, Predicate<TrackState> isExpired) {
    // An earlier epoch's operation may be one whose state loses here, and must not count as
    // applied.
    int epochOrder =
        Integer.compare(getNewestEpoch(other.states()), getNewestEpoch(tracks.values()));
    if (epochOrder > 0 && !other.operations().isEmpty()) operations.clear();
    if (epochOrder >= 0) other.operations().forEach(this::addOperation);
    for (TrackState state : other.states()) {
      TrackState held = tracks.get(state.id());
      if (held == null ? !isExpired.test(state) : SEQUENCE_ORDER.compare(state, held) > 0) {
        putTrack(state);
      }
    }
    index = Math.max(index, other.index());
    versionFloor = Math.max(versionFloor, other.versionFloor());
  }

  private static int getNewestEpoch(Collection<TrackState> states) {
    return states.stream().mapToInt(TrackState::epoch).max().orElse(0);
  }

  /**
   * Prepares a new generation, which gives the tombstones their versions. An old log can hold an
   * expired track whose later states and tombstone every other post has collected.
   */
  void dropExpiredTracks(Predicate<TrackState> isExpired, long clusterTimeMillis) {
    tracks.replaceAll(
        (id, state) ->
            state.dropped() || !isExpired.test(state)
                ? state
                : state.withContents(
                    state.observation(),
                    state.attributes().withExpiredAt(clusterTimeMillis),
                    true));
  }

  void replaceTimes(Function<TrackState, RequestTimes> mapping) {
    tracks.replaceAll(
        (id, state) -> state.withAttributes(state.attributes().withTimes(mapping.apply(state))));
  }

  /**
   * Gives every track a version in the generation of {@code grant}, unless it has one. Returns
   * whether it did.
   */
  boolean enterGeneration(Grant grant) {
    int generation = grant.generation();
    if (Generations.getGeneration(index) >= generation) {
      return false;
    }
    tracks.replaceAll(
        (id, state) ->
            new TrackState(
                id,
                Generations.moveToGeneration(state.version(), generation),
                grant.epoch(),
                grant.owner().postId(),
                state.observation(),
                state.attributes(),
                state.dropped()));
    if (grant.reason() == Grant.Reason.FORCED_RECOVERY
        && grant.predecessors().stream().anyMatch(Pair::isFence)) {
      // A deposed owner's operation names a version that a fenced post may have assigned otherwise.
      operations.replaceAll(
          (id, operation) ->
              new Operation(
                  id,
                  operation.trackId(),
                  Generations.moveToGeneration(operation.version(), generation),
                  grant.epoch(),
                  grant.owner().postId(),
                  operation.isSuperseded(),
                  operation.sequencedAtMillis()));
    }
    index = Generations.moveToGeneration(index, generation);
    versionFloor = Generations.moveToGeneration(versionFloor, generation);
    return true;
  }
}
