package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.client.SubmitResult.Status;

@Timeout(60)
class TrackPictureClientTest {
  private static final List<Report> REPORTS =
      List.of(new Report("a", 1, 2, 3), new Report("b", 1, 2, 3));

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final PictureObserver observer =
      new PictureObserver() {
        @Override
        public void onUpdate(Track track, long previousVersion) {
          events.add(track.trackId() + " " + previousVersion + "->" + track.version());
        }

        @Override
        public void onRemoval(String trackId, long version, boolean dropped) {
          events.add(trackId + (dropped ? " dropped" : " left"));
        }

        @Override
        public void onDisconnected(URI post, IOException cause) {
          events.add(cause.getMessage().startsWith("gap") ? "gap" : "disconnected");
        }
      };

  private ScriptedPost first;
  private ScriptedPost second;
  private TrackPictureClient client;

  @BeforeEach
  void startPosts() throws IOException {
    first = new ScriptedPost();
    second = new ScriptedPost();
    client = createBuilder().build();
  }

  @AfterEach
  void closePosts() {
    first.close();
    second.close();
  }

  @Test
  void onlyUnknownReportsAreSentAgain() throws IOException {
    first.addAnswer(200, "{'status':'refused','reason':'too_old'}", "{'status':'unknown'}");
    first.addAnswer(200, "{'status':'superseded','version':4}");
    assertThat(client.submitReports(REPORTS))
        .map(SubmitResult::status)
        .containsExactly(Status.REFUSED, Status.SUPERSEDED);
    assertThat(first.requests.get(1).body())
        .isEqualTo("{\"track_id\":\"b\",\"observed_at\":1,\"lat\":2.0,\"lon\":3.0}");
  }

  @Test
  void refusedRetryOfAnInDoubtReportStaysUnknown() throws IOException {
    first.addAnswer(ScriptedPost.NO_ANSWER);
    second.addAnswer(
        200, "{'status':'refused','reason':'owner_unreachable'}", "{'status':'saved'}");
    assertThat(client.submitReports(REPORTS))
        .map(SubmitResult::status)
        .containsExactly(Status.UNKNOWN, Status.SAVED);
  }

  @Test
  void submitterLeavesARecoveringPost() throws IOException {
    first.addAnswer(200, "{'status':'refused','reason':'recovering'}".repeat(2));
    first.addAnswer(200, "{'status':'refused','reason':'recovering'}".repeat(2));
    second.addAnswer(200, "{'status':'saved'}".repeat(2));

    assertThat(client.submitReports(REPORTS))
        .map(SubmitResult::status)
        .containsOnly(Status.REFUSED);
    assertThat(client.submitReports(REPORTS)).map(SubmitResult::status).containsOnly(Status.SAVED);
  }

  @Test
  void stallOfTheClientDoesNotCountTowardATimeout() throws IOException {
    LivenessMonitor monitor = new LivenessMonitor(() -> 0, url -> List.of(), url -> null);
    ResponseWaiter waiter =
        new ResponseWaiter(
            first.getUrl(), Call.createGet("/", Duration.ofSeconds(1)), monitor, null);
    AtomicBoolean hasStalled = new AtomicBoolean();

    String value =
        waiter.awaitValue(
            (timeout, unit) -> {
              if (hasStalled.getAndSet(true)) return "data";
              Thread.sleep(1_100);
              return null;
            });

    assertThat(value).isEqualTo("data");
  }

  @Test
  void submissionThatNoPostAcceptsThrows() {
    assertThatThrownBy(() -> client.submitReports(REPORTS)).isInstanceOf(ApiException.class);
    assertThat(List.of(first.requests.size(), second.requests.size())).containsExactly(1, 1);
  }

  @Test
  void connectionErrorSaysThatEveryPostWasTried() {
    first.close();
    second.close();
    assertThatThrownBy(() -> client.submitReports(REPORTS))
        .hasMessage("all 2 posts failed; the last error: cannot connect to " + second.getUrl());
  }

  @Test
  void amendmentIsRepeatedWithTheSameKeyAndDecisionTime() throws IOException {
    first.addAnswer(ScriptedPost.NO_ANSWER);
    second.addAnswer(200, "{'status':'saved','version':7}");
    assertThat(client.amendLabel("k/a b", null).version()).isEqualTo(7);
    assertThat(second.requests).isEqualTo(first.requests).hasSize(1);
    ScriptedPost.Received request = second.requests.get(0);
    assertThat(request.target()).isEqualTo("/v1/tracks/k%2Fa%20b");
    assertThat(request.body()).isEqualTo("{\"label\":null}");
    assertThat(request.headers()).containsKey("Idempotency-Key");
    // The call precedes the status, whose cluster time is far from the wall clock.
    assertThat(getNumericHeader(request, "Trackpicture-Decided-At"))
        .isBetween(940_000L, 1_000_000L);
  }

  @Test
  void recoveringPostDatesNoDecisionAtAnotherPost() throws IOException {
    first.statusMembers = "'time':5000,'state':'recovering'";
    first.addAnswer(200, "{'status':'refused','reason':'recovering'}");
    second.addAnswer(200, "{'status':'saved'}");
    client.dropTrack("a");
    client.dropTrack("a");
    assertThat(getNumericHeader(second.requests.get(0), "Trackpicture-Decided-At"))
        .isBetween(940_000L, 1_000_000L);
  }

  @Test
  void decisionFollowsTheAmendmentThatWasReadAndThePreviousDecision() throws IOException {
    first.addAnswer(200, "{'track_id':'a','version':3,'amended_at':5000000}");
    first.addAnswer(200, "{'status':'saved','decided_at':5000007,'history_id':'ab'}");
    first.addAnswer(200, "{'status':'saved'}");
    assertThat(client.findTrack("a")).isPresent();
    assertThat(client.amendLabel("a", "MEDEVAC"))
        .extracting(SubmitResult::decidedAt, SubmitResult::historyId)
        .containsExactly(5_000_007L, "ab");
    client.dropTrack("a");
    assertThat(first.requests.subList(1, 3))
        .map(request -> getNumericHeader(request, "Trackpicture-Decided-After"))
        .containsExactly(5_000_000L, 5_000_007L);
  }

  @Test
  void readsShowACutOffPostAlsoWithoutATrack() throws IOException {
    first.responseHeaders = Map.of("Trackpicture-State", "connected", "Trackpicture-Lag-Ms", "300");
    first.addAnswer(200);
    assertThat(client.readPicture(Filter.ALL).isCurrent()).isTrue();
    first.responseHeaders =
        Map.of(
            "Trackpicture-State",
            "cut_off",
            "Trackpicture-Lag-Ms",
            "33000",
            "Trackpicture-Withheld-Shards",
            "3,17");
    first.addAnswer(200);
    first.addAnswer(404, "{}");
    PictureSnapshot expected =
        new PictureSnapshot(List.of(), first.getUrl(), "cut_off", 33_000, List.of(3, 17));
    assertThat(List.of(client.readPicture(Filter.ALL), client.readTrack("a")))
        .containsOnly(expected);
    assertThat(expected.getWarnings()).hasSize(3);
  }

  @Test
  void readAtALaggingPostReturnsNoOlderState() throws IOException {
    first.addAnswer(200, "{'track_id':'a','version':5,'observed_at':9000,'age_ms':100}");
    second.addAnswer(200, "{'track_id':'a','version':4,'observed_at':4000,'age_ms':7000}");
    client.getTracks(Filter.ALL);
    assertThat(client.findTrack("a").orElseThrow())
        .extracting(Track::version, Track::observedAt, Track::ageMs)
        .containsExactly(5L, 9_000L, 2_000L);
  }

  @Test
  void submissionLeavesAPausedPostBeforeItsTimeout() throws IOException {
    TrackPictureClient singleAttempt = createBuilder().maxAttempts(1).build();
    singleAttempt.getStatus();
    first.pauseServer();
    assertThat(singleAttempt.submitReports(REPORTS).get(0).detail())
        .endsWith(second.getUrl() + " answers");
    second.addAnswer(200, "{'status':'saved'}", "{'status':'saved'}");
    assertThat(singleAttempt.submitReports(REPORTS))
        .map(SubmitResult::status)
        .containsOnly(Status.SAVED);
  }

  @Test
  void pausedFirstPostLeavesNoCommandInDoubt() throws IOException {
    first.pauseServer();
    second.addAnswer(200, "{'detail':'done'}");
    assertThat(client.executeAdminCommand("force-recover", Map.of())).isEqualTo("done");
  }

  @Test
  void submitterLearnsARevocationAndNeverForgetsIt() throws IOException {
    client.getStatus();
    first.statusMembers = "'revoked_posts':[{'name':'merlin','url':'" + second.getUrl() + "'}]";
    first.rosterVersion = 2;
    first.addAnswer(200, "{'status':'saved'}", "{'status':'saved'}");
    client.submitReports(REPORTS);
    first.statusMembers = "'posts':[{'name':'merlin','url':'" + second.getUrl() + "'}]";
    client.getStatus();
    first.close();
    assertThatThrownBy(client::getStatus).isInstanceOf(IOException.class);
    assertThat(second.tokenCount).hasValue(0);
  }

  @Test
  void memberAtTheUrlOfARevokedPostIsUsed() throws IOException {
    TrackPictureClient.Builder builder =
        createBuilder().urls(List.of(first.getUrl())).revokedPosts(List.of("merlin"));
    assertThatThrownBy(builder.urlsByPostName(Map.of("merlin", first.getUrl())).build()::getStatus)
        .hasMessageContaining("merlin, which is revoked");
    builder
        .urlsByPostName(Map.of("merlin", first.getUrl(), "harrier", first.getUrl()))
        .build()
        .getStatus();
    assertThat(first.tokenCount).hasValue(1);
  }

  @Test
  void revocationIsNotSentToItsTarget() throws IOException {
    second.addAnswer(200, "{'detail':'done'}");
    createBuilder()
        .urlsByPostName(Map.of("kestrel", first.getUrl()))
        .build()
        .executeAdminCommand("revoke", Map.of("post", "kestrel"));
    assertThat(first.tokenCount).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"kestrel, false, 1", "harrier, true, 1", "harrier, false, 0"})
  void clientFollowsARelocatedPostAndDiscoversAnAddedOneOnRequest(
      String nameAtSecondUrl, boolean discoverPosts, int expectedRequestCount) throws IOException {
    first.statusMembers =
        "'posts':[{'name':'" + nameAtSecondUrl + "','url':'" + second.getUrl() + "'}]";
    TrackPictureClient learner =
        createBuilder()
            .urls(List.of(first.getUrl()))
            .urlsByPostName(Map.of("kestrel", first.getUrl()))
            .discoverPosts(discoverPosts)
            .build();
    learner.getStatus();
    assertThatThrownBy(() -> learner.getTracks(Filter.ALL)).isInstanceOf(ApiException.class);
    assertThat(second.requests).hasSize(expectedRequestCount);
  }

  @Test
  void newGenerationMovesNoTrackBackInTime() throws Exception {
    first.addAnswer(
        200,
        formatObservation("a", 0, 5, 9_000, "hostile"),
        formatObservation("dropped", 0, 1, 9_000, "hostile"),
        "{'type':'drop','track_id':'dropped','previous_version':1,'version':2}");
    second.addAnswer(
        200,
        formatObservation("a", 0, 102, 4_000, "hostile"),
        formatObservation("dropped", 0, 101, 9_000, "hostile"),
        formatObservation("a", 102, 103, 4_000, "friend"),
        formatObservation("a", 103, 104, 5_000, "friend"),
        formatObservation("dropped", 101, 102, 9_100, "hostile"));
    try (TrackStream stream = client.openStream(Filter.ALL, observer)) {
      for (String expected :
          List.of(
              "a 0->5",
              "dropped 0->1",
              "dropped dropped",
              "disconnected",
              "a 5->102",
              "a 102->103",
              "a 103->104",
              "dropped 0->102",
              "disconnected")) {
        assertThat(events.take()).isEqualTo(expected);
      }
      assertThat(stream.getTracks().get("a"))
          .extracting(Track::observedAt, Track::lat, Track::affiliation, Track::positionHeld)
          .containsExactly(9_000L, 9.0, "friend", true);
    }
  }

  @Test
  void affiliationAmendmentSendsOnlyThatField() throws IOException {
    first.addAnswer(200, "{'status':'saved','version':7}");
    assertThat(client.amendAffiliation("a", "hostile").status()).isEqualTo(Status.SAVED);
    assertThat(first.requests.get(0).body()).isEqualTo("{\"affiliation\":\"hostile\"}");
  }

  @Test
  void filterKeepsEveryCriterionInItsQuery() {
    Filter filter =
        Filter.ALL
            .withBoundingBox(1, 2, 3, 4)
            .withDomain("air")
            .withAffiliation("friend")
            .withIdPrefix("kestrel/");
    assertThat(filter.toQuery())
        .isEqualTo(
            "?priority=true&bbox=1.0%2C2.0%2C3.0%2C4.0&domain=air&affiliation=friend&id_prefix=kestrel%2F");
  }

  @Test
  void adminCommandInDoubtIsNotRepeated() {
    first.addAnswer(ScriptedPost.NO_ANSWER);
    assertThatThrownBy(() -> client.executeAdminCommand("force-recover", Map.of()))
        .hasMessageContaining("no response");
    assertThat(second.requests).isEmpty();
  }

  @Test
  void failoverToALaggingPostMovesNoTrackBackwards() throws Exception {
    first.addAnswer(
        200,
        formatUpdate("a", 0, 5),
        formatUpdate("gone", 0, 1),
        formatUpdate("dropped", 0, 1),
        "{'type':'drop','track_id':'dropped','previous_version':1,'version':2}",
        formatStatus(10_000, 0));
    second.addAnswer(
        200,
        formatUpdate("a", 0, 4),
        formatUpdate("dropped", 0, 1),
        formatStatus(20_000, 15_000),
        formatUpdate("a", 4, 5),
        formatUpdate("a", 5, 6),
        formatStatus(21_000, 0));
    try (TrackStream stream = client.openStream(Filter.ALL, observer)) {
      for (String expected :
          List.of(
              "a 0->5",
              "gone 0->1",
              "dropped 0->1",
              "dropped dropped",
              "disconnected",
              "a 5->6",
              "gone left")) {
        assertThat(events.take()).isEqualTo(expected);
      }
      assertThat(stream.getTracks()).containsOnlyKeys("a");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "1, 3", "1, 1"})
  void gapEndsTheConnectionBeforeItIsApplied(int previousVersion, int version) throws Exception {
    first.addAnswer(200, formatUpdate("a", 0, 1), formatUpdate("a", previousVersion, version));
    try (TrackStream stream = client.openStream(Filter.ALL, observer)) {
      assertThat(List.of(events.take(), events.take())).containsExactly("a 0->1", "gap");
      assertThat(stream.getTracks().get("a").version()).isEqualTo(1);
    }
  }

  @Test
  void refusedTokenEndsTheStream() {
    first.addAnswer(401, "{'detail':'the token is unknown or revoked'}");
    try (TrackStream stream = client.openStream(Filter.ALL, observer)) {
      assertThatThrownBy(stream::awaitTermination)
          .isInstanceOf(ApiException.class)
          .hasMessage("the token is unknown or revoked");
    }
  }

  @Test
  void silentResponseTimesOut() {
    PostDirectory directory =
        new PostDirectory(List.of(first.getUrl()), Map.of(), List.of(), false, null);
    LivenessMonitor monitor =
        new LivenessMonitor(() -> 0, directory::getAlternatives, url -> new CompletableFuture<>());
    try (ResponseBody body =
        new ResponseBody(
            new ResponseWaiter(
                first.getUrl(), Call.createGet("/", Duration.ofMillis(1)), monitor, directory))) {
      assertThatThrownBy(body::read).isInstanceOf(HttpTimeoutException.class);
    }
  }

  private TrackPictureClient.Builder createBuilder() {
    return TrackPictureClient.builder()
        .urls(List.of(first.getUrl(), second.getUrl()))
        .token("token")
        .maxAttempts(2);
  }

  private static long getNumericHeader(ScriptedPost.Received request, String name) {
    return Long.parseLong(Objects.requireNonNull(request.headers().get(name)).get(0));
  }

  private static String formatObservation(
      String trackId, int previousVersion, int version, int observedAt, String affiliation) {
    return formatUpdate(trackId, previousVersion, version)
        .replace(
            "}",
            ",'observed_at':%d,'lat':%d,'affiliation':'%s'}"
                .formatted(observedAt, observedAt / 1000, affiliation));
  }

  private static String formatUpdate(String trackId, int previousVersion, int version) {
    return "{'type':'update','track_id':'"
        + trackId
        + "','previous_version':"
        + previousVersion
        + ",'version':"
        + version
        + "}";
  }

  private static String formatStatus(int timeMillis, int lagMillis) {
    return "{'type':'status','connected':true,'time':"
        + timeMillis
        + ",'lag_ms':"
        + lagMillis
        + ",'withheld_shards':[]}";
  }
}
