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
    sink.decodeAt(60_000, createPosition("ABC123", ",").replace("18.5", "18.7"));
    assertThat(sink.others).containsExactly("name icao:abc123 DLH4", "without_position");
    assertThat(sink.reports).extracting(SensorReport::label).containsExactly("DLH4", "DLH4");
    assertThat(sink.reports)
        .extracting(SensorReport::courseDegrees)
        .containsExactly(90.0, Double.NaN);
  }

  @Test
  void olderCallsignDoesNotReplaceALaterOne() {
    sink.decodeAt(
        0,
        "MSG,1,1,1,ABC123,1,2027/01/15,08:00:00.000,,,NEW123,,,,,,,,,,,",
        "MSG,1,1,1,ABC123,1,2027/01/15,06:00:00.000,,,OLD999,,,,,,,,,,,",
        createPosition("ABC123", ","));
    assertThat(sink.others).filteredOn(other -> other.startsWith("name")).hasSize(1);
    assertThat(sink.reports).extracting(SensorReport::label).containsExactly("NEW123");
  }

  @Test
  void placeholderDoesNotReplaceACallsign() {
    for (String callsign :
        List.of("DLH4____", "????????", "DL?4", "D#H4", "@@@@@@@@", "00000000", "________")) {
      sink.decodeAt(0, "MSG,1,1,1,ABC123,1,,,,," + callsign + ",,,,,,,,,,,");
    }
    sink.decodeAt(0, createPosition("ABC123", ","));
    assertThat(sink.others).filteredOn(other -> other.startsWith("name")).hasSize(1);
    assertThat(sink.reports).extracting(SensorReport::label).containsExactly("DLH4");
  }

  @Test
  void delayedCopyDoesNotMoveATrackBackOrChangeItsAltitude() {
    sink.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,1000,,,54.0,18,,,,,,0");
    sink.decodeAt(1_000, "MSG,3,1,1,A1,1,,,,,,2000,,,54.002,18,,,,,,0");
    sink.decodeAt(2_000, "MSG,3,111,11111,A1,111111,,,,,,1000,,,54.00000,18.00000,,,0,0,0,0");
    sink.decodeAt(3_000, "MSG,3,1,1,A1,1,,,,,,,,,54.004,18,,,,,,0");
    sink.decodeAt(600_000, "MSG,3,1,1,A1,1,,,,,,1000,,,54.0,18,,,,,,0");
    assertThat(sink.reports)
        .extracting(SensorReport::latitudeDegrees)
        .containsExactly(54.0, 54.002, 54.004);
    assertThat(sink.reports.get(2).altitudeMetres()).isEqualTo(609.6);
  }

  @Test
  void copyAfterFifteenMinutesIsLeftToTheOwnerAsUndated() {
    sink.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,1000,,,54.0,18,,,,,,0");
    sink.decodeAt(1_000, "MSG,3,1,1,A1,1,,,,,,2000,,,54.002,18,,,,,,0");
    sink.decodeAt(900_000, "MSG,3,1,1,A1,1,,,,,,1000,,,54.0,18,,,,,,0");
    assertThat(sink.reports).isNotEmpty().allMatch(report -> report.quality().isUndated());
  }

  @Test
  void parkedAndHoveringAircraftStayFresh() {
    for (long offsetMillis = 0; offsetMillis < 100_000; offsetMillis += 5_000) {
      sink.decodeAt(
          offsetMillis,
          "MSG,2,1,1,A1,1,,,,,,,0,,54,18,,,,,,-1",
          "MSG,3,1,1,A2,1,,,,,,0,,,54,18,,,,,,-1",
          "MSG,4,1,1,A3,1,,,,,,,0,90,,,0,,,,,0",
          "MSG,3,1,1,A3,1,,,,,,500,,,54,18,,,,,,0");
    }
    assertThat(sink.reports).hasSize(60);
  }

  @Test
  void altitudeIsPressureAltitudeUnlessItIsMarked() {
    sink.decodeAt(
        0,
        "MSG,3,1,1,A1,1,,,,,,1000,,,54,18,,,,,,0",
        "MSG,3,1,1,A2,1,,,,,,1000H,,,54,18,,,,,,0",
        "MSG,3,1,1,A2,1,,,,,,,,,54.1,18,,,,,,0",
        "MSG,3,1,1,A3,1,,,,,,,,,54,18,,,,,,0");
    assertThat(sink.reports)
        .extracting(report -> report.quality().isPressureAltitude())
        .containsExactly(true, false, false, false);
  }

  @Test
  void zeroCoordinatesAreNoPositionAndMultilaterationIsCoarse() {
    sink.decodeAt(
        0,
        "MSG,3,1,1,A1,1,,,,,,1000,,,0.00000,0.00000,,,,,,0",
        "MLAT,3,1,1,A1,1,,,,,,1000,,,54,18,,,,,,");
    assertThat(sink.reports)
        .extracting(report -> report.quality().accuracy().horizontalMetres())
        .containsExactly(200.0);
  }

  @Test
  void semicolonsAllowDecimalCommas() {
    sink.decodeAt(0, "MSG;3;1;1;A1;1;2027/01/15;07:59:00,5;;;;1000;;;55,25;18,5;;;;;;0");
    assertThat(sink.reports).extracting(SensorReport::latitudeDegrees).containsExactly(55.25);
  }

  @Test
  void altitudeBesideDecimalCommasCanHaveGroupedDigits() {
    sink.decodeAt(
        0,
        "MSG;3;1;1;A1;1;;;;;;9.000;;;55,25;18,5;;;;;;0",
        "MSG;3;1;1;A2;1;;;;;;9 000;;;55,25;18,5;;;;;;0",
        "MSG;3;1;1;A3;1;;;;;;9.000;;;55.25;18.5;;;;;;0");
    assertThat(sink.reports)
        .extracting(report -> Math.round(report.altitudeMetres()))
        .containsExactly(2_743L, 2_743L, 3L);
  }

  @Test
  void loggedTimeDatesALineWithoutAGeneratedTime() {
    sink.decodeAt(0, "MSG,3,1,1,A1,1,,,2027/01/15,07:59:00.000,,1000,,,54,18,,,,,,0");
    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(NOW_MILLIS - 60_000);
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
