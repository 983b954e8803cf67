package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.access.Role;

/** Which alerts a {@code b-a-o-can} ends if several senders have raised some. */
class CotCancellationTest {
  @TempDir Path directory;
  private SequencedFeeds feeds;

  @BeforeEach
  void startFeeds() throws IOException {
    feeds = new SequencedFeeds(directory);
  }

  @AfterEach
  void closeFeeds() throws IOException {
    feeds.close();
  }

  @Test
  void operatorsCancellationOfItsOwnEmergencyLeavesAnotherSourcesEvacuation() {
    sendEvent("device", "b-a-o-tbl", 1);
    sendEvent("medic", "b-r-f-h-c", 2);
    feeds.role = Role.OPERATOR;
    sendEvent("device", "b-a-o-can", 3);

    assertThat(getKinds()).containsExactly(AlertKind.EVACUATION);
  }

  @Test
  void senderWhoseOwnAlertHasEndedCancelsAnotherSendersWarning() {
    sendEvent("device", "b-a-o-tbl", 1);
    sendEvent("device", "b-a-o-can", 2);
    sendEvent("other", "b-a-o-tbl", 9);
    sendEvent("device", "b-a-o-can", 11);

    assertThat(getKinds()).isEmpty();
  }

  @Test
  void copyOfACancellationLeavesAnotherSendersWarning() {
    sendEvent("other", "b-a-o-tbl", 1);
    sendEvent("device", "b-a-o-tbl", 2);
    sendEvent("device", "b-a-o-can", 20);
    sendEvent("device", "b-a-o-can", 20);

    assertThat(getKinds()).containsExactly(AlertKind.EMERGENCY);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 13})
  void repeatedCancellationLeavesAnotherSendersBreach(int statedSecond) {
    sendEvent("fence", "b-a-g", 1);
    sendEvent("device", "b-a-o-tbl", 2);
    sendEvent("device", "b-a-o-can", 3);
    sendEvent("fence", "a-f-G", 12);
    sendEvent("device", "b-a-o-can", statedSecond);

    assertThat(getKinds()).containsExactly(AlertKind.BREACH);
  }

  @Test
  void cancellationOfAnAlertThatAnotherHasEndedLeavesOtherAlerts() {
    sendEvent("fence", "b-a-g", 1);
    sendEvent("device", "b-a-o-tbl", 2);
    sendEvent("officer", "b-a-o-can", 3);
    sendEvent("device", "b-a-o-can", 12);

    assertThat(getKinds()).containsExactly(AlertKind.BREACH);
  }

  @Test
  void beaconAfterACancelledMaydayEndsWithItsStatus() {
    int mmsi = 219_000_001;
    String trackId = "mmsi:" + mmsi;
    sendSentence(AisSentences.encodeSafetyText(mmsi, "MAYDAY"));
    feeds.sendMessage(
        "officer",
        FeedProtocol.COT,
        createEvent("b-a-o-can", 1).replace("'u'", "'" + trackId + "'"));
    for (int status : new int[] {14, 0}) {
      IntStream.range(0, 8).forEach(second -> feeds.advanceSecond());
      String bits = AisSentences.encodePosition(mmsi, 54 + status / 1e4, 18, 10, 0, 60);
      sendSentence(AisSentences.replaceField(bits, 38, 4, status));

      assertThat(feeds.getTrack(trackId).attributes().isAlert()).isEqualTo(status == 14);
    }
  }

  private void sendSentence(String bits) {
    feeds.sendMessage("ais", FeedProtocol.AIS, AisSentences.createSentences(bits)[0]);
  }

  private void sendEvent(String feedName, String type, int second) {
    while (feeds.getElapsedMillis() < second * 1_000L) {
      feeds.advanceSecond();
    }
    feeds.sendMessage(feedName, FeedProtocol.COT, createEvent(type, second));
  }

  private static String createEvent(String type, int second) {
    return CotDecoderTest.createEvent("u", type, "")
        .replace("08:00:00", "08:00:%02d".formatted(second));
  }

  private List<AlertKind> getKinds() {
    return feeds.getTrack("u").attributes().alerts().stream().map(Alert::kind).toList();
  }
}
