package org.trackpicture.server.feed;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.TimeParser;

/** Feeds whose requests a real owner sequences, and whose picture has its versions. */
final class SequencedFeeds implements AutoCloseable {
  private static final long MESSAGE_INTERVAL_MILLIS = 100;

  /** Whether each message goes to a new decoder, with the stored state of the previous one. */
  boolean restartsDecoders;

  Role role = Role.SENSOR;

  private final FakePost post = new FakePost();
  private final ShardLog log = new ShardLog();
  private final Sequencer sequencer =
      new Sequencer(FakePost.SETTINGS, log, 1, 0, () -> 1_000, new ObservationHistory());
  private final Map<String, FeedDecoder> decodersByFeed = new HashMap<>();
  private final AuditLog auditLog;
  private final FeedServices services;

  SequencedFeeds(Path directory) throws IOException {
    auditLog = new AuditLog(directory.resolve("audit.log"));
    post.isSuperseded = this::sequenceRequest;
    post.fanOut.startThread(post);
    services =
        new FeedServices(
            post,
            post.fanOut,
            new AccessControl(token -> null, auditLog),
            new PostMetrics(post, post.fanOut, new AlarmMonitor(Map::of, List::of, List.of())),
            post.openRetryQueue(directory));
  }

  void advanceSecond() {
    post.nowMillis = (post.getClusterTimeMillis() / 1_000 + 1) * 1_000;
  }

  long getElapsedMillis() {
    return post.nowMillis - FakePost.NOW_MILLIS;
  }

  List<Request> getRequests() {
    return post.requests;
  }

  TrackState getTrack(String trackId) {
    return log.getTrack(trackId);
  }

  void sendMessage(String feedName, FeedProtocol protocol, String message) {
    post.nowMillis = post.getClusterTimeMillis() + MESSAGE_INTERVAL_MILLIS;
    FeedDecoder decoder = decodersByFeed.get(feedName);
    if (decoder == null || restartsDecoders) {
      FeedDecoder previous = decoder;
      decoder = protocol.createDecoder(TimeParser.DEFAULT, "");
      if (previous != null) {
        decoder.restoreState(RecordCodec.encode(previous.copyState(1)));
      }
      decodersByFeed.put(feedName, decoder);
    }
    decodeMessage(services, new Credential(feedName, role), protocol, decoder, message);
  }

  /** Returns once the picture has the result. */
  static void decodeMessage(
      FeedServices services,
      Credential credential,
      FeedProtocol protocol,
      FrameDecoder decoder,
      String message) {
    String feedName = credential.id();
    EmbeddedChannel channel = new EmbeddedChannel();
    new FeedInputHandler(
            services,
            protocol,
            decoder,
            new FeedSubmitter(
                services.retries(),
                FakePost.SETTINGS.precision(),
                Accuracy.NONE,
                new FeedCounters(feedName, "test"),
                channel.eventLoop()),
            credential,
            new FeedSenders(feedName, "kestrel", false, FeedSenders.Scope.CONNECTION),
            new BacklogDetector())
        .decodeInput(
            Unpooled.copiedBuffer(message, StandardCharsets.UTF_8),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
    if (credential.role() == Role.OPERATOR) {
      // Its requests wait for their entries in the audit log, which precede this one.
      services.accessControl().getAuditLog().appendRequest(credential, "", "test", "").join();
    }
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    channel.runPendingTasks();
    services.fanOut().findTrack("", false).join();
  }

  @Override
  public void close() throws IOException {
    auditLog.close();
    post.close();
  }

  /** Returns true, so that the fake post saves nothing itself. */
  private boolean sequenceRequest(Request request) {
    TrackState before = log.getTrack(request.trackId());
    sequencer.sequenceRequest(request, post.nowMillis);
    TrackState after = log.getTrack(request.trackId());
    if (after != null && !after.equals(before)) {
      post.fanOut.onTrack(after);
    }
    return true;
  }
}
