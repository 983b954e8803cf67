package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SheddingApiTest extends ApiFixture {
  @Test
  void starvedPostClosesNewConnections() throws Exception {
    server.setShedding(() -> true);
    try (Socket socket =
        new Socket(server.getLocalAddress().getAddress(), server.getLocalAddress().getPort())) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    server.setShedding(() -> false);
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
  }

  @Test
  void starvedPostRefusesReportsWithoutParsingThem() throws Exception {
    // The first call is for the connection.
    AtomicInteger callCount = new AtomicInteger();
    server.setShedding(() -> callCount.getAndIncrement() > 0);

    Response response = sendRequest("POST", "/v1/reports", "not a report");

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.text()).contains("nothing was submitted");
  }
}
