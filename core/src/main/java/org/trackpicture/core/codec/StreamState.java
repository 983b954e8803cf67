package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;

/** What the field coders of one set of models share: the range coder and the frame's header. */
final class StreamState {
  /** The kinds of models. */
  enum Model {
    /** An update depends only on the track's previous state. */
    FAST,
    /** The same, and text is coded without contexts, whose weights would outgrow the tracks. */
    SMALL,
    /** An update also depends on the {@link TrackVariables}. */
    FULL
  }

  final Model model;
  final Precision precision;
  final RangeCoder coder;
  final TrackDictionary dictionary;
  final TrackVariables variables = new TrackVariables();

  /** The parts of the models, in their order of creation. */
  final List<LearnedState> learnedStates = new ArrayList<>(List.of(variables));

  final List<RowTable> rowTables = new ArrayList<>();

  /** A time near the newest observations of the frame, which stands in for the sender's clock. */
  long frameTime;

  /** The same in milliseconds, for the full model. It wraps around. */
  int frameMillis;

  /** Whether the frame examines a range of slots, and so holds all changes of its tracks. */
  boolean dense;

  /** The subset of tracks that the frame serves, or 0 if it serves all. */
  int group;

  /** The frame has a track only if its oldest unsent change is at least this old. */
  int holdMillis;

  /** If positive, the frame has a track only if that has changed within this time. */
  int maxAgeMillis;

  /** See {@link TrackEncoder#enableEpochTimes}. Its learned state follows all others. */
  @Nullable EpochTimeCoder epochTimeCoder;

  /** All value models share it, because most have only a few contexts. */
  private final ContextTable valueTable = createTable();

  private final @Nullable CodeLengths codeLengths;
  private int valueModelCount;
  private double attributedBitCount;

  StreamState(
      Model model,
      Precision precision,
      RangeCoder coder,
      TrackDictionary dictionary,
      @Nullable CodeLengths codeLengths) {
    this.model = model;
    this.precision = precision;
    this.coder = coder;
    this.dictionary = dictionary;
    this.codeLengths = codeLengths;
  }

  ValueModel createModel() {
    return new ValueModel(coder, valueTable, valueModelCount++);
  }

  ContextTable createTable() {
    ContextTable table = new ContextTable();
    learnedStates.add(table);
    return table;
  }

  /** Returns an array for variables that outlive a frame. */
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
