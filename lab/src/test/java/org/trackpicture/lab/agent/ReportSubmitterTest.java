package org.trackpicture.lab.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.Polling;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.scenario.Scenario;

@SuppressWarnings("FutureReturnValueIgnored") // A failed write shows as a missing result.
class ReportSubmitterTest {
  private static final LoadReport REPORT =
      new LoadReport(
          0, 0, "track", 0, Domain.AIR, Affiliation.FRIEND, 54, 18, 0, 0, 0, "", Accuracy.NONE);

  /**
   * Refuses every report. Like a rebooted machine, it closes an earlier boot's connection on use.
   */
  private final class PostHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final int bootNumber = bootCount.get();

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (bootNumber != bootCount.get()) {
        closedCount.incrementAndGet();
        context.close();
        return;
      }
      String body =
          request.method().equals(HttpMethod.POST)
              ? "{\"track_id\":\"track\",\"status\":\"refused\"}"
              : "ok";
      FullHttpResponse response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.OK,
              Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
      HttpUtil.setContentLength(response, body.length());
      context.writeAndFlush(response);
    }
  }

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final AtomicInteger bootCount = new AtomicInteger();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final AtomicInteger closedCount = new AtomicInteger();
  @TempDir Path directory;
  private Recorder recorder;
  private ReportSubmitter submitter;

  @BeforeEach
  void fillPool() throws Exception {
    Channel server =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptedCount.incrementAndGet();
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(1 << 16),
                            new PostHandler());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    URI url =
        URI.create("http://127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort());
    submitter =
        new ReportSubmitter(
            new PostConnector(url, "token", List.of(), SslContextBuilder.forClient().build()),
            eventLoops.next());
    assertThat(submitter.fillPool().join()).isTrue();
    LabSpec lab = Scenario.loadFile(Path.of("../scenarios/smoke.toml")).lab();
    HistoryHeader.Run run =
        new HistoryHeader.Run("test", 1, 1, null, 0, 0, 1000, 1, lab, List.of(""), Map.of(), 0);
    recorder =
        new Recorder(
            run,
            new HistoryWriter(
                directory, new HistoryHeader(HistoryHeader.FORMAT_VERSION, run, 0, 1, List.of())));
  }

  @AfterEach
  void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 60, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void connectionsFromBeforeAPowerLossCarryNoBatch() throws IOException {
    int staleCount = acceptedCount.get();
    bootCount.incrementAndGet();
    submitter.checkConnections();
    submitter.checkConnections();
    waitUntil(() -> closedCount.get() == staleCount);
    assertThat(submitReport()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void batchWhoseConnectionBreaksStaysUnanswered() throws IOException {
    bootCount.incrementAndGet();
    assertThat(submitReport()).isEqualTo(Outcome.UNANSWERED);
  }

  private Outcome submitReport() throws IOException {
    RunClock clock = new RunClock(System.currentTimeMillis());
    Sensors sensors =
        new Sensors(
            recorder,
            clock::getMillis,
            new SensorRouter(recorder, clock::getMillis),
            false,
            new HttpTransport(List.of(submitter), eventLoops, recorder, clock));
    sensors.submitReports(List.of(REPORT));
    waitUntil(() -> !sensors.hasPendingReport());
    recorder.writer.close();
    List<Submission> submissions =
        History.loadHistory(List.of(directory), List.of()).tracks().get(0).submissions();
    assertThat(submissions).hasSize(1);
    return submissions.get(0).outcome();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, Duration.ofMillis(1), Duration.ofSeconds(60))).isTrue();
  }
}
