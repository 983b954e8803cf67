package org.trackpicture.server.outbox;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.NdjsonReportReader;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Converts the JSON values of a manual entry to its request. */
public final class ManualEntries {
  /** The members whose omission leaves a track's value as it is. */
  static final List<String> IDENTITY_KEYS =
      List.of(
          "domain",
          "affiliation",
          "label",
          "cot_type",
          "exercise",
          "marking",
          "squawk",
          "icao_address",
          "team",
          "role");

  private static final List<String> OBSERVATION_KEYS =
      List.of(
          "observed_at",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "valid_s",
          "alt_reference",
          "accuracy_m",
          "alt_accuracy_m",
          "speed_accuracy_mps",
          "course_accuracy_deg");

  public static final List<String> KEYS =
      Stream.concat(OBSERVATION_KEYS.stream(), IDENTITY_KEYS.stream()).toList();

  private ManualEntries() {}

  /**
   * Without {@code observed_at}, the report has the time {@code decidedAtMillis}. Throws {@link
   * InvalidReportException}.
   */
  public static SensorReport parseReport(String trackId, ObjectNode values, long decidedAtMillis) {
    ObjectNode fields = values.deepCopy().put("track_id", trackId);
    if (!values.hasNonNull("observed_at")) {
      fields.put("observed_at", decidedAtMillis);
    }
    ParsedReport report;
    try {
      report =
          new NdjsonReportReader(
                  new ByteArrayInputStream(fields.toString().getBytes(StandardCharsets.UTF_8)),
                  new TimeParser(null, null))
              .readReport();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (report instanceof ParsedReport.Invalid invalid) {
      throw new InvalidReportException(invalid.detail().replaceFirst("^line 1: ", ""));
    }
    return (SensorReport) Objects.requireNonNull(report);
  }

  public static Request.ManualEntry createRequest(
      SensorReport sensorReport,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      Precision precision) {
    Request.Report report = sensorReport.toRequest(precision, TrackFacts.MANUAL_ENTRY);
    return new Request.ManualEntry(
        operationId,
        origin,
        uncertaintyMillis,
        new Request.Report(
            report.trackId(),
            report.observation(),
            TrackFacts.MANUAL_ENTRY,
            report.description(),
            report.quality().withUnlimitedReach()));
  }
}
