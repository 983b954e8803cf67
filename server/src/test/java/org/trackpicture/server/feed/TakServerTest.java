package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Scanner;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.Certificates;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.config.RosterFile;
import org.trackpicture.server.config.TlsFiles;
import org.trackpicture.server.config.TomlTable;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.PostMetrics;

class TakServerTest {
  @TempDir Path directory;

  private final FakePost post = new FakePost();
  private AuditLog auditLog;
  private FeedServer server;
  private InetSocketAddress address;
  private SocketFactory socketFactory;
  private long certificateExpiryMillis;

  @BeforeEach
  void startServer() throws Exception {
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(
            Map.of(
                "post",
                List.of(
                    Map.of("name", "kestrel", "host", "127.0.0.1"),
                    Map.of("name", "osprey", "host", "127.0.0.2")))),
        directory);
    Authority authority = Authority.loadDirectory(directory);
    Certificates.Identity client = authority.issueClientCertificate("device", "viewer");
    certificateExpiryMillis = client.certificate().getNotAfter().toInstant().toEpochMilli();
    post.nowMillis = certificateExpiryMillis - 1_000;
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(client.privateKey(), client.certificate())
                .trustManager(authority.getCaCertificate())
                .build();
    socketFactory = context.context().getSocketFactory();
    auditLog = new AuditLog(directory.resolve("audit.log"));
    post.fanOut.onTrack(FakePost.createTrack("marker", 1, 541_000, false));
    post.fanOut.startThread(post);
    Path bundle = directory.resolve("posts/kestrel");
    try (Socket reservation = new Socket()) {
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      address = (InetSocketAddress) reservation.getLocalSocketAddress();
      server =
          FeedServer.startServer(
              new FeedSettings(
                  ClusterFile.loadFile(bundle.resolve("cluster.toml")),
                  "kestrel",
                  FeedsConfig.read(
                      TomlTable.loadFile(Files.createFile(directory.resolve("feeds.toml"))),
                      Precision.STANDARD),
                  address,
                  new TlsFiles(
                      bundle.resolve("post.pem"),
                      bundle.resolve("post.key"),
                      bundle.resolve("ca.pem")),
                  ConnectionLimits.computeForProcess(1),
                  List.of(),
                  directory),
              new FeedServices(
                  post,
                  post.fanOut,
                  new AccessControl(token -> null, auditLog),
                  new PostMetrics(
                      post, post.fanOut, new AlarmMonitor(Map::of, List::of, List.of())),
                  post.openRetryQueue(directory)));
    }
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
    auditLog.close();
    post.close();
  }

  @Test
  void sessionOfAnExpiredCertificateIsNotResumed() throws IOException {
    assertThat(readFirstPicture()).contains("marker");
    post.nowMillis = certificateExpiryMillis + 1_000;
    assertThat(readFirstPicture()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"800, 800", "8000, 8000", "60000, 15000"})
  void laggingPostDelaysTheFirstPicture(long lagMillis, long delayMillis) throws Exception {
    post.lagMillis = lagMillis;
    try (Socket socket = connectClient()) {
      // The pong follows the server's decision whether to subscribe.
      socket
          .getOutputStream()
          .write(
              CotDecoderTest.createEvent("ping", "t-x-c-t", "").getBytes(StandardCharsets.UTF_8));
      assertThat(readEvent(socket)).contains("takPong");
      socket.setSoTimeout(1_000);
      assertThat(readEvent(socket)).isEmpty();
      socket.setSoTimeout(30_000);
      post.fanOut.onTrack(FakePost.createTrack("marker", 2, 542_000, false));
      post.monotonicMillis = delayMillis;
      assertThat(readEvent(socket)).contains("lat=\"54.2\"");
    }
  }

  @Test
  void cutOffPostSendsItsPictureAtOnce() throws IOException {
    post.state = PostStatus.State.CUT_OFF;
    post.lagMillis = 60_000;
    assertThat(readFirstPicture()).contains("marker");
  }

  /** The post gets the same bytes from a new device and from one that holds a later picture. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutOffPostMarksItsFirstPictureAsStaleUntilItIsCurrent(
      boolean movesFromAnotherPost, @TempDir Path otherDirectory) throws Exception {
    if (movesFromAnotherPost) {
      TakServerTest other = new TakServerTest();
      other.directory = otherDirectory;
      other.startServer();
      try {
        other.post.fanOut.onTrack(FakePost.createTrack("marker", 2, 542_000, false));
        assertThat(other.readFirstPicture()).contains("lat=\"54.2\"").doesNotContain("as of");
      } finally {
        other.stopServer();
      }
    }
    post.nowMillis = FakePost.NOW_MILLIS + 3_000;
    post.state = PostStatus.State.CUT_OFF;
    post.unreachableShard = FakePost.SETTINGS.shardMap().getShard("marker");
    try (Socket socket = connectClient()) {
      assertThat(readEvent(socket))
          .contains(
              "lat=\"54.1\"",
              "stale=\"2027-01-15T08:00:03.000Z\"",
              "State as of 2027-01-15T07:59:45Z");
      post.unreachableShard = -1;
      post.state = PostStatus.State.CONNECTED;
      assertThat(readEvent(socket))
          .contains("stale=\"2027-01-15T08:01:00.000Z\"")
          .doesNotContain("as of");
    }
  }

  @Test
  void cutOffPostSendsAnEmergencyThatIsNotStale() throws IOException {
    TrackState marker = FakePost.createTrack("marker", 1, 541_000, false);
    TrackState alerted =
        FakePost.joinRequests(marker, FakePost.createAlert(marker, "device", FakePost.NOW_MILLIS));
    post.fanOut.onTrack(alerted.withObservation(2, alerted.observation()));
    post.nowMillis = FakePost.NOW_MILLIS + 3_000;
    post.state = PostStatus.State.CUT_OFF;
    post.unreachableShard = FakePost.SETTINGS.shardMap().getShard("marker");
    assertThat(readFirstPicture())
        .contains("<emergency", "State as of", "stale=\"2027-01-16T08:00:00.000Z\"");
  }

  @Test
  void trackThatWasNotReportedSinceAStartFromDisksHasARemark() throws IOException {
    List<Integer> shards = List.of(FakePost.SETTINGS.shardMap().getShard("marker"));
    post.diskRecovery = new PostStatus.DiskRecovery(shards, FakePost.NOW_MILLIS);
    assertThat(readFirstPicture()).contains("changes after 2027-01-15T08:00:00Z can be missing");

    post.diskRecovery = new PostStatus.DiskRecovery(shards, FakePost.NOW_MILLIS - 60_000);
    assertThat(readFirstPicture()).contains("uid=\"marker\"").doesNotContain("can be missing");
  }

  private Socket connectClient() throws IOException {
    Socket socket = socketFactory.createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private String readFirstPicture() throws IOException {
    try (Socket socket = connectClient()) {
      return readEvent(socket);
    }
  }

  /** Returns an empty string if the connection ends, fails or times out. */
  private static String readEvent(Socket socket) throws IOException {
    return Objects.requireNonNullElse(
        new Scanner(socket.getInputStream(), StandardCharsets.UTF_8)
            .findWithinHorizon("<event (?![^>]*t-x-takp-v).*?</event>", 0),
        "");
  }
}
