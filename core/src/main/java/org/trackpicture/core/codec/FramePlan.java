package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/**
 * The header of one frame, and its states in the order of coding: updates by slot, then new tracks
 * by id. A decoder uses {@link #EMPTY}, which returns placeholders for the coders to ignore.
 */
final class FramePlan {
  /** Numbers with a common prefix ascend in this order, which makes their differences small. */
  static final Comparator<String> ID_ORDER =
      (first, second) ->
          first.length() == second.length()
              ? first.compareTo(second)
              : first.length() - second.length();

  static final FramePlan EMPTY = new FramePlan(List.of(), new TrackDictionary(null));

  private static final int MAX_TIME_SAMPLE_COUNT = 16;
  private static final TrackState PLACEHOLDER =
      new TrackState("", 0, 0, 0, new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, false);

  // The header, which an encoder sets. StreamState describes the fields.
  StreamState.Model model = StreamState.Model.FAST;
  long time;
  int extraMillis;
  int group;
  long holdMillis;
  boolean hasEpochTimes;

  private final TrackState[] states;

  /** For each state, its slot or -1 in the high half, and its index in the low half. */
  private final long[] keys;

  private final int updateCount;
  private final long[] times;

  FramePlan(List<TrackState> frameStates, TrackDictionary dictionary) {
    states = frameStates.toArray(new TrackState[0]);
    keys = new long[states.length];
    times = new long[states.length];
    SlotIndex slotIndex = dictionary.getSlotIndex();
    // Each short loop loads one level of the data into the cache, with overlapping misses.
    for (int index = 0; index < states.length; index++) {
      times[index] = states[index].observation().time();
      keys[index] = states[index].id().hashCode();
    }
    for (int index = 0; index < states.length; index++) {
      keys[index] = slotIndex.guessSlot((int) keys[index]);
    }
    for (long slot : keys) {
      if (slot >= 0) {
        dictionary.prefetchSlot((int) slot);
      }
    }
    List<Integer> newIndexes = new ArrayList<>();
    for (int index = 0; index < states.length; index++) {
      int slot = slotIndex.findSlot(states[index].id());
      if (slot >= 0) {
        keys[index - newIndexes.size()] = (long) slot << 32 | index;
      } else {
        newIndexes.add(index);
      }
    }
    updateCount = states.length - newIndexes.size();
    Arrays.sort(keys, 0, updateCount);
    newIndexes.sort((first, second) -> ID_ORDER.compare(states[first].id(), states[second].id()));
    for (int index = updateCount; index < keys.length; index++) {
      keys[index] = -1L << 32 | newIndexes.get(index - updateCount);
    }
  }

  int getUpdateCount() {
    return updateCount;
  }

  /** Returns the number of states of new tracks, their updates included. */
  int getNewStateCount() {
    return states.length - updateCount;
  }

  /** Returns the index in the encoder's argument of the state that is coded at {@code rank}. */
  int getIndex(int rank) {
    return (int) keys[rank];
  }

  int getSlot(int rank) {
    return rank < keys.length ? (int) (keys[rank] >> 32) : -1;
  }

  TrackState getState(int rank) {
    return rank < keys.length ? states[getIndex(rank)] : PLACEHOLDER;
  }

  /** Returns the number of states from {@code rank} that belong to one track. */
  int countStates(int rank) {
    int end = rank + 1;
    while (end < keys.length
        && getSlot(end) == getSlot(rank)
        && (rank < updateCount || getState(end).id().equals(getState(rank).id()))) {
      end++;
    }
    return end - rank;
  }

  boolean hasOnlyDrops() {
    int dropCount = 0;
    while (dropCount < updateCount && getState(dropCount).dropped()) {
      dropCount++;
    }
    return dropCount > 0 && dropCount == updateCount;
  }

  int[] getChangedSlots() {
    int[] slots = new int[updateCount];
    int count = 0;
    for (int rank = 0; rank < updateCount; rank += countStates(rank)) {
      slots[count++] = getSlot(rank);
    }
    return count == updateCount ? slots : Arrays.copyOf(slots, count);
  }

  /** Returns the 7/8 quantile of the times, which a few wrong sensor clocks do not move. */
  long estimateFrameTime(long previousFrameTime) {
    if (times.length == 0) {
      return previousFrameTime;
    }
    long[] samples = new long[Math.min(times.length, MAX_TIME_SAMPLE_COUNT)];
    Arrays.setAll(samples, index -> times[(int) ((long) index * times.length / samples.length)]);
    Arrays.sort(samples);
    return samples[samples.length * 7 / 8];
  }
}
