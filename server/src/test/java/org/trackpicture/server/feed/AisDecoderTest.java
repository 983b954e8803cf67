package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.trackpicture.server.feed.AisSentences.addChecksum;
import static org.trackpicture.server.feed.AisSentences.convertToClassB;
import static org.trackpicture.server.feed.AisSentences.createSentences;
import static org.trackpicture.server.feed.AisSentences.encodeLongRangePosition;
import static org.trackpicture.server.feed.AisSentences.encodeName;
import static org.trackpicture.server.feed.AisSentences.encodePosition;
import static org.trackpicture.server.feed.AisSentences.replaceField;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.report.SensorReport;

class AisDecoderTest {
  private final RecordingSink sink = new RecordingSink(FeedProtocol.AIS);

  @Test
  void unavailableValuesAreUnknownAndAnUnavailablePositionIsNoReport() {
    sink.decodeAt(0, createSentences(encodePosition(1234, -33.5, -70.25, 1023, 3600, 58)));
    sink.decodeAt(0, createSentences(encodePosition(1234, 91, 181, 10, 10, 59)));
    assertThat(sink.reports)
        .containsExactly(
            new SensorReport(
                "mmsi:000001234",
                NOW_MILLIS - 2_000,
                -33.5,
                -70.25,
                Double.NaN,
                Double.NaN,
                Double.NaN,
                new Description(Domain.SEA, null, null, null),
                new Quality(Accuracy.NONE, 0, false, true, "")));
    assertThat(sink.others).containsExactly("without_position");
  }

  @Test
  void nameAfterALostFragmentDecodesAndMakesNoReport() {
    sink.decodeAt(0, createSentences(encodeName(1, "LOST"))[0]);
    sink.decodeAt(0, createSentences(encodeName(2, "SECOND SHIP")));
    assertThat(sink.others)
        .containsOnlyOnce("incomplete")
        .endsWith("name mmsi:000000002 SECOND SHIP");
    assertThat(sink.reports).isEmpty();
  }

  @Test
  void repeatedSentenceNeverGetsALaterTime() {
    for (long offsetMillis = 0; offsetMillis < 300_000; offsetMillis += 5_000) {
      sink.decodeAt(offsetMillis, createSentences(encodePosition(7, 54, 18, 0, 0, 0)));
    }
    assertThat(sink.reports).extracting(SensorReport::observedAtMillis).containsExactly(NOW_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "100,0,30",
    "100,0,60",
    "100,0,180",
    "100,60,600",
    "0,0,30",
    "0,0,60",
    "0,0,200",
    "0,60,30"
  })
  void sentenceRepeatedAtAnIntervalThatItsTransponderCannotHaveIsACopy(
      int speed, int second, int intervalSeconds) {
    for (int index = 0; index * intervalSeconds <= 600; index++) {
      sink.decodeAt(
          1000L * index * intervalSeconds,
          createSentences(encodePosition(7, 54, 18, speed, 0, second)));
    }
    assertThat(sink.reports).hasSize(1);
    assertThat(sink.others).containsOnly("repeated");
    sink.decodeAt(601_000, createSentences(encodePosition(7, 54, 18, speed, 0, second)));
    sink.decodeAt(602_000, createSentences(encodePosition(7, 54, 18, speed, 0, second)));
    assertThat(sink.reports).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 180, 360})
  void stationaryVesselStaysFresh(int intervalSeconds) {
    for (int second = 0; second < 20 * intervalSeconds; second += intervalSeconds) {
      String[] sentence = createSentences(encodePosition(7, 54, 18, 0, 0, second % 60));
      sink.decodeAt(second * 1000L, sentence);
      sink.decodeAt(second * 1000L + 900, sentence);
      assertThat(sink.reports)
          .last()
          .extracting(SensorReport::observedAtMillis)
          .isEqualTo(NOW_MILLIS + second * 1000L);
    }
    assertThat(sink.reports).hasSize(20);
  }

  @Test
  void copyAfterFifteenMinutesIsLeftToTheOwnerAsUndated() {
    for (int index = 0; index < 20; index++) {
      sink.decodeAt(900_000L * index, createSentences(encodePosition(7, 54, 18, 100, 0, 60)));
    }
    assertThat(sink.reports).isNotEmpty().allMatch(report -> report.quality().isUndated());
  }

  @ParameterizedTest
  @CsvSource({"100,0,60", "100,0,180", "0,0,60", "0,0,200"})
  void sentenceRepeatedForOverTenMinutesIsLeftToTheOwnerAsUndated(
      int speed, int second, int intervalSeconds) {
    for (int index = 0; index < 20; index++) {
      sink.decodeAt(
          1000L * index * intervalSeconds,
          createSentences(encodePosition(7, 54, 18, speed, 0, second)));
    }
    assertThat(sink.reports).isNotEmpty().allMatch(report -> report.quality().isUndated());
  }

  @Test
  void delayedCopyFromARepeaterDoesNotReturnAVesselToItsBerth() {
    String atBerth = encodePosition(7, 54, 18, 0, 0, 0);
    sink.decodeAt(0, createSentences(atBerth));
    sink.decodeAt(170_000, createSentences(encodePosition(7, 54.002, 18, 50, 0, 50)));
    sink.decodeAt(180_000, createSentences(replaceField(atBerth, 6, 2, 1)));
    assertThat(sink.reports)
        .extracting(SensorReport::latitudeDegrees)
        .containsExactly(54.0, 54.002);
  }

  @Test
  void coarsePositionStatesItsAccuracyAndDoesNotFollowAPreciseOneAtOnce() {
    sink.decodeAt(0, createSentences(encodePosition(7, 54.0007, 18, 0, 0, 0)));
    sink.decodeAt(2_000, createSentences(encodeLongRangePosition(7, 54, 18)));
    sink.decodeAt(182_000, createSentences(encodeLongRangePosition(7, 54, 18)));
    sink.decodeAt(190_000, createSentences(encodePosition(7, 54, 18, 0, 0, 61)));
    sink.decodeAt(200_000, createSentences(encodePosition(7, 54, 18, 0, 0, 62)));
    assertThat(sink.reports)
        .extracting(report -> report.quality().accuracy().horizontalMetres())
        .containsExactly(Double.NaN, 100.0, 500.0, 500.0);
  }

  @Test
  void inoperativeReceiverAndZeroCoordinatesMakeNoReport() {
    sink.decodeAt(0, createSentences(encodePosition(7, 54, 18, 0, 0, 63)));
    sink.decodeAt(0, createSentences(convertToClassB(encodePosition(8, 54, 18, 0, 0, 63))));
    sink.decodeAt(0, createSentences(encodePosition(9, 0, 0, 0, 0, 0)));
    assertThat(sink.reports).isEmpty();
    assertThat(sink.others).hasSize(3).containsOnly("without_position");
  }

  @Test
  void onlySlowReportersStateAValidity() {
    for (String bits :
        List.of(
            replaceField(encodePosition(1, 54, 18, 30, 0, 0), 38, 4, 1),
            replaceField(encodePosition(2, 54, 18, 1023, 0, 0), 38, 4, 5),
            convertToClassB(encodePosition(3, 54, 18, 20, 0, 0)),
            encodeLongRangePosition(4, 54, 18),
            replaceField(encodePosition(5, 54, 18, 31, 0, 0), 38, 4, 1),
            convertToClassB(encodePosition(6, 54, 18, 21, 0, 0)),
            encodePosition(7, 54, 18, 0, 0, 0))) {
      sink.decodeAt(0, createSentences(bits));
    }
    assertThat(sink.reports)
        .extracting(report -> report.quality().validitySeconds())
        .containsExactly(600, 600, 600, 600, 0, 0, 0);
  }

  @Test
  void placeholderDoesNotReplaceAName() {
    for (String name : List.of("WHY NOT?", "", "????????", "-", "0", "UNKNOWN", "N/A")) {
      sink.decodeAt(0, createSentences(encodeName(2, name)));
    }
    assertThat(sink.others)
        .filteredOn(other -> other.startsWith("name"))
        .containsExactly("name mmsi:000000002 WHY NOT?");
  }

  @Test
  void tagBlockTimeIsInSecondsOrMilliseconds() {
    String sentence = createSentences(encodePosition(7, 54, 18, 0, 0, 60))[0];
    sink.decodeAt(
        0,
        "\\" + addChecksum("s:a,c:1500000000") + "\\" + sentence,
        "\\" + addChecksum("c:1500000000250") + "\\" + sentence);
    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(1_500_000_000_000L, 1_500_000_000_250L);
  }

  @Test
  void loggersTimeDatesASentenceUnlessItIsAmbiguous() {
    String sentence = createSentences(encodePosition(7, 54, 18, 0, 0, 60))[0];
    sink.decodeAt(
        0,
        "1500000000," + sentence,
        "1500000000000 " + sentence,
        "[2017-07-14 04:40:00+02:00] " + sentence,
        sentence + ",b003669,1500000000",
        "\"" + sentence + "\";2017-07-14T02:40:00Z",
        "2017-07-14 02:40:00 " + sentence);
    assertThat(sink.reports)
        .hasSize(5)
        .extracting(SensorReport::observedAtMillis)
        .containsOnly(1_500_000_000_000L);
    assertThat(sink.others).singleElement().asString().contains("has no time zone");
  }

  @Test
  void unchangedNameIsSentAgainAfterAMinute() {
    for (long offsetMillis : new long[] {0, 10_000, 360_000}) {
      sink.decodeAt(offsetMillis, createSentences(encodeName(2, "SHIP")));
    }
    assertThat(sink.others).filteredOn("name mmsi:000000002 SHIP"::equals).hasSize(2);
  }

  @Test
  void zeroMmsiAndWrongChecksumAreInvalid() {
    sink.decodeAt(0, createSentences(encodePosition(0, 54, 18, 0, 0, 0)));
    sink.decodeAt(0, createSentences(encodePosition(7, 54, 18, 0, 0, 0))[0].replace(",A,", ",B,"));
    assertThat(sink.reports).isEmpty();
    assertThat(sink.others)
        .satisfiesExactly(
            first -> assertThat(first).startsWith("invalid mmsi 0"),
            second -> assertThat(second).startsWith("invalid checksum"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"WRECK", "NORTHERN APPROACH W CARDINAL 12"})
  void aidToNavigationIsATrackWithItsWholeName(String name) {
    sink.decodeAt(
        0,
        AisSentences.createSentences(
            AisSentences.encodeAidToNavigation(992_110_001, name, 54, -18)));

    assertThat(sink.reports)
        .extracting(
            SensorReport::label,
            SensorReport::latitudeDegrees,
            SensorReport::longitudeDegrees,
            SensorReport::quality)
        .containsExactly(tuple(name, 54.0, -18.0, new Quality(Accuracy.NONE, 600, false)));
  }
}
