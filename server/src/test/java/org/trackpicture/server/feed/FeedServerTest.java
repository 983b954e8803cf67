package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.RosterFile;
import org.trackpicture.server.config.TlsFiles;
import org.trackpicture.server.config.TomlTable;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.metrics.PostMetrics;

@Timeout(60)
class FeedServerTest {
  @TempDir Path directory;
  private final FakePost post = new FakePost();
  private AuditLog auditLog;
  private int port;

  @ParameterizedTest
  @CsvSource({"'', forbidden, 0", "allow_drops = true, requested, 1"})
  void feedDropsOnlyIfAllowedAndIsAuditedEitherWay(
      String setting, String outcome, int expectedDropCount) throws Exception {
    try (FeedServer unused = startServer(setting);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String events =
          CotDecoderTest.createEvent(
                  "d", "t-x-d-d", "<link uid='a' relation='none' type='none'/><__forcedelete/>")
              + CotDecoderTest.createEvent("b", "a-f-G", "");
      socket.getOutputStream().write(events.getBytes(StandardCharsets.UTF_8));

      FakePost.waitUntil(() -> post.requests.stream().anyMatch(Request.Report.class::isInstance));
      auditLog.close();

      assertThat(post.requests)
          .filteredOn(request -> request.trackId().equals("a"))
          .hasSize(expectedDropCount);
      assertThat(directory.resolve("audit.log"))
          .content()
          .contains("\"target\":\"a\",\"outcome\":\"" + outcome);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', false", "allow_drops = true, true"})
  void cancellationIsAuditedIfTheFeedIsAnOperator(String setting, boolean isAudited)
      throws Exception {
    try (FeedServer unused = startServer(setting);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String event = CotDecoderTest.createEvent("a", "b-a-o-can", "");
      socket.getOutputStream().write(event.getBytes(StandardCharsets.UTF_8));

      FakePost.waitUntil(() -> !post.requests.isEmpty());
      auditLog.close();

      assertThat(Files.readString(directory.resolve("audit.log")).contains("\"action\":\"cancel\""))
          .isEqualTo(isAudited);
    }
  }

  @Test
  void protobufStreamIsRead() throws Exception {
    try (FeedServer unused = startServer("");
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(TakProtobuf.convertToFrame(CotDecoderTest.createEvent("u", "a-f-G", "")));
      FakePost.waitUntil(() -> !post.requests.isEmpty());

      assertThat(post.requests).extracting(Request::trackId).containsExactly("u");
    }
  }

  @Test
  void acceptedConnectionIsProbedWithinOneMinute() throws Exception {
    try (FeedServer unused = startServer("");
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      // Timer type 2 is the keepalive timer. Its value is in units of 10 ms.
      Pattern entry =
          Pattern.compile(
              ":%04X \\w+:%04X 01 \\S+ 02:(\\w+)".formatted(port, socket.getLocalPort()));
      await()
          .atMost(Duration.ofSeconds(20))
          .untilAsserted(
              () -> {
                StringBuilder sockets = new StringBuilder();
                for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
                  sockets.append(Files.exists(table) ? Files.readString(table) : "");
                }
                Matcher timer = entry.matcher(sockets);
                assertThat(timer.find()).isTrue();
                assertThat(Long.parseLong(timer.group(1), 16)).isLessThanOrEqualTo(6_000);
              });
    }
  }

  @Test
  void connectorRetriesAfterFailureToOpenItsChannel() throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    EventLoopGroup eventLoop =
        new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()) {
          @Override
          public ChannelFuture register(Channel channel) {
            return hasFailed.getAndSet(true)
                ? super.register(channel)
                : new DefaultChannelPromise(channel, GlobalEventExecutor.INSTANCE)
                    .setFailure(new IOException("Too many open files"));
          }
        };
    try (ServerSocket source = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      source.setSoTimeout(20_000);
      new FeedConnector(
              eventLoop,
              new HostPort("127.0.0.1", source.getLocalPort()),
              new FeedCounters("feed", "cot"),
              channel -> {})
          .startConnecting();
      source.accept().close();
      assertThat(hasFailed).isTrue();
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void connectionToASourceHasKeepaliveAndNoReadTimeout() throws Exception {
    EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    CompletableFuture<List<Boolean>> properties = new CompletableFuture<>();
    try (ServerSocket source = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new FeedConnector(
              eventLoop,
              new HostPort("127.0.0.1", source.getLocalPort()),
              new FeedCounters("feed", "cot"),
              channel ->
                  properties.complete(
                      List.of(
                          channel.config().isKeepAlive(),
                          channel.pipeline().get(IdleStateHandler.class) == null)))
          .startConnecting();
      assertThat(properties.get(20, TimeUnit.SECONDS)).containsExactly(true, true);
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @AfterEach
  void closeResources() throws IOException {
    post.close();
    if (auditLog != null) {
      auditLog.close();
    }
  }

  @Test
  void restartedFeedReadsTheStateOfItsDecoder() throws Exception {
    for (String line :
        List.of("MSG,1,1,1,A1,1,,,,,SWR12,,,,,,,,,,,\n", "MSG,3,1,1,A1,1,,,,,,,,,54,18,,,,,,0\n")) {
      post.requests.clear();
      post.isRefused = Request.Naming.class::isInstance;
      try (FeedServer unused = startServer("sbs", "listen_tcp", "");
          Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(line.getBytes(StandardCharsets.UTF_8));
        FakePost.waitUntil(() -> !post.requests.isEmpty());
      }
      auditLog.close();
    }

    assertThat(((Request.Report) post.requests.get(0)).label()).isEqualTo("SWR12");
  }

  private FeedServer startServer(String setting) throws Exception {
    return startServer("cot", "listen_tcp", setting);
  }

  private FeedServer startServer(String protocol, String transport, String setting)
      throws Exception {
    Path clusterDirectory = Files.createTempDirectory(directory, "start").resolve("cluster");
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of(
                "post",
                List.of(
                    Map.of("name", "kestrel", "host", "127.0.0.1"),
                    Map.of("name", "osprey", "host", "127.0.0.2")))),
        clusterDirectory);
    Path bundle = clusterDirectory.resolve("posts/kestrel");
    auditLog = new AuditLog(directory.resolve("audit.log"));
    // A bound socket that does not listen reserves the port, and still lets the server bind it.
    try (Socket reservation = new Socket()) {
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      port = reservation.getLocalPort();
      Path file =
          Files.writeString(
              directory.resolve("feeds.toml"),
              "[[feeds]]\nname = 'mesh'\nprotocol = '"
                  + protocol
                  + "'\n"
                  + transport
                  + " = '127.0.0.1:"
                  + port
                  + "'\n"
                  + setting);
      PostMetrics metrics =
          new PostMetrics(post, post.fanOut, new AlarmMonitor(Map::of, List::of, List.of()));
      return FeedServer.startServer(
          new FeedSettings(
              ClusterFile.loadFile(bundle.resolve("cluster.toml")),
              "kestrel",
              FeedsConfig.read(TomlTable.loadFile(file), Precision.STANDARD),
              null,
              new TlsFiles(
                  bundle.resolve("post.pem"), bundle.resolve("post.key"), bundle.resolve("ca.pem")),
              ConnectionLimits.computeForProcess(1),
              List.of(),
              directory),
          new FeedServices(
              post,
              post.fanOut,
              new AccessControl(token -> null, auditLog),
              metrics,
              post.openRetryQueue(directory)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"listen_udp", "listen_tcp"})
  void asterixFeedNamesEachSensorAsASource(String transport) throws Exception {
    byte[] block = AsterixBlocks.createRadarTarget("");
    try (FeedServer unused = startServer("asterix", transport, "radars = ['25:12=45,22.5,100']")) {
      if (transport.equals("listen_udp")) {
        try (DatagramSocket socket = new DatagramSocket()) {
          socket.send(
              new DatagramPacket(block, block.length, InetAddress.getLoopbackAddress(), port));
        }
      } else {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
          socket.getOutputStream().write(block);
        }
      }
      FakePost.waitUntil(() -> !post.requests.isEmpty());

      assertThat((Request.Report) post.requests.get(0))
          .returns("asterix:25:12:7", Request.Report::trackId)
          .returns("mesh@kestrel/25:12", Request.Report::source);
    }
  }
}
