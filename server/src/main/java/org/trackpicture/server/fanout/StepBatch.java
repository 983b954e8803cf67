package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * Live steps or the states of a block, each encoded at most once per format however many consoles
 * get it.
 */
final class StepBatch {
  static final int CAPACITY = 512;

  /** Receives the steps that concern one filter. */
  interface MatchConsumer {
    void onMatch(int index, boolean previousMatches, boolean trackMatches);
  }

  private final List<Step> steps = new ArrayList<>(CAPACITY);
  private final FilterColumns previousColumns = new FilterColumns(CAPACITY);
  private final FilterColumns trackColumns = new FilterColumns(CAPACITY);

  private final int[] selectedIndexes = new int[CAPACITY];
  private final IdentityHashMap<StreamEncoder, EncodedSteps> encodedByEncoder =
      new IdentityHashMap<>();

  /** The batch in one format. Steps are encoded on first use. */
  final class EncodedSteps {
    private final StreamEncoder encoder;
    private final OutputBuffer buffer = new OutputBuffer();
    private final int[] startOffsets = new int[CAPACITY];
    private final int[] endOffsets = new int[CAPACITY];
    private final boolean[] encoded = new boolean[CAPACITY];
    private boolean used;

    private EncodedSteps(StreamEncoder encoder) {
      this.encoder = encoder;
    }

    void copyUpdate(int index, EncodingContext context, OutputBuffer output) {
      if (!encoded[index]) {
        startOffsets[index] = buffer.getLength();
        encoder.encodeUpdate(steps.get(index), context, buffer);
        endOffsets[index] = buffer.getLength();
        encoded[index] = true;
      }
      output.putRange(buffer, startOffsets[index], endOffsets[index] - startOffsets[index]);
    }
  }

  /** {@code categories} is {@link FilterColumns#computeCategories} of the step's new state. */
  void addStep(Step step, int categories) {
    TrackState previous = step.previous();
    previousColumns.setState(
        steps.size(),
        (previous == null ? step.track() : previous).observation(),
        FilterColumns.keepsCategories(previous, step.track())
            ? categories
            : FilterColumns.computeCategories(previous));
    trackColumns.setState(steps.size(), step.track().observation(), categories);
    steps.add(step);
  }

  /** Passes on, in order, each step whose previous or new state matches {@code filter}. */
  void forEachMatch(TrackFilter filter, MatchConsumer consumer) {

    FilterColumns.Bounds bounds = FilterColumns.Bounds.fromFilter(filter);
    int selectedCount =
        trackColumns.selectMatches(previousColumns, steps.size(), bounds, selectedIndexes);
    String idPrefix = filter.idPrefix();
    for (int position = 0; position < selectedCount; position++) {
      int index = selectedIndexes[position];
      if (idPrefix.isEmpty() || steps.get(index).track().id().startsWith(idPrefix)) {
        consumer.onMatch(
            index,
            previousColumns.getMatchBit(index, bounds) != 0,
            trackColumns.getMatchBit(index, bounds) != 0);
      } else if (previousColumns.isAlert(index) || trackColumns.isAlert(index)) {
        consumer.onMatch(index, previousColumns.isAlert(index), trackColumns.isAlert(index));
      }
    }
  }

  int getSize() {
    return steps.size();
  }

  List<Step> getSteps() {
    return steps;
  }

  Step getStep(int index) {
    return steps.get(index);
  }

  EncodedSteps getEncodedSteps(StreamEncoder encoder) {
    EncodedSteps encodedSteps =
        encodedByEncoder.computeIfAbsent(encoder, key -> new EncodedSteps(key));
    encodedSteps.used = true;
    return encodedSteps;
  }

  /** Empties the batch, and releases the buffers of formats that it did not use. */
  void clear() {
    steps.clear();
    encodedByEncoder.values().removeIf(encodedSteps -> !encodedSteps.used);
    for (EncodedSteps encodedSteps : encodedByEncoder.values()) {
      encodedSteps.used = false;
      encodedSteps.buffer.clear();
      Arrays.fill(encodedSteps.encoded, false);
    }
  }
}
