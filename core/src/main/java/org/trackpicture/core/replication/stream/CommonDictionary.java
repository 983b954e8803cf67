package org.trackpicture.core.replication.stream;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trackpicture.core.codec.TrackEncoder;

/** The tracks of a shared encoder that other encoders hold with the same last state. */
final class CommonDictionary {
  /** A track that leaves the dictionary costs every member a first state at its next change. */
  private static final int MAX_LOST_TRACK_PERCENT = 2;

  private static final int ALWAYS_TOLERATED_LOST_COUNT = 16;

  private final TrackEncoder shared;
  private final Predicate<String> isTrackSent;
  private final int[] sharedSlots;
  private final BitSet lostIndexes = new BitSet();

  /** Per encoder, the slot of the track in each of {@link #sharedSlots}, or -1. */
  private final Map<TrackEncoder, int[]> slotsByEncoder = new HashMap<>();

  /** {@code isTrackSent} is false for the tracks of removed shards. It is called only as needed. */
  CommonDictionary(TrackEncoder shared, Predicate<String> isTrackSent) {
    this.shared = shared;
    this.isTrackSent = isTrackSent;
    sharedSlots =
        IntStream.range(0, shared.getSlotCount())
            .filter(slot -> shared.getTrackId(slot) != null)
            .toArray();
    slotsByEncoder.put(shared, sharedSlots);
  }

  /** Removes the tracks that the stream no longer sends. */
  void removeObsoleteTracks() {
    IntStream.range(0, sharedSlots.length)
        .filter(index -> !isSent(index))
        .forEach(lostIndexes::set);
  }

  private boolean isSent(int index) {
    return isTrackSent.test(Objects.requireNonNull(shared.getTrackId(sharedSlots[index])));
  }

  /**
   * Removes the tracks that {@code encoder} lacks and returns true, or changes nothing if they are
   * too many and {@code acceptsAnyLoss} is false.
   */
  boolean tryIntersect(TrackEncoder encoder, boolean acceptsAnyLoss) {
    int[] slots = encoder.findEqualSlots(shared, sharedSlots);
    BitSet lackedIndexes = new BitSet();
    for (int index = 0; index < slots.length; index++) {
      if (slots[index] < 0) {
        lackedIndexes.set(index);
      }
    }
    int maxLostCount = ALWAYS_TOLERATED_LOST_COUNT + slots.length * MAX_LOST_TRACK_PERCENT / 100;
    if (!acceptsAnyLoss
        && lackedIndexes.stream().filter(this::isSent).skip(maxLostCount).findAny().isPresent()) {
      return false;
    }
    lostIndexes.or(lackedIndexes);
    slotsByEncoder.put(encoder, slots);
    return true;
  }

  /** Returns the slots of the common tracks in {@code encoder}, in the same order for each. */
  int[] getSlots(TrackEncoder encoder) {
    int[] slots = Objects.requireNonNull(slotsByEncoder.get(encoder));
    int[] commonSlots = new int[slots.length - lostIndexes.cardinality()];
    for (int index = 0, count = 0; index < slots.length; index++) {
      if (!lostIndexes.get(index)) {
        commonSlots[count++] = slots[index];
      }
    }
    return commonSlots;
  }
}
