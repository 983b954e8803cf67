package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.server.report.SensorReport;

class SbsDecoderTest {
  private final RecordingSink sink = new RecordingSink(FeedProtocol.SBS);

  static String createPosition(String address, String time) {
    return "MSG,3,1,1," + address + ",1," + time + ",,,,1000,,,54.5,18.5,,,,,,0";
  }

  @Test
  void tildeIsItsOwnNamespaceAndLeadingZerosAreNot() {
    for (String address : List.of("~4B1908", "4B1908", "9A53", "009a53", "", "000000")) {
      sink.decodeAt(0, createPosition(address, "2027/01/15,08:00:00.000"));
    }
    assertThat(sink.reports)
        .extracting(SensorReport::trackId)
        .containsExactly("adsb:4b1908", "icao:4b1908", "icao:009a53", "icao:009a53");
    assertThat(sink.others).hasSize(2).allMatch(other -> other.startsWith("invalid address"));
  }

  @Test
  void halfOfAPositionNamesTheMissingField() {
    sink.decodeAt(0, "MSG,3,1,1,ABC123,1,,,,,,37000,,,,18.6,,,0,0,0,0");
    assertThat(sink.others).containsExactly("invalid lat is missing");
  }

  @Test
  void positionCarriesTheNameAndOnlyARecentVelocity() {
    sink.decodeAt(
        0,
        "MSG,1,1,1,ABC123,1,,,,,DLH4  ,,,,,,,,,,,",
        "MSG,4,1,1,ABC123,1,,,,,,,360,90,,,0,,,,,0",
        createPosition("ABC123", ","));
    sink.decodeAt(60_000, createPosition("ABC123", ","));
    assertThat(sink.others).containsExactly("name icao:abc123 DLH4", "without_position");
    assertThat(sink.reports).extracting(SensorReport::label).containsExactly("DLH4", "DLH4");
    assertThat(sink.reports)
        .extracting(SensorReport::courseDegrees)
        .containsExactly(90.0, Double.NaN);
  }

  @Test
  void repeatedLinesKeepTheirAge() {
    for (long offsetMillis = 0; offsetMillis < 60_000; offsetMillis += 5_000) {
      sink.decodeAt(
          offsetMillis, createPosition("A1", ","), createPosition("A2", "2027/01/15,08:00:00.000"));
    }
    assertThat(sink.reports).extracting(SensorReport::observedAtMillis).containsOnly(NOW_MILLIS);
  }
}
