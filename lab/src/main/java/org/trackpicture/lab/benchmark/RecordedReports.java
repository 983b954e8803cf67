package org.trackpicture.lab.benchmark;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.server.report.CsvReportReader;
import org.trackpicture.server.report.MalformedInputException;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.ReportReader;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.StrictGzipInputStream;
import org.trackpicture.server.report.TimeParser;

/**
 * Reads the API's CSV format in time order, from a file that is compressed if it ends in {@code
 * .gz}.
 */
final class RecordedReports {
  private RecordedReports() {}

  static void readReports(Path file, Consumer<LoadReport> sink) throws IOException {
    try (InputStream rawInput = Files.newInputStream(file);
        InputStream input =
            file.toString().endsWith(".gz") ? new StrictGzipInputStream(rawInput) : rawInput) {
      ReportReader reader = new CsvReportReader(input, StandardCharsets.UTF_8, TimeParser.DEFAULT);
      for (ParsedReport report = reader.readReport();
          report != null;
          report = reader.readReport()) {
        if (report instanceof ParsedReport.Invalid invalid) {
          throw new IOException(file + ": " + invalid.detail());
        }
        sink.accept(toLoadReport((SensorReport) report));
      }
    } catch (MalformedInputException exception) {
      throw new IOException(file + ": " + exception.getMessage(), exception);
    }
  }

  /** Omits the affiliation and the label, so that the benchmark measures movement only. */
  private static LoadReport toLoadReport(SensorReport report) {
    return new LoadReport(
        report.observedAtMillis(),
        0,
        report.trackId(),
        report.observedAtMillis(),
        Objects.requireNonNullElse(report.domain(), Domain.UNKNOWN),
        Affiliation.UNKNOWN,
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        report.altitudeMetres(),
        report.speedMetresPerSecond(),
        report.courseDegrees(),
        "",
        Accuracy.NONE);
  }
}
