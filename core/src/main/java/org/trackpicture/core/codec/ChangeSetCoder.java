package org.trackpicture.core.codec;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.wire.MalformedDataException;

/** Codes which of the known tracks a frame changes, as an ascending list of slots. */
final class ChangeSetCoder {
  /** Up to this dictionary size, a flag for every slot takes negligible time. */
  private static final int MAX_WHOLE_SLOT_COUNT = 192;

  private static final int MIN_DENSE_SLOT_COUNT = 16;
  private static final int MAX_GAP_IN_RANGE = 160;

  private enum Layout {
    /** Each changed slot is a range by itself. */
    SPARSE,
    /** Ranges that begin and end with a changed slot, with a flag for each slot between. */
    RANGES,
    /** A flag for every slot. */
    WHOLE
  }

  private enum Field {
    LAYOUT,
    RANGE_COUNT,
    SKIPPED_SLOTS,
    RANGE_LENGTH
  }

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final ChangeFlagCoder flagCoder;
  private final ValueModel model;

  ChangeSetCoder(StreamState stream) {
    this.stream = stream;
    flagCoder = new ChangeFlagCoder(stream);
    dictionary = stream.dictionary;
    model = stream.createModel();
  }

  IntArrayList codeSlots(IntArrayList slots) {
    int ordinal = selectField(Field.LAYOUT, 0).codeSymbol(selectLayout(slots).ordinal(), 2);
    if (ordinal > Layout.WHOLE.ordinal()) {
      throw new MalformedDataException("change set layout " + ordinal + " is unknown");
    }
    stream.dense = ordinal != Layout.SPARSE.ordinal();
    IntArrayList result = new IntArrayList(slots.size(), -1);
    if (ordinal == Layout.WHOLE.ordinal()) {
      codeFlags(slots, 0, dictionary.getSlotCount(), result);
    } else {
      codeRanges(slots, result);
    }
    return result;
  }

  private Layout selectLayout(IntArrayList slots) {
    if (dictionary.getSlotCount() <= MAX_WHOLE_SLOT_COUNT) {
      return Layout.WHOLE;
    }
    int maxMedianGap = MAX_GAP_IN_RANGE / 4;
    int shortGapCount = 0;
    for (int index = 1; index < slots.size(); index++) {
      shortGapCount +=
          Quantizers.toBit(slots.getInt(index) - slots.getInt(index - 1) <= maxMedianGap);
    }
    return 2 * shortGapCount > slots.size() && slots.size() >= MIN_DENSE_SLOT_COUNT
        ? Layout.RANGES
        : Layout.SPARSE;
  }

  private void codeRanges(IntArrayList slots, IntArrayList result) {
    int rangeCount = 0;
    for (int index = 0; index < slots.size(); index = findRangeEnd(slots, index) + 1) {
      rangeCount++;
    }
    rangeCount =
        selectField(Field.RANGE_COUNT, Quantizers.toBit(stream.dense)).codeCount(rangeCount);
    int gapClass = Quantizers.toOctave(dictionary.getSlotCount() / Math.max(1, rangeCount));
    int nextSlot = 0;
    for (int range = 0; range < rangeCount; range++) {
      int firstIndex = result.size();
      int firstSlot =
          nextSlot
              + selectField(Field.SKIPPED_SLOTS, gapClass)
                  .codeCount(getSlot(slots, firstIndex) - nextSlot);
      result.addInt(dictionary.requireOccupied(firstSlot));
      int lastSlot = firstSlot;
      if (stream.dense) {
        lastSlot +=
            selectField(Field.RANGE_LENGTH, 0)
                .codeCount(getSlot(slots, findRangeEnd(slots, firstIndex)) - firstSlot);
      }
      if (lastSlot > firstSlot) {
        codeFlags(slots, firstSlot + 1, dictionary.requireOccupied(lastSlot), result);
        result.addInt(lastSlot);
      }
      nextSlot = lastSlot + 1;
    }
  }

  /** Codes a flag for each occupied slot from {@code startSlot} to before {@code endSlot}. */
  private void codeFlags(IntArrayList slots, int startSlot, int endSlot, IntArrayList result) {
    int nextChangedSlot = getSlot(slots, result.size());
    for (int slot = startSlot; slot < endSlot; slot++) {
      if (dictionary.isOccupied(slot) && flagCoder.codeChanged(slot, slot == nextChangedSlot)) {
        result.addInt(slot);
        nextChangedSlot = getSlot(slots, result.size());
      }
    }
  }

  /** Returns the index of the last slot of the range that starts at {@code startIndex}. */
  private int findRangeEnd(IntArrayList slots, int startIndex) {
    int index = startIndex;
    while (stream.dense
        && index + 1 < slots.size()
        && slots.getInt(index + 1) - slots.getInt(index) <= MAX_GAP_IN_RANGE) {
      index++;
    }
    return index;
  }

  /** Returns -1 beyond the end of {@code slots}, which is empty in a decoder. */
  private static int getSlot(IntArrayList slots, int index) {
    return index < slots.size() ? slots.getInt(index) : -1;
  }

  private ValueModel selectField(Field field, int context) {
    return model.selectContext(Quantizers.combineContexts(context, field.ordinal()));
  }
}
