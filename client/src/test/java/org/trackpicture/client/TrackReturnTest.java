package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases for the return of a dropped track, which the console's tests run too. */
class TrackReturnTest {
  private static final URI FIRST_POST = URI.create("http://kestrel.invalid");
  private static final URI SECOND_POST = URI.create("http://osprey.invalid");

  private final ReadHistory history = new ReadHistory();
  private final ClientPicture picture =
      new ClientPicture((track, previousVersion) -> {}, new DecisionClock(), history, Filter.ALL);

  static Stream<Named<JsonNode>> readCases() throws IOException {
    return Json.MAPPER
        .readTree(Path.of("../testdata/track-return.json").toFile())
        .get("cases")
        .valueStream()
        .map(testCase -> Named.of(testCase.get("name").asText(), testCase));
  }

  @ParameterizedTest
  @MethodSource("readCases")
  void streamFollowsTheRule(JsonNode testCase) throws IOException {
    URI post = showAndDropTrack(testCase);
    picture.applyMessage(createMessage("update", testCase.get("received")), post);
    checkTracks(picture.getTracks().values(), testCase);
  }

  @ParameterizedTest
  @MethodSource("readCases")
  void readFollowsTheRule(JsonNode testCase) throws IOException {
    URI post = showAndDropTrack(testCase);
    Track received =
        Json.MAPPER.treeToValue(createMessage("update", testCase.get("received")), Track.class);
    Response.Head head =
        new Response.Head(
            post, HttpHeaders.of(Map.of(), (name, value) -> true), MonotonicClock.getNowMillis());
    checkTracks(history.mergeTrack("a", List.of(received), head).tracks(), testCase);
  }

  /** Returns the post that sends the next state. */
  private URI showAndDropTrack(JsonNode testCase) throws IOException {
    picture.startConnection();
    picture.applyMessage(createMessage("update", testCase.get("shown")), FIRST_POST);
    picture.applyMessage(
        createMessage("drop", testCase.get("drop"))
            .set("previous_version", testCase.at("/shown/version")),
        FIRST_POST);
    if (testCase.get("same_connection").asBoolean()) {
      return FIRST_POST;
    }
    picture.startConnection();
    return SECOND_POST;
  }

  private static ObjectNode createMessage(String type, JsonNode members) {
    return members.<ObjectNode>deepCopy().put("type", type).put("track_id", "a");
  }

  private static void checkTracks(Collection<Track> tracks, JsonNode testCase) {
    String expected = testCase.get("expected").asText();
    assertThat(tracks).hasSize(expected.equals("hidden") ? 0 : 1);
    for (Track track : tracks) {
      assertThat(track.positionHeld()).isEqualTo(expected.equals("held"));
      assertThat(track.observedAt())
          .isEqualTo(
              testCase
                  .get(expected.equals("held") ? "shown" : "received")
                  .get("observed_at")
                  .asLong());
    }
  }
}
