package org.trackpicture.core.codec;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RoundingSteps;

/**
 * A model of the ordinary updates of known tracks. In each method, {@code remainingCount} counts
 * the present state of {@code slot} and its later ones in the frame.
 */
interface UpdateCoder {
  /** Codes the slot of each update of the frame, in ascending order. */
  IntArrayList codeSlots(FramePlan plan);

  long codeVersionStep(int slot, long step, int remainingCount);

  /**
   * Codes the observation after {@code previous}. It follows {@link #codeVersionStep}. A known
   * course must be within the circle, and each change must be a multiple of its step.
   */
  Observation codeObservation(
      int slot, Observation observation, Observation previous, int fieldMask, RoundingSteps steps);

  /** Learns that the dictionary now has the next state of {@code slot}, or has freed it. */
  default void finishState(int slot, int remainingCount) {}
}
