package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.TimeParser;

/** Undated messages whose age a pause or a stall has made unknown. */
class FeedInputHandlerTest {
  @TempDir Path directory;
  private final FakePost post = new FakePost();
  private final FeedCounters counters = new FeedCounters("ais", "ais");
  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected SocketAddress remoteAddress0() {
          return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        }
      };
  private AuditLog auditLog;
  private int nextMmsi = 1;

  @BeforeEach
  void addHandler() throws IOException {
    auditLog = new AuditLog(directory.resolve("audit.log"));
    channel
        .pipeline()
        .addLast(
            new FeedInputHandler(
                new FeedServices(
                    post,
                    post.fanOut,
                    new AccessControl(token -> null, auditLog),
                    new PostMetrics(
                        post, post.fanOut, new AlarmMonitor(Map::of, List::of, List.of())),
                    post.openRetryQueue(directory)),
                FeedProtocol.AIS,
                FeedProtocol.AIS.createDecoder(TimeParser.DEFAULT, ""),
                new FeedSubmitter(
                    post.openRetryQueue(directory),
                    FakePost.SETTINGS.precision(),
                    Accuracy.NONE,
                    counters,
                    channel.eventLoop()),
                new Credential("feed:ais", Role.SENSOR),
                new FeedSenders("ais", "kestrel", false, FeedSenders.Scope.HOST),
                new BacklogDetector()));
  }

  @AfterEach
  void closeResources() throws IOException {
    auditLog.close();
    post.close();
  }

  @Test
  void pauseDiscardsOnlyUndatedPositions() throws InterruptedException {
    sendPosition("");
    post.advanceTime(90_000);
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    sendPosition("");
    sendPosition(",1800000010");
    post.advanceTime(2_000);
    sendPosition("");

    assertThat(post.requests)
        .extracting(Request::trackId)
        .containsExactly("mmsi:000000001", "mmsi:000000003", "mmsi:000000004");
    assertThat(counters.getCountsByEvent()).containsKey("backlog");
  }

  @Test
  void silenceClosesOnlyAnUndatedConnection() {
    sendPosition(",1800000000");
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isTrue();

    sendPosition("");
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }

  /** After an orderly close, the first write of a sender that never reads would succeed. */
  @Test
  void closeAfterSilenceResetsTheConnection() throws Exception {
    sendPosition("");
    FeedInputHandler handler = channel.pipeline().get(FeedInputHandler.class);
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel sender = SocketChannel.open(listener.getLocalAddress())) {
      EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
      try {
        NioSocketChannel connection = new NioSocketChannel(listener.accept());
        connection.pipeline().addLast(new ChannelInboundHandlerAdapter());
        eventLoop.register(connection).sync();
        handler.userEventTriggered(
            connection.pipeline().firstContext(), IdleStateEvent.READER_IDLE_STATE_EVENT);

        assertThatThrownBy(() -> sender.read(ByteBuffer.allocate(1))).hasMessageContaining("reset");
      } finally {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      }
    }
  }

  private void sendPosition(String suffix) {
    String sentence =
        AisSentences.createSentences(AisSentences.encodePosition(nextMmsi++, 54, 18, 100, 0, 0))[0];
    channel.writeInbound(Unpooled.copiedBuffer(sentence + suffix, StandardCharsets.US_ASCII));
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}
