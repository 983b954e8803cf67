package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.trackpicture.server.feed.AsterixBlocks.NOW_SECONDS;
import static org.trackpicture.server.feed.AsterixBlocks.createAdsbReport;
import static org.trackpicture.server.feed.AsterixBlocks.createBlock;
import static org.trackpicture.server.feed.AsterixBlocks.createNorthMarker;
import static org.trackpicture.server.feed.AsterixBlocks.createRadarTarget;
import static org.trackpicture.server.feed.AsterixBlocks.createSystemTrack;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;

class AsterixDecoderTest {
  private static final String TRACK_ID = "asterix:25:12:7";
  private static final String ADDRESS = "11=c04b190810c234820820";
  private static final String PARTIAL_POSITION = "6=200000f00000";
  private static final long SEED = 20_270_109;

  private final RecordingSink sink = new RecordingSink(FeedProtocol.COT);
  private AsterixDecoder decoder = new AsterixDecoder(Map.of());

  @Test
  void systemTrackHasItsValuesAndAccuracies() {
    decodeAt(0, createSystemTrack(NOW_SECONDS, "27=8c00640064020808"));

    SensorReport report = sink.reports.get(0);
    assertThat(formatReport(report))
        .isEqualTo(TRACK_ID + " 54.0000 -18.0000 3048 m 126.4 m/s 217 deg 1200 null");
    assertThat(report.observedAtMillis()).isEqualTo(NOW_MILLIS);
    assertThat(report.quality())
        .isEqualTo(new Quality(new Accuracy(50, 15.24, 2, Double.NaN), 0, true));
  }

  @Test
  void adsbReportHasItsAddressAndAccuracy() {
    decodeAt(0, createAdsbReport("19=0053"), createAdsbReport("2=40 30=15"));

    assertThat(formatReport(sink.reports.get(0)))
        .isEqualTo("icao:4b1908 45.0000 -22.5000 3048 m 231.5 m/s 270 deg 0123 DLH4");
    assertThat(sink.reports.get(0).quality().accuracy().horizontalMetres()).isEqualTo(12.3);
    assertThat(sink.reports)
        .extracting(
            SensorReport::trackId,
            SensorReport::domain,
            report -> report.description().icaoAddress())
        .containsExactly(
            tuple("icao:4b1908", Domain.AIR, "4b1908"), tuple("adsb:4b1908", Domain.LAND, null));
  }

  /** The expected position is that of an independent geodesic library. */
  @Test
  void radarTargetWaitsForItsRadarsPosition() {
    decodeAt(0, createRadarTarget(""));
    assertThat(sink.reports).isEmpty();

    decodeAt(4, createNorthMarker());
    assertThat(formatReport(sink.reports.get(0)))
        .isEqualTo(TRACK_ID + " 44.9760 24.8425 10668 m 231.5 m/s 180 deg 1200 null");
  }

  @Test
  void radarWithoutAPositionNeedsTheFeedsTable() {
    decodeAt(0, createRadarTarget(""));
    decodeAt(16, createRadarTarget(""));
    assertThat(sink.others)
        .filteredOn(other -> other.contains("add '25:12=LAT,LON,HEIGHT_M'"))
        .hasSize(1);

    decoder = new AsterixDecoder(RadarSite.parseTable(List.of("25:12 = 45, 179, 100")));
    decodeAt(0, createRadarTarget("4= 12=32000000"));
    assertThat(sink.reports.get(0).longitudeDegrees()).isCloseTo(-178.6575, within(1e-4));
  }

  @Test
  void garbledRepliesAreOmittedAndFalseTargetsAreNoTracks() {
    decodeAt(
        0,
        createNorthMarker(),
        createRadarTarget("5=4fc0 6=8578"),
        createRadarTarget("3=a2"),
        createRadarTarget("14=0140"),
        createRadarTarget("11="),
        createAdsbReport("2=010108"));

    assertThat(sink.reports)
        .extracting(SensorReport::altitudeMetres, report -> report.description().squawk())
        .containsExactly(tuple(Double.NaN, null));
    assertThat(getEvents())
        .containsExactly(
            "ignored", "ignored", "without_track", "name icao:4b1908 DLH4", "without_position");
  }

  @Test
  void timeOfDayGetsTheNearestDate() {
    int midnightSeconds = 86_400 - NOW_SECONDS;
    decodeAt(midnightSeconds + 1, createSystemTrack(86_399, ""));
    decodeAt(midnightSeconds - 1, createSystemTrack(1, ""));

    assertThat(sink.reports)
        .extracting(report -> Instant.ofEpochMilli(report.observedAtMillis()).toString())
        .containsExactly("2027-01-15T23:59:59Z", "2027-01-16T00:00:01Z");
  }

  @Test
  void reusedNumberStartsANewTrackButACopyOrAnOutageDoesNot() {
    sendTrack(0, "13=0120");
    sendTrack(300, "");
    sendTrack(304, "");
    sendTrack(304, "13=0140");
    sendTrack(304, "13=0140");
    sendTrack(308, "");
    sendTrack(312, "5=0000000100000001");

    assertThat(sink.reports)
        .extracting(report -> report.quality().startsTrack())
        .containsExactly(true, false, false, false, false, true, true);
    assertThat(getEvents()).containsExactly("withdraw " + TRACK_ID);
  }

  @Test
  void startWithoutAPositionIsReportedWithTheNextPosition() {
    sendTrack(0, "");
    sendTrack(4, "13=0120 5=0000000000000000");
    sendTrack(8, "");
    sendTrack(12, "");

    assertThat(sink.reports)
        .extracting(report -> report.quality().startsTrack())
        .containsExactly(false, true, false);
  }

  @Test
  void aircraftWithADuplicateAddressReturnsToItsTrackNumber() {
    decodeAt(0, createAdsbReport(""));
    decodeAt(1, createAdsbReport("2=20 12=%06x".formatted((NOW_SECONDS + 1) * 128)));

    assertThat(sink.reports)
        .extracting(SensorReport::trackId, report -> report.quality().startsTrack())
        .containsExactly(tuple("icao:4b1908", false), tuple(TRACK_ID, true));
  }

  @Test
  void numberThatARunningSensorLongOmittedIsReusedWithoutItsAddress() {
    sendTrack(0, "");
    sendTrack(4, ADDRESS);
    sendTrack(8, "");
    for (int second = 10; second < 200; second += 10) {
      sendTrack(second, "12=0008");
    }
    sendTrack(200, "");

    assertThat(sink.reports)
        .filteredOn(report -> !report.trackId().endsWith(":8"))
        .extracting(SensorReport::trackId, report -> report.quality().startsTrack())
        .containsExactly(
            tuple(TRACK_ID, false),
            tuple("icao:4b1908", false),
            tuple(TRACK_ID, false),
            tuple("icao:4b1908", false),
            tuple(TRACK_ID, true));
    assertThat(sink.reports.get(2).description().icaoAddress()).isEqualTo("4b1908");
    assertThat(getEvents()).containsExactly("withdraw " + TRACK_ID);
  }

  @ParameterizedTest
  @CsvSource({
    "9=0fc0, SQUAWK_7700",
    "13=010110, GENERAL",
    "13=0101010118, MINIMUM_FUEL",
    "11=01100006, DOWNED"
  })
  void emergencyRaisesAnAlertUntilItEnds(String items, Distress expected) {
    sendTrack(0, items);
    sendTrack(4, "11=01100000");

    assertThat(sink.reports).extracting(Distress::fromAlert).containsExactly(null, expected, null);
    assertThat(getEvents()).containsExactly("cancel " + TRACK_ID + " EMERGENCY");
  }

  @Test
  void simulatedTargetIsAnExerciseUntilItsNumberIsReal() {
    sendTrack(0, "13=0180");
    sendTrack(4, "");

    assertThat(sink.reports)
        .extracting(report -> report.description().exercise())
        .containsExactly(true, false);
  }

  @Test
  void malformedBlockCostsNoOther() {
    decodeAt(
        0,
        createBlock(62, "ff190c"),
        createBlock(65, "80190c"),
        createSystemTrack(NOW_SECONDS, ""),
        new byte[] {62, 0, 99, 1});

    assertThat(sink.reports).hasSize(1);
    assertThat(getEvents())
        .extracting(event -> event.split(" ", 2)[0])
        .containsExactly("invalid", "ignored", "invalid");
  }

  @Test
  void mutatedBlockNeverThrowsAndIsAlwaysCounted() {
    List<byte[]> blocks =
        List.of(
            createSystemTrack(NOW_SECONDS, ADDRESS + " 21=40444c4834202020 27=8c00640064020808"),
            createRadarTarget("10=01aabbccddeeff0040 12=01000100 15=01020304"),
            createNorthMarker(),
            createAdsbReport("23=04 48=03aabb"));
    SplittableRandom random = new SplittableRandom(SEED);
    int reportCount = 0;
    for (int iteration = 0; iteration < 200_000; iteration++) {
      byte[] block = blocks.get(iteration % blocks.size()).clone();
      for (int editCount = 1 + random.nextInt(4); editCount > 0; editCount--) {
        block[random.nextInt(block.length)] ^=
            (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
      }
      sink.reports.clear();
      sink.others.clear();
      decodeAt(
          iteration / 100,
          Arrays.copyOf(
              block, random.nextInt(10) == 0 ? random.nextInt(block.length) : block.length));
      assertThat(sink.others).as("seed %d, iteration %d", SEED, iteration).isNotEmpty();
      sink.reports.forEach(report -> report.toRequest(Precision.STANDARD, "feed"));
      reportCount += sink.reports.size();
    }
    assertThat(reportCount).isGreaterThan(10_000);
  }

  private void sendTrack(int offsetSeconds, String furtherItems) {
    decodeAt(offsetSeconds, createSystemTrack(NOW_SECONDS + offsetSeconds, furtherItems));
  }

  private void decodeAt(int offsetSeconds, byte[]... blocks) {
    decoder.decodeFrame(
        Unpooled.wrappedBuffer(blocks), "source", NOW_MILLIS + offsetSeconds * 1_000L, sink);
  }

  private List<String> getEvents() {
    return sink.others.stream().filter(other -> !other.equals("received")).toList();
  }

  private static String formatReport(SensorReport report) {
    return String.format(
        Locale.ROOT,
        "%s %.4f %.4f %.0f m %.1f m/s %.0f deg %s %s",
        report.trackId(),
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        report.altitudeMetres(),
        report.speedMetresPerSecond(),
        report.courseDegrees(),
        report.description().squawk(),
        report.label());
  }

  @Test
  void extendedRangeReplacesTheSaturatedOne() {
    decodeAt(
        0,
        createNorthMarker(),
        createRadarTarget("3=a140 4=ffff0000 28=0508012c00"),
        createRadarTarget("3=a140 4=ffff0000"));

    assertThat(sink.reports)
        .singleElement()
        .satisfies(report -> assertThat(report.latitudeDegrees()).isCloseTo(50, within(0.01)));
  }

  @ParameterizedTest
  @CsvSource({"02, 0", "04, 0", "08, 0", "14, 0", "2302, 0", "22, 1"})
  void replyThatTheRadarMarksAsFalseIsIgnored(String warnings, int expectedCount) {
    decodeAt(0, createNorthMarker(), createRadarTarget("16=" + warnings));

    assertThat(sink.reports).hasSize(expectedCount);
  }

  @Test
  void oddSizeCodeOfEditionTwoOneEndsItsItem() {
    decodeAt(0, createAdsbReport("37=0105"));

    assertThat(sink.reports).hasSize(1);
  }

  @Test
  void positionHasTheValuesOfEarlierPartialRecords() {
    decodeAt(
        0,
        createPartialRecord(0, "29=10c234820820 30=15"),
        createPartialRecord(0, "19=0053"),
        createPartialRecord(0, "26=0800c000"),
        createPartialRecord(1, PARTIAL_POSITION),
        createPartialRecord(40, PARTIAL_POSITION));

    assertThat(sink.reports)
        .extracting(AsterixDecoderTest::formatReport, SensorReport::domain)
        .containsExactly(
            tuple("icao:4b1908 45.0000 -22.5000 NaN m 231.5 m/s 270 deg 0123 DLH4", Domain.LAND),
            tuple("icao:4b1908 45.0000 -22.5000 NaN m NaN m/s NaN deg null DLH4", Domain.LAND));
  }

  @Test
  void defaultsOfPartialRecordsNeitherRaiseNorEndAnEmergency() {
    decodeAt(0, createPartialRecord(0, "19=0053 23=01"));
    assertThat(sink.reports).isEmpty();

    decodeAt(
        0,
        createPartialRecord(1, "19=0053 23=0c"),
        createPartialRecord(2, "19=0053 23=00"),
        createPartialRecord(20, PARTIAL_POSITION + " 23=00"));
    assertThat(sink.reports).extracting(Distress::fromAlert).contains(Distress.MINIMUM_FUEL);
    assertThat(getEvents()).doesNotContain("cancel icao:4b1908 EMERGENCY");

    decodeAt(0, createPartialRecord(21, "19=0053 23=00"));
    assertThat(getEvents()).contains("cancel icao:4b1908 EMERGENCY");
  }

  private static byte[] createPartialRecord(int offsetSeconds, String items) {
    return createBlock(
        21,
        AsterixBlocks.encodeRecord(
            "1=190c 2=00 11=4b1908 12=%06x %s"
                .formatted((NOW_SECONDS + offsetSeconds) * 128, items)));
  }
}
