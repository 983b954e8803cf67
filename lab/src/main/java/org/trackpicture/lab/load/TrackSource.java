package org.trackpicture.lab.load;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reports of one track, from its appearance to its end. They depend on no other track. */
abstract class TrackSource {
  /** The next source in the same bucket of the generator's timing wheel. */
  @Nullable TrackSource nextInBucket;

  /** Returns the time of the next observation. */
  abstract long getObservationMillis();

  /**
   * Passes the reports of the next observation to {@code sink}; none is submitted before it is
   * observed. Returns the source of the following observation: this one, or its replacement.
   */
  abstract TrackSource emitReports(Consumer<LoadReport> sink);
}
