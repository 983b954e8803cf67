package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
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

  @Test
  @ExpectedFailure(bug = "wrong-clock-copy", message = "time of the copy")
  void copyThroughAnotherFeedGetsTheTimeOfItsOriginal() {
    assertThat(new DeviceTimes().correctTime("u", NOW_MILLIS + 60_000, NOW_MILLIS + 20_000))
        .as("time of the copy")
        .isEqualTo(times.correctTime("u", NOW_MILLIS + 60_000, NOW_MILLIS));
  }

  @Test
  void onlyAnAlertIsCorrected() {
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(
        0,
        CotDecoderTest.createEvent("u", "a-f-G", ""),
        CotDecoderTest.createEvent("u", "b-a-o-tbl", ""));
    assertThat(sink.reports)
        .extracting(report -> times.correctAlert(report, NOW_MILLIS - 8_000).observedAtMillis())
        .containsExactly(NOW_MILLIS, NOW_MILLIS - 4_000);
  }
}
