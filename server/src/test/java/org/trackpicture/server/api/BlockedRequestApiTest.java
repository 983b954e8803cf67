package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.StreamSink;

/** One slow or blocked request must neither hold up others nor last forever. */
class BlockedRequestApiTest extends ApiFixture {
  private boolean isReading = true;

  @Test
  void blockedBaseMapReadsDelayNoOtherRequest() throws Exception {
    Path baseMap = directory.resolve("map.pmtiles");
    Files.delete(baseMap);
    // Opening a FIFO for reading blocks until it has a writer.
    assertThat(new ProcessBuilder("mkfifo", baseMap.toString()).start().waitFor()).isZero();
    try (Socket first = openSocket();
        Socket second = openSocket()) {
      for (Socket socket : List.of(first, second)) {
        socket
            .getOutputStream()
            .write("GET /basemap.pmtiles HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      }
      FakePost.waitUntil(() -> countBaseMapReads() == 2);

      assertThat(sendRaw("GET /metrics HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    } finally {
      new RandomAccessFile(baseMap.toFile(), "rw").close();
    }
  }

  @Test
  void streamIsClosedOnceItsClientHasNotReadForTwoMinutes() {
    EmbeddedChannel channel =
        new EmbeddedChannel(new ChannelOutboundHandlerAdapter()) {
          @Override
          public SocketAddress remoteAddress() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }

          @Override
          protected void doWrite(ChannelOutboundBuffer buffer) throws Exception {
            if (isReading) {
              super.doWrite(buffer);
            }
          }
        };
    channel.freezeTime();
    StreamSink sink =
        new Exchange(
                channel.pipeline().lastContext(),
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/stream"),
                new ArrivalTime(0, 0),
                new MemoryBudget(Long.MAX_VALUE, () -> Integer.MAX_VALUE),
                server.getMetrics(),
                () -> {})
            .startStream(MediaTypes.NDJSON);

    for (int second = 0; second < 330; second++) {
      isReading = second < 200;
      assertThat(channel.isOpen() || second >= 319).as("open after %d s", second).isTrue();
      var unused = sink.sendData(Unpooled.wrappedBuffer(new byte[1]));
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void parsingEndsBeforeResultIsDue() {
    RequestTimer timer = new RequestTimer(post);
    post.monotonicMillis = 4_600;
    assertThatThrownBy(timer::checkParseTimeout).hasMessageContaining("nothing was submitted");
  }

  @Test
  void stepOfClusterTimeDoesNotEndParsing() {
    RequestTimer timer = new RequestTimer(post);
    post.nowMillis = FakePost.NOW_MILLIS + 60_000;

    assertThatCode(timer::checkParseTimeout).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "OPTIONS"})
  void requestsWithoutTokenHaveRateLimit(String method) throws Exception {
    String requests =
        (method + " /healthz HTTP/1.1\r\n\r\n").repeat(200) + method + " /healthz HTTP/1.0\r\n\r\n";
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(50))
        .until(() -> sendRaw(requests).contains("HTTP/1.1 429"));
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
  }

  private static long countBaseMapReads() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .filter(frame -> frame.getMethodName().equals("sendRange"))
        .count();
  }
}
