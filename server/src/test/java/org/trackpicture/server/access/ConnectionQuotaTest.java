package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionQuotaTest {
  private int limit = 3;

  private static Channel createConnection(String host) {
    return new EmbeddedChannel(DefaultChannelId.newInstance()) {
      @Override
      public SocketAddress remoteAddress() {
        return new InetSocketAddress(host, 1);
      }
    };
  }

  private static List<Channel> admitConnections(ConnectionQuota quota, String host, int count) {
    List<Channel> connections = Stream.generate(() -> createConnection(host)).limit(count).toList();
    assertThat(connections).allMatch(quota::admitConnection);
    return connections;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addressWithEveryConnectionYieldsHalf(boolean isAuthenticated) {
    ConnectionQuota quota = new ConnectionQuota(() -> 100);
    List<Channel> leaked = admitConnections(quota, "127.0.0.9", 100);
    if (isAuthenticated) {
      leaked.forEach(ConnectionUsage::recordAuthentication);
    }
    leaked.get(0).flush();
    assertThat(quota.admitConnection(createConnection("127.0.0.9"))).isFalse();
    List<Channel> others = admitConnections(quota, "127.0.0.1", 50);
    others.forEach(ConnectionUsage::recordAuthentication);
    assertThat(quota.admitConnection(createConnection("127.0.0.9"))).isFalse();
    assertThat(others).allMatch(Channel::isOpen);
    assertThat(leaked).filteredOn(Channel::isOpen).hasSize(50).contains(leaked.get(0));
    assertThat(quota.getConnectionCount()).isEqualTo(100);
  }

  @Test
  void addressesWithoutCredentialsEvictOnlyEachOther() {
    ConnectionQuota quota = new ConnectionQuota(() -> 20);
    List<Channel> consoles = admitConnections(quota, "127.0.0.1", 10);
    consoles.forEach(ConnectionUsage::recordAuthentication);
    admitConnections(quota, "127.0.0.2", 5);
    admitConnections(quota, "127.0.0.3", 5);
    admitConnections(quota, "127.0.0.4", 3);
    assertThat(consoles).allMatch(Channel::isOpen);
  }

  @Test
  void anonymousConnectionYieldsToItsOwnAddress() {
    ConnectionQuota quota = new ConnectionQuota(() -> 2);
    List<Channel> connections = admitConnections(quota, "127.0.0.1", 2);
    connections.forEach(ConnectionUsage::recordResponse);
    ConnectionUsage.recordAuthentication(connections.get(0));
    admitConnections(quota, "127.0.0.1", 1);
    assertThat(connections).map(Channel::isOpen).containsExactly(true, false);
  }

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
