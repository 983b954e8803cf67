package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;

class AdminRefusalsApiTest extends ApiFixture {
  @ParameterizedTest
  @ValueSource(strings = {"cut_off", "recovering", "shards [1]", "behind", "name no source"})
  void dropSourceFailsIfTracksOfTheSourceCanRemain(String cause) throws Exception {
    String body = "{\"source\":\"radar\"}";
    assertThat(sendRequest("POST", "/v1/admin/drop-source", body).status()).isEqualTo(200);
    switch (cause) {
      case "cut_off" -> post.state = PostStatus.State.CUT_OFF;
      case "recovering" -> post.state = PostStatus.State.RECOVERING;
      case "shards [1]" -> post.unreachableShard = 1;
      case "behind" -> post.lagMillis = 60_000;
      default -> {
        post.fanOut.onTrack(FakePost.createTrack("old", 1, 0, false));
        await().until(() -> sendGet("/v1/tracks/old").status() == 200);
      }
    }
    Response response = sendRequest("POST", "/v1/admin/drop-source", body);
    assertThat(response.status()).isEqualTo(409);
    assertThat(response.getJson().path("detail").asText()).contains(cause);
  }

  @Test
  void dropSourceContinuesPastTracksThatOnlyTheirOwnerKnowsToBeShared() throws Exception {
    token = "secret-sensor";
    submitReports(
        IntStream.range(0, 10_500)
            .mapToObj(index -> formatReport("shared-" + index, 1000, 1))
            .collect(Collectors.joining("\n")));
    submitReports(formatReport("clutter", 1000, 1));
    token = "secret-administrator";
    await().until(() -> sendGet("/v1/tracks/clutter").status() == 200);
    post.isSuperseded = request -> request.trackId().startsWith("shared-");
    String body = "{\"source\":\"sensor-1\"}";

    JsonNode first = sendRequest("POST", "/v1/admin/drop-source", body).getJson();
    JsonNode second = sendRequest("POST", "/v1/admin/drop-source", body).getJson();

    assertThat(first.path("dropped_count").asInt() + second.path("dropped_count").asInt()).isOne();
    assertThat(second.path("remaining_count").asInt()).isZero();
  }

  @Test
  void dropSourceKeepsTracksThatOthersDescribe() throws Exception {
    token = "secret-sensor";
    for (String trackId : List.of("clutter", "alert", "amended")) {
      submitReports(formatReport(trackId, 1000, 1));
    }
    token = "secret-operator";
    submitReports(formatReport("alert", 0, 1, "\"cot_type\":\"b-a-o-tbl\""));
    sendRequest("PATCH", "/v1/tracks/amended", "{\"label\":\"x\"}");
    await().until(() -> sendGet("/v1/tracks/amended").getJson().has("label"));
    post.requests.clear();
    token = "secret-administrator";

    sendRequest("POST", "/v1/admin/drop-source", "{\"source\":\"sensor-1\"}");

    assertThat(post.requests).extracting(Request::trackId).containsExactly("clutter");
    assertThat(((Request.Withdrawal) post.requests.get(0)).exclusiveSource()).isEqualTo("sensor-1");
  }

  @Test
  void dropSourceKeepsATrackThatAnotherSourceConfirms() throws Exception {
    token = "secret-sensor";
    submitReports(formatReport("aircraft", 1000, 1));
    token = "secret-operator";
    TrackState track = post.fanOut.findTrack("aircraft", false).get().orElseThrow();
    post.fanOut.onTrack(
        track
            .withObservation(2, track.observation())
            .withAttributes(
                FakePost.joinRequests(
                        track,
                        new Request.Naming("aircraft", "other", "SHARED", FakePost.NOW_MILLIS))
                    .attributes()));
    await()
        .untilAsserted(
            () ->
                assertThat(sendGet("/v1/tracks/aircraft").getJson().toString())
                    .contains("\"version\":2"));
    post.requests.clear();
    token = "secret-administrator";

    sendRequest("POST", "/v1/admin/drop-source", "{\"source\":\"sensor-1\"}");

    assertThat(post.requests).as("the dropped tracks").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:1", "cp_merlin:7400", "0.0.0.0:7400"})
  void addedPostNeedsAValidAddressOfItsOwn(String address) throws Exception {
    String body =
        "{\"name\":\"merlin\",\"address\":\"%s\",\"public_key\":\"%s=\",\"link_kbps\":256}"
            .formatted(address, "A".repeat(43));

    assertThat(sendRequest("POST", "/v1/admin/add-post", body).status()).isEqualTo(400);
  }

  @Test
  void postDoesNotRetireItselfBecauseItCouldNotAnswer() throws Exception {
    assertThat(sendRequest("POST", "/v1/admin/retire-post", "{\"post\":\"kestrel\"}").status())
        .isEqualTo(409);
    assertThat(post.commands).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000_000})
  void linkRateOutsideTheRostersRangeIsRefused(int linkKbps) throws Exception {
    String body =
        "{\"name\":\"merlin\",\"address\":\"127.0.0.1:9\",\"public_key\":\"%s=\",\"link_kbps\":%d}"
            .formatted("A".repeat(43), linkKbps);
    assertThat(sendRequest("POST", "/v1/admin/add-post", body).status()).isEqualTo(400);
  }
}
