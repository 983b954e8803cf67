package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;

class LocalContactsApiTest extends ApiFixture {
  @Test
  void unsavedReportOfANewIdIsAContactUntilThePictureHasTheId() throws Exception {
    submitReports(formatReport("known", 900, 1));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(
        formatReport("known", 0, 1)
            + formatReport("new", 100, 2)
            + formatReport("new", 500, 3)
            + formatReport("future", -60_000, 1));
    post.refusalReason = RefusalReason.IMPLAUSIBLE;
    submitReports(formatReport("wrong", 0, 1));
    assertThat(listContacts(""))
        .singleElement()
        .hasToString(
            """
        {"track_id":"new","observed_at":1799999999900,"lat":54.3,"lon":2,"domain":"air",\
        "affiliation":"unknown","source":"administrator-1","age_ms":100,"stale":false,\
        "unsaved_since":1800000000000}""");
    assertThat(listContacts("?domain=sea")).isEmpty();
    assertThat(sendGet("/v1/status").getJson().get("local_contact_count").asInt()).isEqualTo(1);
    assertThat(sendGet("/v1/tracks").text()).doesNotContain("new");
    post.refusalReason = null;
    submitReports(formatReport("new", 500, 3));
    assertThat(listContacts("")).isEmpty();
  }

  @Test
  void floodOfOneSensorKeepsAnothersContactAndAllExpire() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("bandit", 0, 1));
    token = "secret-sensor";
    submitReports(
        IntStream.range(0, 5000)
            .mapToObj(index -> formatReport("t" + index, 0, 1))
            .collect(Collectors.joining()));
    token = "secret-viewer";
    assertThat(listContacts("").findValuesAsText("track_id"))
        .hasSize(FakePost.CONTACT_CAPACITY)
        .contains("bandit", "t4999");
    post.advanceTime(600_000);
    FakePost.waitUntil(() -> post.fanOut.getLocalContacts().getContacts().isEmpty());
  }

  @Test
  void floodKeepsTheAlertOfItsOwnSource() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("alert", 0, 1, "\"cot_type\":\"b-a-o-tbl\""));
    submitReports(
        IntStream.range(0, 2500)
            .mapToObj(index -> formatReport("t" + index, 0, 1))
            .collect(Collectors.joining()));
    assertThat(listContacts("").findValuesAsText("track_id")).contains("alert", "t2499");
  }

  @Test
  void unsavedManualEntryIsAContact() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    sendRequest("PUT", "/v1/tracks/voice", "{\"lat\":54,\"lon\":18}");
    assertThat(listContacts("").findValuesAsText("track_id")).containsExactly("voice");
  }

  @Test
  void withdrawnContactIsStale() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("new", 0, 1));
    sendRequest("PUT", "/v1/withdrawals/new", "{\"withdrawn_at\":1800000000000}");
    assertThat(listContacts("").findValuesAsText("stale")).containsExactly("true");
  }

  @Test
  void refusedDropRemovesTheContactUntilALaterReport() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("new", 60_000, 1));
    post.refusalReason = RefusalReason.INVALID;
    sendRequest("DELETE", "/v1/tracks/new", "");
    assertThat(listContacts("")).isEmpty();
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("new", 60_000, 1));
    assertThat(listContacts("")).isEmpty();
    submitReports(formatReport("new", -1_000, 1));
    assertThat(listContacts("")).hasSize(1);
  }

  @Test
  void refusedCancellationEndsOnlyAnEarlierAlert() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("alert", 1_000, 1, "\"cot_type\":\"b-a-o-tbl\""));
    post.refusalReason = RefusalReason.INVALID;
    sendRequest("PUT", "/v1/withdrawals/alert", "{\"withdrawn_at\":1799999998000}");
    assertThat(listContacts("").findValuesAsText("stale")).containsExactly("false");
    sendRequest("PUT", "/v1/withdrawals/alert", "{\"withdrawn_at\":1800000000000}");
    assertThat(listContacts("")).isEmpty();
  }

  @Test
  void onlyALaterDropAtAnotherPostEndsTheContact() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("new", -1_000, 1));
    assertThat(listContacts("")).hasSize(1);
    for (int version = 2; version < 4; version++) {
      Origin drop = new Origin("watch", FakePost.NOW_MILLIS + (version == 2 ? 0 : 2_000));
      post.fanOut.onTrack(
          FakePost.joinRequests(
              FakePost.createTrack("new", version, 0, false), new Request.Drop("new", 0, drop)));
      assertThat(listContacts("")).hasSize(version == 2 ? 1 : 0);
    }
  }

  @Test
  void alertBeforeASavedCancellationIsNoContact() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    String alert = formatReport("new", -1_000, 1, "\"cot_type\":\"b-a-o-tbl\"");
    submitReports(alert);
    assertThat(listContacts("")).hasSize(1);
    publishCancellation(2_000);
    assertThat(listContacts("")).isEmpty();
    submitReports(alert);
    assertThat(listContacts("")).isEmpty();
  }

  @Test
  void alertOutlastsTheReplayOfAnEarlierOne() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("new", -3_000, 1, "\"cot_type\":\"b-a-o-tbl\""));
    assertThat(listContacts("")).hasSize(1);
    post.fanOut.onTrack(FakePost.createTrack("new", 1, 0, false));
    assertThat(listContacts("")).isEmpty();
    publishCancellation(2_000);
    FakePost.waitUntil(() -> post.fanOut.getLocalContacts().getContacts().size() == 1);
  }

  @Test
  void alertWithoutAFixKeepsTheContactsPosition() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(
        formatReport("new", 1_000, 2)
            + formatReport("new", 0, 0, "\"cot_type\":\"b-a-o-tbl\"").replace("54.3", "0"));
    assertThat(listContacts("").toString()).contains("\"alert\":true", "\"lon\":2");
  }

  @Test
  void entryCorrectsAContactWithTheSameObservationTime() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    for (int longitude = 17; longitude < 20; longitude++) {
      if (longitude == 19) {
        sendRequest("DELETE", "/v1/tracks/voice", "");
      }
      post.advanceTime(1_000);
      post.waitForEventLoops();
      sendRequest(
          "PUT",
          "/v1/tracks/voice",
          "{\"observed_at\":1799999999000,\"lat\":54,\"lon\":" + longitude + "}");
      assertThat(listContacts("").findValuesAsText("lon"))
          .containsExactly(String.valueOf(longitude));
    }
  }

  private void publishCancellation(long offsetMillis) {
    TrackState tombstone = FakePost.createTrack("new", 2, 0, true);
    Request cancellation =
        new Request.Withdrawal("new", "administrator-1", FakePost.NOW_MILLIS + offsetMillis, false);
    post.fanOut.onTrack(FakePost.joinRequests(tombstone, cancellation).withDropped(true));
  }

  @Test
  void refusedManualEntryIsAContact() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    sendRequest("PUT", "/v1/tracks/voice", "{\"lat\":54,\"lon\":18}");
    assertThat(listContacts("").findValuesAsText("track_id")).containsExactly("voice");
  }

  @Test
  void alertOutlastsLaterPositionsUntilItsCancellation() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    String unitType = "\"cot_type\":\"a-f-A\"";
    submitReports(
        formatReport("device", 2_000, 1, unitType)
            + formatReport("device", 3_000, 1, "\"cot_type\":\"b-a-o-tbl\"")
            + formatReport("device", 0, 1.001, unitType));
    assertThat(listContacts("").toString()).contains("\"alert\":true", "\"lon\":1.001");
    sendRequest("PUT", "/v1/withdrawals/device", "{\"withdrawn_at\":1799999999000}");
    assertThat(listContacts("").toString()).contains("\"lon\":1.001").doesNotContain("alert");
  }

  @Test
  void delayedCancellationEndsAnAlertThatHasMovedSince() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(
        formatReport("device", 9_000, 1, "\"cot_type\":\"b-a-o-tbl\"")
            + formatReport("device", 0, 2));
    sendRequest("PUT", "/v1/withdrawals/device", "{\"withdrawn_at\":1799999992000}");
    assertThat(listContacts("")).isEmpty();
  }

  @Test
  void alertWithoutAValidityIsAContactAfterAnHour() throws Exception {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("device", 3_600_000, 1, "\"cot_type\":\"b-a-o-tbl\""));
    assertThat(listContacts("")).hasSize(1);
  }

  private JsonNode listContacts(String query) throws Exception {
    // A lookup returns after the fan-out thread has applied everything before it.
    post.fanOut.findTrack("", false).join();
    return sendGet("/v1/local-contacts" + query).getJson().get("contacts");
  }
}
