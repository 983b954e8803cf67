package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-13 10:30:00 UTC+1",
        "2027-01-13 10:30 GMT+01:00",
        "2027-01-13 15:00:00 +5:30",
        "2027-01-13 10:30:00 (UTC+01:00)",
        "2027-01-13T04:30:00\u221205:00",
        "2027-01-13T09:30:00+00:00Z",
        "2027-01-13T10:30:00.000000000000+01",
        "2027-01-13 10:30:00 +0100 CET",
        "2027-01-13 12:30:00 +0300 +03",
        "2027-01-13T10:30+01:00[Europe/Warsaw]",
        "2027-01-13T09:30Z[UTC]",
        "2027-01-13 10:30:00 Europe/Warsaw",
        "2027:01:13 10:30:00+01:00",
        "20270113T1030+0100",
        "Wed Jan 13 2027 10:30:00 GMT+0100 (Central European Standard Time)",
        "Wed, 13 Jan 2027 10:30:00 +0100 (CET)",
        "Wed Jan 13 09:30:00 +0000 2027",
        "Wed Jan 13 09:30:00 AM UTC 2027",
        "Wed Jan 13 10:30:00 2027 +0100",
        "Wednesday, January 13, 2027 at 10:30:00\u202FAM GMT+1",
        "13/Jan/2027:10:30:00 +0100",
        "130930ZJAN2027"
      })
  void spellingWithAZoneIsRead(String text) {
    assertThat(Instant.ofEpochMilli(TimeParser.DEFAULT.parseMillis(text)))
        .isEqualTo("2027-01-13T09:30:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-01-13 10:30 IST", "2027-01-13 10:30 +25", "2027-01-13 10:30 UTC (+01:00)"})
  void ambiguousOrInvalidZoneIsRefused(String text) {
    assertThatThrownBy(() -> new TimeParser(ZoneOffset.UTC, null).parseMillis(text))
        .isInstanceOf(InvalidReportException.class);
  }
}
