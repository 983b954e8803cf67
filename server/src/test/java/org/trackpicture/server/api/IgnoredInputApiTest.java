package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every part of a request either takes effect or is refused. */
class IgnoredInputApiTest extends ApiFixture {
  @Test
  void lastOfManyQueryParametersIsRead() throws Exception {
    String path = "/v1/tracks?" + "domain=sea&".repeat(1_100);
    submitReports(formatReport("a", 0, 1));

    assertThat(sendGet(path + "domain=air").lines()).hasSize(1);
    assertThat(sendGet(path + "domian=air").status()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({"'trackpicture.v9, ', 400", "'trackpicture.v3, trackpicture.v2, ', 101", "'', 101"})
  void webSocketWithOnlyUnknownFormatsIsRefused(String formats, int expectedStatus)
      throws Exception {
    String request =
        "GET /v1/stream HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
            + "Sec-WebSocket-Protocol: "
            + formats
            + "bearer.secret-viewer\r\n\r\n";
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

      assertThat(socket.getInputStream().readNBytes(12))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void tokenInPlaceOfItsNameIsNotReportedAsRevoked() throws Exception {
    String body = "{\"credential\":\"tp1.viewer.tablet." + "A".repeat(86) + "\"}";

    assertThat(sendRequest("POST", "/v1/admin/revoke", body).status()).isEqualTo(400);
    assertThat(post.commands).isEmpty();
  }
}
