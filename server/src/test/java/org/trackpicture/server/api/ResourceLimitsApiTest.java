package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.fanout.FakePost;

class ResourceLimitsApiTest extends ApiFixture {
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void unreadResponsesStopOnlyTheirClientsLargeRequests() throws Exception {
    String body =
        ("{\"track_id\":\"" + "x".repeat(128) + "\"}\n").repeat(ReportBatch.MAX_REPORT_COUNT);
    byte[] request =
        ("POST /v1/reports HTTP/1.1\r\nAuthorization: Bearer "
                + token
                + "\r\nContent-Length: "
                + body.length()
                + "\r\n\r\n"
                + body)
            .getBytes(StandardCharsets.UTF_8);
    String statusLine;
    do {
      Socket socket = openSocket();
      sockets.add(socket);
      socket.getOutputStream().write(request);
      statusLine = new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    } while (statusLine.endsWith("200"));
    assertThat(statusLine).endsWith("503");
    assertThat(sockets).hasSizeBetween(2, 3);
    assertThat(submitReports(formatReport("a", 0, 1)).text()).contains("saved");
    closeSockets();
    FakePost.waitUntil(
        () ->
            server
                .getMetrics()
                .scrapeMetrics()
                .contains("trackpicture_http_request_memory_bytes 0.0"));
  }

  @Test
  void connectionsThatWaitForTheirRefusalAreBoundedToo() throws Exception {
    ConnectionLimits limits = ConnectionLimits.computeForProcess(MAX_CONNECTIONS);
    while (sockets.size() < limits.httpCount() + limits.httpRefusalCount()) {
      sockets.add(openSocket());
    }
    try (Socket socket = openSocket()) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    // An earlier connection is still open, so that one was not closed by its timeout.
    Socket waiting = sockets.get(sockets.size() - 1);
    waiting
        .getOutputStream()
        .write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    assertThat(new String(waiting.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .startsWith("HTTP/1.1 503");
    closeSockets();
    FakePost.waitUntil(
        () -> server.getMetrics().scrapeMetrics().contains("trackpicture_http_connections 0.0"));
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
  }
}
