package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.report.SensorReport;

/** An invalid optional value costs a feed that value only, and a stated qualifier is applied. */
class OptionalValuesTest {
  private static final String VESSEL =
      CotDecoderTest.createEvent(
          "u", "a-n-S", "<contact callsign='A'/><track course='90' speed='4'/>");
  private static final String AIS_POSITION = AisSentences.encodePosition(7, 54, 18, 100, 900, 0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          course='90'                  | course='511'                 | NaN | 4   | A
          course='90'                  | course='None'                | NaN | 4   | A
          speed='4'                    | speed='Infinity'             | 90  | NaN | A
          speed='4'                    | speed='4,1'                  | 90  | NaN | A
          speed='4'                    | speed='4' slope='-1280'      | 90  | 4   | A
          speed='4'                    | speed='4' eSpeed='low'       | 90  | 4   | A
          hae='9999999.0'              | hae='-32768'                 | 90  | 4   | A
          ce='1'                       | ce='undefined'               | 90  | 4   | A
          callsign='A'                 | callsign='A&#10;1'           | 90  | 4   |
          start='2027-01-15T08:00:00Z' | start='soon'                 | 90  | 4   | A
          stale='2027-01-15T08:01:00Z' | stale=''                     | 90  | 4   | A
          """)
  void cotPositionSurvivesAnInvalidValue(
      String target, String replacement, double course, double speed, String label) {
    RecordingSink sink = decodeMessages(FeedProtocol.COT, VESSEL.replace(target, replacement));

    assertThat(sink.others).containsExactly("value_omitted");
    assertThat(sink.reports)
        .extracting(
            SensorReport::latitudeDegrees,
            SensorReport::courseDegrees,
            SensorReport::speedMetresPerSecond,
            SensorReport::label)
        .containsExactly(tuple(54.5, course, speed, label));
  }

  @Test
  void invalidSbsValueIsNeitherReportedNorCached() {
    RecordingSink sink =
        decodeMessages(
            FeedProtocol.SBS,
            "MSG,4,1,1,A1,1,,,,,,,360,-90,,,0,,,,,0",
            "MSG,3,1,1,A1,1,,,,,A\u0007B,high,,,54.5,18.5,,,,,,0");

    assertThat(sink.others).filteredOn("value_omitted"::equals).hasSize(3);
    assertThat(sink.reports)
        .extracting(SensorReport::altitudeMetres, SensorReport::courseDegrees, SensorReport::label)
        .containsExactly(tuple(Double.NaN, Double.NaN, null));
    assertThat(sink.reports.get(0).speedMetresPerSecond()).isCloseTo(185.2, within(0.01));
  }

  @Test
  void aisPositionSurvivesANameThatIsCutShort() {
    String bits = AisSentences.replaceField(AisSentences.convertToClassB(AIS_POSITION), 0, 6, 19);
    RecordingSink sink =
        decodeMessages(
            FeedProtocol.AIS, AisSentences.createSentences(bits.substring(0, 143) + "000001"));

    assertThat(sink.others).containsExactly("value_omitted");
    assertThat(sink.reports).hasSize(1);
  }

  @Test
  void cotSlopeLeavesTheHorizontalSpeed() {
    RecordingSink sink =
        decodeMessages(FeedProtocol.COT, VESSEL.replace("speed='4'", "speed='100' slope='-60'"));

    assertThat(sink.reports.get(0).speedMetresPerSecond()).isCloseTo(50, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"'4,850', 850", "'3,', 200", "',60', 200", "'-1,0', NaN", "'1,0', NaN"})
  void multilateratedSbsPositionIsCoarse(String flags, double expectedMetres) {
    RecordingSink sink =
        decodeMessages(FeedProtocol.SBS, "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,," + flags + ",,");

    assertThat(sink.reports.get(0).quality().accuracy())
        .isEqualTo(new Accuracy(expectedMetres, Double.NaN, Double.NaN, Double.NaN));
  }

  @Test
  void surfacePositionHasNoValueOfTheFlight() {
    RecordingSink sink =
        decodeMessages(
            FeedProtocol.SBS,
            "MSG,3,1,1,A1,1,,,,,,450,140,90,54,18,,,,,,0",
            "MSG,2,1,1,A1,1,,,,,,,,,54,18.01,,,,,,-1",
            "MSG,2,1,1,A1,1,,,,,,0,,,54,18.02,,,,,,-1",
            "MSG,3,1,1,A1,1,,,,,,,,,54,18.03,,,,,,0");

    assertThat(sink.reports.subList(1, 4))
        .extracting(SensorReport::altitudeMetres, SensorReport::speedMetresPerSecond)
        .containsOnly(tuple(Double.NaN, Double.NaN));
  }

  @Test
  void saturatedAisValuesAreNotExact() {
    String aircraft =
        AisSentences.replaceField(AisSentences.replaceField(AIS_POSITION, 0, 6, 9), 128, 6, 0);
    for (String bits : List.of(AIS_POSITION, AisSentences.replaceField(aircraft, 38, 12, 4094))) {
      RecordingSink sink =
          decodeMessages(
              FeedProtocol.AIS,
              AisSentences.createSentences(AisSentences.replaceField(bits, 50, 10, 1022)));

      assertThat(sink.reports)
          .extracting(SensorReport::altitudeMetres, SensorReport::speedMetresPerSecond)
          .containsExactly(tuple(Double.NaN, Double.NaN));
    }
  }

  @Test
  void longRangePositionThatIsNotFromGnssIsAnEstimate() {
    String bits =
        AisSentences.replaceField(AisSentences.encodeLongRangePosition(7, 54, 18), 94, 1, 1);

    assertThat(decodeMessages(FeedProtocol.AIS, AisSentences.createSentences(bits)).reports)
        .extracting(report -> report.quality().accuracy().horizontalMetres())
        .containsExactly(500.0);
  }

  private static RecordingSink decodeMessages(FeedProtocol protocol, String... messages) {
    RecordingSink sink = new RecordingSink(protocol);
    sink.decodeAt(0, messages);
    return sink;
  }
}
