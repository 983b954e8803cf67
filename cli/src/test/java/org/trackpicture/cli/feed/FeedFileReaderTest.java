package org.trackpicture.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.MalformedInputException;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

class FeedFileReaderTest {
  static class UnusedSink implements FileSink {
    @Override
    public void onRecord(SensorReport report, long recordedAtMillis) {
      onEvent(report.toString());
    }

    @Override
    public void onIgnoredNames(List<String> names) {
      onEvent(names.toString());
    }

    @Override
    public void onReport(SensorReport report, boolean isDated) {
      onEvent(report.toString());
    }

    @Override
    public void onName(String trackId, String label) {
      onEvent(label);
    }

    @Override
    public void onDelete(String trackId, long timeMillis, boolean drops) {
      onEvent(trackId);
    }

    @Override
    public void onCancellation(String trackId, AlertKind kind, long timeMillis, boolean isDated) {
      onEvent(trackId);
    }

    @Override
    public void onInvalid(String detail) {
      onEvent(detail);
    }

    @Override
    public void onEvent(String event) {
      throw new AssertionError("the reader produced " + event);
    }
  }

  @Test
  void exportEndsItsValuesWithoutStartingANewTrack() throws IOException {
    String lines =
        Stream.of(
                "'exercise':true,'label':'REVERTED','amended':['label']",
                "'cot_type':'b-a-o-tbl'",
                "'cot_type':'b-a-o-opn','label':'KEPT','amended':['label']")
            .map(
                "{'track_id':'a','observed_at':1800000000000,'lat':54,'lon':18,'shown_at':1,%s}\n"
                    ::formatted)
            .collect(Collectors.joining())
            .replace('\'', '"');
    List<SensorReport> reports = new ArrayList<>();

    new FeedFileReader(null, UTF_8, TimeParser.DEFAULT, ColumnMapping.NONE)
        .readInput(
            new ByteArrayInputStream(lines.getBytes(UTF_8)),
            new UnusedSink() {
              @Override
              public void onReport(SensorReport report, boolean isDated) {
                reports.add(report);
              }
            });

    assertThat(reports).noneMatch(report -> report.quality().startsTrack());
    assertThat(reports)
        .map(SensorReport::description)
        .map(values -> values.exercise() + " " + values.cotType() + " " + values.label())
        .containsExactly(
            "true null null",
            "false null null",
            "false b-a-o-tbl null",
            "null null null",
            "null b-a-o-opn null",
            "null null KEPT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '' | UTF-8 | the input is empty
          {"icao":"4b1908",~"timestamp":1,~"trace":[~[0,54,18]]} | UTF-8 | trace file of readsb
          // export~{"track_id":"a"} | UTF-8 | JSON has no comments
          '# export~~# today~[~{"track_id":"a"}]' | UTF-8 | JSON has no comments
          export~<report/> | UTF-8 | read as CSV because no other format was recognized
          track_id,observed_at,lat,lon~a,1,2,3 | UTF-16 | charset UTF-16 does not extend ASCII
          """)
  void unreadableFileIsRejectedWithItsCause(String lines, Charset charset, String expected) {
    ByteArrayInputStream input =
        new ByteArrayInputStream(lines.replace('~', '\n').getBytes(charset));
    FeedFileReader reader =
        new FeedFileReader(null, charset, TimeParser.DEFAULT, ColumnMapping.NONE);
    assertThatThrownBy(() -> reader.readInput(input, new UnusedSink()))
        .isInstanceOf(MalformedInputException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"track_id":"a"}~{"aircraft":[]} | NDJSON
          {"track_id":"a",~{"track_id":"b"} | NDJSON
          {~  "track_id": "a"~} | JSON
          {"now":1,"aircraft":[]} | JSON
          [{"track_id":"a"}] | JSON
          {"class":"AIS","mmsi":1,"nmea":["!AIVDM,1,1,,A,1,0*00"]} | AIS
          """)
  void jsonDocumentIsToldFromJsonLines(String lines, FeedFormat expected) throws IOException {
    byte[] bytes = lines.replace('~', '\n').getBytes(StandardCharsets.UTF_8);
    assertThat(
            FeedFormat.detectFormat(
                new BufferedInputStream(new ByteArrayInputStream(bytes)), ColumnMapping.NONE))
        .isEqualTo(expected);
  }
}
