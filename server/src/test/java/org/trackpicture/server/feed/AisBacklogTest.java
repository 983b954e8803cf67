package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.AisSentences.createSentences;
import static org.trackpicture.server.feed.AisSentences.encodePosition;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.testing.ExpectedFailure;

/** AIS messages state only their second, so a backlog must not be dated into the current minute. */
class AisBacklogTest {
  private final RecordingSink sink = new RecordingSink(FeedProtocol.AIS);
  private final List<Long> expectedMillis = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {40, 90, 600})
  void backlogOfAPausedPostKeepsItsTimes(int pauseSeconds) {
    sink.recordProgressAt(0);
    sendPosition(0, 0);
    sendWithPause(10, pauseSeconds);
    assertTimesAreExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 600})
  @ExpectedFailure(bug = "ais-backlog", message = "observation times")
  void backlogOfAVesselThatIsFirstHeardInAPauseKeepsItsTimes(int pauseSeconds) {
    sink.recordProgressAt(0);
    sendWithPause(0, pauseSeconds);
    assertTimesAreExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  @ExpectedFailure(bug = "ais-backlog", message = "observation times")
  void backlogOfAStalledConnectionKeepsItsTimes(int intervalSeconds) {
    sendWithStall(intervalSeconds);
    assertTimesAreExact();
  }

  @Test
  void messagesOfAQuietSenderAreNoBacklog() {
    for (int seconds : new int[] {0, 10, 20, 200, 380, 390}) {
      sendPosition(seconds, seconds);
    }
    assertTimesAreExact();
  }

  @Test
  void messagesAfterABusySendersSilenceAreNoBacklog() {
    for (int seconds = 0; seconds <= 60; seconds += 2) {
      sendPosition(seconds, seconds);
    }
    sendPosition(660, 660);
    sendPosition(666, 666);
    assertTimesAreExact();
  }

  @Test
  void vesselThatIsFirstHeardLateInAPauseIsNotDatedEarly() {
    sink.recordProgressAt(0);
    for (int seconds = 90; seconds < 130; seconds += 6) {
      sendPosition(seconds, 130);
    }
    assertTimesAreExact();
  }

  @Test
  void backlogOfADelayedSenderKeepsItsTimes() {
    sink.recordProgressAt(20_000);
    sendPosition(10, 20);
    for (int seconds = 14; seconds < 140; seconds += 6) {
      sendPosition(seconds, 150);
    }
    assertTimesAreExact();
  }

  private void sendWithPause(int startSeconds, int pauseSeconds) {
    for (int seconds = startSeconds; seconds < pauseSeconds + 30; seconds += 10) {
      sendPosition(seconds, Math.max(seconds, pauseSeconds));
      sink.recordProgressAt(Math.max(seconds, pauseSeconds) * 1_000L);
    }
  }

  /** The connection stalls from 100 s to 220 s. */
  private void sendWithStall(int intervalSeconds) {
    for (int seconds = 0; seconds < 250; seconds += intervalSeconds) {
      sendPosition(seconds, seconds > 100 ? Math.max(seconds, 220) : seconds);
    }
  }

  private void sendPosition(int seconds, int receivedAtSeconds) {
    expectedMillis.add(NOW_MILLIS + seconds * 1_000L);
    sink.decodeAt(
        receivedAtSeconds * 1_000L,
        createSentences(encodePosition(7, 54 + seconds / 10_000.0, 18, 200, 0, seconds % 60)));
  }

  private void assertTimesAreExact() {
    assertThat(sink.reports.stream().map(SensorReport::observedAtMillis).toList())
        .as("observation times")
        .isEqualTo(expectedMillis);
  }
}
