package org.trackpicture.lab.scenario;

import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Fault;

/**
 * A change at {@code atMillis} after the warm-up. Its posts can still be role selectors.
 *
 * @param staggerMillis if not null, each post is affected this long after the previous one
 * @param undoAction if not null, the action that ends the fault in place of its usual undo
 */
public record ScheduledFault(
    long atMillis,
    Fault fault,
    @Nullable Long durationMillis,
    @Nullable Long staggerMillis,
    Fault.@Nullable Action undoAction) {
  public ScheduledFault(long atMillis, Fault fault, @Nullable Long durationMillis) {
    this(atMillis, fault, durationMillis, null, null);
  }

  /** Keeps {@code staggerMillis}, whose effect depends on the protocol's timeouts. */
  ScheduledFault scaleBy(double factor) {
    return new ScheduledFault(
        Math.round(atMillis * factor),
        fault,
        durationMillis == null ? null : Math.round(durationMillis * factor),
        staggerMillis,
        undoAction);
  }
}
