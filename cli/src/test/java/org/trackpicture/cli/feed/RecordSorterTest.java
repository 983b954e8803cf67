package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.server.report.SensorReport;

class RecordSorterTest {
  @ParameterizedTest
  @CsvSource({
    "9, 503 502 501, 501 502 503",
    "9, 540 5 520 500 541, 5 500 520 540 541",
    "1, 502 503 501, 502 late 501 503",
    "0, 502 501, 502 late 501"
  })
  void recordsAreReleasedInTimeOrder(int capacity, String minutes, String expectedEvents) {
    List<String> events = new ArrayList<>();
    RecordSorter.Output output =
        (report, recordedAtMillis) -> events.add(Long.toString(recordedAtMillis / 60_000));
    RecordSorter sorter = new RecordSorter(capacity, output, () -> events.add("late"));
    for (String minute : minutes.split(" ", -1)) {
      long millis = Long.parseLong(minute) * 60_000;
      sorter.addRecord(new SensorReport("a", millis, 54, 18, 0, 0, 0, null, null, null), millis);
    }
    sorter.releaseAll(report -> events.add("refused"));

    assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
  }
}
