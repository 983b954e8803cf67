package org.trackpicture.core.codec;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.TrackState;

/**
 * The elements of a frame, in both directions; {@code docs/codec.md} gives their order. An instance
 * holds all that a stream has learned, apart from its dictionary.
 */
final class FrameCoder {
  /** The full model knows the frame time to this many bits below a time unit. */
  private static final int TIME_FRACTION_BITS = 3;

  // The contexts of the header.
  private static final int FRAME_TIME = 0;
  private static final int NEW_STATE_COUNT = 1;
  private static final int NEW_TRACK_UPDATE_COUNT = 2;
  private static final int CONTEXT_COUNT = 3;

  // The fields of the full model's last header. Each group has a hold of its own.
  private static final int GROUP = 0;
  private static final int INTERVAL = 1;
  private static final int FIRST_HOLD = 2;
  private static final int HOLD_UNIT_MILLIS = 20;

  final StreamState stream;

  private final TrackDictionary dictionary;
  private final UpdateCoder updateCoder;
  private final StateCoder stateCoder;
  private final ResidualModel headerModel;
  private final ValueModel fullHeaderModel;

  private final int[] lastHeader;

  FrameCoder(StreamState stream) {
    this.stream = stream;
    dictionary = stream.dictionary;
    headerModel = new ResidualModel(stream, CONTEXT_COUNT);
    AbsoluteCoder absoluteCoder = new AbsoluteCoder(stream);
    updateCoder =
        stream.model == StreamState.Model.FULL
            ? new FullUpdateCoder(stream, absoluteCoder)
            : new FastUpdateCoder(stream);
    stateCoder = new StateCoder(stream, updateCoder, absoluteCoder);
    fullHeaderModel = stream.createModel();
    lastHeader = stream.createLearnedArray(FIRST_HOLD + ChangeSetCoder.GROUP_COUNT, 0);
  }

  /** Codes a frame. {@code handler} gets each state with its slot. */
  void codeFrame(FramePlan plan, TrackDecoder.StateHandler handler) {
    stream.startStatistics();
    codeHeader(plan);
    stream.attributeBits(CodeLengths.Part.FRAME_HEADER);
    IntArrayList slots = updateCoder.codeSlots(plan);
    stream.attributeBits(CodeLengths.Part.CHANGE_SET);
    for (int index = 0; !stream.coder.isEncoding() && index < slots.size(); index++) {
      dictionary.prefetchSlot(slots.getInt(index));
    }
    for (int index = 0, endIndex = 0; index < slots.size(); index++) {
      int slot = dictionary.requireOccupied(slots.getInt(index));
      while (endIndex < slots.size() && slots.getInt(endIndex) == slot) {
        endIndex++;
      }
      int remainingCount = endIndex - index;
      finishState(
          slot,
          stateCoder.codeUpdate(slot, plan.getState(index), remainingCount),
          remainingCount,
          handler);
    }
    int newStateCount = headerModel.codeCount(NEW_STATE_COUNT, plan.getNewStateCount());
    stream.attributeBits(CodeLengths.Part.FRAME_HEADER);
    for (int newIndex = 0; newIndex < newStateCount; ) {
      newIndex += codeNewTrack(plan, slots.size() + newIndex, handler);
    }
  }

  /** Adds a track with untrained predictors, and returns its slot. */
  int addTrack(TrackState state) {
    int slot = dictionary.addTrack(state);
    // The next update would find the attributes outside the cache.
    dictionary.computeRoundingSteps(slot, stream.precision);
    stream.variables.clearSlot(slot);
    return slot;
  }

  private void codeHeader(FramePlan plan) {
    if (stream.model != StreamState.Model.FULL) {
      stream.frameTime += headerModel.codeSigned(FRAME_TIME, plan.time - stream.frameTime);
      return;
    }
    int groupBitCount = Integer.numberOfTrailingZeros(ChangeSetCoder.GROUP_COUNT);
    stream.group =
        fullHeaderModel.selectContext(-1 - lastHeader[GROUP]).codeSymbol(plan.group, groupBitCount);
    lastHeader[GROUP] = stream.group;
    stream.frameTime += codeHeaderField(INTERVAL, plan.time - stream.frameTime);
    codeHeaderField(FIRST_HOLD + stream.group, plan.holdMillis / HOLD_UNIT_MILLIS);
    stream.holdMillis = Math.max(0, lastHeader[FIRST_HOLD + stream.group] * HOLD_UNIT_MILLIS);
    stream.maxAgeMillis = Math.max(0, -lastHeader[FIRST_HOLD + stream.group] * HOLD_UNIT_MILLIS);
    int unitMillis = stream.precision.millisPerTimeUnit;
    int fraction = (plan.extraMillis << TIME_FRACTION_BITS) / unitMillis;
    fraction = fullHeaderModel.selectContext(GROUP).codeSymbol(fraction, TIME_FRACTION_BITS);
    stream.frameMillis =
        (int) stream.frameTime * unitMillis + ((fraction * unitMillis) >> TIME_FRACTION_BITS);
  }

  /** Codes {@code value} relative to the last one, which is limited to a usual range. */
  private long codeHeaderField(int field, long value) {
    long result =
        lastHeader[field]
            + fullHeaderModel.selectContext(field).codeSigned(value - lastHeader[field]);
    lastHeader[field] =
        Math.max(field == INTERVAL ? 0 : -1000, Quantizers.limitMagnitude(result, 1000));
    return result;
  }

  /** Codes the states of the track at {@code rank}, and returns their number. */
  private int codeNewTrack(FramePlan plan, int rank, TrackDecoder.StateHandler handler) {
    int count = 1 + headerModel.codeCount(NEW_TRACK_UPDATE_COUNT, plan.countStates(rank) - 1);
    TrackState state = stateCoder.codeFirstState(plan.getState(rank));
    int slot = addTrack(state);
    finishState(slot, state, count, handler);
    for (int index = 1; index < count; index++) {
      state = stateCoder.codeUpdate(slot, plan.getState(rank + index), count - index);
      finishState(slot, state, count - index, handler);
    }
    return count;
  }

  /** {@code remainingCount} counts {@code state} and the track's later ones in the frame. */
  private void finishState(
      int slot, TrackState state, int remainingCount, TrackDecoder.StateHandler handler) {
    if (remainingCount == 1 && state.dropped()) {
      dictionary.freeSlot(slot);
    }
    updateCoder.finishState(slot, remainingCount);
    handler.handleState(slot, state);
  }
}
