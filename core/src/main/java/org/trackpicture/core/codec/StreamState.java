package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** What the field coders of one stream share: the range coder and the current frame's header. */
final class StreamState {
  final Precision precision;
  final RangeCoder coder;
  final TrackDictionary dictionary;
  final TrackVariables variables = new TrackVariables();
  final SlotSchedules schedules = new SlotSchedules();
  final Ticks ticks;

  /** A time near the newest observations of the frame, which stands in for the sender's clock. */
  long frameTime;

  /** The part of the frame time below one time unit, in {@link Ticks}. */
  int frameTicks;

  /** Whether the frame has a change flag for each slot of its ranges. */
  boolean dense;

  /**
   * Whether the frame uses the tracks' predictor variables and several contexts. Otherwise an
   * update depends only on the track's previous state, which costs more bits and less processor
   * time.
   */
  boolean fullModel;

  /** The subset of tracks that the frame serves, or 0 if it serves all. */
  int group;

  /** Whether text is coded without contexts, whose weights would outgrow the tracks. */
  boolean hasSmallModels;

  /** The parts of the models, in their order of creation. */
  final List<LearnedState> learnedStates = new ArrayList<>();

  private final @Nullable CodeLengths codeLengths;
  private double attributedBitCount;

  StreamState(
      Precision precision,
      RangeCoder coder,
      TrackDictionary dictionary,
      @Nullable CodeLengths codeLengths) {
    this.precision = precision;
    ticks = new Ticks(precision);
    this.coder = coder;
    this.dictionary = dictionary;
    this.codeLengths = codeLengths;
  }

  /** Returns the state of the same stream before its first frame. */
  StreamState createInitial() {
    StreamState initial = new StreamState(precision, coder, dictionary, codeLengths);
    initial.hasSmallModels = hasSmallModels;
    return initial;
  }

  /** Adds a track with untrained predictors, and returns its slot. */
  int addTrack(TrackState state) {
    int slot = dictionary.addTrack(state);
    dictionary.computeRoundingSteps(slot, precision);
    variables.clearSlot(slot);
    schedules.clearSlot(slot);
    return slot;
  }

  /** Returns the frame time in ticks. It wraps around, so only differences are meaningful. */
  int getFrameTicks() {
    return (int) frameTime * Ticks.PER_UNIT + frameTicks;
  }

  ValueModel createModel() {
    return new ValueModel(coder, createTable(ValueModel.VALUE_ROW_SIZE));
  }

  ValueModel createFlagModel() {
    return new ValueModel(coder, createTable(ValueModel.FLAG_ROW_SIZE));
  }

  ContextTable createTable(int rowSize) {
    ContextTable table = new ContextTable(rowSize);
    learnedStates.add(table);
    return table;
  }

  /** Returns an array for variables that the fast model keeps between frames. */
  int[] createLearnedArray(int length, int initialValue) {
    int[] values = new int[length];
    Arrays.fill(values, initialValue);
    learnedStates.add(LearnedState.wrapArray(values, initialValue));
    return values;
  }

  void startStatistics() {
    attributedBitCount = 0;
  }

  /** Adds the bits written since the last call to the statistics of {@code part}. */
  void attributeBits(CodeLengths.Part part) {
    if (codeLengths != null) {
      double bitCount = coder.getBitCount();
      codeLengths.addBits(part, bitCount - attributedBitCount);
      attributedBitCount = bitCount;
    }
  }
}
