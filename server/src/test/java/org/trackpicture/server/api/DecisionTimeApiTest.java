package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;

class DecisionTimeApiTest extends ApiFixture {
  private static final String AT = DecisionClock.DECIDED_AT_HEADER;
  private static final String AFTER = DecisionClock.DECIDED_AFTER_HEADER;
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void consecutiveDecisionsAreOrderedWhileClusterTimeGoesBack() throws Exception {
    assertThat(amendTrack()).isZero();
    post.advanceTime(-5_000);
    assertThat(amendTrack()).isEqualTo(1);
  }

  @Test
  void decisionIsLaterThanAShownAmendmentFromAFastClock() throws Exception {
    post.saveAmendment("a", NOW_MILLIS + HOUR_MILLIS);
    long seenMillis = sendGet("/v1/tracks/a").getJson().get("amended_at").asLong();
    assertThat(amendTrack(AT, "" + NOW_MILLIS, AFTER, "" + seenMillis)).isEqualTo(HOUR_MILLIS + 1);
    sendGet("/v1/tracks/a");
    post.waitForEventLoops();
    assertThat(amendTrack()).isEqualTo(HOUR_MILLIS + 2);
  }

  @Test
  void retryKeepsItsTimeAlthoughALaterAmendmentIsShown() throws Exception {
    assertThat(amendTrack("Idempotency-Key", "1")).isZero();
    post.advanceTime(5_000);
    post.waitForEventLoops();
    assertThat(amendTrack()).isEqualTo(5_000);
    assertThat(amendTrack("Idempotency-Key", "1")).isZero();
    assertThat(amendTrack("Idempotency-Key", "2", AT, "" + (NOW_MILLIS + 7))).isEqualTo(7);
  }

  @Test
  void repetitionOfAnotherPostsDecisionGetsItsStoredTime() throws Exception {
    assertThat(repeatAtAnotherPost("DELETE", "/v1/tracks/a", "")).isEqualTo(NOW_MILLIS - 8_000);
  }

  @Test
  void repetitionOfAnotherPostsNameGetsItsStoredTime() throws Exception {
    assertThat(repeatAtAnotherPost("PUT", "/v1/names/a", "{\"label\":\"x\"}"))
        .as("decided_at of the repetition")
        .isEqualTo(NOW_MILLIS - 8_000);
  }

  @Test
  void nameWithAKeyIsNotDatedAfterAShownAmendment() throws Exception {
    post.saveAmendment("a", NOW_MILLIS + HOUR_MILLIS);
    sendGet("/v1/tracks/a");
    post.waitForEventLoops();
    sendRequest("PUT", "/v1/names/a", "{\"label\":\"x\"}", "Idempotency-Key", "1");
    assertThat(((Request.Dated) post.requests.get(0)).origin().decidedAtMillis())
        .isEqualTo(NOW_MILLIS);
  }

  @Test
  void keyIsSubmittedWithAnExactOrAnUncertainTime() throws Exception {
    sendKeyedDrop();
    sendRequest("DELETE", "/v1/tracks/a", "");
    sendRequest(
        "DELETE",
        "/v1/tracks/a",
        "",
        "Idempotency-Key",
        "2",
        "Trackpicture-Decided-At",
        String.valueOf(NOW_MILLIS));
    assertThat(post.requests)
        .extracting(request -> ((Request.Dated) request).operationId() != Request.NO_OPERATION_ID)
        .containsExactly(true, false, true);
    assertThat(((Request.Dated) post.requests.get(0)).uncertaintyMillis()).isPositive();
    assertThat(((Request.Dated) post.requests.get(2)).uncertaintyMillis()).isZero();
  }

  @Test
  void statedTimeThatIsLoweredIsUncertain() throws Exception {
    sendRequest(
        "DELETE", "/v1/tracks/a", "", "Trackpicture-Decided-At", String.valueOf(NOW_MILLIS + 300));
    assertThat(((Request.Dated) post.requests.get(0)).uncertaintyMillis()).isEqualTo(300);
  }

  /** Returns the decided_at of the result. */
  private long sendKeyedDrop() throws Exception {
    return sendRequest("DELETE", "/v1/tracks/a", "", "Idempotency-Key", "1")
        .getJson()
        .get("decided_at")
        .asLong();
  }

  /** Returns the decided_at of a request whose key the owner stored 8 s ago. */
  private long repeatAtAnotherPost(String method, String path, String body) throws Exception {
    post.firstDecidedAtMillis = NOW_MILLIS - 8_000;
    return sendRequest(method, path, body, "Idempotency-Key", "1")
        .getJson()
        .get("decided_at")
        .asLong();
  }

  @Test
  void clientWithAFastClockBlocksNobody() throws Exception {
    String wrongTime = "" + (NOW_MILLIS + HOUR_MILLIS);
    assertThat(amendTrack(AT, wrongTime, AFTER, wrongTime)).isZero();
  }

  @Test
  void ambiguousDecisionThatDidNotWaitKeepsItsTimeInARepetition() throws Exception {
    post.refusalReason = RefusalReason.AMBIGUOUS_ORDER;
    long firstMillis = amendTrack("Idempotency-Key", "1");
    post.refusalReason = null;
    post.advanceTime(5_000);
    post.waitForEventLoops();
    assertThat(amendTrack("Idempotency-Key", "1")).isEqualTo(firstMillis);
  }

  @Test
  void refusedDecisionAtAWrongClockDoesNotDateLaterOnes() throws Exception {
    post.refusalReason = RefusalReason.RECOVERING;
    post.advanceTime(HOUR_MILLIS);
    post.waitForEventLoops();
    assertThat(amendTrack("Idempotency-Key", "1")).isEqualTo(HOUR_MILLIS);
    post.refusalReason = null;
    post.advanceTime(-HOUR_MILLIS);
    post.waitForEventLoops();
    assertThat(amendTrack()).isZero();
    assertThat(amendTrack("Idempotency-Key", "1")).isEqualTo(1);
  }

  @Test
  void manualEntryAndNameCarryTheirKeyAndTheirStatedTime() throws Exception {
    for (int count = 0; count < 2; count++) {
      String[] headers = {"Idempotency-Key", "1", AT, "" + (NOW_MILLIS - 7)};
      sendRequest("PUT", "/v1/tracks/a", "{\"lat\":54,\"lon\":18}", headers);
      sendRequest("PUT", "/v1/names/a", "{\"label\":\"x\"}", headers);
    }
    assertThat(post.requests).hasSize(4);
    assertThat(post.requests.stream().distinct())
        .extracting(request -> ((Request.Dated) request).origin().decidedAtMillis())
        .containsExactly(NOW_MILLIS - 7, NOW_MILLIS - 7);
  }

  @Test
  void malformedTimeIsRefused() throws Exception {
    assertThat(
            sendRequest("DELETE", "/v1/tracks/a", "", AT, "noon").getJson().get("detail").asText())
        .contains(AT + " 'noon'");
    assertThat(post.requests).isEmpty();
  }

  /** Returns the decision's time minus the initial cluster time. */
  private long amendTrack(String... headers) throws Exception {
    long decidedAtMillis =
        sendRequest("PATCH", "/v1/tracks/a", "{\"label\":\"x\"}", headers)
            .getJson()
            .get("decided_at")
            .asLong();
    assertThat(((Request.Decision) post.requests.get(post.requests.size() - 1)).origin())
        .isEqualTo(new Origin("administrator-1", decidedAtMillis));
    return decidedAtMillis - NOW_MILLIS;
  }
}
