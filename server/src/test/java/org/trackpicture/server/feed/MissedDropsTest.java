package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.fanout.SubscriptionRequest;

/** What a TAK client receives when its own picture can differ from the post's. */
class MissedDropsTest implements StreamSink {
  private final FakePost post = new FakePost();
  private final List<String> chunks = new CopyOnWriteArrayList<>();
  private final TakSession session =
      new TakSession(
          new TakAuthors(),
          new TakAuthors.Client("viewer", InetAddress.getLoopbackAddress()),
          new CotEncoder("cluster"),
          trackId -> null,
          new MarkerSweep(new SentMarkers(List.of()), SentMarkers.UNFILTERED),
          new ClientMarkers());

  @AfterEach
  void closePost() {
    post.close();
  }

  @Test
  void firstPictureHasTheDeleteOfAMarkerAndTheCancellationOfAnAlert() {
    publishTrack("marker", "a-h-G", true);
    publishTrack("alert", "b-a-o-tbl", true);
    assertThat(connectClient(TrackFilter.ALL))
        .contains("<link uid='marker'", "__forcedelete", "uid='alert' type='b-a-o-can'");
  }

  @Test
  void cutOffPostSendsOldRemovalsOnlyAfterItReconnects() {
    post.state = PostStatus.State.CUT_OFF;
    publishTrack("alert", "b-a-o-tbl", true);
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent("device", "a-f-G", ""), "sensor"));
    post.fanOut.onTrack(track.withAttributes(FakePost.addEndedEmergency(track)));

    assertThat(connectClient(TrackFilter.ALL))
        .contains("uid='device'")
        .doesNotContain("b-a-o-can", "t-x-d-d");

    post.state = PostStatus.State.CONNECTED;
    waitUntil(
        () ->
            getReceivedText().contains("uid='alert' type='b-a-o-can'")
                && getReceivedText().contains("uid='device' type='b-a-o-can'"));
  }

  @Test
  void staleMarkAfterAnEndedAlertCancelsNothing() {
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent("device", "a-f-G", ""), "sensor"));
    var attributes = FakePost.addEndedEmergency(track);
    post.fanOut.onTrack(track.withAttributes(attributes));
    connectClient(TrackFilter.ALL);
    chunks.clear();

    post.fanOut.onTrack(
        new TrackState(
            "device",
            track.version() + 1,
            1,
            0,
            track.observation(),
            FakePost.joinRequests(
                    track.withAttributes(attributes),
                    new Request.Withdrawal("device", FakePost.NOW_MILLIS, false))
                .attributes(),
            false));

    waitUntil(() -> getReceivedText().contains("t-x-d-d"));
    assertThat(getReceivedText()).doesNotContain("b-a-o-can");
  }

  @Test
  void expiredMarkerNeedsNoDeleteButAnExpiredAlertDoes() {
    post.nowMillis = FakePost.NOW_MILLIS + 86_401_000;
    publishTrack("marker", "a-h-G", true);
    publishTrack("alert", "b-a-o-tbl", true);
    assertThat(connectClient(TrackFilter.ALL)).contains("b-a-o-can").doesNotContain("marker");
  }

  @Test
  void expiredMarkerNeedsADeleteIfAnEarlierVersionWasValidForLonger() {
    post.nowMillis = FakePost.NOW_MILLIS + 3_600_000;
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent("marker", "a-h-G", ""), "sensor"));
    post.fanOut.onTrack(
        track
            .withAttributes(track.attributes().withEarlierExpiry(post.nowMillis + 1))
            .withDropped(true));

    assertThat(connectClient(TrackFilter.ALL)).contains("<link uid='marker'");
  }

  @Test
  void endOfAnExerciseClearsItsRemark() {
    String event = CotDecoderTest.createEvent("marker", "a-h-G", "");
    TrackState exercise =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(event.replace("how=", "opex='e' how="), "sensor"));
    post.fanOut.onTrack(exercise);
    assertThat(connectClient(TrackFilter.ALL)).contains("EXERCISE.");
    chunks.clear();

    Attributes real =
        CotRoundTrip.createTrack(CotRoundTrip.decodeReport(event, "sensor")).attributes();
    post.fanOut.onTrack(new TrackState("marker", 3, 1, 0, exercise.observation(), real, false));

    waitUntil(() -> getReceivedText().contains("uid='marker'"));
    assertThat(getReceivedText()).contains("<remarks").doesNotContain("EXERCISE.");
  }

  @Test
  void staleTrackLosesTheRemarkOfAnOutageAfterIt() {
    post.state = PostStatus.State.CUT_OFF;
    post.unreachableShard = FakePost.SETTINGS.shardMap().getShard("marker");
    post.nowMillis = FakePost.NOW_MILLIS + 120_000;
    publishTrack("marker", "a-h-G", false);
    assertThat(connectClient(TrackFilter.ALL)).contains("State as of");
    chunks.clear();

    post.unreachableShard = -1;
    post.state = PostStatus.State.CONNECTED;

    waitUntil(() -> getReceivedText().contains("uid='marker'"));
    assertThat(getReceivedText()).containsPattern("<remarks(/>|></remarks>)");
  }

  @Test
  void storedTrackThatTheLivePictureLacksIsDeleted() {
    post.state = PostStatus.State.RECOVERING;
    post.fanOut.onStoredPicture(
        List.of(
            FakePost.createTrack("ended", 1, 0, false), FakePost.createTrack("live", 1, 0, false)));
    post.fanOut.startThread(post);
    Subscription subscription =
        post.fanOut.openSubscription(
            new SubscriptionRequest(
                TrackFilter.ALL, SubscriptionRequest.Mode.STREAM, false, true, true),
            session,
            this);
    session.setTrackFinder(subscription::findMatchingTrack);
    waitUntil(() -> getReceivedText().contains("uid='ended'"));

    post.fanOut.onTrack(FakePost.createTrack("live", 2, 0, false));
    post.fanOut.awaitCycle().join();
    post.state = PostStatus.State.CONNECTED;

    waitUntil(() -> getReceivedText().contains("<link uid='ended'"));
    assertThat(getReceivedText()).doesNotContain("<link uid='live'");
  }

  @Test
  void dropThatThePostLearnsLaterIsSentAlthoughItNeverShowedTheTrack() {
    connectClient(TrackFilter.ALL);
    publishTrack("marker", "a-h-G", true);
    waitUntil(() -> getReceivedText().contains("<link uid='marker'"));
  }

  @Test
  void firstPictureCancelsTheEndedAlertOfALiveTrack() {
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent("device", "a-f-G", ""), "sensor"));
    post.fanOut.onTrack(track.withAttributes(FakePost.addEndedEmergency(track)));
    assertThat(connectClient(TrackFilter.ALL))
        .containsSubsequence("uid='device' type='b-a-o-can'", "uid='device' type='a-f-G'");
  }

  @Test
  void personWhoseMoveIsNotSavedGetsTheSavedState() {
    publishTrack("marker", "a-h-G", false);
    connectClient(TrackFilter.ALL);
    chunks.clear();
    Request.Report move =
        CotRoundTrip.decodeReport(
            CotDecoderTest.createEvent("marker", "a-h-G", "")
                .replace("m-g", "h-e")
                .replace("54.5", "54.6"),
            "viewer");
    session.onRequest(move);
    session.onRefusal(move);
    waitUntil(() -> getReceivedText().contains("lat='54.5'"));
  }

  @Test
  void trackThatLeftTheFilterIsDeleted() {
    publishTrack("marker", "a-h-G", false);
    TrackState moved =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(
                CotDecoderTest.createEvent("marker", "a-h-G", "").replace("54.5", "55.1"),
                "sensor"));
    post.fanOut.onTrack(
        new TrackState("marker", 3, 1, 0, moved.observation(), moved.attributes(), false));
    TrackFilter filter =
        new TrackFilter(
            180_000,
            540_000,
            190_000,
            550_000,
            TrackFilter.ANY_VALUE_MASK,
            TrackFilter.ANY_VALUE_MASK,
            "");
    assertThat(connectClient(filter)).as("first picture").contains("<link uid='marker'");
  }

  @Test
  void trackThatLeftTheFilterDuringARestartIsDeleted() {
    post.fanOut.onStoredPicture(
        List.of(
            FakePost.createTrack("marker", 1, 0, false),
            FakePost.createTrack("distant", 1, 50, false)));
    post.fanOut.onTrack(FakePost.createTrack("marker", 9, 100, false));
    post.fanOut.onTrack(FakePost.createTrack("distant", 9, 100, false));

    assertThat(
            connectClient(
                new TrackFilter(
                    -1, -1, 1, 1, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, "")))
        .contains("<link uid='marker'")
        .doesNotContain("distant");
  }

  @Test
  void firstPictureDoesNotCancelAnActiveEvacuationRequest() {
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(
                CotDecoderTest.createEvent("casualty", "b-r-f-h-c", ""), "sensor"));
    post.fanOut.onTrack(track);
    assertThat(connectClient(TrackFilter.ALL)).contains("casualty").doesNotContain("b-a-o-can");
  }

  @Test
  void endedAlertOfATrackOutsideTheFilterIsCancelled() {
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent("device", "a-f-G", ""), "sensor"));
    post.fanOut.onTrack(track.withAttributes(FakePost.addEndedEmergency(track)));
    assertThat(connectClient(new TrackFilter(0, 0, 1, 1, 0, 0, "")))
        .contains("uid='device' type='b-a-o-can'");
  }

  @Override
  public Future<?> sendData(ByteBuf data) {
    chunks.add(data.toString(StandardCharsets.UTF_8).replace('"', '\''));
    data.release();
    return ImmediateEventExecutor.INSTANCE.newSucceededFuture(null);
  }

  @Override
  public void finishStream(boolean failed) {}

  /** Returns the first picture, which is one chunk with at least a live alert. */
  private String connectClient(TrackFilter filter) {
    publishTrack("live", "b-a-o-tbl", false);
    post.fanOut.startThread(post);
    session.setResender(
        post.fanOut.openSubscription(
                new SubscriptionRequest(filter, SubscriptionRequest.Mode.STREAM, false),
                session,
                this)
            ::resendTrack);
    waitUntil(() -> getReceivedText().contains("uid='live'"));
    return getReceivedText();
  }

  private String getReceivedText() {
    return String.join("", chunks);
  }

  private void publishTrack(String uid, String type, boolean dropped) {
    TrackState track =
        CotRoundTrip.createTrack(
            CotRoundTrip.decodeReport(CotDecoderTest.createEvent(uid, type, ""), "sensor"));
    post.fanOut.onTrack(track.withContents(track.observation(), track.attributes(), dropped));
  }
}
