package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toSignedRealClass;
import static org.trackpicture.core.codec.TrackVariables.DUE_TIME;
import static org.trackpicture.core.codec.TrackVariables.EXAMINED_TIME;
import static org.trackpicture.core.codec.TrackVariables.SPREAD_AND_CLASS;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Codes which of the known tracks a frame changes. The frame examines a cyclic range of slots. Its
 * <i>candidates</i> are the tracks of the frame's group whose wake time has passed, and each has a
 * flag. The other changes are few, and are coded as gaps.
 */
final class ChangeSetCoder {
  static final int GROUP_COUNT = 16;

  /** The bits of a schedule's classes below its regularity, which has three. */
  static final int TRACK_CLASS_BITS = 7;

  /** A frame examines every slot of a dictionary up to this size. */
  private static final int MAX_WHOLE_SLOT_COUNT = 192;

  /** A frame with fewer changes says little about the other slots, and examines none. */
  private static final int MIN_DENSE_SLOT_COUNT = 16;

  /** A track that has missed this many periods and this time is no longer a candidate. */
  private static final int MAX_MISSED_PERIOD_COUNT = 16;

  private static final int MAX_OVERDUE_MILLIS = 20_000;

  /** A track with an unknown period may report this rarely. */
  private static final int MAX_PERIOD_MILLIS = 400_000;

  // A row of weights has one for each class of the end of the window.
  private static final int TIME_CLASS_COUNT = 16;
  private static final int MISS_CLASS_COUNT = 4;
  private static final int ROWS_PER_CONTEXT = MISS_CLASS_COUNT << TRACK_CLASS_BITS;

  /** Only one flag in this many tells its table that its rows are frequent. */
  private static final int MARKING_INTERVAL = 256;

  private enum Field {
    RANGE_START,
    RANGE_LENGTH,
    OTHER_COUNT,
    OTHER_GAP
  }

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final TrackVariables track;
  private final ValueModel model;
  private final RowTable flagWeights;

  /** For each group, where its last range ended and so where a sweep continues. */
  private final int[] cursors;

  private int[] candidates = {};

  /** When the previous sweep passed the slots near the present candidate. */
  private int sweepTime;

  ChangeSetCoder(StreamState stream) {
    this.stream = stream;
    dictionary = stream.dictionary;
    track = stream.variables;
    model = stream.createModel();
    flagWeights = new RowTable(stream, 2 * ROWS_PER_CONTEXT, TIME_CLASS_COUNT);
    cursors = stream.createLearnedArray(GROUP_COUNT, 0);
  }

  /** {@code slots} ascend. A frame that {@code hasOnlyDrops} says nothing about the other slots. */
  IntArrayList codeSlots(int[] slots, boolean hasOnlyDrops) {
    int slotCount = dictionary.getSlotCount();
    track.reserveSlots(slotCount);
    int start = 0;
    int length = slotCount <= MAX_WHOLE_SLOT_COUNT && !hasOnlyDrops ? slotCount : 0;
    if (length == 0 && slots.length >= MIN_DENSE_SLOT_COUNT && !hasOnlyDrops) {
      int index = findLargestGapEnd(slots, slotCount);
      start = slots[index];
      length =
          Math.floorMod(slots[(index + slots.length - 1) % slots.length] - start, slotCount) + 1;
    }
    length =
        model
                .selectField(Field.RANGE_LENGTH, stream.group)
                .codeCount(length == slotCount ? 0 : length + 1)
            - 1;
    if (length < 0) {
      start = 0;
      length = slotCount;
    } else if (length > 0) {
      int cursor = cursors[stream.group];
      start =
          cursor
              + (int) model.selectField(Field.RANGE_START, stream.group).codeSigned(start - cursor);
      dictionary.requireSlot(length);
      cursors[stream.group] = (dictionary.requireSlot(start) + length) % slotCount;
    }
    stream.dense = length > 0;
    if (candidates.length <= length) {
      candidates = new int[slotCount + slotCount / 8 + 1];
    }
    int count = findCandidates(0, start + length - slotCount, 0);
    count = findCandidates(start, Math.min(slotCount, start + length), count);
    IntArrayList result = new IntArrayList(Math.max(slots.length, count / 2), -1);
    IntArrayList others = codeFlags(slots, count, result);
    return codeOtherSlots(others, start, length == 0 ? slotCount : length, result);
  }

  private static int findLargestGapEnd(int[] slots, int slotCount) {
    int largestIndex = 0;
    int largestGap = slots[0] + slotCount - slots[slots.length - 1];
    for (int index = 1; index < slots.length; index++) {
      if (slots[index] - slots[index - 1] > largestGap) {
        largestGap = slots[index] - slots[index - 1];
        largestIndex = index;
      }
    }
    return largestIndex;
  }

  /** The loop has no branch, because it visits about 30 slots for each update. */
  private int findCandidates(int startSlot, int endSlot, int startCount) {
    int[] wakeTimes = track.wakeTimes;
    int[] slots = candidates;
    int now = stream.frameMillis;
    int groupBits = stream.group == 0 ? (1 << GROUP_COUNT) - 1 : 1 << stream.group | 1;
    int count = startCount;
    for (int slot = startSlot; slot < endSlot; slot++) {
      int wakeTime = wakeTimes[slot];
      slots[count] = slot;
      // The second term admits a wake time of 0.
      int isAwake = ((wakeTime - now) | ((wakeTime - 1) & ~wakeTime)) >>> 31;
      count += isAwake & (groupBits >> (wakeTime & (GROUP_COUNT - 1)));
    }
    return count;
  }

  /** Adds the changed candidates to {@code result}, and returns the other {@code slots}. */
  private IntArrayList codeFlags(int[] slots, int candidateCount, IntArrayList result) {
    IntArrayList others = new IntArrayList();
    int nextIndex = 0;
    sweepTime = stream.frameMillis - (1 << 29);
    for (int index = 0; index < candidateCount; index++) {
      int slot = candidates[index];
      while (nextIndex < slots.length && slots[nextIndex] < slot) {
        others.addInt(slots[nextIndex++]);
      }
      if (codeFlag(slot, nextIndex < slots.length && slots[nextIndex] == slot)) {
        result.addInt(slot);
        nextIndex++;
      }
    }
    while (nextIndex < slots.length) {
      others.addInt(slots[nextIndex++]);
    }
    return others;
  }

  /** Codes whether {@code slot} has changed since it was last examined. */
  private boolean codeFlag(int slot, boolean hasChanged) {
    int dueTime = track.getSchedule(slot, DUE_TIME);
    int spreadAndClass = track.getSchedule(slot, SPREAD_AND_CLASS);
    float period = track.getPeriod(slot);
    int now = stream.frameMillis - stream.holdMillis;
    int startTime = updateExaminedTime(slot) - dueTime;
    if (stream.maxAgeMillis > 0) {
      startTime = Math.max(startTime, now - stream.maxAgeMillis - dueTime);
    }
    // The window is measured from the nearest report that the track has not yet missed.
    int missCount = period == 0 ? 0 : Math.max(0, (int) (startTime / period + 0.6f));
    float classesPerMillisecond = 2.5f * Float.intBitsToFloat(spreadAndClass);
    int startClass = classifyTime((startTime - missCount * period) * classesPerMillisecond);
    int endClass = classifyTime((now - dueTime - missCount * period) * classesPerMillisecond);
    int missClass = Math.min(MISS_CLASS_COUNT - 1, missCount);
    int trackClass = spreadAndClass & ((1 << TRACK_CLASS_BITS) - 1);
    int windowClass = (spreadAndClass >> TRACK_CLASS_BITS & 7) * TIME_CLASS_COUNT + startClass;
    int first = trackClass * MISS_CLASS_COUNT + missClass;
    int second = ROWS_PER_CONTEXT + windowClass * MISS_CLASS_COUNT + missClass;
    if ((slot + now) % MARKING_INTERVAL == 0) {
      flagWeights.markFrequent(first);
      flagWeights.markFrequent(second);
    }
    if (Logistic.codeBit(
            stream.coder,
            flagWeights.getRow(first),
            flagWeights.getRow(second),
            endClass,
            toBit(hasChanged))
        != 0) {
      return true;
    }
    if (stream.maxAgeMillis == 0) {
      track.setSchedule(slot, EXAMINED_TIME, dueTime + Math.max(startTime, now - dueTime));
    }
    if (startTime
        > MAX_OVERDUE_MILLIS
            + (period == 0 ? MAX_PERIOD_MILLIS : MAX_MISSED_PERIOD_COUNT * period)) {
      track.suspendSlot(slot, now);
    }
    return false;
  }

  private static int classifyTime(float time) {
    return TIME_CLASS_COUNT / 2 + toSignedRealClass(time, TIME_CLASS_COUNT / 2 - 1);
  }

  /** A slot that was no candidate of the previous sweep was examined with those that were. */
  private int updateExaminedTime(int slot) {
    int examinedTime = track.getSchedule(slot, EXAMINED_TIME);
    int sleepMask = (examinedTime - track.wakeTimes[slot] - GROUP_COUNT) >> 31;
    examinedTime += Math.max(0, sweepTime - stream.holdMillis - examinedTime) & sleepMask;
    sweepTime += (examinedTime - sweepTime) & ~sleepMask;
    track.setSchedule(slot, EXAMINED_TIME, examinedTime);
    return examinedTime;
  }

  /**
   * Codes {@code others} in the cyclic order from {@code start}, and merges them into {@code
   * flagged}.
   */
  private IntArrayList codeOtherSlots(
      IntArrayList others, int start, int length, IntArrayList flagged) {
    int slotCount = dictionary.getSlotCount();
    int count =
        model
            .selectField(Field.OTHER_COUNT, 2 * stream.group + toBit(stream.dense))
            .codeCount(others.size());
    if (count == 0) {
      return flagged;
    }
    int[] offsets = new int[dictionary.requireSlot(count - 1) + 1];
    for (int index = 0; index < others.size(); index++) {
      offsets[index] = Math.floorMod(others.getInt(index) - start, slotCount);
    }
    Arrays.sort(offsets);
    int gapClass = Quantizers.toOctave(length / count);
    int nextOffset = 0;
    for (int offset : offsets) {
      nextOffset += model.selectField(Field.OTHER_GAP, gapClass).codeCount(offset - nextOffset);
      flagged.addInt(
          dictionary.requireOccupied((start + dictionary.requireSlot(nextOffset++)) % slotCount));
    }
    int[] slots = flagged.toIntArray();
    Arrays.sort(slots);
    return new IntArrayList(slots, slots.length, -1);
  }
}
