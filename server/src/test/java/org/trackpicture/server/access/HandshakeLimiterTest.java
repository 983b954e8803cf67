package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
  private final HandshakeLimiter limiter = new HandshakeLimiter(() -> 0);
  private final EmbeddedChannel connection = new EmbeddedChannel();

  @Test
  void onlyUnauthenticatedHandshakesOfSameAddressCount() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    for (int index = 0; index < 5_000; index++) {
      assertThat(limiter.admitHandshake(connection, address)).isTrue();
      HandshakeLimiter.recordAuthentication(connection);
    }
    assertThat(
            IntStream.range(0, 5_000)
                .filter(index -> limiter.admitHandshake(connection, address))
                .count())
        .isEqualTo(4_000);
    assertThat(
            limiter.admitHandshake(connection, InetAddress.getByAddress(new byte[] {127, 0, 0, 2})))
        .isTrue();
  }
}
