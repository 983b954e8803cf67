package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.storage.SnapshotFile;

class SignalEndingsApiTest extends ApiFixture {
  @ParameterizedTest
  @CsvSource({
    "true, 1234, 0, 1",
    "false, 1234, 0, 1",
    "false, 7700, 0, 0",
    "false, 0000, 0, 0",
    "false, 1234, 20, 0"
  })
  void laterOrdinarySquawkEndsTheEmergency(
      boolean isSameRequest, String squawk, int ageSeconds, int expectedCount) throws Exception {
    String distress = formatRecord("7700", 10);
    if (!isSameRequest) {
      submitReports(distress);
      await().until(() -> post.fanOut.getMarkedTracks().findTrack("icao:4b1908") != null);
    }

    String body = (isSameRequest ? distress : "") + formatRecord(squawk, ageSeconds);
    assertThat(sendRequest("POST", "/v1/reports", body).status()).isEqualTo(200);

    assertThat(post.requests)
        .filteredOn(Request.Withdrawal.class::isInstance)
        .hasSize(expectedCount);
  }

  @Test
  void ordinaryReportWithAnEmergencySquawkEndsNothing() throws Exception {
    submitReports(
        formatRecord("7700", 10)
            + formatRecord("7700", 0).replace("\"icao24\":\"", "\"track_id\":\"icao:"));

    assertThat(post.requests).hasSize(2).allMatch(Request.Report.class::isInstance);
  }

  @Test
  void ordinarySquawkEndsASignalThatAnotherSourcesEmergencyHides() throws Exception {
    submitReports(formatRecord("7700", 10));
    TrackState track = post.fanOut.findTrack("icao:4b1908", false).join().orElseThrow();
    post.submitRequests(
            "other", List.of(FakePost.createAlert(track, "other", FakePost.NOW_MILLIS - 5_000)))
        .join();
    post.fanOut.findTrack("icao:4b1908", false).join();
    submitReports(formatRecord("1234", 0));

    assertThat(post.requests).last().isInstanceOf(Request.Withdrawal.class);
  }

  @Test
  void refusedRecordEndsNothing() throws Exception {
    post.refusalReason = RefusalReason.IMPLAUSIBLE;
    sendRequest("POST", "/v1/reports", formatRecord("7700", 10) + formatRecord("1234", 0));
    assertThat(post.requests).hasSize(2).allMatch(Request.Report.class::isInstance);
  }

  /** Each record is its squawk and its age in seconds. The owner refuses one of them. */
  @ParameterizedTest
  @CsvSource({
    "7700/10 1234/0, 0, ",
    "7700/20 7700/10 1234/0, 1, 0",
    "7700/10 1234/5 1234/0, 1, 0",
    "7700/10 7700/-600 1234/5, 1, 5"
  })
  void refusedRecordNeitherRaisesNorDeniesASignal(
      String records, int refusedIndex, Integer expectedAgeSeconds) throws Exception {
    post.isRefused = request -> post.requests.indexOf(request) == refusedIndex;
    StringBuilder body = new StringBuilder();
    for (String record : records.split(" ", -1)) {
      body.append(formatRecord(record.substring(0, 4), Integer.parseInt(record.substring(5))));
    }
    submitReports(body.toString());

    assertThat(post.requests.stream().filter(Request.Withdrawal.class::isInstance))
        .map(request -> (FakePost.NOW_MILLIS - ((Request.Withdrawal) request).timeMillis()) / 1000)
        .isEqualTo(expectedAgeSeconds == null ? List.of() : List.of((long) expectedAgeSeconds));
  }

  @Test
  void cancellationIsStoredBeforeTheAnswerAndRetriedAfterARestart() throws Exception {
    post.isRefused = Request.Withdrawal.class::isInstance;
    post.selectiveRefusalReason = RefusalReason.OVERLOADED;
    assertThat(submitReports(formatRecord("7700", 10) + formatRecord("1234", 0)).text())
        .doesNotContain("unknown", "refused");
    assertThat(SnapshotFile.readRecords(directory.resolve("retries-urgent"), reader -> 1))
        .hasSize(1);

    restartServer();
    post.requests.clear();
    retries.retryRequests(Runnable::run);

    assertThat(post.requests).singleElement().isInstanceOf(Request.Withdrawal.class);
  }

  private static String formatRecord(String squawk, int ageSeconds) {
    return "{\"icao24\":\"4b1908\",\"time\":%d,\"lat\":54,\"lon\":18,\"squawk\":\"%s\"}\n"
        .formatted(FakePost.NOW_MILLIS / 1000 - ageSeconds, squawk);
  }
}
