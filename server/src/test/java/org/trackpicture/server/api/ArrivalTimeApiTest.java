package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.fanout.FakePost;

/** Requests that wait at the post while another operator's later amendment is saved. */
class ArrivalTimeApiTest extends ApiFixture {
  private static final String HEAD = " HTTP/1.1\r\nAuthorization: Bearer secret-operator\r\n";
  private static final String AMENDMENT =
      "PATCH /v1/tracks/a" + HEAD + "Content-Length: 13\r\n\r\n{\"label\":\"x\"}";
  private static final long DELAY_MILLIS = 300;

  /** Returns the socket on which the client speaks HTTP. */
  Socket wrapSocket(Socket socket) throws Exception {
    return socket;
  }

  @Test
  void connectionInTheAcceptQueueIsDatedBeforeThePause() throws Exception {
    post.startClock();
    CountDownLatch resumption = post.pauseEventLoops();
    try (Socket socket = wrapSocket(openSocket())) {
      long sentAtMillis = post.getClusterTimeMillis();
      CompletableFuture<Void> sending =
          CompletableFuture.runAsync(() -> sendText(socket, AMENDMENT));
      saveLaterAmendment();
      resumption.countDown();
      sending.join();
      assertThat(readDecisionTime(socket)).isBetween(NOW_MILLIS - 2, sentAtMillis + 2);
    }
  }

  @Test
  void requestOnAnOpenConnectionIsDatedBeforeThePauseAndTheNextOneAfterIt() throws Exception {
    try (Socket socket = openUsedSocket()) {
      CountDownLatch resumption = post.pauseEventLoops();
      sendText(socket, AMENDMENT);
      saveLaterAmendment();
      resumption.countDown();
      assertThat(readDecisionTime(socket)).isEqualTo(NOW_MILLIS);
      post.waitForEventLoops();
      sendText(socket, AMENDMENT);
      assertThat(readDecisionTime(socket)).isEqualTo(NOW_MILLIS + DELAY_MILLIS + 1);
    }
  }

  @Test
  void timeInTheSocketCountsTowardTheDeadlineOfReports() throws Exception {
    try (Socket socket = openUsedSocket()) {
      CountDownLatch resumption = post.pauseEventLoops();
      String report = formatReport("b", 0, 1);
      sendText(
          socket,
          "POST /v1/reports" + HEAD + "Content-Length: " + report.length() + "\r\n\r\n" + report);
      Thread.sleep(DELAY_MILLIS);
      resumption.countDown();
      FakePost.waitUntil(
          () -> post.requests.stream().anyMatch(request -> request.trackId().equals("b")));
      assertThat(post.lastElapsedMillis).isGreaterThanOrEqualTo(2 * DELAY_MILLIS);
    }
  }

  @Test
  void statedTimeWithinAPauseIsKeptAndAPlainRequestHasThePauseAsItsUncertainty() throws Exception {
    try (Socket plainSocket = openUsedSocket();
        Socket datedSocket = openUsedSocket()) {
      CountDownLatch resumption = post.pauseEventLoops();
      post.advanceTime(DELAY_MILLIS);
      sendText(plainSocket, AMENDMENT);
      sendText(
          datedSocket,
          AMENDMENT.replace(
              HEAD, HEAD + DecisionClock.DECIDED_AT_HEADER + ": " + (NOW_MILLIS + 200) + "\r\n"));
      resumption.countDown();
      assertThat(readDecisionTime(plainSocket)).isEqualTo(NOW_MILLIS);
      assertThat(readDecisionTime(datedSocket)).isEqualTo(NOW_MILLIS + 200);
      assertThat(post.requests)
          .extracting(request -> ((Request.Dated) request).uncertaintyMillis())
          .containsExactlyInAnyOrder(
              0L, DELAY_MILLIS + DecisionClock.MAX_CLUSTER_TIME_DIFFERENCE_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void slowRequestIsDatedByItsFirstByte(int lateByteCount) throws Exception {
    try (Socket socket = openUsedSocket()) {
      sendText(socket, AMENDMENT.substring(0, AMENDMENT.length() - lateByteCount));
      post.waitForEventLoops();
      saveLaterAmendment();
      post.waitForEventLoops();
      sendText(socket, AMENDMENT.substring(AMENDMENT.length() - lateByteCount));
      assertThat(readDecisionTime(socket)).isEqualTo(NOW_MILLIS);
    }
  }

  @Test
  void pipelinedRequestsKeepTheirArrivalAndTheirOrder() throws Exception {
    try (Socket socket = openUsedSocket()) {
      post.resultGate = new CompletableFuture<>();
      // The second request stops reading, so that the third stays in the socket.
      for (int index = 0; index < 3; index++) {
        sendText(socket, AMENDMENT);
        post.waitForEventLoops();
      }
      FakePost.waitUntil(() -> !post.requests.isEmpty());
      saveLaterAmendment();
      post.waitForEventLoops();
      post.resultGate.complete(true);
      for (int index = 0; index < 3; index++) {
        assertThat(readDecisionTime(socket)).isEqualTo(NOW_MILLIS + index);
      }
    }
  }

  private Socket openUsedSocket() throws Exception {
    Socket socket = wrapSocket(openSocket());
    socket.setTcpNoDelay(true);
    sendText(socket, "GET /v1/tracks/none" + HEAD + "\r\n");
    readBody(socket);
    return socket;
  }

  private void saveLaterAmendment() throws InterruptedException {
    post.advanceTime(DELAY_MILLIS);
    post.saveAmendment("a", post.getClusterTimeMillis());
    post.fanOut.findTrack("a", false).join();
  }

  private static void sendText(Socket socket, String text) {
    try {
      socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long readDecisionTime(Socket socket) throws IOException {
    return readBody(socket).get("decided_at").asLong();
  }

  private static JsonNode readBody(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    StringBuilder response = new StringBuilder();
    while (response.indexOf("}\n") < 0) {
      response.append((char) input.readUnsignedByte());
    }
    return MAPPER.readTree(response.substring(response.indexOf("{")));
  }
}
