package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.LocalTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.testing.ExpectedFailure;

class DistressSignalsTest {
  private static final int BEACON = 970_010_001;
  private static final String BEACON_ID = "mmsi:970010001";

  private final RecordingSink sbs = new RecordingSink(FeedProtocol.SBS);
  private final RecordingSink ais = new RecordingSink(FeedProtocol.AIS);

  @ParameterizedTest
  @CsvSource({
    "'7700,-1,-1', SQUAWK_7700",
    "'7600,,', SQUAWK_7600",
    "'7500,0,0', SQUAWK_7500",
    "'1234,0,-1', GENERAL",
    "',,1', GENERAL"
  })
  void aircraftWithoutAFixRaisesAnAlertUntilItsSignalEnds(String flags, Distress expected) {
    sbs.decodeAt(0, createSquawkLine(flags));
    assertThat(getSignals(sbs)).containsExactly(expected);
    assertThat(sbs.reports.get(0).toRequest(Precision.STANDARD, "feed").hasFix()).isFalse();

    sbs.decodeAt(1_000, createSquawkLine("1234,0,0"), createSquawkLine("1234,0,0"));
    assertThat(getCancellations(sbs)).containsExactly("cancel icao:0000a1 EMERGENCY");
  }

  @Test
  void continuingSignalIsRepeatedOnceAMinuteAndPositionsCarryItsSquawk() {
    for (int second = 0; second <= 120; second++) {
      sbs.decodeAt(
          second * 1_000L,
          createSquawkLine("7700,0,-1"),
          "MSG,3,1,1,A1,1,,,,,,9000,,,54,18.%03d,,,0,0,0,0".formatted(second));
    }

    assertThat(getSignals(sbs)).hasSize(3);
    assertThat(getCancellations(sbs)).isEmpty();
    assertThat(sbs.reports)
        .hasSize(124)
        .extracting(
            report -> report.description().squawk(), report -> report.description().icaoAddress())
        .containsOnly(tuple("7700", "0000a1"));
  }

  @ParameterizedTest
  @CsvSource({"'7700,0,-1', 77", "'7700,0,-1', 0000", "',0,-1', ',0,-'"})
  void cutOrUnknownValueDoesNotEndASignal(String flags, String lineEnd) {
    sbs.decodeAt(0, createSquawkLine(flags));
    sbs.decodeAt(1_000, "MSG,6,1,1,A1,1,,,,,,,,,,,," + lineEnd);

    assertThat(getSignals(sbs)).hasSize(1);
    assertThat(getCancellations(sbs)).isEmpty();
  }

  @Test
  void alertFollowsTheCancellationThatWasReadInTheSameMillisecond() {
    sbs.decodeAt(
        0,
        createSquawkLine("7700,0,0"),
        createSquawkLine("1000,0,0"),
        createSquawkLine("7600,0,0"));

    assertThat(sbs.reports)
        .extracting(report -> report.observedAtMillis() - RecordingSink.NOW_MILLIS)
        .containsExactly(0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {54, 95})
  void repeatedOrInvalidPositionStillRaisesItsSignal(int latitude) {
    sbs.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,,0,0,0,0");
    sbs.decodeAt(500, "MSG,3,1,1,A1,1,,,,,,9000,,," + latitude + ",18,,,0,-1,0,0");

    assertThat(getSignals(sbs)).containsExactly(Distress.GENERAL);
  }

  @Test
  void errorOfAMultilateratedPositionIsNoEmergencyFlag() {
    sbs.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,,4,1,,");

    assertThat(getSignals(sbs)).isEmpty();
  }

  @Test
  void delayedMessageNeitherEndsNorRevivesASignal() {
    sendStatus(10, 14);
    ais.decodeAt(11_000, createStatusSentence(5, 0));
    assertThat(getCancellations(ais)).isEmpty();

    sendStatus(20, 15);
    ais.decodeAt(21_000, createStatusSentence(15, 14));
    assertThat(getSignals(ais)).containsExactly(Distress.AIS_BEACON);
    assertThat(getCancellations(ais)).containsExactly("cancel " + BEACON_ID + " EMERGENCY");
  }

  /**
   * Each message is its squawk and its stated second, and follows 7700 at 100 s and 1200 at 200 s.
   * An alert keeps its stated time, so that an owner marks it as uncertain.
   */
  @ParameterizedTest
  @CsvSource({
    "7700/30, 30",
    "7600/150, 150",
    "7700/150 7700/152 7700/155, 155",
    "1200/140 7700/150, 150",
    "7700/150, ",
    "7700/98, ",
    "7700/150 1200/201 7700/155 1200/206 7700/160, "
  })
  void signalAfterAClockStepIsRaisedUnlessItFitsTheEndedOne(String messages, Long expectedSecond) {
    long receiptMillis = 200_000;
    for (String message : ("7700/100 1200/200 " + messages).split(" ", -1)) {
      String time = LocalTime.of(8, 0).plusSeconds(Long.parseLong(message.substring(5))).toString();
      sbs.decodeAt(
          receiptMillis += 5_000,
          "MSG,6,1,1,A1,1,2027/01/15,%s,,,,,,,,,,%s,0,0,0,"
              .formatted(time, message.substring(0, 4)));
    }

    assertThat(sbs.reports)
        .map(report -> (report.observedAtMillis() - RecordingSink.NOW_MILLIS) / 1_000)
        .isEqualTo(expectedSecond == null ? List.of(100L) : List.of(100L, expectedSecond));
  }

  @Test
  @ExpectedFailure(bug = "short-signal-after-clock-step", message = "alerts")
  void shortSignalAfterAClockStepIsRaised() {
    long receiptMillis = 200_000;
    for (String message : List.of("01:40,7700", "03:20,1200", "02:30,7700", "02:32,7700")) {
      sbs.decodeAt(
          receiptMillis += 2_000,
          "MSG,6,1,1,A1,1,2027/01/15,08:%s,,,,,,,,,,%s,0,0,0,"
              .formatted(message.substring(0, 5), message.substring(6)));
    }

    assertThat(getSignals(sbs)).as("alerts").hasSize(2);
  }

  @Test
  void secondAircraftWithTheSameAddressDoesNotEndAnEmergency() {
    sbs.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,,,,,0", createSquawkLine("7700,0,-1"));
    sbs.decodeAt(1_000, "MSG,3,1,1,A1,1,,,,,,9000,,,55.5,18,,,,,,0", createSquawkLine("1200,0,0"));

    assertThat(getCancellations(sbs)).as("cancellations").isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "duplicate-address-across-feeds", message = "cancellations")
  void nearbyAircraftWithTheSameAddressDoesNotEndAnEmergency() {
    sbs.decodeAt(0, "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,,,,,0", createSquawkLine("7700,0,-1"));
    sbs.decodeAt(1_000, "MSG,3,1,1,A1,1,,,,,,9000,,,54.05,18,,,,,,0", createSquawkLine("1200,0,0"));

    assertThat(getCancellations(sbs)).as("cancellations").isEmpty();
  }

  @Test
  void beaconWithoutAFixRaisesAnAlert() {
    String bits = AisSentences.encodePosition(BEACON, 91, 181, 1023, 3600, 63);
    ais.decodeAt(0, AisSentences.createSentences(AisSentences.replaceField(bits, 38, 4, 14)));

    assertThat(ais.reports).extracting(Distress::fromAlert).containsExactly(Distress.AIS_BEACON);
  }

  @ParameterizedTest
  @CsvSource({
    "SART ACTIVE, 1",
    "MOB ACTIVE, 1",
    "EPIRB ACTIVE, 1",
    "MAYDAY MAYDAY, 1",
    "MAYDAY SINKING LATEST POS 5430N, 1",
    "MAYDAY THIS IS NOT A TEST, 1",
    "MAYDAY ON FIRE PLEASE RELAY, 1",
    "MAYDAY TEST, 0",
    "MAYDAY ANNA THIS IS BERTA RECEIVED MAYDAY, 0",
    "SART TEST, 0",
    "MAYDAY RELAY, 0",
    "GALE WARNING, 0"
  })
  void safetyMessageRaisesAnAlertOnlyForItsSendersDistress(String text, int expectedCount) {
    ais.decodeAt(0, AisSentences.createSentences(AisSentences.encodeSafetyText(BEACON, text)));
    ais.decodeAt(
        1_000, AisSentences.createSentences(AisSentences.encodeSafetyText(BEACON, "MOB OFF")));

    assertThat(getSignals(ais)).hasSize(expectedCount);
    assertThat(getCancellations(ais)).hasSize(expectedCount);
  }

  @Test
  void ordinaryStatusDoesNotEndAMayday() {
    ais.decodeAt(0, AisSentences.createSentences(AisSentences.encodeSafetyText(BEACON, "MAYDAY")));
    sendStatus(10, 0);

    assertThat(getSignals(ais)).containsExactly(Distress.AIS_MAYDAY);
    assertThat(getCancellations(ais)).isEmpty();
  }

  @Test
  void beaconStatusDoesNotLetAnOrdinaryStatusEndAMayday() {
    ais.decodeAt(0, AisSentences.createSentences(AisSentences.encodeSafetyText(BEACON, "MAYDAY")));
    sendStatus(10, 14);
    sendStatus(20, 0);

    assertThat(getCancellations(ais)).isEmpty();
  }

  @Test
  void textWithALocationDoesNotEndASignal() {
    sendStatus(0, 14);
    ais.decodeAt(
        1_000,
        AisSentences.createSentences(AisSentences.encodeSafetyText(BEACON, "MOB OFF SKAGEN")));

    assertThat(getCancellations(ais)).isEmpty();
  }

  @Test
  void beaconThatHasLostItsFixReportsItsLastPosition() {
    String bits = AisSentences.encodePosition(BEACON, 54, 18, 1023, 3600, 63);
    ais.decodeAt(0, AisSentences.createSentences(AisSentences.replaceField(bits, 38, 4, 14)));

    assertThat(ais.reports)
        .extracting(SensorReport::latitudeDegrees, Distress::fromAlert)
        .containsExactly(tuple(54.0, null), tuple(0.0, Distress.AIS_BEACON));
  }

  @Test
  void signalThatThePictureLacksIsRaisedAgainAtGrowingIntervals() {
    for (int second = 0; second <= 20; second++) {
      sbs.lacksEmergency = second >= 5;
      sbs.decodeAt(second * 1_000L, createSquawkLine("7700,0,-1"));
    }

    assertThat(sbs.reports)
        .extracting(report -> (report.observedAtMillis() - RecordingSink.NOW_MILLIS) / 1_000)
        .containsExactly(0L, 5L, 6L, 8L, 12L, 20L);
  }

  @Test
  void signalIsRepeatedEveryFiveSecondsIfThePictureCannotBeRead() {
    sbs.needsFrequentAlerts = true;
    for (int second = 0; second <= 10; second++) {
      sbs.decodeAt(second * 1_000L, createSquawkLine("7700,0,-1"));
    }

    assertThat(getSignals(sbs)).hasSize(3);
  }

  private void sendStatus(int second, int status) {
    ais.decodeAt(second * 1_000L, createStatusSentence(second, status));
  }

  private static String[] createStatusSentence(int second, int status) {
    return AisSentences.createSentences(
        AisSentences.replaceField(
            AisSentences.encodePosition(BEACON, 54, 18, 10, 0, second), 38, 4, status));
  }

  private static String createSquawkLine(String flags) {
    return "MSG,6,1,1,A1,1,,,,,,,,,,,," + flags + ",0,";
  }

  private static List<Distress> getSignals(RecordingSink sink) {
    return sink.reports.stream().filter(SensorReport::isAlert).map(Distress::fromAlert).toList();
  }

  private static List<String> getCancellations(RecordingSink sink) {
    return sink.others.stream().filter(other -> other.startsWith("cancel")).toList();
  }
}
