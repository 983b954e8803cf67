package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.AisSentences.addChecksum;
import static org.trackpicture.server.feed.AisSentences.createSentences;
import static org.trackpicture.server.feed.AisSentences.encodePosition;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Times that a log's line does not determine by itself. */
class LogClockTest {
  @Test
  void gpsDateThatHasRolledOverIsThePresent() {
    RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
    sink.decodeAt(0, "$" + addChecksum("GPZDA,080000.00,01,06,2007,00,00"));
    sink.decodeAt(0, createSentences(encodePosition(1, 54, 18, 260, 0, 0)));
    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(RecordingSink.NOW_MILLIS);
  }

  @Test
  void messageThatHasWaitedKeepsTheTimeOfItsClock() {
    RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
    sink.decodeAt(0, "$" + addChecksum("GPZDA,080000.00,15,01,2027,00,00"));
    sink.decodeAt(10_000, "$" + addChecksum("GPZDA,080010.00,15,01,2027,00,00"));
    sink.decodeAt(135_000, createSentences(encodePosition(1, 54, 18, 260, 0, 12)));

    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(RecordingSink.NOW_MILLIS + 12_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void positionsBetweenClockSentencesKeepTheirMinute(int intervalSeconds) {
    RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
    List<Long> expectedTimes = new ArrayList<>();
    for (int second = 0; second < 120; second += 2) {
      if (second % intervalSeconds == 0) {
        String clock =
            "$"
                + addChecksum(
                    "GPZDA,10%02d%02d.00,01,05,2026,00,00".formatted(second / 60, second % 60));
        sink.decodeAt(0, clock, clock);
      }
      sink.decodeAt(
          0, createSentences(encodePosition(1, 54 + second * 1e-4, 18, 260, 0, second % 60)));
      expectedTimes.add(Instant.parse("2026-05-01T10:00:00Z").plusSeconds(second).toEpochMilli());
    }
    assertThat(sink.reports).extracting(SensorReport::observedAtMillis).isEqualTo(expectedTimes);
  }

  @ParameterizedTest
  @CsvSource({"0, -3 -1 1 3", "0, 1 1800 3601", "90, -3 -1 1 3 1500 3000 3601"})
  void sbsTimesContinueThroughTheEndOfDaylightSavingTime(int ageDays, String offsetsSeconds) {
    RecordingSink sink = new RecordingSink(FeedProtocol.SBS);
    ZoneId zone = ZoneId.of("Europe/Warsaw");
    FeedDecoder decoder = FeedProtocol.SBS.createDecoder(new TimeParser(zone, null), "");
    Instant change = Instant.parse("2026-10-25T01:00:00Z");
    List<Long> expectedTimes = new ArrayList<>();
    for (String offset : offsetsSeconds.split(" ", -1)) {
      Instant time = change.plusSeconds(Long.parseLong(offset));
      String localTime =
          DateTimeFormatter.ofPattern("uuuu/MM/dd,HH:mm:ss.SSS").format(time.atZone(zone));
      Instant receipt = ageDays == 0 ? time : change.plus(Duration.ofDays(ageDays));
      decoder.decodeMessage(
          "MSG,3,1,1,4B1908,1," + localTime + ",,,,1000,,,54.5,18.5,,,,,,0",
          "",
          receipt.toEpochMilli(),
          sink);
      expectedTimes.add(time.toEpochMilli());
    }
    assertThat(sink.reports).extracting(SensorReport::observedAtMillis).isEqualTo(expectedTimes);
  }
}
