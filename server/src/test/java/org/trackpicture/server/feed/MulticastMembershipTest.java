package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.server.metrics.FeedCounters;

class MulticastMembershipTest {
  private static final InetSocketAddress GROUP = new InetSocketAddress("239.2.3.77", 0);

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final FeedCounters counters = new FeedCounters("mesh", "cot");
  private final List<DatagramChannel> channels = new ArrayList<>();
  private int interfaceIndex;

  @AfterEach
  void stopEventLoop() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void feedJoinsOnceItsInterfaceExistsAndAgainWhenItIsCreatedAnew() throws IOException {
    NetworkInterface loopback = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
    MulticastMembership membership =
        new MulticastMembership(
            GROUP,
            () ->
                interfaceIndex == 0
                    ? MulticastMembership.findInterfaces(GROUP, "absent")
                    : Map.of(interfaceIndex, loopback),
            this::openChannel,
            counters);
    membership.refreshMembership();
    assertThat(counters.isConnected()).isFalse();

    for (interfaceIndex = 1; interfaceIndex <= 2; interfaceIndex++) {
      membership.refreshMembership();
      membership.refreshMembership();
      assertThat(counters.isConnected()).isTrue();
      assertThat(channels).hasSize(1 + interfaceIndex);
      assertThat(channels.get(interfaceIndex - 1).closeFuture().awaitUninterruptibly(30_000))
          .isTrue();
    }
  }

  private DatagramChannel openChannel() {
    DatagramChannel channel = new NioDatagramChannel();
    eventLoop.register(channel).syncUninterruptibly();
    channels.add(channel);
    return channel;
  }
}
