package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

class HttpServerTest extends ApiFixture {
  private static final String HEAD = " HTTP/1.1\r\nAuthorization: Bearer secret-sensor\r\n";

  @Test
  void openApiDocumentListsExactlyTheRoutes() throws Exception {
    List<String> documented = new ArrayList<>();
    sendGet("/openapi.json")
        .getJson()
        .get("paths")
        .forEachEntry(
            (path, operations) ->
                operations.forEachEntry(
                    (method, operation) ->
                        documented.add(
                            method.toUpperCase(Locale.ROOT)
                                + " "
                                + path
                                + " "
                                + operation.has("security"))));
    assertThat(server.getRoutes())
        .map(route -> route.method() + " " + route.path() + " " + (route.permission() == null))
        .containsExactlyInAnyOrderElementsOf(documented);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    String report = formatReport("a", 0, 1);
    String responses =
        sendRaw(
            "POST /v1/reports"
                + HEAD
                + "Content-Length: "
                + report.length()
                + "\r\n\r\n"
                + report
                + "GET /v1/tracks"
                + HEAD
                + "\r\nGET /healthz"
                + HEAD
                + "Connection: close\r\n\r\n");
    assertThat(responses)
        .containsSubsequence("200 OK", "\"saved\"", "403 Forbidden", "200 OK", "ok\n");
  }

  @Test
  void oversizedBodyIsRefusedBeforeItIsSent() throws Exception {
    try (Socket socket = openSocket()) {
      socket
          .getOutputStream()
          .write(
              ("POST /v1/reports" + HEAD + "Content-Length: 99999999999\r\n\r\n")
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void inputPastALimitIsRefusedAndSubmitsNothing() throws Exception {
    assertThat(
            sendRaw(
                "GET /v1/status"
                    + HEAD
                    + "Transfer-Encoding: chunked\r\n\r\n5000\r\n"
                    + "x".repeat(0x5000)
                    + "\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(sendRaw("GET /healthz" + HEAD + "X: " + "x".repeat(17_000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 431");
    assertThat(sendRaw("nonsense\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(sendRaw("POST /v1/reports" + HEAD + "Content-Length: many\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(sendRaw("GET /v1/tracks/%zz" + HEAD + "Connection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(
            submitReports(formatReport("a", 0, 1) + "1\n".repeat(ReportBatch.MAX_REPORT_COUNT))
                .status())
        .isEqualTo(413);
    assertThat(
            sendRequest("POST", "/v1/reports", "<a/>", "Content-Type", "application/xml").status())
        .isEqualTo(415);
    assertThat(post.requests).isEmpty();
  }

  @Test
  void connectionPastTheLimitGets503() throws Exception {
    List<MessageStream> streams = new ArrayList<>();
    while (streams.size() < MAX_CONNECTIONS) {
      streams.add(openStream(""));
    }
    assertThat(sendGet("/v1/status").getJson().get("detail").asText())
        .contains("limit of 8 connections");
    for (MessageStream stream : streams) {
      stream.close();
    }
  }

  @Test
  void feedsAndProtocolCountersAppearInStatusAndMetrics() throws Exception {
    server
        .getMetrics()
        .registerFeed("harbour", "ais")
        .countResult(new Result.Refused(RefusalReason.TOO_OLD, ""));
    submitReports(formatReport("a", 0, 1));
    assertThat(sendGet("/v1/status").getJson().at("/feeds/0/refused/too_old").asInt()).isEqualTo(1);
    assertThat(sendGet("/metrics").text())
        .contains(
            "trackpicture_stale_epoch_messages_total 7.0",
            "trackpicture_feed_refusals_total{feed=\"harbour\",reason=\"too_old\"} 1.0",
            "trackpicture_report_results_total{reason=\"\",status=\"saved\"} 1.0");
  }

  @Test
  void everyMetricHasAHelpText() throws Exception {
    server.getMetrics().registerFeed("harbour", "ais").countEvent("received");
    submitReports(formatReport("a", 0, 1));
    List<String> lines = sendGet("/metrics").text().lines().toList();
    assertThat(lines.stream().filter(line -> line.matches("# HELP \\w+ \\S.+")).count())
        .isEqualTo(lines.stream().filter(line -> line.startsWith("# TYPE")).count());
  }

  @Test
  void revokedPostIsNamedAndNeverOffered() throws Exception {
    post.hasRevokedPost = true;
    Response response = sendGet("/v1/status");
    JsonNode status = response.getJson();
    assertThat(status.get("revoked_posts"))
        .hasToString("[{\"name\":\"merlin\",\"url\":\"https://merlin.example:8443\"}]");
    assertThat(response.headers().firstValue("Trackpicture-Roster"))
        .hasValue("1." + status.get("post_urls_hash"));
    assertThat(
            sendGet("/openapi.json").headers().firstValue("Content-Security-Policy").orElseThrow())
        .doesNotContain("merlin");
  }

  @Test
  void everyPictureReadStatesHowCurrentItIs() throws Exception {
    post.lagMillis = 33_000;
    for (PostStatus.State state : PostStatus.State.values()) {
      post.state = state;
      for (String path : List.of("/v1/tracks", "/v1/tracks/none", "/v1/local-contacts")) {
        assertThat(sendGet(path).headers().map())
            .containsEntry("trackpicture-state", List.of(state.name().toLowerCase(Locale.ROOT)))
            .containsEntry("trackpicture-lag-ms", List.of("33000"))
            .containsEntry("access-control-expose-headers", List.of("*"));
      }
    }
  }

  @Test
  void staticFilesHaveAPolicyAndValidatorsAndTheBaseMapHasRanges() throws Exception {
    Response file = sendGet("/openapi.json");
    assertThat(file.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("script-src 'self';", "wss://osprey.example:8443");
    assertThat(
            sendGet(
                    "/openapi.json",
                    "If-None-Match",
                    file.headers().firstValue("ETag").orElseThrow())
                .status())
        .isEqualTo(304);
    assertThat(sendGet("/basemap.pmtiles", "Range", "bytes=7-99").text()).isEqualTo("789");
    assertThat(sendGet("/basemap.pmtiles", "Range", "bytes=10-").status()).isEqualTo(416);
    assertThat(
            sendRequest("OPTIONS", "/v1/tracks/a", "")
                .headers()
                .firstValue("Access-Control-Allow-Headers")
                .orElseThrow())
        .contains("Authorization", "Idempotency-Key");
  }
}
