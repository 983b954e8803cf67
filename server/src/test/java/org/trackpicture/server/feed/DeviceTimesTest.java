package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.testing.ExpectedFailure;

class DeviceTimesTest {
  private final DeviceTimes times = new DeviceTimes();

  @Test
  void constantTimeIsReplacedButADelayedOneIsKept() {
    assertThat(times.correctTime("u", 1_325_376_000_000L, NOW_MILLIS)).isEqualTo(NOW_MILLIS);
    assertThat(times.correctTime("u", NOW_MILLIS - 86_400_000, NOW_MILLIS))
        .isEqualTo(NOW_MILLIS - 86_400_000);
  }

  @Test
  void eventsOfAFastClockAreAcceptableAndStayInOrder() {
    assertThat(
            LongStream.of(8_000, 9_000, 10_000)
                .map(lead -> times.correctTime("u", NOW_MILLIS + lead, NOW_MILLIS) / 100))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(time -> time * 100 < NOW_MILLIS + ClusterSettings.MAX_FUTURE_MILLIS);
  }

  @Test
  void copyGetsTheTimeOfItsOriginalButAConstantDoesNot() {
    long firstMillis = times.correctTime("u", NOW_MILLIS + 60_000, NOW_MILLIS);
    for (long delayMillis : new long[] {5_000, 90_000}) {
      assertThat(times.correctTime("u", NOW_MILLIS + 60_000, NOW_MILLIS + delayMillis))
          .isEqualTo(firstMillis);
      assertThat(times.correctTime("v", 0, NOW_MILLIS + delayMillis))
          .isEqualTo(NOW_MILLIS + delayMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-15_600, 3_600_000})
  void longBurstOfAFastClockStaysInOrder(long firstLeadMillis) {
    assertThat(
            LongStream.range(0, 90)
                .map(
                    index ->
                        times.correctTime(
                            "u", NOW_MILLIS + firstLeadMillis + index * 10_000, NOW_MILLIS)))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(time -> time < NOW_MILLIS + ClusterSettings.MAX_FUTURE_MILLIS);
  }

  @Test
  void onlyAnAlertIsCorrected() {
    assertThat(correctEvent("a-f-G", -8_000).getTimeMillis(Precision.STANDARD))
        .isEqualTo(NOW_MILLIS);
    Request.Report alert = correctEvent("b-a-o-tbl", -8_000);
    assertThat(alert.getTimeMillis(Precision.STANDARD)).isEqualTo(NOW_MILLIS - 4_000);
    assertThat(alert.clockErrorMillis()).isEqualTo(4_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {23, 24, 48, 719})
  void alertOfASlowClockIsCorrectedAndSoIsItsCancellation(long errorHours) {
    long errorMillis = errorHours * 3_600_000;
    assertThat(correctEvent("b-a-o-tbl", errorMillis).getTimeMillis(Precision.STANDARD))
        .isEqualTo(NOW_MILLIS + errorMillis);
    assertThat(times.correctTime("u", NOW_MILLIS + 9_000, NOW_MILLIS + errorMillis + 9_000))
        .isEqualTo(NOW_MILLIS + errorMillis + 9_000);
  }

  @Test
  void onlyAlertsOfEqualAgeShowASlowClock() {
    assertThat(measureLag(0, 120)).isZero();
    assertThat(measureLag(1, 120)).isZero();
    assertThat(measureLag(10, 130)).isEqualTo(118_000);
    assertThat(measureLag(20, 300)).isZero();
    assertThat(measureLag(30, 300)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 72_000_000})
  void alertOfAStoppedClockIsNewAfterACancellationWithTheSameTime(long ageMillis) {
    correctEvent("b-a-o-tbl", ageMillis);
    assertThat(getAlertMillis("b-a-o-tbl", ageMillis + 5_000)).as("copy").isEqualTo(NOW_MILLIS);
    for (long offsetMillis = 10_000; offsetMillis < 100_000; offsetMillis += 20_000) {
      long receivedAtMillis = NOW_MILLIS + ageMillis + offsetMillis;
      assertThat(times.correctTime("u", NOW_MILLIS, receivedAtMillis))
          .isBetween(
              offsetMillis == 10_000 ? NOW_MILLIS : receivedAtMillis - 10_000, receivedAtMillis);
      assertThat(getAlertMillis("b-a-o-tbl", ageMillis + offsetMillis + 10_000))
          .isEqualTo(receivedAtMillis + 10_000);
    }
  }

  @Test
  void twoAlertsWithOneTimeShowNoStoppedClock() {
    correctEvent("b-a-o-tbl", 120_000);
    assertThat(getAlertMillis("b-a-o-opn", 130_000)).isEqualTo(NOW_MILLIS);
  }

  @Test
  @ExpectedFailure(bug = "stopped-clock-loses-alerts", message = "time of the second alert")
  void alertOfAStoppedClockIsNewWithoutACancellation() {
    correctEvent("b-a-o-tbl", 120_000);
    assertThat(getAlertMillis("b-a-o-opn", 130_000))
        .as("time of the second alert")
        .isGreaterThan(NOW_MILLIS);
  }

  @Test
  @ExpectedFailure(bug = "stopped-clock-loses-alerts", message = "time of the moved alert")
  void alertOfAStoppedClockIsNewAtAnotherPosition() {
    String event = CotDecoderTest.createEvent("u", "b-a-o-tbl", "");
    assertThat(getAlertMillis(event, "feed", 0)).isEqualTo(NOW_MILLIS);
    assertThat(getAlertMillis(event.replace("54.5", "54.5001"), "feed", 9_000))
        .isEqualTo(NOW_MILLIS);
    assertThat(getAlertMillis(event.replace("54.5", "54.6"), "relay", 9_000)).isEqualTo(NOW_MILLIS);
    assertThat(getAlertMillis(event.replace("54.5", "54.6"), "feed", 9_000))
        .as("time of the moved alert")
        .isEqualTo(NOW_MILLIS + 9_000);
  }

  @Test
  @ExpectedFailure(bug = "stopped-clock-loses-alerts", message = "time of the late copy")
  void lateCopyStaysACopyAfterACancellationThatStatesTheSameSecond() {
    correctEvent("b-a-o-tbl", 0);
    times.correctTime("u", NOW_MILLIS, NOW_MILLIS + 1_500);
    assertThat(getAlertMillis("b-a-o-tbl", 9_000))
        .as("time of the late copy")
        .isEqualTo(NOW_MILLIS);
  }

  @Test
  void promptDuplicateOrAnotherSourcesCopyIsNoAlertOfAStoppedClock() {
    String event = CotDecoderTest.createEvent("u", "b-a-o-tbl", "");
    getAlertMillis(event, "feed", 0);
    times.correctTime("u", NOW_MILLIS, NOW_MILLIS + 1_500);
    assertThat(getAlertMillis(event, "feed", 2_500)).isEqualTo(NOW_MILLIS);
    assertThat(getAlertMillis(event, "relay", 9_000)).isEqualTo(NOW_MILLIS);
  }

  @Test
  void copyStaysACopyAfterACancellationInTheSameSecondOrWithALaterTime() {
    correctEvent("b-a-o-tbl", 0);
    times.correctTime("u", NOW_MILLIS, NOW_MILLIS + 900);
    times.correctTime("u", NOW_MILLIS + 5_000, NOW_MILLIS + 5_000);
    assertThat(getAlertMillis("b-a-o-tbl", 9_000)).isEqualTo(NOW_MILLIS);
  }

  private long getAlertMillis(String type, long ageMillis) {
    return correctEvent(type, ageMillis).getTimeMillis(Precision.STANDARD);
  }

  private long getAlertMillis(String event, String source, long ageMillis) {
    return times
        .correctAlert(
            CotRoundTrip.decodeReport(event, source), Precision.STANDARD, NOW_MILLIS + ageMillis)
        .getTimeMillis(Precision.STANDARD);
  }

  private long measureLag(long statedSeconds, long receivedSeconds) {
    Request.Report alert =
        CotRoundTrip.decodeReport(
            CotDecoderTest.createEvent("u", "b-a-o-tbl", "")
                .replace("00.000123Z", "%02dZ".formatted(statedSeconds)),
            "feed");
    return times
        .correctAlert(alert, Precision.STANDARD, NOW_MILLIS + receivedSeconds * 1_000)
        .quality()
        .clockLagMillis();
  }

  private Request.Report correctEvent(String type, long ageMillis) {
    return times.correctAlert(
        CotRoundTrip.decodeReport(CotDecoderTest.createEvent("u", type, ""), "feed"),
        Precision.STANDARD,
        NOW_MILLIS + ageMillis);
  }
}
