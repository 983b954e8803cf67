package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogDetectorTest {
  private final BacklogDetector detector = new BacklogDetector();
  private long nowMillis = RecordingSink.NOW_MILLIS;

  @Test
  void messagesAfterAShortPauseOrASilenceAreAdmitted() {
    assertThat(countAdmitted(10, 100)).isEqualTo(1_000);
    nowMillis += 40_000;
    assertThat(countAdmitted(1, 4_000)).isEqualTo(4_000);
    countAdmitted(600, 0);
    assertThat(countAdmitted(10, 100)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 9000", "30, 400"})
  void backlogIsDiscardedHoweverLongItTakesToArrive(int drainSeconds, int messagesPerSecond) {
    countAdmitted(10, 100);
    nowMillis += 90_000;

    assertThat(countAdmitted(drainSeconds, messagesPerSecond)).isZero();
    countAdmitted(4, 100);
    assertThat(countAdmitted(10, 100)).isEqualTo(1_000);
  }

  @Test
  void feedThatStartedDuringThePauseIsAdmittedWithinAMinute() {
    countAdmitted(10, 0);
    nowMillis += 600_000;

    assertThat(countAdmitted(60, 100)).isZero();
    countAdmitted(2, 100);
    assertThat(countAdmitted(10, 100)).isEqualTo(1_000);
  }

  private int countAdmitted(int durationSeconds, int messagesPerSecond) {
    int admittedCount = 0;
    for (int second = 0; second < durationSeconds; second++, nowMillis += 1_000) {
      for (int index = 0; index < messagesPerSecond; index++) {
        admittedCount +=
            detector.admitMessage(nowMillis + index * 1_000L / messagesPerSecond) ? 1 : 0;
      }
      detector.recordProgress(nowMillis + 999);
    }
    return admittedCount;
  }

  @ParameterizedTest
  @CsvSource({"AIS, true", "SBS, false", "ASTERIX, false"})
  void onlyAMessageWithItsSecondSurvivesAShortPause(FeedProtocol protocol, boolean isAdmitted) {
    BacklogDetector paused = BacklogDetector.forProtocol(protocol);
    paused.recordProgress(1_000);

    assertThat(paused.admitMessage(21_000)).isEqualTo(isAdmitted);
  }
}
