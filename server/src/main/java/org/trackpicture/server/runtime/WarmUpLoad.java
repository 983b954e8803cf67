package org.trackpicture.server.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.host.Clock;
import org.trackpicture.server.config.InitializedCluster;

/**
 * The sensors and consoles of a {@link WarmUp}. It parses no response, since the code for that
 * would only occupy the compilers.
 */
final class WarmUpLoad implements AutoCloseable {
  private static final int TRACK_COUNT = 1_200;
  private static final int MILLIS_PER_NEW_TRACK = 200;
  private static final int MAX_REPORTS_PER_REQUEST = 32;
  private static final int REQUESTS_PER_ROUND = 3;
  private static final int CONNECTIONS_PER_POST = 8;

  /** Each round renews a connection with this probability, which runs the code of a handshake. */
  private static final double RECONNECTION_PROBABILITY = 0.1;

  private static final long FRACTION_SCALE = 100_000_000_000_000L;
  private static final String[] DOMAINS = {"air", "land", "sea"};
  private static final String[] AFFILIATIONS = {"friend", "hostile", "neutral", "unknown"};
  private static final String[] STREAM_QUERIES = {
    "", "?bbox=18,54,18.4,54.5", "?bbox=18.2,54,19,55&domain=air"
  };
  private static final String UPGRADE_HEADERS =
      """
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      Sec-WebSocket-Protocol: trackpicture.v1\r
      \r
      """;
  private static final AttributeKey<Boolean> IS_BUSY = AttributeKey.valueOf("isBusy");

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Channel> connections = new ArrayList<>();
  private final Clock clock;
  private final long startMillis;
  private final InitializedCluster cluster;
  private final List<PostConfig> posts;
  private final SslContext tls;

  WarmUpLoad(InitializedCluster cluster, List<PostConfig> posts, Clock clock)
      throws IOException, InterruptedException {
    this.clock = clock;
    startMillis = clock.getWallMillis();
    this.cluster = cluster;
    this.posts = posts;
    tls =
        SslContextBuilder.forClient()
            .trustManager(Objects.requireNonNull(cluster.caFile()).toFile())
            .build();
    for (int index = 0; index < CONNECTIONS_PER_POST * posts.size(); index++) {
      connections.add(openConnection(posts.get(index % posts.size()).httpAddress()));
    }
    for (PostConfig post : List.of(posts.get(0), posts.get(posts.size() - 1))) {
      for (String query : STREAM_QUERIES) {
        sendRequest(openConnection(post.httpAddress()), "GET /v1/stream" + query, UPGRADE_HEADERS);
      }
    }
  }

  void sendRequests() throws InterruptedException {
    for (int count = 0; count < REQUESTS_PER_ROUND; count++) {
      sendRandomRequest(random.nextInt(connections.size()));
    }
    if (random.nextDouble() < RECONNECTION_PROBABILITY) {
      int index = random.nextInt(connections.size());
      var unused =
          connections
              .set(index, openConnection(posts.get(index % posts.size()).httpAddress()))
              .close();
    }
  }

  private void sendRandomRequest(int index) {
    Channel connection = connections.get(index);
    if (Boolean.TRUE.equals(connection.attr(IS_BUSY).get())) {
      // The cluster is slow, so the load falls.
    } else if (random.nextInt(20) == 0) {
      sendRequest(connection, random.nextBoolean() ? "GET /v1/status" : "GET /healthz", "\r\n");
    } else {
      String body = createReports(index % posts.size());
      sendRequest(
          connection,
          "POST /v1/reports",
          "Content-Type: application/x-ndjson\r\nContent-Length: "
              + body.length()
              + "\r\n\r\n"
              + body);
    }
  }

  /** Mixes home and pool ids, stated and unstated accuracy, late reports, and second sensors. */
  private String createReports(int postIndex) {
    StringBuilder body = new StringBuilder();
    // A radio's uplink carries few reports.
    int maxCount = posts.get(postIndex).linkKbps() < 1_000 ? 4 : MAX_REPORTS_PER_REQUEST;
    for (int index = random.nextInt(maxCount); index >= 0; index--) {
      // The square makes a few tracks frequent, and the offset keeps new ones coming.
      int track = (int) (TRACK_COUNT * Math.pow(random.nextDouble(), 2));
      track +=
          track < TRACK_COUNT / 2
              ? 0
              : (int) ((clock.getWallMillis() - startMillis) / MILLIS_PER_NEW_TRACK);
      int homeIndex = track % 5 == 0 ? 0 : postIndex % 2;
      long timeMillis = clock.getWallMillis() - random.nextInt(index == 0 ? 3_000 : 100);
      double course = track % 360;
      double speed = track % 7 == 0 ? 0 : track % 3 == 0 ? 200 : 8;
      double degrees = speed * (timeMillis - startMillis) / 111e6;
      double noise = track % 2 == 0 ? 3e-4 : 1e-5;
      body.append("{\"track_id\":\"")
          .append(
              track % 4 < 2
                  ? posts.get(homeIndex).getName() + "/" + track
                  : "icao:" + Integer.toHexString(0x400000 + 4 * track + homeIndex))
          .append("\",\"observed_at\":")
          .append(timeMillis);
      appendNumber(
          "lat", 54 + track % 61 / 61.0 + degrees * Math.cos(Math.toRadians(course)), noise, body);
      appendNumber(
          "lon",
          18 + track % 67 / 67.0 + degrees * Math.sin(Math.toRadians(course)) * 1.7,
          noise,
          body);
      appendNumber("speed_mps", speed, speed / 50, body);
      if (speed > 0) {
        appendNumber("course_deg", course, 0.9, body);
      }
      if (track % 3 == 0) {
        appendNumber("alt_m", 3_000, 20, body);
      }
      if (track % 2 == 0) {
        appendNumber("accuracy_m", 20, 15, body);
        if (track % 3 == 0) {
          appendNumber("alt_accuracy_m", 10, 10, body);
        }
        appendNumber("speed_accuracy_mps", 1, 1, body);
        appendNumber("course_accuracy_deg", 2, 1, body);
      }
      body.append(",\"domain\":\"").append(DOMAINS[track % DOMAINS.length]);
      body.append("\",\"affiliation\":\"").append(AFFILIATIONS[track / 3 % AFFILIATIONS.length]);
      body.append(track % 11 < 7 ? "\",\"label\":\"UNIT" + track : "").append("\"}\n");
    }
    return body.toString();
  }

  private void appendNumber(String name, double value, double maxNoise, StringBuilder body) {
    // Formatting a double would cost more than the post's whole work for it.
    long scaledValue = (long) (FRACTION_SCALE * (value + maxNoise * random.nextDouble()));
    body.append(",\"").append(name).append("\":").append(scaledValue / FRACTION_SCALE);
    int pointIndex = body.length();
    body.append(FRACTION_SCALE + scaledValue % FRACTION_SCALE).setCharAt(pointIndex, '.');
  }

  private void sendRequest(Channel connection, String target, String remainder) {
    connection.attr(IS_BUSY).set(true);
    String request =
        target
            + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
            + cluster.adminToken()
            + "\r\n"
            + remainder;
    var unused = connection.writeAndFlush(ByteBufUtil.writeAscii(connection.alloc(), request));
  }

  private Channel openConnection(InetSocketAddress address) throws InterruptedException {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()),
                        new SimpleChannelInboundHandler<>(Object.class) {
                          @Override
                          protected void channelRead0(
                              ChannelHandlerContext context, Object response) {
                            channel.attr(IS_BUSY).set(false);
                          }
                        });
              }
            })
        .connect(address)
        .sync()
        .channel();
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
