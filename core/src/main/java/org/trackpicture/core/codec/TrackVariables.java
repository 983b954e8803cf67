package org.trackpicture.core.codec;

import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * The predictor variables that the full model keeps for each slot. They lie in shared pages, which
 * takes half of the memory and of the cache misses that an object per predictor would.
 */
final class TrackVariables {
  static final int PERIOD_VARIABLES = 0;
  static final int WINDOW_VARIABLES = PERIOD_VARIABLES + PeriodModel.VARIABLE_COUNT;
  static final int ACCURACY_VARIABLES = WINDOW_VARIABLES + Window.VARIABLE_COUNT;
  static final int LAST_INTERVAL = ACCURACY_VARIABLES + AccuracyCoder.VARIABLE_COUNT;
  static final int SPEED_VARIABLES = LAST_INTERVAL + 1;
  static final int COURSE_VARIABLES = SPEED_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  static final int ALTITUDE_VARIABLES = COURSE_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  static final int POSITION_VARIABLES = ALTITUDE_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  static final int VARIABLE_COUNT = POSITION_VARIABLES + PositionCoder.VARIABLE_COUNT;
  private static final int SLOTS_PER_PAGE = 32;

  /** A real variable is stored in fixed point, as a multiple of the inverse of this. */
  private static final double REAL_SCALE = 64;

  /** A page is null until a frame with the full model uses one of its slots. */
  private int[][] pages = new int[0][];

  private int[] selectedPage = {};
  private int selectedOffset;

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Loads all variables of {@code slot} into the cache. */
  void prefetchSlot(int slot) {
    int[] page = getPage(slot);
    int offset = (slot & (SLOTS_PER_PAGE - 1)) * VARIABLE_COUNT;
    prefetchSum +=
        page[offset] + page[offset + 16] + page[offset + 32] + page[offset + VARIABLE_COUNT - 1];
  }

  /** Sets all variables of {@code slot} to 0. */
  void clearSlot(int slot) {
    if (slot / SLOTS_PER_PAGE < pages.length && pages[slot / SLOTS_PER_PAGE] != null) {
      selectSlot(slot);
      Arrays.fill(selectedPage, selectedOffset, selectedOffset + VARIABLE_COUNT, 0);
    }
  }

  /** Makes {@link #getVariable} and {@link #setVariable} refer to {@code slot}. */
  void selectSlot(int slot) {
    selectedPage = getPage(slot);
    selectedOffset = (slot & (SLOTS_PER_PAGE - 1)) * VARIABLE_COUNT;
  }

  private int[] getPage(int slot) {
    int pageIndex = slot / SLOTS_PER_PAGE;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new int[SLOTS_PER_PAGE * VARIABLE_COUNT];
    }
    return pages[pageIndex];
  }

  int getVariable(int variable) {
    return selectedPage[selectedOffset + variable];
  }

  void setVariable(int variable, int value) {
    selectedPage[selectedOffset + variable] = value;
  }

  double getReal(int variable) {
    return getVariable(variable) / REAL_SCALE;
  }

  /** Rounds {@code value} towards 0, so that a decaying variable reaches it. */
  void setReal(int variable, double value) {
    setVariable(variable, (int) (value * REAL_SCALE));
  }

  /** Moves {@code variable} towards {@code sample} by 2^-{@code shift} of their difference. */
  void updateMean(int variable, int sample, int shift) {
    setVariable(variable, Quantizers.updateMean(getVariable(variable), sample, shift));
  }

  /** Returns a view of the variables of {@code slot}. */
  IntBuffer getSlotBuffer(int slot) {
    selectSlot(slot);
    return IntBuffer.wrap(selectedPage, selectedOffset, VARIABLE_COUNT);
  }
}
