package org.trackpicture.core.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The forward steps of cluster time.
 *
 * @param steps ascending in both time and offset
 */
record ClockSteps(List<Step> steps) {
  /**
   * One step, at the monotonic time {@code atMillis}.
   *
   * @param previousOffsetMillis cluster time minus the monotonic clock, before the step
   */
  record Step(long atMillis, long previousOffsetMillis) {
    private boolean subsumes(Step other) {
      return atMillis >= other.atMillis && previousOffsetMillis <= other.previousOffsetMillis;
    }
  }

  ClockSteps withStep(Step added) {
    return steps.stream().anyMatch(step -> step.subsumes(added))
        ? this
        : new ClockSteps(
            Stream.concat(steps.stream().filter(step -> !added.subsumes(step)), Stream.of(added))
                .sorted(Comparator.comparingLong(Step::atMillis))
                .toList());
  }

  /** Returns the step from the lowest offset at or after {@code sinceMillis}, if there is one. */
  @Nullable Step findLowestStep(long sinceMillis) {
    for (Step step : steps) {
      if (step.atMillis() >= sinceMillis) {
        return step;
      }
    }
    return null;
  }
}
