package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/**
 * The states of one frame in the order of coding: updates by slot, then new tracks by id. A decoder
 * uses {@link #EMPTY}, which returns placeholders for the coders to ignore.
 */
final class FramePlan {
  /** Numbers with a common prefix ascend in this order, which makes their differences small. */
  static final Comparator<String> ID_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  static final FramePlan EMPTY = new FramePlan(List.of(), new TrackDictionary());

  private static final TrackState PLACEHOLDER =
      new TrackState("", 0, 0, 0, new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, false);

  private final TrackState[] states;

  /** For each update, its slot in the high half and its index in the low half. */
  private final long[] keys;

  private final int updateCount;
  private final List<TrackState> newStates = new ArrayList<>();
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
    int keyCount = 0;
    for (int index = 0; index < states.length; index++) {
      int slot = slotIndex.findSlot(states[index].id());
      if (slot >= 0) {
        keys[keyCount++] = (long) slot << 32 | index;
      } else {
        newStates.add(states[index]);
      }
    }
    updateCount = keyCount;
    Arrays.sort(keys, 0, keyCount);
    newStates.sort(Comparator.comparing(TrackState::id, ID_ORDER));
  }

  int getUpdateCount() {
    return updateCount;
  }

  int getSlot(int updateIndex) {
    return updateIndex < updateCount ? (int) (keys[updateIndex] >>> 32) : -1;
  }

  TrackState getUpdate(int updateIndex) {
    return updateIndex < updateCount ? states[(int) keys[updateIndex]] : PLACEHOLDER;
  }

  /** Returns the number of updates from {@code updateIndex} that have the same slot. */
  int countUpdates(int updateIndex) {
    int endIndex = updateIndex + 1;
    while (endIndex < updateCount && getSlot(endIndex) == getSlot(updateIndex)) {
      endIndex++;
    }
    return endIndex - updateIndex;
  }

  boolean hasOnlyDrops() {
    return updateCount > 0
        && IntStream.range(0, updateCount).allMatch(index -> getUpdate(index).dropped());
  }

  IntArrayList getChangedSlots() {
    IntArrayList slots = new IntArrayList(updateCount, -1);
    for (int index = 0; index < updateCount; index += countUpdates(index)) {
      slots.addInt(getSlot(index));
    }
    return slots;
  }

  /** Returns the number of states of new tracks, their updates included. */
  int getNewStateCount() {
    return newStates.size();
  }

  TrackState getNewState(int newIndex) {
    return newIndex < newStates.size() ? newStates.get(newIndex) : PLACEHOLDER;
  }

  /** Returns the number of new states from {@code newIndex} that have the same id. */
  int countNewStates(int newIndex) {
    int endIndex = newIndex + 1;
    while (endIndex < newStates.size()
        && newStates.get(endIndex).id().equals(newStates.get(newIndex).id())) {
      endIndex++;
    }
    return endIndex - newIndex;
  }

  /** Returns the 7/8 quantile of the times, which a few wrong sensor clocks do not move. */
  long estimateFrameTime(long previousFrameTime, int maxSampleCount) {
    if (times.length == 0) {
      return previousFrameTime;
    }
    long[] samples = new long[Math.min(times.length, maxSampleCount)];
    Arrays.setAll(samples, index -> times[(int) ((long) index * times.length / samples.length)]);
    Arrays.sort(samples);
    return samples[samples.length * 7 / 8];
  }
}
