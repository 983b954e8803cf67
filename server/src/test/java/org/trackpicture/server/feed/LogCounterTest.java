package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large number beside an AIS sentence is its time only if nothing shows otherwise. */
class LogCounterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"ssc\":1200000000,\"rxuxtime\":1799990000.0,\"nmea\":[\"%s\"]}",
        "{\"ssc\": 1799999999, \"rxtime\":\"20270115051320\",\"nmea\":[\"%s\"]}",
        "{\"uptime\":1799999999000,\"received_at\":1799990000000,\"nmea\":[\"%s\"]}",
        "%s,1200000000,1799990000",
        "2500000000 2027-01-15T05:13:20Z %s",
        "seq=1799999999 ts=1799990000 %s"
      })
  void counterIsNotTheLogTime(String format) {
    assertThat(decodeTime(format)).isEqualTo(1_799_990_000_000L);
  }

  @Test
  void lineWithOnlyACounterIsDatedByItsReceipt() {
    assertThat(decodeTime("{\"ssc\":1200000000,\"nmea\":[\"%s\"]}"))
        .isEqualTo(RecordingSink.NOW_MILLIS);
  }

  private static long decodeTime(String format) {
    RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
    String sentence =
        AisSentences.createSentences(AisSentences.encodePosition(7, 54, 18, 0, 0, 60))[0];
    sink.decodeAt(0, format.replace("%s", sentence));
    assertThat(sink.others).isEmpty();
    return sink.reports.get(0).observedAtMillis();
  }
}
