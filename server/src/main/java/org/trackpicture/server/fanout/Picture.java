package org.trackpicture.server.fanout;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.SlotIndex;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * The fan-out thread's copy of the tracks. Each track has a dense index, its slot. A state is a row
 * of primitives that an update overwrites, so the garbage collector has nothing to copy or scan.
 */
final class Picture {
  /** The track index of a state that came without one. A wrong index only costs a lookup by id. */
  static final int DEFAULT_TRACK_INDEX = 0;

  /** Longer than any reordering in the ring, so that an older state cannot revive a track. */
  private static final long TOMBSTONE_RETENTION_NANOS = 60_000_000_000L;

  private static final int VERSION = 0;
  private static final int TIME = 1;
  private static final int LATITUDE_LONGITUDE = 2;
  private static final int ALTITUDE_SPEED = 3;
  private static final int COURSE_EPOCH = 4;
  private static final int OWNER_CATEGORIES = 5;
  private static final int ROW_LENGTH = 6;

  private record Tombstone(int slot, long version, long collectAtNanos) {}

  private @Nullable String[] ids = new String[0];
  private final SlotIndex index = new SlotIndex(slot -> ids[slot]);
  private final IntArrayList freeSlots = new IntArrayList();
  private final Deque<Tombstone> tombstones = new ArrayDeque<>();
  private final Map<String, String> primaryIdsByAlias = new HashMap<>();
  private final TrackExtents extents = new TrackExtents();
  private long[] rows = new long[0];
  private Attributes[] attributesBySlot = new Attributes[0];
  private long[] amendmentNanosBySlot = new long[0];
  private int[] slotsByTrackIndex = new int[0];
  private int[] guessedSlots = new int[0];
  private int slotCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
  private long prefetchChecksum;

  @Nullable Step applyState(TrackState track, long nowNanos) {
    return applyState(track, DEFAULT_TRACK_INDEX, nowNanos);
  }

  /** Stores {@code track} and returns the step to it, or null if its version is not newer. */
  @Nullable Step applyState(TrackState track, int trackIndex, long nowNanos) {
    int slot = findSlot(track.id(), trackIndex);
    TrackState previous = slot < 0 ? null : getTrack(slot);
    if (previous == null) {
      slot = allocateSlot(track.id());
    } else if (previous.version() >= track.version()) {
      return null;
    }
    writeRow(slot, track, previous, nowNanos);
    if (previous != null) {
      addEarlierState(slot, previous, track, nowNanos);
    }
    if (track.dropped()) {
      tombstones.add(new Tombstone(slot, track.version(), nowNanos + TOMBSTONE_RETENTION_NANOS));
    }
    return new Step(slot, track, previous == null ? 0 : previous.version(), previous);
  }

  void addEarlierState(int slot, TrackState earlier, TrackState track, long nowNanos) {
    extents.addStep(slot, earlier, track, nowNanos);
  }

  /** Returns whether a client with {@code filter} can still show an earlier state of the track. */
  boolean mayHaveMatched(Step step, TrackFilter filter, long nowNanos) {
    return extents.intersectsFilter(step.slot(), filter, nowNanos)
        && step.track().id().startsWith(filter.idPrefix());
  }

  private int findSlot(String trackId, int trackIndex) {
    int slot = guessSlot(trackIndex);
    // The ids are usually the same instance, and then neither is read.
    if (slot >= slotCount || !Objects.equals(ids[slot], trackId)) {
      slot = index.findSlot(trackId);
      slotsByTrackIndex[trackIndex] = Math.max(0, slot);
    }
    return slot;
  }

  private int guessSlot(int trackIndex) {
    if (trackIndex >= slotsByTrackIndex.length) {
      slotsByTrackIndex = Arrays.copyOf(slotsByTrackIndex, trackIndex + trackIndex / 2 + 1);
    }
    return slotsByTrackIndex[trackIndex];
  }

  /**
   * Loads what applying {@code tracks} will read. In these short loops the cache misses of several
   * tracks overlap; in {@link #applyState} each would wait for the one before it.
   */
  void prefetchRows(List<TrackState> tracks, int[] trackIndexes) {
    int trackCount = tracks.size();
    if (guessedSlots.length < trackCount) {
      guessedSlots = new int[trackCount];
    }
    long checksum = 0;
    for (int position = 0; position < trackCount; position++) {
      TrackState track = tracks.get(position);
      checksum += track.observation().course();
      guessedSlots[position] = guessSlot(trackIndexes[position]);
    }
    for (int position = 0; position < trackCount; position++) {
      int slot = guessedSlots[position];
      if (slot < slotCount) {
        checksum += rows[slot * ROW_LENGTH] + rows[slot * ROW_LENGTH + ROW_LENGTH - 1];
        checksum += extents.prefetchSlot(slot);
        checksum += ids[slot] == null || attributesBySlot[slot] == null ? 1 : 0;
      }
    }
    prefetchChecksum = checksum;
  }

  /** Returns a negative value if the picture has neither the track nor its tombstone. */
  int findSlotById(String trackId) {
    return index.findSlot(trackId);
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns {@link FilterColumns#computeCategories} of the track in {@code slot}. */
  int getCategories(int slot) {
    return (int) rows[slot * ROW_LENGTH + OWNER_CATEGORIES];
  }

  /** Returns a new object for each call, or null for a free slot. */
  @Nullable TrackState getTrack(int slot) {
    String id = ids[slot];
    if (id == null) {
      return null;
    }
    int row = slot * ROW_LENGTH;
    return new TrackState(
        id,
        rows[row + VERSION],
        (int) rows[row + COURSE_EPOCH],
        getHighHalf(rows[row + OWNER_CATEGORIES]),
        new Observation(
            rows[row + TIME],
            getHighHalf(rows[row + LATITUDE_LONGITUDE]),
            (int) rows[row + LATITUDE_LONGITUDE],
            getHighHalf(rows[row + ALTITUDE_SPEED]),
            (int) rows[row + ALTITUDE_SPEED],
            getHighHalf(rows[row + COURSE_EPOCH])),
        attributesBySlot[slot],
        getCategories(slot) == FilterColumns.NOT_LIVE);
  }

  /** Returns the id of the track that lists {@code trackId} as an alias, or else that id. */
  String resolveId(String trackId) {
    return primaryIdsByAlias.getOrDefault(trackId, trackId);
  }

  /** Returns the track or its primary, or null if that is unknown or dropped. */
  @Nullable TrackState findLiveTrack(String trackId) {
    TrackState track = findState(resolveId(trackId));
    return track == null || track.dropped() ? null : track;
  }

  /** Returns the track or its tombstone, or null if the picture has neither. */
  @Nullable TrackState findState(String trackId) {
    int slot = index.findSlot(trackId);
    return slot < 0 ? null : getTrack(slot);
  }

  List<TrackState> getLiveTracks() {
    List<TrackState> tracks = new ArrayList<>(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      TrackState track = getTrack(slot);
      if (track != null && !track.dropped()) {
        tracks.add(track);
      }
    }
    return tracks;
  }

  List<String> findTrackIds(String source) {
    List<String> trackIds = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      TrackState track = attributesBySlot[slot].belongsOnlyTo(source) ? getTrack(slot) : null;
      if (track != null && !track.dropped()) {
        trackIds.add(track.id());
      }
    }
    return trackIds;
  }

  ShownAmendment getLastAmendment(String trackId) {
    int slot = index.findSlot(resolveId(trackId));
    if (slot < 0) {
      return ShownAmendment.NONE;
    }
    Origin origin = attributesBySlot[slot].getLastAmendment();
    return new ShownAmendment(
        origin == null ? 0 : origin.decidedAtMillis(),
        origin == null ? 0 : amendmentNanosBySlot[slot]);
  }

  /** Frees the slots of old tombstones, except those whose drop a subscriber has yet to get. */
  void collectTombstones(long nowNanos, IntPredicate isSlotShown) {
    while (!tombstones.isEmpty() && nowNanos - tombstones.getFirst().collectAtNanos() >= 0) {
      Tombstone tombstone = tombstones.removeFirst();
      TrackState track = getTrack(tombstone.slot());
      if (track == null || !track.dropped() || track.version() != tombstone.version()) {
        continue;
      }
      if (isSlotShown.test(tombstone.slot())) {
        tombstones.add(
            new Tombstone(tombstone.slot(), track.version(), nowNanos + TOMBSTONE_RETENTION_NANOS));
      } else {
        index.removeSlot(track.id(), tombstone.slot());
        ids[tombstone.slot()] = null;
        freeSlots.pushInt(tombstone.slot());
        setAttributes(tombstone.slot(), track.id(), Attributes.NONE);
      }
    }
  }

  private int allocateSlot(String id) {
    int slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
    if (slot == attributesBySlot.length) {
      attributesBySlot = Arrays.copyOf(attributesBySlot, slot + slot / 8 + 16);
      rows = Arrays.copyOf(rows, attributesBySlot.length * ROW_LENGTH);
      ids = Arrays.copyOf(ids, attributesBySlot.length);
      amendmentNanosBySlot = Arrays.copyOf(amendmentNanosBySlot, attributesBySlot.length);
    }
    ids[slot] = id;
    extents.clearSlot(slot);
    attributesBySlot[slot] = Attributes.NONE;
    index.addSlot(id, slot);
    return slot;
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeRow(int slot, TrackState track, @Nullable TrackState previous, long nowNanos) {
    int row = slot * ROW_LENGTH;
    Observation observation = track.observation();
    rows[row + VERSION] = track.version();
    rows[row + TIME] = observation.time();
    rows[row + LATITUDE_LONGITUDE] = joinHalves(observation.latitude(), observation.longitude());
    rows[row + ALTITUDE_SPEED] = joinHalves(observation.altitude(), observation.speed());
    rows[row + COURSE_EPOCH] = joinHalves(observation.course(), track.epoch());
    boolean keepsCategories = FilterColumns.keepsCategories(previous, track);
    rows[row + OWNER_CATEGORIES] =
        joinHalves(
            track.ownerId(),
            keepsCategories ? getCategories(slot) : FilterColumns.computeCategories(track));
    // A decoder passes the same instances until a snapshot replaces them. Holding those saves a
    // copy, a write barrier, and the cache misses of comparing their contents.
    if (track.id() != ids[slot]) {
      ids[slot] = track.id();
    }
    if (track.attributes() != attributesBySlot[slot]) {
      if (!Objects.equals(
          track.attributes().getLastAmendment(), attributesBySlot[slot].getLastAmendment())) {
        amendmentNanosBySlot[slot] = nowNanos;
      }
      setAttributes(slot, track.id(), track.attributes());
    }
  }

  private void setAttributes(int slot, String trackId, Attributes attributes) {
    attributesBySlot[slot]
        .getMergedIds()
        .forEach(aliasId -> primaryIdsByAlias.remove(aliasId, trackId));
    if (attributes.findPrimaryId() == null) {
      attributes.getMergedIds().forEach(aliasId -> primaryIdsByAlias.put(aliasId, trackId));
    }
    attributesBySlot[slot] = attributes;
  }

  private static long joinHalves(int highHalf, int lowHalf) {
    return ((long) highHalf << Integer.SIZE) | Integer.toUnsignedLong(lowHalf);
  }

  private static int getHighHalf(long value) {
    return (int) (value >> Integer.SIZE);
  }
}
