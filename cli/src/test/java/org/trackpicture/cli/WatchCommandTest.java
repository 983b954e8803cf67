package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchCommandTest {
  @ParameterizedTest
  @CsvSource({"connected, 0", "cut_off, 3"})
  void exitStatusOfOnceSaysWhetherThePictureIsCurrent(
      String state, int expectedExitStatus, @TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("viewer.token"), "token");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Trackpicture-State", state);
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(
              Main.createCommandLine()
                  .execute("watch", "--once", "--url", url, "--token-file", tokenFile.toString()))
          .isEqualTo(expectedExitStatus);
    } finally {
      server.stop(0);
    }
  }
}
