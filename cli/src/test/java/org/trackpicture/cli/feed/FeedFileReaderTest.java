package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
