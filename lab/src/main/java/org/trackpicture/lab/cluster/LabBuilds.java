package org.trackpicture.lab.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The builds that a lab's posts run. Null stands for this one.
 *
 * @param initial that of the start, and after {@code downgrade-restart}
 * @param next that after {@code upgrade-restart}
 */
public record LabBuilds(@Nullable OtherBuild initial, @Nullable OtherBuild next) {
  public static final LabBuilds THIS_BUILD = new LabBuilds(null, null);
}
