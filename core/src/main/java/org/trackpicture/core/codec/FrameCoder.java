package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.TrackState;

/**
 * The elements of a frame, in both directions; {@code docs/codec.md} gives their order. An instance
 * holds all that a stream has learned, apart from its dictionary.
 */
final class FrameCoder {
  private static final int PREFETCH_SLOT_COUNT = 32;
  private static final int GAP_CLASS_COUNT = 32;

  // The contexts of the header. Those of the gaps between slots follow them.
  private static final int FRAME_TIME = 0;
  private static final int UPDATE_COUNT = 1;
  private static final int NEW_STATE_COUNT = 2;
  private static final int NEW_TRACK_UPDATE_COUNT = 3;
  private static final int FIRST_GAP_CONTEXT = 4;

  private enum FullField {
    FRAME_TIME,
    FRAME_TICKS,
    GROUP,
    REPEATS_SLOTS
  }

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final TimingCoder timingCoder;
  private final StateCoder stateCoder;
  private final ChangeSetCoder changeSetCoder;
  private final ResidualModel headerModel;
  private final ValueModel fullHeaderModel;
  private final int[] frameInterval;

  FrameCoder(StreamState stream) {
    this.stream = stream;
    dictionary = stream.dictionary;
    timingCoder = new TimingCoder(stream);
    stateCoder = new StateCoder(stream, timingCoder);
    changeSetCoder = new ChangeSetCoder(stream);
    headerModel = new ResidualModel(stream, FIRST_GAP_CONTEXT + GAP_CLASS_COUNT);
    fullHeaderModel = stream.createModel();
    frameInterval = stream.createLearnedArray(1, 0);
  }

  /** Codes a frame. {@code handler} gets each state with its slot. */
  void codeFrame(FramePlan plan, FrameHeader header, TrackDecoder.StateHandler handler) {
    codeHeader(header);
    if (stream.fullModel) {
      codeFullUpdates(plan, handler);
    } else {
      codeFastUpdates(plan, handler);
    }
    int newStateCount = headerModel.codeCount(NEW_STATE_COUNT, plan.getNewStateCount());
    stream.attributeBits(CodeLengths.Part.FRAME_HEADER);
    for (int newIndex = 0; newIndex < newStateCount; ) {
      newIndex += codeNewTrack(plan, newIndex, handler);
    }
  }

  private void codeHeader(FrameHeader header) {
    stream.fullModel ^= stream.coder.codeRareFlag(header.fullModel() != stream.fullModel);
    long predictedTime = stream.frameTime + frameInterval[0];
    long residual = header.time() - predictedTime;
    if (stream.fullModel) {
      residual = selectField(FullField.FRAME_TIME).codeSigned(residual);
      frameInterval[0] = Math.max(0, limitMagnitude(frameInterval[0] + residual, 1000));
      stream.frameTicks =
          selectField(FullField.FRAME_TICKS)
              .codeSymbol(header.ticks(), Integer.numberOfTrailingZeros(Ticks.PER_UNIT));
      stream.group = selectField(FullField.GROUP).codeCount(header.group());
    } else {
      residual = headerModel.codeSigned(FRAME_TIME, residual);
      frameInterval[0] = 0;
    }
    stream.frameTime = predictedTime + residual;
    stream.attributeBits(CodeLengths.Part.FRAME_HEADER);
  }

  /** Codes the slot of each update as the gap from the previous one, then the updates. */
  private void codeFastUpdates(FramePlan plan, TrackDecoder.StateHandler handler) {
    int updateCount = headerModel.codeCount(UPDATE_COUNT, plan.getUpdateCount());
    int context = FIRST_GAP_CONTEXT + toOctave(dictionary.getSlotCount() / (updateCount + 1));
    // The list grows with the input, because a malformed frame can have any updateCount.
    IntArrayList slots = new IntArrayList(Math.min(updateCount, 1024), -1);
    int slot = 0;
    for (int index = 0; index < updateCount; index++) {
      slot += rankGap(headerModel.codeCount(context, rankGap(plan.getSlot(index) - slot)));
      slots.addInt(dictionary.requireSlot(slot));
    }
    stream.attributeBits(CodeLengths.Part.CHANGE_SET);
    for (int index = 0; !stream.coder.isEncoding() && index < updateCount; index++) {
      dictionary.prefetchSlot(slots.getInt(index));
    }
    for (int index = 0; index < updateCount; index++) {
      slot = dictionary.requireOccupied(slots.getInt(index));
      boolean isLast = index + 1 == updateCount || slots.getInt(index + 1) != slot;
      codeUpdate(slot, plan.getUpdate(index), isLast ? 1 : 2, handler);
    }
  }

  /** Swaps 0 and 1, because the next slot is more probable than the same slot again. */
  private static int rankGap(int gap) {
    return gap < 2 ? gap ^ 1 : gap;
  }

  private void codeFullUpdates(FramePlan plan, TrackDecoder.StateHandler handler) {
    stream.schedules.reserveSlots(dictionary.getSlotCount());
    IntArrayList slots = changeSetCoder.codeSlots(plan.getChangedSlots(), plan.hasOnlyDrops());
    boolean repeatsSlots =
        !slots.isEmpty()
            && selectField(FullField.REPEATS_SLOTS).codeFlag(plan.getUpdateCount() > slots.size());
    stream.attributeBits(CodeLengths.Part.CHANGE_SET);
    int updateIndex = 0;
    for (int index = 0; index < slots.size(); index++) {
      if (index % PREFETCH_SLOT_COUNT == 0) {
        prefetchSlots(slots, index, Math.min(slots.size(), index + PREFETCH_SLOT_COUNT));
      }
      int slot = slots.getInt(index);
      int stateCount = 1;
      if (repeatsSlots) {
        timingCoder.selectSlot(slot);
        stateCount += timingCoder.codeExtraStateCount(plan.countUpdates(updateIndex) - 1);
        stream.attributeBits(CodeLengths.Part.CHANGE_SET);
      }
      for (int remainingCount = stateCount; remainingCount > 0; remainingCount--) {
        codeUpdate(slot, plan.getUpdate(updateIndex++), remainingCount, handler);
      }
    }
  }

  private void prefetchSlots(IntArrayList slots, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      dictionary.prefetchSlot(slots.getInt(index));
      stream.variables.prefetchSlot(slots.getInt(index));
    }
  }

  /** Codes the states of the track at {@code newIndex}, and returns their number. */
  private int codeNewTrack(FramePlan plan, int newIndex, TrackDecoder.StateHandler handler) {
    int updateCount =
        headerModel.codeCount(NEW_TRACK_UPDATE_COUNT, plan.countNewStates(newIndex) - 1);
    TrackState state = stateCoder.codeFirstState(plan.getNewState(newIndex));
    int slot = stream.addTrack(state);
    if (stream.fullModel) {
      stream.schedules.reserveSlots(slot + 1);
      timingCoder.markSent(slot);
    }
    handler.handleState(slot, state);
    if (updateCount == 0 && state.dropped()) {
      dictionary.freeSlot(slot);
    }
    for (int index = 1; index <= updateCount; index++) {
      codeUpdate(slot, plan.getNewState(newIndex + index), updateCount + 1 - index, handler);
    }
    return 1 + updateCount;
  }

  /** {@code remainingCount} counts this state and the track's later ones in the frame. */
  private void codeUpdate(
      int slot, TrackState state, int remainingCount, TrackDecoder.StateHandler handler) {
    TrackState result = stateCoder.codeUpdate(slot, state, remainingCount);
    if (remainingCount == 1 && stream.fullModel) {
      timingCoder.markSent(slot);
    }
    if (remainingCount == 1 && result.dropped()) {
      dictionary.freeSlot(slot);
    }
    handler.handleState(slot, result);
  }

  private ValueModel selectField(FullField field) {
    return fullHeaderModel.selectContext(field.ordinal());
  }
}
