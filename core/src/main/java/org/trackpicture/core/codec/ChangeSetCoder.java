package org.trackpicture.core.codec;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.wire.MalformedDataException;

/** Codes which of the known tracks a frame changes, as an ascending list of slots. */
final class ChangeSetCoder {
  /** Up to this dictionary size, a flag for every slot takes negligible time. */
  private static final int MAX_WHOLE_SLOT_COUNT = 192;

  private static final int MIN_DENSE_SLOT_COUNT = 16;

  /** Flags take fewer bits than gaps at any density, but this many take several microseconds. */
  private static final int MAX_MEDIAN_GAP = 768;

  /** A gap with more due tracks probably has changes that a later frame will hold. */
  private static final int MAX_DUE_COUNT_IN_GAP = 160;

  private static final int MAX_GAP_IN_RANGE = 8192;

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
    RANGE_LENGTH,
    OTHER_GROUP_SLOT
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

  /** A frame that {@code hasOnlyDrops} says nothing about the other slots. */
  IntArrayList codeSlots(IntArrayList slots, boolean hasOnlyDrops) {
    Layout layout = hasOnlyDrops ? Layout.SPARSE : selectLayout(slots);
    int ordinal = selectField(Field.LAYOUT, 0).codeSymbol(layout.ordinal(), 2);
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
    int shortGapCount = 0;
    for (int index = 1; index < slots.size(); index++) {
      shortGapCount +=
          Quantizers.toBit(slots.getInt(index) - slots.getInt(index - 1) <= MAX_MEDIAN_GAP);
    }
    return 2 * shortGapCount > slots.size() && slots.size() >= MIN_DENSE_SLOT_COUNT
        ? Layout.RANGES
        : Layout.SPARSE;
  }

  private void codeRanges(IntArrayList slots, IntArrayList result) {
    IntArrayList lastSlots = new IntArrayList();
    for (int index = 0; index < slots.size(); index++) {
      index = findRangeEnd(slots, index);
      lastSlots.addInt(slots.getInt(index));
    }
    int rangeCount =
        selectField(Field.RANGE_COUNT, Quantizers.toBit(stream.dense)).codeCount(lastSlots.size());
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
            selectField(Field.RANGE_LENGTH, 0).codeCount(getSlot(lastSlots, range) - firstSlot);
      }
      if (lastSlot > firstSlot) {
        codeFlags(slots, firstSlot + 1, dictionary.requireOccupied(lastSlot), result);
        result.addInt(lastSlot);
      }
      nextSlot = lastSlot + 1;
    }
  }

  /**
   * Codes a flag for each track from {@code startSlot} to before {@code endSlot}. The tracks of
   * other groups are many and rarely change, so they have no flags.
   */
  private void codeFlags(IntArrayList slots, int startSlot, int endSlot, IntArrayList result) {
    for (int slot = startSlot; slot < endSlot; slot++) {
      int otherGroupSlot = codeOtherGroupSlot(slots, result.size(), slot, endSlot);
      int nextChangedSlot = getSlot(slots, result.size());
      for (; slot < otherGroupSlot; slot++) {
        if (!flagCoder.isInOtherGroup(slot)
            && dictionary.isOccupied(slot)
            && flagCoder.codeChanged(slot, slot == nextChangedSlot)) {
          result.addInt(slot);
          nextChangedSlot = getSlot(slots, result.size());
        }
      }
      if (slot < endSlot) {
        result.addInt(dictionary.requireOccupied(slot));
      }
    }
  }

  /**
   * Returns the first of {@code slots} from {@code startIndex} that is in another group, or {@code
   * endSlot}.
   */
  private int codeOtherGroupSlot(IntArrayList slots, int startIndex, int startSlot, int endSlot) {
    if (stream.group == 0) {
      return endSlot;
    }
    int slot = endSlot;
    for (int index = startIndex; index < slots.size() && slots.getInt(index) < slot; index++) {
      slot = flagCoder.isInOtherGroup(slots.getInt(index)) ? slots.getInt(index) : slot;
    }
    int symbol =
        selectField(Field.OTHER_GROUP_SLOT, 0)
            .codeCount(slot == endSlot ? 0 : slot - startSlot + 1);
    return symbol == 0 ? endSlot : Math.min(endSlot, startSlot + symbol - 1);
  }

  /** Returns the index of the last slot of the range that starts at {@code startIndex}. */
  private int findRangeEnd(IntArrayList slots, int startIndex) {
    int index = startIndex;
    while (stream.dense
        && index + 1 < slots.size()
        && isShortGap(slots.getInt(index), slots.getInt(index + 1))) {
      index++;
    }
    return index;
  }

  private boolean isShortGap(int startSlot, int endSlot) {
    int slotCount = endSlot - startSlot;
    if (slotCount > MAX_GAP_IN_RANGE) {
      return false;
    }
    for (int slot = startSlot; slot < endSlot && slotCount > MAX_DUE_COUNT_IN_GAP; slot++) {
      slotCount -= Quantizers.toBit(!dictionary.isOccupied(slot) || !flagCoder.isDue(slot));
    }
    return slotCount <= MAX_DUE_COUNT_IN_GAP;
  }

  /** Returns -1 beyond the end of {@code slots}, which is empty in a decoder. */
  private static int getSlot(IntArrayList slots, int index) {
    return index < slots.size() ? slots.getInt(index) : -1;
  }

  private ValueModel selectField(Field field, int context) {
    return model.selectContext(Quantizers.combineContexts(context, field.ordinal()));
  }
}
