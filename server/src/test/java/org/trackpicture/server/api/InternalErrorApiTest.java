package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InternalErrorApiTest extends ApiFixture {
  @Test
  void errorInAHandlerIsAnswered() throws Exception {
    post.submissionError = new OutOfMemoryError("Direct buffer memory");
    String largeBody = formatReport("a", 0, 1).repeat(5_000);

    assertThat(submitReports(formatReport("a", 0, 1)).status()).isEqualTo(500);
    assertThat(submitReports(largeBody).status()).isEqualTo(500);
  }

  @Test
  void errorThatEndsAnEventLoopIsUncaught() throws Exception {
    Error error = new NoClassDefFoundError();
    Thread testThread = Thread.currentThread();
    CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
    Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> uncaught.complete(cause));
    EventLoopGroup eventLoops =
        ArrivalWatermark.createEventLoops(
            1,
            () -> {
              if (!Thread.currentThread().equals(testThread)) {
                throw error;
              }
              return 0;
            },
            watermark -> {});
    try {
      assertThat(uncaught.get(30, TimeUnit.SECONDS)).isSameAs(error);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
