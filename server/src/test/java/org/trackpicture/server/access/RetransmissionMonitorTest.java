package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetransmissionMonitorTest {
  /** {@code counts} has one hexadecimal digit per poll. */
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 0100007F, 56777888889A, false",
    "127.0.0.1, 0000000000000000FFFF00000100007F, 567778888899, false",
    "::1, 00000000000000000000000001000000, 567778888899, false",
    "127.0.0.1, 0100007F, 56777888889, true",
    "127.0.0.1, 0100007F, 567778888856777888, true",
    "127.0.0.1, 0100007F, 444444444044444444, true",
    "127.0.0.1, 0100007F, 111111111111111111, true"
  })
  void connectionClosesAfterTwelvePollsWithoutAnAcknowledgement(
      String host, String hexHost, String counts, boolean expectedOpen, @TempDir Path directory)
      throws IOException {
    Channel connection =
        new EmbeddedChannel() {
          @Override
          public SocketAddress localAddress() {
            return new InetSocketAddress(host, 0x1F99);
          }

          @Override
          public SocketAddress remoteAddress() {
            return new InetSocketAddress(host, 0xC350);
          }
        };
    Path table = Files.createFile(directory.resolve("tcp"));
    RetransmissionMonitor monitor = new RetransmissionMonitor(List.of(table));
    for (int index = 0; index < counts.length(); index++) {
      Files.writeString(
          table,
          """
            sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
             0: %s:1F99 %s:C350 01 00000200:00000000 01:00000F00 0000000%c     0        0 4711
          """
              .formatted(hexHost, hexHost, counts.charAt(index)));
      monitor.closeStalledConnections(List.of(connection));
    }
    assertThat(connection.isOpen()).isEqualTo(expectedOpen);
  }
}
