package org.trackpicture.server.report;

import org.trackpicture.core.track.Quality;

/** The valid values of a report's optional numbers, in the API's units. */
public enum ValueRange {
  ALT_M(-20_000, 2_000_000),
  SPEED_MPS(0, 20_000),
  COURSE_DEG(0, 360),
  SLOPE_DEG(-90, 90),
  ACCURACY_M(0, ReportFields.MAX_ACCURACY),
  ALT_ACCURACY_M(0, ReportFields.MAX_ACCURACY),
  SPEED_ACCURACY_MPS(0, ReportFields.MAX_ACCURACY),
  COURSE_ACCURACY_DEG(0, 360),
  VALID_S(0, Integer.MAX_VALUE),
  REPLAY_SPEED(0, Quality.MAX_REPLAY_SPEED);

  private final String publicName = ReportFields.getPublicName(this);
  private final long minimum;
  private final long maximum;

  ValueRange(long minimum, long maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Returns {@code value}, which is NaN if absent, or throws {@link InvalidReportException}. */
  double checkValue(double value) {
    return Double.isNaN(value)
        ? value
        : ReportFields.checkRange(publicName, value, minimum, maximum);
  }
}
