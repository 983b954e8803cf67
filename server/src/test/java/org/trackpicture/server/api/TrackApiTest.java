package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.fanout.FakePost;

class TrackApiTest extends ApiFixture {
  @Test
  void resultsFollowInputOrderAndABadLineAffectsNoOther() throws Exception {
    Response response =
        submitReports(
            formatReport("a", 100, 1)
                + "not json\n"
                + formatReport("b", 0, 181)
                + formatReport("a", 200, 1)
                + formatReport("a", 0, 1));
    assertThat(response.lines())
        .map(
            line ->
                line.get("track_id").asText()
                    + " "
                    + line.get("status").asText()
                    + " "
                    + line.path("version").asInt())
        .containsExactly(
            "a saved 1", "null refused 0", "b refused 0", "a superseded 1", "a saved 2");
    assertThat(response.lines().get(2).get("detail").asText())
        .isEqualTo("line 3: lon 181 is outside -180 to 180");
  }

  @Test
  void trackIsReturnedAtTheClustersPrecision() throws Exception {
    sendRequest(
        "POST",
        "/v1/reports?time_zone=UTC",
        "track_id;observed_at;lat;lon;alt_m;course_deg;label\nk/a+b ż;2027-01-15 07:58:00.19;-0,00051;18,6;3000;359,7;\"a\"\"b\"",
        "Content-Type",
        "text/csv");
    assertThat(sendGet("/v1/tracks/k%2Fa+b%20%C5%BC").text().strip())
        .isEqualTo(
            """
        {"track_id":"k/a+b ż","observed_at":1799999880100,"lat":-0.0005,"lon":18.6,"alt_m":3002.28,"course_deg":0,"domain":"unknown",\
        "affiliation":"unknown","label":"a\\"b","source":"administrator-1","version":1,"epoch":1,"owner":"kestrel","age_ms":119900,"stale":true}""");
  }

  @Test
  void sensorCanNameATrack() throws Exception {
    token = "secret-sensor";
    assertThat(
            sendRequest("PUT", "/v1/names/mmsi%3A1", "{\"label\":\"AURORA\"}")
                .getJson()
                .get("status")
                .asText())
        .isEqualTo("saved");
    assertThat(post.requests)
        .containsExactly(
            new Request.Naming(
                "mmsi:1",
                Request.NO_OPERATION_ID,
                new Origin("sensor-1", NOW_MILLIS),
                DecisionClock.MAX_CLUSTER_TIME_DIFFERENCE_MILLIS,
                "AURORA"));
  }

  @Test
  void bodyAboveTheInlineSizeIsSubmittedWhole() throws Exception {
    String body =
        IntStream.range(0, 5000)
            .mapToObj(index -> formatReport("t" + index, 0, 1))
            .collect(Collectors.joining(",", "[", "]"));
    assertThat(
            sendRequest(
                    "POST", "/v1/reports", body, "Content-Type", "application/json; charset=utf-8")
                .lines())
        .hasSize(5000);
    assertThat(sendGet("/v1/tracks").lines()).hasSize(5000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bbox=170,50,-170,60|k/east k/west",
        "bbox=1,54.3,2,55|centre",
        "id_prefix=k%2Fe|k/east",
        "domain=sea,air&affiliation=|k/east k/west centre",
        "affiliation=hostile|''"
      })
  void filterSelectsTracks(String query, String expectedIds) throws Exception {
    submitReports(
        formatReport("k/east", 0, 179.5)
            + formatReport("k/west", 0, -179.5)
            + formatReport("centre", 0, 1));
    assertThat(
            sendGet("/v1/tracks?" + query).lines().stream()
                .map(line -> line.get("track_id").asText())
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedIds);
    assertThat(
            sendGet("/v1/tracks?" + query, "Accept", MediaTypes.GEOJSON)
                .getJson()
                .get("features")
                .valueStream()
                .map(feature -> feature.get("id").asText())
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      GET | /v1/tracks?bbox=1,2,3 | `` | 400 | bbox '1,2,3' is not four numbers
      GET | /v1/tracks?bbox=1,5,3,4 | `` | 400 | south greater than north
      GET | /v1/stream?domian=air | `` | 400 | parameter 'domian' is not one of
      GET | /v1/tracks/none | `` | 404 | no track none
      GET | /v1/none | `` | 404 | no path /v1/none
      GET | /%2e%2e/openapi.json | `` | 404 | no file
      POST | /v1/tracks/a | `` | 405 | takes GET, PUT, PATCH, DELETE
      PUT | /v1/tracks/a | {"lat":1} | 400 | lon is missing
      PUT | /v1/tracks/a | {"lat":1,"lon":2,"speed":3} | 400 | key 'speed' is not one of
      PUT | /v1/withdrawals/a | {} | 400 | withdrawn_at is missing
      PATCH | /v1/tracks/a | {"label":""} | 400 | label
      PATCH | /v1/tracks/a | {"label":" \\u200b\\u00a0"} | 400 | label
      PUT | /v1/names/a | {"label":"\\u2060"} | 400 | label
      PATCH | /v1/tracks/a | {"lat":1} | 400 | key 'lat' is not one of
      PATCH | /v1/tracks/a | {} | 400 | neither affiliation nor label
      PATCH | /v1/tracks/a | {"label":5} | 400 | label '5' is not a JSON string
      POST | /v1/reports?time_zone=Mars | `` | 400 | time_zone 'Mars'
      POST | /v1/admin/force-recover | {"shards":[3]} | 400 | shard 3 is outside 0 to 2
      POST | /v1/admin/force-recover | {"shard":[1]} | 400 | key 'shard'
      POST | /v1/demo/silence | `` | 404 | not part of a demo
      """)
  void badRequestGetsAProblemAndHasNoEffect(
      String method, String path, String body, int expectedStatus, String expectedDetail)
      throws Exception {
    Response response = sendRequest(method, path, body);
    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(response.getJson().get("detail").asText()).contains(expectedDetail);
    assertThat(post.requests).isEmpty();
    assertThat(post.commands).isEmpty();
  }

  @Test
  void idempotencyKeyDeterminesTheOperationId() throws Exception {
    sendRequest(
        "PATCH", "/v1/tracks/a", "{\"label\":\"x\",\"affiliation\":null}", "Idempotency-Key", "1");
    sendRequest(
        "PATCH", "/v1/tracks/a", "{\"affiliation\":null, \"label\":\"x\"}", "Idempotency-Key", "1");
    sendRequest(
        "PATCH", "/v1/tracks/a", "{\"label\":\"x\",\"affiliation\":null}", "Idempotency-Key", "2");
    sendRequest("DELETE", "/v1/tracks/a", "");
    sendRequest("DELETE", "/v1/tracks/a", "");
    List<Long> operationIds =
        post.requests.stream().map(request -> ((Request.Decision) request).operationId()).toList();
    assertThat(operationIds.get(1)).isEqualTo(operationIds.get(0));
    assertThat(Set.copyOf(operationIds.subList(0, 3))).hasSize(2);
    assertThat(operationIds.subList(3, 5)).containsOnly(Request.NO_OPERATION_ID);
    assertThat(post.requests.get(0))
        .usingRecursiveComparison()
        .ignoringFields("operationId", "origin")
        .isEqualTo(
            new Request.Amendment(
                "a",
                0,
                Origin.NONE,
                DecisionClock.MAX_CLUSTER_TIME_DIFFERENCE_MILLIS,
                true,
                null,
                true,
                "x"));
  }

  @Test
  void recoveringPostServesOnlyTheStoredPictureAndOnlyOnRequest() throws Exception {
    post.state = PostStatus.State.RECOVERING;
    post.fanOut.onStoredPicture(List.of(FakePost.createTrack("stored", 4, 0, false)));
    for (String path : List.of("/v1/tracks", "/v1/tracks/stored", "/v1/stream", "/readyz")) {
      assertThat(sendGet(path).status()).as(path).isEqualTo(503);
    }
    assertThat(sendGet("/v1/tracks?allow_stale=true").getJson().get("unconfirmed").asBoolean())
        .isTrue();
    assertThat(
            sendGet("/v1/tracks/stored?allow_stale=true").getJson().get("unconfirmed").asBoolean())
        .isTrue();
    try (MessageStream stream = openStream("?allow_stale=true")) {
      assertThat(stream.readMessage().get("version").asInt()).isEqualTo(4);
      assertThat(stream.readMessage().toString())
          .isEqualTo("{\"type\":\"synced\",\"unconfirmed\":true}");
      post.state = PostStatus.State.CONNECTED;
      assertThat(stream.readMessage()).isNull();
    }
    assertThat(sendGet("/v1/tracks?allow_stale=true").lines()).isEmpty();
  }

  @Test
  void voterMetricOmitsStalledDisks() throws Exception {
    assertThat(sendGet("/metrics").text()).contains("trackpicture_reachable_voters 2.0");
    post.stalledPostNames = List.of("osprey");
    assertThat(sendGet("/metrics").text()).contains("trackpicture_reachable_voters 1.0");
  }

  @Test
  void withheldShardIsReportedEverywhere() throws Exception {
    post.unreachableShard = 1;
    assertThat(sendGet("/v1/tracks").headers().firstValue("Trackpicture-Withheld-Shards"))
        .hasValue("1");
    assertThat(sendGet("/v1/tracks/kestrel%2F1").status()).isEqualTo(503);
    JsonNode alarms = sendGet("/v1/status").getJson().get("alarms");
    assertThat(alarms.findValuesAsText("alarm"))
        .containsExactly("pair_unreachable", "shards_withheld");
    assertThat(alarms.get(0).get("detail").asText()).contains("kestrel and osprey");
    assertThat(sendGet("/metrics").text())
        .contains(
            "trackpicture_alarm{alarm=\"pair_unreachable\"} 1.0",
            "trackpicture_withheld_shards 1.0");
  }
}
