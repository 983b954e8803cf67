package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;

class DeviceTimesTest {
  private final DeviceTimes times = new DeviceTimes();

  @Test
  void constantTimeIsReplacedButADelayedOneIsKept() {
    assertThat(times.correctTime(1_325_376_000_000L, NOW_MILLIS)).isEqualTo(NOW_MILLIS);
    assertThat(times.correctTime(NOW_MILLIS - 86_400_000, NOW_MILLIS))
        .isEqualTo(NOW_MILLIS - 86_400_000);
  }

  @Test
  void eventsOfAFastClockAreAcceptableAndStayInOrder() {
    assertThat(
            LongStream.of(8_000, 9_000, 10_000)
                .map(lead -> times.correctTime(NOW_MILLIS + lead, NOW_MILLIS) / 100))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(time -> time * 100 < NOW_MILLIS + ClusterSettings.MAX_FUTURE_MILLIS);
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
