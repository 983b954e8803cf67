package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.testing.ExpectedFailure;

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
  @ExpectedFailure(bug = "restart-withholds-stored-tracks", message = "status in a withheld shard")
  void storedTrackOfAWithheldShardIsServedOnRequest() throws Exception {
    post.unreachableShard = 1;
    post.fanOut.onStoredPicture(List.of(FakePost.createTrack("kestrel/1", 4, 0, false)));
    assertThat(sendGet("/v1/tracks/kestrel%2F1?allow_stale=true").status())
        .as("status in a withheld shard")
        .isEqualTo(200);
  }

  @Test
  void firstUpdateOfATrackNamesItsShard() throws Exception {
    submitReports(formatReport("kestrel/1", 0, 1));
    try (MessageStream stream = openStream("")) {
      assertThat(stream.readMessage().path("shard").asInt()).isEqualTo(1);
    }
  }

  private void startRecovering() {
    post.state = PostStatus.State.RECOVERING;
    // The second lookup runs in a cycle of the fan-out thread that has read the new state.
    post.fanOut.findTrack("", false).join();
    post.fanOut.findTrack("", false).join();
  }
}
