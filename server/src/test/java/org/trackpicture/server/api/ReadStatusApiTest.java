package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.fanout.FakePost;

class ReadStatusApiTest extends ApiFixture {
  private static final String UNREACHABLE_HEADER = "Trackpicture-Unreachable-Shards";

  @Test
  void everyReadNamesTheShardsOfAnUnreachablePair() throws Exception {
    assertThat(sendGet("/v1/tracks").headers().firstValue(UNREACHABLE_HEADER)).isEmpty();
    post.unreachableShard = 1;
    for (String path : List.of("/v1/tracks", "/v1/tracks/missing", "/v1/local-contacts")) {
      HttpHeaders headers = sendGet(path).headers();
      assertThat(headers.firstValue(UNREACHABLE_HEADER)).as(path).hasValue("1");
      assertThat(headers.firstValue("Trackpicture-Lag-Ms")).as(path).hasValue("15000");
    }
    try (MessageStream stream = openStream("")) {
      stream.readMessage();
      assertThat(stream.reader().readLine()).contains("\"unreachable_shards\":[1]");
    }
  }

  @Test
  void streamOfTheStoredPictureNeverSaysConnected() throws Exception {
    startRecovering();
    try (MessageStream stream = openStream("?allow_stale=true")) {
      stream.readMessage();
      post.state = PostStatus.State.CONNECTED;
      assertThat(stream.reader().lines()).allMatch(line -> line.contains("\"connected\":false"));
    }
  }

  @Test
  void postThatCannotCatchUpServesItsLastShownPictureByDefault() throws Exception {
    startRecovering();
    post.fanOut.onStoredPicture(List.of(FakePost.createTrack("stored", 4, 0, false)));
    post.hasLastShownPicture = true;
    assertThat(sendGet("/v1/tracks").status()).isEqualTo(503);
    post.stateSinceMillis = FakePost.NOW_MILLIS - 10_000;
    assertThat(sendGet("/v1/tracks").getJson().path("unconfirmed").asBoolean()).isTrue();
    assertThat(sendGet("/v1/tracks?allow_stale=false").status()).isEqualTo(503);
    post.hasLastShownPicture = false;
    assertThat(sendGet("/v1/tracks").status()).isEqualTo(503);
  }

  @Test
  void storedTrackOfAWithheldShardIsServedOnRequest() throws Exception {
    submitReports(formatReport("live", 0, 1));
    post.unreachableShard = 1;
    awaitFanOutCycle();
    post.fanOut.onStoredPicture(
        List.of(
            FakePost.createTrack("kestrel/1", 4, 0, false),
            FakePost.createTrack("ended", 4, 0, false)));
    assertThat(sendGet("/v1/tracks/kestrel%2F1?allow_stale=true").status())
        .as("status in a withheld shard")
        .isEqualTo(200);
    assertThat(sendGet("/v1/tracks/kestrel%2F1").status()).isEqualTo(503);
    assertThat(sendGet("/v1/tracks/kestrel%2F2?allow_stale=true").status()).isEqualTo(503);
    assertThat(sendGet("/v1/tracks").text().lines()).hasSize(1);
    assertThat(sendGet("/v1/tracks?allow_stale=true").text().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"live\"").doesNotContain("unconfirmed"),
            line -> assertThat(line).contains("kestrel/1", "\"unconfirmed\":true"));
  }

  @Test
  void streamHasTheStoredTracksOfAWithheldShardUntilThatCatchesUp() throws Exception {
    post.unreachableShard = 1;
    awaitFanOutCycle();
    post.fanOut.onStoredPicture(
        IntStream.range(0, 1_000)
            .mapToObj(index -> FakePost.createTrack("kestrel/" + index, 4, 0, false))
            .toList());

    try (MessageStream stream = openStream("?allow_stale=true");
        MessageStream strictStream = openStream("")) {
      for (int index = 0; index < 1_000; index++) {
        assertThat(stream.readMessage().path("unconfirmed").asBoolean()).isTrue();
      }
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("synced");
      assertThat(strictStream.readMessage().get("type").asText()).isEqualTo("synced");

      post.fanOut.onTrack(FakePost.createTrack("kestrel/1", 4, 0, false));
      assertThat(stream.readMessage()).as("the end of the stream").isNull();
    }
  }

  @Test
  void streamOfTheStoredPictureEndsNoContactThatOnlyTheLivePictureCovers() throws Exception {
    startRecovering();
    Observation observation =
        FakePost.SETTINGS.precision().roundObservation(FakePost.NOW_MILLIS, 54.3, 1, 0, 0, 0);
    Request report =
        new Request.Report("a", observation, "administrator-1", Description.NONE, Quality.NONE);
    post.fanOut.onStoredPicture(
        List.of(FakePost.joinRequests(null, report).withObservation(4, observation)));
    post.refusalReason = RefusalReason.RECOVERING;
    submitReports(formatReport("a", -1_000, 1));
    awaitFanOutCycle();

    try (MessageStream stream = openStream("?allow_stale=true&local=true")) {
      for (String type : List.of("update", "synced", "local", "local_synced")) {
        assertThat(stream.readMessage().get("type").asText()).isEqualTo(type);
      }
      post.refusalReason = null;
      submitReports(formatReport("a", -1_000, 1));
      FakePost.waitUntil(() -> post.fanOut.getLocalContacts().findContact("a") == null);
      post.refusalReason = RefusalReason.RECOVERING;
      submitReports(formatReport("b", 0, 1));

      assertThat(stream.readMessage().get("track_id").asText()).isEqualTo("b");
    }
  }

  @Test
  void firstUpdateOfATrackNamesItsShard() throws Exception {
    submitReports(formatReport("kestrel/1", 0, 1));
    try (MessageStream stream = openStream("")) {
      assertThat(stream.readMessage().path("shard").asInt()).isEqualTo(1);
    }
  }

  @Test
  void postThatStartsWithItsClockBehindMarksStoredTracksStaleAndKeepsContacts() throws Exception {
    post.clockSkewMillis = -3_600_000;
    startRecovering();
    post.fanOut.onStoredPicture(List.of(FakePost.createTrack("stored", 4, 0, false)));
    post.refusalReason = RefusalReason.RECOVERING;
    submitReports(formatReport("new", -60_000, 1) + formatReport("earlier", 3_600_000, 1));
    awaitFanOutCycle();

    assertThat(sendGet("/v1/tracks/stored?allow_stale=true").text()).contains("\"stale\":true");
    assertThat(sendGet("/v1/local-contacts").text()).contains("\"new\"", "\"earlier\"");
  }

  private void startRecovering() {
    post.state = PostStatus.State.RECOVERING;
    awaitFanOutCycle();
  }

  private void awaitFanOutCycle() {
    // The second lookup runs in a cycle of the fan-out thread that has read the new state.
    post.fanOut.findTrack("", false).join();
    post.fanOut.findTrack("", false).join();
  }
}
