package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.createWait;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A plain HTTP decision reaches a post that was paused while another decision was saved. */
class AmbiguousOrderIT {
  private static final String AMENDMENT = "PATCH /v1/tracks/a";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private InstalledCluster cluster;

  @Test
  void decisionIsRefusedAndItsRepetitionWithTheSameKeyIsSavedOnce() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      cluster = new InstalledCluster(archive, directory, Map.of());
      String report =
          "{\"track_id\":\"a\",\"observed_at\":%d,\"lat\":54,\"lon\":18}"
              .formatted(System.currentTimeMillis());
      createWait()
          .until(() -> isFinal(sendRequest(openSocket("osprey"), "POST /v1/reports", report)));
      Socket waitingSocket = openSocket("kestrel");
      long pid = cluster.postsByName.get("kestrel").pid();
      archive.awaitOutcome(archive.startProcess(List.of("sh", "-c", "kill -STOP " + pid)));
      waitUntil(
          () ->
              assertThat(cluster.createClient("osprey").getStatus().at("/posts/0/reachable"))
                  .hasToString("false"));
      assertThat(amendUntilFinal("osprey", "earlier").path("status").asText()).isEqualTo("saved");

      writeRequest(waitingSocket, AMENDMENT, formatAmendment("later"));
      archive.awaitOutcome(archive.startProcess(List.of("sh", "-c", "kill -CONT " + pid)));
      JsonNode first = readResponse(waitingSocket);

      assertThat((isFinal(first) ? first : amendUntilFinal("kestrel", "later")).toString())
          .contains("\"refused\"", "\"ambiguous_order\"");
      waitUntil(() -> assertThat(readLabel()).isEqualTo("earlier"));
      JsonNode repeated = amendUntilFinal("kestrel", "later");
      assertThat(repeated.path("status").asText()).isEqualTo("saved");
      assertThat(amendUntilFinal("merlin", "later").path("version"))
          .isEqualTo(repeated.path("version"));
      waitUntil(() -> assertThat(readLabel()).isEqualTo("later"));
    }
  }

  /** Returns false for the results that the takeovers after the pause can cause. */
  private static boolean isFinal(JsonNode result) {
    return result.path("status").asText().matches("saved|superseded")
        || result.path("reason").asText().equals("ambiguous_order");
  }

  private JsonNode amendUntilFinal(String postName, String label) {
    return createWait()
        .until(
            () -> sendRequest(openSocket(postName), AMENDMENT, formatAmendment(label)),
            AmbiguousOrderIT::isFinal);
  }

  private String readLabel() throws IOException {
    return sendRequest(openSocket("osprey"), "GET /v1/tracks/a", "").path("label").asText();
  }

  private static String formatAmendment(String label) {
    return "{\"label\":\"" + label + "\"}";
  }

  private Socket openSocket(String postName) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("brigade/ca.pem").toFile())
                .build();
    SSLSocket socket =
        (SSLSocket)
            tls.context()
                .getSocketFactory()
                .createSocket("127.0.0.1", cluster.getUrl(postName).getPort());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    socket.startHandshake();
    return socket;
  }

  private JsonNode sendRequest(Socket socket, String methodAndPath, String body)
      throws IOException {
    writeRequest(socket, methodAndPath, body);
    return readResponse(socket);
  }

  /** Requests with equal bodies have the same idempotency key. */
  private void writeRequest(Socket socket, String methodAndPath, String body) throws IOException {
    String token = Files.readString(directory.resolve("brigade/clients/operator.token")).strip();
    String request =
        "%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %d\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(methodAndPath, token, body.hashCode(), body.length(), body);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
  }

  private static JsonNode readResponse(Socket socket) throws IOException {
    try (socket) {
      String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return new ObjectMapper().readTree(response.substring(response.indexOf("\r\n\r\n")));
    }
  }
}
