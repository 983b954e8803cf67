package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Everything that a reader makes of one input. */
record ReadResult(List<ParsedReport> reports, List<String> ignoredNames) {
  static ReadResult readAll(ReportReader reader) throws IOException {
    List<ParsedReport> reports = new ArrayList<>();
    for (ParsedReport report = reader.readReport(); report != null; report = reader.readReport()) {
      reports.add(report);
    }
    return new ReadResult(reports, reader.getIgnoredNames());
  }

  static ReadResult readCsv(String text) throws IOException {
    return readCsv(text, "");
  }

  static ReadResult readCsv(String text, String mapping) throws IOException {
    return readAll(
        new CsvReportReader(
            toStream(text),
            StandardCharsets.UTF_8,
            TimeParser.DEFAULT,
            ColumnMapping.parseText(mapping)));
  }

  static ReadResult readNdjson(String text, String mapping) throws IOException {
    return readAll(
        new NdjsonReportReader(
            toStream(text), TimeParser.DEFAULT, ColumnMapping.parseText(mapping)));
  }

  static ReadResult readJson(String text) throws IOException {
    return readAll(new JsonReportReader(toStream(text), TimeParser.DEFAULT));
  }

  static InputStream toStream(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
  }

  SensorReport getOnlyReport() {
    assertThat(reports).singleElement().isInstanceOf(SensorReport.class);
    return (SensorReport) reports.get(0);
  }

  String getOnlyError() {
    assertThat(reports).singleElement().isInstanceOf(ParsedReport.Invalid.class);
    return ((ParsedReport.Invalid) reports.get(0)).detail();
  }

  /** Returns a line per record: the report's values, the feed event, or the error. */
  List<String> formatRecords() {
    return reports.stream().map(ReadResult::formatRecord).toList();
  }

  private static String formatRecord(ParsedReport parsed) {
    if (parsed instanceof ParsedReport.Invalid invalid) {
      return invalid.feedEvent() != null ? invalid.feedEvent() : invalid.detail();
    }
    SensorReport report = (SensorReport) parsed;
    return String.format(
        Locale.ROOT,
        "%s %s %.3f %.3f alt %.1f%s speed %.2f course %.1f %s %s",
        report.trackId(),
        Instant.ofEpochMilli(report.observedAtMillis()),
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        report.altitudeMetres(),
        report.quality().isPressureAltitude() ? " pressure" : "",
        report.speedMetresPerSecond(),
        report.courseDegrees(),
        report.domain(),
        report.label());
  }
}
