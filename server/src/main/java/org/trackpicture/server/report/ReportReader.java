package org.trackpicture.server.report;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads reports one at a time, with memory that does not grow with the input. */
public interface ReportReader {
  /**
   * Returns the next record, or null at the end of the input.
   *
   * @throws MalformedInputException if no further record can be identified
   */
  @Nullable ParsedReport readReport() throws IOException;

  /**
   * Returns the columns or keys so far whose values were not used, shortened and without control
   * characters. After 64 names, "..." stands for the rest.
   */
  List<String> getIgnoredNames();

  /**
   * Returns how old the last report's position was when its record was written. It is 0 unless the
   * record states both times, as the periodic snapshots of ADS-B receivers do.
   */
  long getPositionAgeMillis();

  /** Returns what the last record has of an export's values. */
  ExportedValues getExportedValues();

  /** Returns whether the last report's record had an emergency state or a navigational status. */
  boolean hasSignalState();
}
