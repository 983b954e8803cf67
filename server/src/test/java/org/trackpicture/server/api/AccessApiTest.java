package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.wire.ByteReader;

class AccessApiTest extends ApiFixture {
  @ParameterizedTest
  @CsvSource({
    "nobody, 401 401 401 401 401",
    "viewer, 200 200 403 403 403",
    "sensor, 200 403 200 403 403",
    "operator, 200 200 200 200 403",
    "administrator, 200 200 200 200 200"
  })
  void roleDeterminesWhatIsAllowed(String role, String expectedStatuses) throws Exception {
    token = "secret-" + role;
    List<Response> responses =
        List.of(
            sendGet("/v1/status"),
            sendGet("/v1/tracks"),
            submitReports(formatReport("a", 0, 1)),
            sendRequest("DELETE", "/v1/tracks/a", ""),
            sendRequest("POST", "/v1/admin/force-recover", "{}"));
    assertThat(
            responses.stream()
                .map(response -> String.valueOf(response.status()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedStatuses);
  }

  @Test
  void everyRouteUnderV1NeedsAToken() throws Exception {
    token = "wrong";
    for (Route route : server.getRoutes()) {
      assertThat(
              sendRequest(route.method().name(), route.path().replace("{id}", "a"), "").status()
                  == 401)
          .as(route.path())
          .isEqualTo(route.path().startsWith("/v1/"));
    }
  }

  @Test
  void revocationClosesStreamsAndStillAnswersItsOwnRequest() throws Exception {
    post.commandHandler =
        command -> {
          accessControl.setRevokedCredentials(
              List.of(((AdminCommand.RevokeCredential) command).credentialId()));
          return new AdminResult(true, "revoked");
        };
    try (MessageStream stream = openStream("")) {
      stream.readMessage();
      assertThat(
              sendRequest("POST", "/v1/admin/revoke", "{\"credential\":\"administrator-1\"}")
                  .status())
          .isEqualTo(200);
      assertThatThrownBy(stream::readMessage).isInstanceOf(IOException.class);
    }
    assertThat(sendRaw("GET /v1/status HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n\r\n"))
        .startsWith("HTTP/1.1 401");
  }

  @Test
  void commandsReachThePostAndAFailureIsAConflict() throws Exception {
    sendRequest(
        "POST",
        "/v1/admin/add-post",
        "{\"name\":\"merlin\",\"address\":\"127.0.0.1:9\",\"public_key\":\""
            + "A".repeat(43)
            + "=\",\"link_kbps\":256}");
    assertThat(
            Roster.readFrom(
                new ByteReader(sendGet("/v1/admin/roster").getJson().get("roster").binaryValue())))
        .isEqualTo(post.getStatus().roster());
    sendRequest("POST", "/v1/admin/drain-post", "{\"post\":\"osprey\",\"cancel\":true}");
    post.commandHandler = command -> new AdminResult(false, "no quorum");
    assertThat(sendRequest("POST", "/v1/admin/revoke", "{\"post\":\"osprey\"}").status())
        .isEqualTo(409);
    assertThat(((AdminCommand.AddPost) post.commands.get(0)).post())
        .usingRecursiveComparison()
        .ignoringFields("publicKey")
        .isEqualTo(
            new RosterPost(2, "merlin", "127.0.0.1:9", "", 256, true, "merlin", List.of(), false));
    assertThat(post.commands)
        .endsWith(
            new AdminCommand.DrainPost("osprey", false), new AdminCommand.RetirePost("osprey"));
  }

  @Test
  void auditLogRecordsActionsAndRefusalsWithoutTokens() throws Exception {
    token = "secret-operator";
    sendRequest("PATCH", "/v1/tracks/a", "{\"label\":\"x\"}");
    sendRequest("POST", "/v1/admin/retire-post", "{\"post\":\"osprey\"}");
    accessControl.getAuditLog().close();
    Path file = directory.resolve("audit.log");
    assertThat(Files.readAllLines(file))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"action\":\"amend\"", "\"outcome\":\"requested\""),
            line ->
                assertThat(line)
                    .contains(
                        "\"credential\":\"operator-1\"",
                        "\"action\":\"amend\"",
                        "saved as version 1"),
            line -> assertThat(line).contains("/v1/admin/retire-post", "forbidden"));
    assertThat(Files.readString(file)).doesNotContain("secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cancel|/v1/withdrawals/a|{\"withdrawn_at\":1800000000000,\"cancel\":\"emergency\"}",
        "withdraw|/v1/withdrawals/a|{\"withdrawn_at\":1800000000000}",
        "name|/v1/names/a|{\"label\":\"x\"}"
      })
  void statementIsAuditedUnlessASensorSendsIt(String action, String path, String body)
      throws Exception {
    for (String role : List.of("sensor", "operator")) {
      token = "secret-" + role;
      assertThat(sendRequest("PUT", path, body).status()).isEqualTo(200);
    }
    accessControl.getAuditLog().close();
    assertThat(Files.readAllLines(directory.resolve("audit.log")))
        .hasSize(2)
        .allSatisfy(line -> assertThat(line).contains("operator-1", "\"action\":\"" + action));
  }

  @Test
  void mergeNeedsAnOperatorAndAnotherIdAndIsAuditedUnderItsAlias() throws Exception {
    post.refusalReason = RefusalReason.INVALID;
    for (String body : List.of("{}", "{\"with\":\"a\"}", "{\"with\":\"\"}", "{\"with\":1}")) {
      assertThat(sendRequest("PUT", "/v1/merges/a", body).status()).as(body).isEqualTo(400);
    }
    assertThat(
            sendRequest("PUT", "/v1/merges/a", "{\"with\":\"b\"}")
                .getJson()
                .get("track_id")
                .asText())
        .isEqualTo("b");
    assertThat(sendRequest("DELETE", "/v1/merges/b", "").status()).isEqualTo(200);
    token = "secret-sensor";
    assertThat(sendRequest("DELETE", "/v1/merges/b", "").status()).isEqualTo(403);

    accessControl.getAuditLog().close();
    assertThat(directory.resolve("audit.log"))
        .content()
        .contains(
            "\"merge\",\"target\":\"b {\\\"with\\\":\\\"a\\\"}", "\"separate\",\"target\":\"b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE|/v1/tracks/a|''",
        "PUT|/v1/withdrawals/a|{\"withdrawn_at\":1800000000000,\"drop\":true}",
        "POST|/v1/admin/drop-source|{\"source\":\"a\"}"
      })
  void intentIsInAuditLogBeforeResult(String method, String path, String body) throws Exception {
    post.resultGate = new CompletableFuture<>();
    try (Socket socket = openSocket()) {
      socket
          .getOutputStream()
          .write(
              "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(method, path, token, body.length(), body)
                  .getBytes(StandardCharsets.UTF_8));
      await()
          .atMost(Duration.ofSeconds(20))
          .untilAsserted(
              () ->
                  assertThat(directory.resolve("audit.log"))
                      .content()
                      .contains("\"target\":\"a\",\"outcome\":\"requested\""));
    }
  }
}
