package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.AisSentences.addChecksum;
import static org.trackpicture.server.feed.AisSentences.createSentences;
import static org.trackpicture.server.feed.AisSentences.encodePosition;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.report.SensorReport;

/** In a template, {@code %s} is an AIS sentence and {@code <text>} is text with its checksum. */
class NmeaLogTimesTest {
  /** 2027-01-08T17:23:20Z. */
  private static final long LOGGED_MILLIS = 1_799_429_000_000L;

  private final RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
  private int nextMmsi = 1;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\<s:a>\\\\<c:1799429000,n:27493>\\%s",
        "\\<c:2027-01-08T17:23:20Z>\\%s",
        "\\s:a,c:1799429000\\%s",
        "%s ( MSG: 1, timestamp: 20270108172320)",
        "%s ( MSG: 1, REPEAT: 0, MMSI: 219000001, signalpower: -44.0, ppm: 2.2, timestamp: 20270108172320)",
        "{\"class\":\"AIS\",\"rxtime\":\"20270108172320\",\"nmea\":[\"%s\"],\"lon\":18.000000}",
        "%s,d-089,S0392,t172320.00,T20.45701635,r003669945,1799429000,station,1799429002.9",
        "1799429000000;N;%s",
        "1799429000\tstation\t%s",
        "2027-01-08T17:23:20.000Z,AIS,\"UDP port:6039\",\"%s\"",
        "08.01.2027;18:23:20 UTC+01:00;%s",
        "[08/Jan/2027:17:23:20 +0000] %s",
        "January 8, 2027 5:23:20 PM GMT %s",
        "Fri Jan  8 17:23:20 UTC 2027 %s",
        "20270108T172320Z %s",
        "2027-01-08_17-23-20Z %s",
        "$<PGHP,1,2027,1,8,17,23,20,0,219,,2190047,1,4A>\n%s",
        "$<GPZDA,172320.00,08,01,2027,00,00>\n%s",
        "$<GNRMC,172320,A,5400.0,N,01800.0,E,0.0,0.0,080127,,,A>\n%s",
        "\\<g:1-2-7,c:1799429000>\\\n\\<g:2-2-7>\\%s",
        "2027-01-08T17:23:20Z\n%s"
      })
  void loggedTimeDatesTheMessage(String template) {
    decodeTemplate(template);
    assertThat(sink.reports)
        .as("%s", sink.others)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(LOGGED_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1799429000.250000", "1799429000.25", "1799429000250000", "1799429000250000000"})
  void unixTimeKeepsItsFraction(String time) {
    decodeTemplate("\\<c:" + time + ">\\%s");
    decodeTemplate(time + " %s");
    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(LOGGED_MILLIS + 250, LOGGED_MILLIS + 250);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\<c:yesterday>\\%s",
        "\\<c:12345>\\%s",
        "17:23:20 %s",
        "Jan 08 17:23:20 host receiver[33]: %s",
        "08/01/27 %s",
        "172320,%s",
        "12.345 %s",
        "46395.72453,%s",
        "%s,t172320.00",
        "%s time=179942900000",
        "20270108172320 %s",
        "2027-01-08 18:23:20 XYZT %s",
        "%s ( MSG: 1, timestamp: 20271308172320)",
        "2027-01-08 17:23:20\n%s"
      })
  void unreadableTimeIsRefused(String template) {
    decodeTemplate(template);
    assertThat(sink.reports).isEmpty();
    assertThat(sink.others).last().asString().startsWith("invalid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s ( MSG: 1, REPEAT: 0, MMSI: 21900001, signalpower: -44.0, ppm: 2.2)",
        "\\<s:2190047,n:123456>\\%s",
        "%s,d-089,S0392,T20.45701635,r003669945",
        "%s,2190047,-85.5",
        "192.0.2.1:10110 %s",
        "17 %s"
      })
  void otherFieldsAreNoTime(String template) {
    decodeTemplate(template);
    assertThat(sink.reports)
        .as("%s", sink.others)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(NOW_MILLIS);
  }

  @Test
  void wrapperDatesOneMessageAndAReceiversClockDatesAllThatFollow() {
    decodeTemplate("$<PGHP,1,2027,1,8,17,23,20,7,219,,2190047,1,4A>\n%s");
    decodeTemplate("%s");
    decodeTemplate("$<GPZDA,172320,08,01,2027,00,00>\n%s");
    decodeTemplate("%s");
    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(LOGGED_MILLIS + 7, NOW_MILLIS, LOGGED_MILLIS, LOGGED_MILLIS);
  }

  @Test
  void receiverWithoutAFixDatesMessagesWhileItsClockContinues() {
    String withoutTime = "$<GPRMC,,V,,,,,,,,,,N>\n";
    decodeTemplate("$<GPRMC,172320,A,5400.0,N,01800.0,E,0,0,080127,,>\n%s");
    decodeTemplate("$<GPRMC,172620,V,,,,,,,080127,,,N>\n%s");
    decodeTemplate("$<GPRMC,000001,V,,,,,,,060180,,,N>\n%s");
    decodeTemplate(withoutTime.repeat(10) + "%s");

    assertThat(sink.reports)
        .extracting(SensorReport::observedAtMillis)
        .containsExactly(
            LOGGED_MILLIS, LOGGED_MILLIS + 180_000, LOGGED_MILLIS + 180_000, NOW_MILLIS);
  }

  @Test
  void wrapperDatesAName() {
    decodeTemplate("$<PGHP,1,2027,1,8,17,23,20,7,219,,2190047,1,4A>");
    sink.decodeAt(0, createSentences(AisSentences.encodeName(1, "NEW")));
    decodeTemplate("$<PGHP,1,2027,1,8,17,3,20,7,219,,2190047,1,4A>");
    sink.decodeAt(0, createSentences(AisSentences.encodeName(1, "OLD")));

    assertThat(sink.others)
        .filteredOn(other -> other.startsWith("name"))
        .containsExactly("name mmsi:000000001 NEW");
  }

  private void decodeTemplate(String template) {
    String text =
        Pattern.compile("<(.*?)>")
            .matcher(template)
            .replaceAll(match -> Matcher.quoteReplacement(addChecksum(match.group(1))))
            .replace("%s", createSentences(encodePosition(nextMmsi++, 54, 18, 0, 0, 60))[0]);
    sink.decodeAt(0, text.lines().toArray(String[]::new));
  }
}
