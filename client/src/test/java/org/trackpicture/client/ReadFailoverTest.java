package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client moves to the cut-off post when the current one has no answer left. */
@Timeout(60)
class ReadFailoverTest {
  private static final String OLD_TRACK =
      "{'track_id':'a','version':1,'observed_at':0,'age_ms':90000,'stale':true,'affiliation':'friend'}";

  private ScriptedPost currentPost;
  private ScriptedPost cutOffPost;
  private TrackPictureClient client;

  @BeforeEach
  void startPosts() throws IOException {
    currentPost = new ScriptedPost();
    currentPost.responseHeaders = Map.of("Trackpicture-State", "connected");
    cutOffPost = new ScriptedPost();
    cutOffPost.responseHeaders =
        Map.of("Trackpicture-State", "cut_off", "Trackpicture-Lag-Ms", "80000");
    cutOffPost.addAnswer(200, OLD_TRACK);
    client =
        TrackPictureClient.builder()
            .urls(List.of(currentPost.getUrl(), cutOffPost.getUrl()))
            .token("token")
            .build();
  }

  @AfterEach
  void closePosts() {
    currentPost.close();
    cutOffPost.close();
  }

  @Test
  void allowStaleAsksForTheStoredPictureAndKeepsLaterStates() throws IOException {
    client =
        TrackPictureClient.builder()
            .urls(List.of(currentPost.getUrl()))
            .token("token")
            .allowStale(true)
            .build();
    currentPost.addAnswer(200, "{'track_id':'a','version':2,'observed_at':5}");
    client.readTrack("a");
    currentPost.responseHeaders = Map.of("Trackpicture-State", "recovering");
    currentPost.addAnswer(200, OLD_TRACK);
    assertThat(client.getTracks(Filter.ALL)).extracting(Track::version).containsExactly(2L);
    assertThat(currentPost.requests)
        .extracting(ScriptedPost.Received::target)
        .containsExactly(
            "/v1/tracks/a?allow_stale=true", "/v1/tracks?priority=true&allow_stale=true");
  }

  @Test
  void pictureWithAnUnreachableShardIsNotCurrent() throws IOException {
    currentPost.responseHeaders =
        Map.of("Trackpicture-State", "connected", "Trackpicture-Unreachable-Shards", "3,4");
    currentPost.addAnswer(404, "{}");
    assertThat(client.readTrack("a").getWarnings()).singleElement().asString().contains("[3, 4]");
  }

  @Test
  void readReturnsNoTrackThatAStreamHasSeenDropped() throws IOException {
    currentPost.addAnswer(
        200,
        "{'type':'update','track_id':'a','version':1}",
        "{'type':'drop','track_id':'a','version':2,'previous_version':1}",
        "{'type':'update','track_id':'last','version':1}");
    readStreamUntilLastTrack();

    assertThat(client.getTracks(Filter.ALL)).isEmpty();
  }

  @Test
  void newStreamStartsWithWhatTheClientHasSeen() throws IOException {
    currentPost.addAnswer(200, "{'status':'saved','version':2}");
    client.dropTrack("dropped");
    currentPost.addAnswer(200, "{'track_id':'moved','version':5}");
    client.findTrack("moved");
    currentPost.addAnswer(
        200,
        "{'type':'update','track_id':'dropped','version':1}",
        "{'type':'update','track_id':'moved','version':1}",
        "{'type':'update','track_id':'last','version':1}");

    assertThat(readStreamUntilLastTrack()).containsExactly("moved 5", "last 1");
  }

  @Test
  void newStreamOmitsATrackThatHasLeftItsFilter() {
    currentPost.addAnswer(
        200,
        "{'type':'update','track_id':'a','version':1}",
        "{'type':'leave','track_id':'a','version':2,'previous_version':1}",
        "{'type':'update','track_id':'last','version':1}");
    readStreamUntilLastTrack();
    currentPost.addAnswer(
        200,
        "{'type':'update','track_id':'a','version':1}",
        "{'type':'update','track_id':'last','version':1}");

    assertThat(readStreamUntilLastTrack()).containsExactly("last 1");
  }

  private List<String> readStreamUntilLastTrack() {
    return readStreamUntilLastTrack(Filter.ALL);
  }

  /** Returns each shown id and version. The observer's exception ends the stream at once. */
  private List<String> readStreamUntilLastTrack(Filter filter) {
    List<String> updates = new CopyOnWriteArrayList<>();
    try (TrackStream stream =
        client.openStream(
            filter,
            (track, previousVersion) -> {
              updates.add(track.trackId() + " " + track.version());
              if (track.trackId().equals("last")) throw new IllegalStateException("last track");
            })) {
      assertThatThrownBy(stream::awaitTermination).hasRootCauseMessage("last track");
    }
    return updates;
  }

  @Test
  void ownDropLastsUntilALaterVersion() throws IOException {
    currentPost.addAnswer(200, "{'status':'saved','version':2}");
    client.dropTrack("a");
    assertThat(client.findTrack("a")).isEmpty();
    cutOffPost.addAnswer(200, "{'track_id':'a','version':3}");
    assertThat(client.findTrack("a")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "3, 1, true", "102, 2, false"})
  void trackThatOutlivesAnOwnDropIsShownUnlessALaterEpochHasLostTheDrop(
      int version, int epoch, boolean isExpected) throws IOException {
    currentPost.addAnswer(200, "{'status':'saved','version':2,'epoch':1,'decided_at':9000}");
    client.dropTrack("a");
    String track =
        "{'type':'update','track_id':'a','version':%d,'epoch':%d}".formatted(version, epoch);
    currentPost.addAnswer(200, track, "{'type':'update','track_id':'last','version':1}");
    assertThat(readStreamUntilLastTrack().contains("a " + version)).isEqualTo(isExpected);
    currentPost.addAnswer(200, track);
    assertThat(client.findTrack("a").isPresent()).isEqualTo(isExpected);
  }

  @Test
  void trackThatOutlivesAnOwnDropIsShownByAPostThatLacksTheDrop() throws IOException {
    currentPost.addAnswer(
        200, "{'status':'saved','version':3,'epoch':1,'decided_at':9000,'position_applied':false}");
    client.dropTrack("a");
    // The drop's post had not shown this alert, so version 3 is live.
    currentPost.addAnswer(200, "{'track_id':'a','version':2,'epoch':1,'alert':true}");

    assertThat(client.findTrack("a").isPresent()).as("the surviving track").isTrue();
  }

  @Test
  void trackThatOutlivesAnOwnWithdrawalIsShown() throws IOException {
    currentPost.addAnswer(200, "{'status':'saved','version':2,'epoch':1}");
    client.withdrawTrack("a", 9_000, true);
    currentPost.addAnswer(200, "{'track_id':'a','version':2,'epoch':2,'alert':true}");
    assertThat(client.findTrack("a")).isPresent();
  }

  @Test
  void readReturnsNoTrackThatAStreamHasMissedTheDropOf() throws IOException {
    currentPost.addAnswer(200, "{'type':'update','track_id':'a','version':1}");
    cutOffPost.clearAnswers();
    currentPost.addAnswer(
        200,
        "{'type':'status','connected':true,'time':100000}",
        "{'type':'update','track_id':'last','version':1,'alert':true}");
    readStreamUntilLastTrack(Filter.ALL.withIdPrefix("a"));
    cutOffPost.addAnswer(200, OLD_TRACK);

    assertThat(client.findTrack("a")).isEmpty();
  }

  @Test
  void answerOfOnePostIsThrownInsteadOfAnotherPostsRefusedConnection() throws IOException {
    cutOffPost.close();
    assertThatThrownBy(() -> client.submitReports(List.of(new Report("a", 5, 54, 18))))
        .isInstanceOf(ApiException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absenceLastsUntilALaterObservation(boolean readsPicture) throws IOException {
    currentPost.addAnswer(200, OLD_TRACK);
    client.findTrack("a");
    currentPost.addAnswer(readsPicture ? 200 : 404);
    assertThat((readsPicture ? client.readPicture(Filter.ALL) : client.readTrack("a")).tracks())
        .isEmpty();
    assertThat(client.getTracks(Filter.ALL)).isEmpty();
    cutOffPost.addAnswer(200, "{'track_id':'a','version':3,'observed_at':95000,'age_ms':0}");
    assertThat(client.findTrack("a")).isPresent();
  }

  @Test
  void trackThatLeftAFilterIsHiddenOnlyFromThatFilter() throws IOException {
    Filter friends = Filter.ALL.withAffiliation("friend");
    currentPost.addAnswer(200, OLD_TRACK);
    currentPost.addAnswer(200);
    cutOffPost.addAnswer(200, OLD_TRACK);
    assertThat(client.getTracks(friends)).hasSize(1);
    assertThat(client.getTracks(friends)).isEmpty();
    assertThat(client.getTracks(friends)).isEmpty();
    assertThat(client.getTracks(Filter.ALL)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleDescribesTheKeptVersion(boolean withdrawn) throws IOException {
    currentPost.addAnswer(
        200, "{'track_id':'a','version':2,'observed_at':89000,'withdrawn':" + withdrawn + "}");
    client.findTrack("a");
    assertThat(client.findTrack("a").orElseThrow().stale()).isEqualTo(withdrawn);
  }

  @Test
  void aliasFromBeforeItsMergeIsReadAsItsPrimary() throws IOException {
    currentPost.addAnswer(200, "{'track_id':'0','version':4,'observed_at':5,'merged_ids':['a']}");
    cutOffPost.addAnswer(200, OLD_TRACK, "{'track_id':'0','version':1,'age_ms':90000}");
    client.findTrack("0");

    assertThat(client.findTrack("a")).map(Track::trackId).hasValue("0");
    assertThat(client.getTracks(Filter.ALL)).extracting(Track::trackId).containsExactly("0");
  }

  @Test
  void filterAppliesToTheKeptVersion() throws IOException {
    currentPost.addAnswer(200, "{'track_id':'a','version':2,'affiliation':'hostile'}");
    client.findTrack("a");
    assertThat(client.getTracks(Filter.ALL.withAffiliation("friend"))).isEmpty();
  }

  @Test
  void absenceAtThePostThatSentTheTrackCountsBesideAnUnreachableShard() throws IOException {
    currentPost.responseHeaders =
        Map.of("Trackpicture-State", "connected", "Trackpicture-Unreachable-Shards", "3");
    currentPost.addAnswer(200, OLD_TRACK);
    currentPost.addAnswer(404);
    assertThat(client.findTrack("a")).isPresent();
    assertThat(client.findTrack("a")).isEmpty();
    assertThat(client.findTrack("a")).isEmpty();
  }

  @Test
  void readTakesAStoredPictureOnlyIfNoOtherPostAnswers() throws IOException {
    currentPost.responseHeaders = Map.of("Trackpicture-State", "recovering");
    currentPost.addAnswer(404);
    assertThat(client.readTrack("a").post()).isEqualTo(cutOffPost.getUrl());
    currentPost.addAnswer(200);
    currentPost.addAnswer(200);
    assertThat(client.readPicture(Filter.ALL).state()).isEqualTo("recovering");
  }

  @Test
  void streamSkipsARecoveringPost() {
    currentPost.responseHeaders = Map.of("Trackpicture-State", "recovering");
    currentPost.addAnswer(200, "{'type':'update','track_id':'stored','version':1}");
    cutOffPost.addAnswer(200, "{'type':'update','track_id':'live','version':1}");
    CompletableFuture<String> firstId = new CompletableFuture<>();
    try (TrackStream stream =
        client.openStream(
            Filter.ALL, (track, previousVersion) -> firstId.complete(track.trackId()))) {
      assertThat(firstId.join()).isEqualTo("live");
      assertThat(stream.getTracks()).containsOnlyKeys("live");
    }
  }

  @Test
  void streamOfAStoredPictureTriesTheOtherPostAgain() throws IOException {
    client.findTrack("a");
    currentPost.responseHeaders = Map.of("Trackpicture-State", "recovering");
    currentPost.addAnswer(200);
    currentPost.addAnswer(
        200, "{'type':'status'}".repeat(7), "{'type':'update','track_id':'stayed','version':1}");
    currentPost.addAnswer(200, "{'type':'update','track_id':'reconnected','version':1}");
    CompletableFuture<String> firstId = new CompletableFuture<>();
    try (TrackStream stream =
        client.openStream(
            Filter.ALL, (track, previousVersion) -> firstId.complete(track.trackId()))) {
      assertThat(firstId.join()).isEqualTo("reconnected");
      assertThat(stream.getTracks()).containsOnlyKeys("reconnected");
    }
  }
}
