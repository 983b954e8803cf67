package org.trackpicture.server.report;

import org.jspecify.annotations.Nullable;

/** One record of the input: a valid report, or the reason why it is not one. */
public sealed interface ParsedReport permits SensorReport, ParsedReport.Invalid {
  /**
   * A record that is no report.
   *
   * @param detail names the record's position in the input, the field and the value
   * @param feedEvent if the record is correct in its own format, the event that a live feed counts
   *     for the same message, such as "without_position"
   */
  record Invalid(@Nullable String trackId, String detail, @Nullable String feedEvent)
      implements ParsedReport {
    public Invalid(@Nullable String trackId, String detail) {
      this(trackId, detail, null);
    }
  }
}
