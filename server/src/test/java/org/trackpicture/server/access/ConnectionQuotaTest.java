package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionQuotaTest {
  private int limit = 3;

  @Test
  void fallingLimitClosesNewestConnections() {
    ConnectionQuota quota = new ConnectionQuota(() -> limit);
    List<EmbeddedChannel> connections =
        Stream.generate(() -> new EmbeddedChannel(DefaultChannelId.newInstance()))
            .limit(3)
            .toList();
    assertThat(connections).allMatch(quota::admitConnection);

    limit = 1;
    quota.closeExcessConnections();

    assertThat(connections).map(EmbeddedChannel::isOpen).containsExactly(true, false, false);
    assertThat(quota.getConnectionCount()).isEqualTo(1);
    assertThat(quota.admitConnection(new EmbeddedChannel())).isFalse();
  }
}
