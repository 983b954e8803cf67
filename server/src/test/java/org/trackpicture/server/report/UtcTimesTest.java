package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UtcTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T09:30:07Z",
        "2028-02-29T23:59:59.5Z",
        "1969-12-31T00:00:00.05Z",
        "2027-10-18T19:31:47.123Z",
        "2027-01-08T09:30:00.999999999Z"
      })
  void usualSpellingAgreesWithTheLibrary(String text) {
    assertThat(UtcTimes.parseMillis(text)).hasValue(Instant.parse(text).toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2027-02-29T09:30:00Z",
        "2027-01-08T24:00:00Z",
        "2027-01-08T09:30:00",
        "2027-01-08T09:30:00.Z",
        "2027-01-08T09:30:00.1x3Z",
        "2027-01-08T09:30:00.1234567890Z",
        "2027-01-08T09:30:00+01:00"
      })
  void invalidTimesAndOtherSpellingsHaveNoValue(String text) {
    assertThat(UtcTimes.parseMillis(text)).isEmpty();
  }
}
