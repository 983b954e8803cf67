package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.fanout.FakePost;

class TrackDetailsApiTest extends ApiFixture {
  @Test
  void everyFormatShowsQualityAmendmentAndConflict() throws Exception {
    token = "secret-sensor";
    String details =
        """
        "accuracy_m":12.5,"alt_accuracy_m":30,"speed_accuracy_mps":0.5,"course_accuracy_deg":2,\
        "valid_s":90,"alt_reference":"pressure","cot_type":"a-s-A-C-F\"""";
    submitReports(formatReport("a", 500, 1, details + ",\"affiliation\":\"suspect\""));
    token = "secret-operator";
    submitReports(
        formatReport(
            "a",
            0,
            1,
            details.replaceFirst(",\"cot_type.*", ",\"alt_m\":900,\"affiliation\":\"neutral\"")));
    sendRequest("PATCH", "/v1/tracks/a", "{\"label\":\"x\"}");
    String[] expectedMembers = {
      details,
      "\"affiliation\":\"suspect\"",
      "\"amended_by\":\"operator-1\",\"amended_at\":" + FakePost.NOW_MILLIS,
      "\"conflict\":{\"source\":\"operator-1\",\"affiliation\":\"neutral\"}"
    };
    for (String mediaType : List.of(MediaTypes.NDJSON, MediaTypes.JSON, MediaTypes.GEOJSON)) {
      assertThat(sendGet("/v1/tracks", "Accept", mediaType).text()).contains(expectedMembers);
    }
    try (MessageStream stream = openStream("?affiliation=hostile")) {
      assertThat(stream.readMessage().toString()).contains(expectedMembers);
    }
  }

  @Test
  void everyFormatHasEverySourcesMarking() throws Exception {
    submitReports(formatReport("a", 500, 1, "\"marking\":\"UNCLASSIFIED\""));
    token = "secret-operator";
    submitReports(formatReport("a", 0, 1, "\"marking\":\"SECRET\""));

    for (String mediaType : List.of(MediaTypes.JSON, MediaTypes.GEOJSON, "text/csv")) {
      assertThat(sendGet("/v1/tracks", "Accept", mediaType).text())
          .contains("\"SECRET + UNCLASSIFIED\"");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 120, saved", "1, 129, refused", "5, 120, refused"})
  void joinedMarkingOfAnOutputIsReadBack(int count, int byteCount, String expectedStatus)
      throws Exception {
    String marking = String.join(" + ", Collections.nCopies(count, "S".repeat(byteCount)));
    assertThat(submitReports(formatReport("a", 0, 1, "\"marking\":\"" + marking + "\"")).text())
        .contains(expectedStatus);
  }

  @Test
  void alertMatchesEveryFilterUntilItIsCancelled() throws Exception {
    String query = "?bbox=5,5,6,6&domain=sea&affiliation=neutral&id_prefix=x";
    submitReports(
        formatReport("a", 500, 1, "\"cot_type\":\"b-a-o-tbl\"") + formatReport("b", 0, 1));
    assertThat(sendGet("/v1/tracks" + query).lines()).hasSize(1);
    try (MessageStream stream = openStream(query)) {
      assertThat(stream.readMessage().get("alert").asBoolean()).isTrue();
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("synced");
      submitReports(formatReport("a", 400, 1));
      stream.readMessage();
      sendRequest("PUT", "/v1/withdrawals/a", "{\"withdrawn_at\":" + FakePost.NOW_MILLIS + "}");
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("leave");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "sea,,370000,false",
    "sea,,401000,true",
    "air,3600,900000,false",
    "sea,10,11000,true"
  })
  void stalenessFollowsTheStatedValidityOrTheDomain(
      String domain, Integer validitySeconds, long ageMillis, boolean expectedStale)
      throws Exception {
    submitReports(
        formatReport("a", ageMillis, 1, "\"valid_s\":" + validitySeconds).replace("air", domain));
    assertThat(sendGet("/v1/tracks/a").getJson().get("stale").asBoolean()).isEqualTo(expectedStale);
  }

  @Test
  void sensorCanMarkATrackStaleButCannotDropIt() throws Exception {
    token = "secret-sensor";
    submitReports(formatReport("a", 0, 1));
    String drop = "{\"withdrawn_at\":1800000000005,\"drop\":true}";
    assertThat(sendRequest("PUT", "/v1/withdrawals/a", drop).status()).isEqualTo(403);
    sendRequest("PUT", "/v1/withdrawals/a", "{\"withdrawn_at\":1800000000005}");
    token = "secret-operator";
    assertThat(sendGet("/v1/tracks/a").text()).contains("\"withdrawn\":true", "\"stale\":true");
    sendRequest("PUT", "/v1/withdrawals/a", drop);
    assertThat(post.requests)
        .hasSize(3)
        .endsWith(
            new Request.Withdrawal("a", "sensor-1", 1_800_000_000_005L, false),
            new Request.Withdrawal("a", "operator-1", 1_800_000_000_005L, true)
                .toOperatorRequest());
  }

  @Test
  void operatorEntersATrackWithItsOwnValidity() throws Exception {
    token = "secret-operator";
    sendRequest("PUT", "/v1/tracks/manual%2F1", "{\"lat\":54.3,\"lon\":18.6,\"valid_s\":1800}");
    assertThat(sendGet("/v1/tracks/manual%2F1").text())
        .contains("\"observed_at\":" + FakePost.NOW_MILLIS, "\"lon\":18.6", "\"valid_s\":1800");
    accessControl.getAuditLog().close();
    assertThat(Files.readString(directory.resolve("audit.log")))
        .contains("\"action\":\"enter\"", "manual/1");
  }

  @Test
  void ignoredKeysAreNamedUnlessTheyAreMapped() throws Exception {
    String members = "\"Prędkość x\":10,\"notes\":\"a\"";
    Response response = submitReports(formatReport("a", 500, 1, members));
    assertThat(response.headers().firstValue("Trackpicture-Ignored-Fields"))
        .hasValue("Pr%C4%99dko%C5%9B%C4%87%20x,notes");
    assertThat(response.getJson().get("ignored")).hasToString("[\"Prędkość x\",\"notes\"]");
    response =
        sendRequest(
            "POST",
            "/v1/reports?columns=Pr%C4%99dko%C5%9B%C4%87%20x=speed_mps",
            formatReport("a", 0, 1, members));
    assertThat(response.getJson().get("ignored")).hasToString("[\"notes\"]");
    assertThat(sendGet("/v1/tracks/a").getJson().get("speed_mps").asInt()).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "application/json|application/json",
        "application/json, application/problem+json|application/json",
        "*/*|application/x-ndjson",
        "text/csv|text/csv; charset=utf-8",
        "application/jsonl|application/x-ndjson",
        "text/html, */*;q=0.8|application/x-ndjson",
        "application/json, application/x-ndjson|application/json",
        "application/x-ndjson, application/json|application/x-ndjson",
        "application/json, text/plain, */*|application/x-ndjson",
        "application/x-ndjson;q=0.5, application/json|application/json",
        "application/geo+json;q=0, */*|application/x-ndjson",
        "application/geo+json, */*|application/geo+json"
      })
  void acceptHeaderSelectsTheFormat(String accept, String expectedType) throws Exception {
    assertThat(sendGet("/v1/tracks", "Accept", accept).headers().firstValue("Content-Type"))
        .hasValue(expectedType);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/tracks,text/html",
    "/v1/tracks,*/*;q=0",
    "/v1/tracks/a,application/xml",
    "/v1/stream,text/csv",
    "/v1/local-contacts,text/csv",
    "/v1/outbox,text/csv",
    "/v1/status,text/csv"
  })
  void readThatAcceptsNoOfferedFormatGets406(String path, String accept) throws Exception {
    assertThat(sendGet(path, "Accept", accept).text()).contains("406", "Accept has none of");
  }

  @Test
  void withdrawalCanCancelOneKindOfAlert() throws Exception {
    submitReports(formatReport("a", 0, 1));
    String body = "{\"withdrawn_at\":5,\"cancel\":\"breach\"}";
    sendRequest("PUT", "/v1/withdrawals/a", body);
    assertThat((Request.Withdrawal) post.requests.get(1))
        .extracting(Request.Withdrawal::effect, Request.Withdrawal::alertKind)
        .containsExactly(Request.Withdrawal.Effect.CANCELLATION, AlertKind.BREACH);
    assertThat(sendRequest("PUT", "/v1/withdrawals/a", body.replace("breach", "x")).status())
        .isEqualTo(400);
    assertThat(
            sendRequest("PUT", "/v1/withdrawals/a", body.replace("}", ",\"drop\":true}")).status())
        .isEqualTo(400);
  }

  @Test
  void submissionGetsItsResultWhateverItAccepts() throws Exception {
    assertThat(
            sendRequest("POST", "/v1/reports", formatReport("a", 0, 1), "Accept", "text/csv")
                .text())
        .contains("saved");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"=1+1", "'quoted", "@home", "007"})
  void csvExportIsReadBackAsTheSameReport(String label) throws Exception {
    String members =
        """
        "label":"%s","alt_m":3002.28,"speed_mps":210,"course_deg":90,"affiliation":"suspect","cot_type":"a-s-A",\
        "accuracy_m":5,"valid_s":9,"alt_reference":"pressure","exercise":true,"marking":"SECRET, NOFORN",\
        "squawk":"0021","icao_address":"4b1908","team":"Cyan","role":"Medic","undated":true""";
    submitReports(formatReport("-a", 100, -1.5, members.formatted(label)));
    String export = sendGet("/v1/tracks", "Accept", MediaTypes.CSV).text();
    sendRequest("POST", "/v1/reports", export, "Content-Type", MediaTypes.CSV);
    assertThat(post.requests).hasSize(2).containsOnly(post.requests.get(0));
  }

  @Test
  void csvPictureHasEveryAlert() throws Exception {
    submitReports(formatReport("a", 200, 1, "\"cot_type\":\"b-a-o-tbl\""));
    submitReports(formatReport("a", 100, 1, "\"cot_type\":\"b-r-f-h-c\""));

    assertThat(sendGet("/v1/tracks", "Accept", MediaTypes.CSV).text())
        .contains(",alerts\r\n", "emergency", "evacuation");
  }

  @Test
  void csvExportKeepsTextFromBeingEvaluated() throws Exception {
    assertThat(sendGet("/v1/tracks", "Accept", MediaTypes.CSV).text().lines())
        .singleElement()
        .asString()
        .startsWith("track_id,observed_at,lat,lon,");
    submitReports(formatReport("-a", 100, -0.0001, "\"label\":\"=SUM(1,\\\"ż\\\")\""));
    for (String path : List.of("/v1/tracks", "/v1/tracks/-a")) {
      assertThat(sendGet(path, "Accept", MediaTypes.CSV).text().lines().skip(1))
          .containsExactly(
              """
              "'-a",2027-01-15T07:59:59.900Z,54.3,-0.0001,,,,"air","unknown",\
              "'=SUM(1,""ż"")",,,,,,,,,,,,,,,1,false,,,""");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000})
  void resultsAndTracksAreAvailableAsJsonArrays(int reportCount) throws Exception {
    String body =
        IntStream.range(0, reportCount)
            .mapToObj(index -> formatReport("t" + index, 0, 1))
            .collect(Collectors.joining());
    assertThat(sendRequest("POST", "/v1/reports", body, "Accept", MediaTypes.JSON).getJson())
        .hasSize(reportCount);
    assertThat(sendGet("/v1/tracks", "Accept", MediaTypes.JSON).getJson()).hasSize(reportCount);
  }
}
