package org.trackpicture.cli.feed;

import java.util.List;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.report.SensorReport;

/** Receives the messages of a sensor's log, and the records of a CSV or JSON file. */
interface FileSink extends FeedSink {
  /** {@code recordedAtMillis} is later than the observation if the record repeats a position. */
  void onRecord(SensorReport report, long recordedAtMillis);

  /** Precedes a record that has neither an emergency state nor a navigational status. */
  default void onSignalStateOmitted(SensorReport report) {}

  /** Receives all columns or keys that have been ignored so far. */
  void onIgnoredNames(List<String> names);
}
