package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.post.SpareHeap;

class HistoryApiTest extends ApiFixture {
  private static final long START_MILLIS = FakePost.NOW_MILLIS;

  @BeforeEach
  void waitForRecording() {
    FakePost.waitUntil(archive::isRecording);
  }

  @Test
  void pictureAtATimeEqualsWhatAStreamShowedThen() throws Exception {
    Random random = new Random(1);
    Map<String, JsonNode> shownById = new HashMap<>();
    Map<Long, List<JsonNode>> picturesByTime = new TreeMap<>();
    try (MessageStream stream = openStream("")) {
      assertThat(stream.readMessage().get("type").asText()).isEqualTo("synced");
      for (int step = 0; step < 80; step++) {
        advanceTime(200);
        String id = "t" + random.nextInt(6);
        switch (shownById.containsKey(id) ? random.nextInt(6) : 5) {
          case 0 -> sendRequest("DELETE", "/v1/tracks/" + id, "");
          case 1 -> sendRequest("PATCH", "/v1/tracks/" + id, "{\"label\":\"L" + step + "\"}");
          case 2 -> submitReport(id, "\"cot_type\":\"b-a-o-tbl\"");
          default -> submitReport(id, "\"alt_m\":" + 10 * step);
        }
        ObjectNode message = (ObjectNode) stream.readMessage();
        if (message.get("type").asText().equals("drop")) {
          shownById.remove(id);
        } else {
          shownById.put(
              id,
              message.remove(List.of("type", "previous_version", "shard", "compacted", "age_ms")));
        }
        picturesByTime.put(post.nowMillis, List.copyOf(shownById.values()));
      }
    }
    restartServer();
    FakePost.waitUntil(archive::isRecording);

    for (Map.Entry<Long, List<JsonNode>> picture : picturesByTime.entrySet()) {
      List<JsonNode> tracks = sendGet("/v1/tracks?at=" + picture.getKey()).lines();
      tracks.forEach(track -> ((ObjectNode) track).remove("age_ms"));
      assertThat(tracks).containsExactlyInAnyOrderElementsOf(picture.getValue());
    }
  }

  @Test
  void historyHasEveryVersionOfATrackUpToTheLastSave() throws Exception {
    advanceTime(1_000);
    submitReport("k/1", "\"label\":\"FIRST\"");
    submitReport("other", "\"affiliation\":\"hostile\"");
    advanceTime(1_000);
    sendRequest("PATCH", "/v1/tracks/k/1", "{\"label\":\"AMENDED\"}");
    advanceTime(1_000);
    sendRequest("DELETE", "/v1/tracks/k/1", "");
    token = "secret-viewer";

    Response response = sendGet("/v1/history/k/1");
    assertThat(response.lines())
        .map(
            line ->
                "%s %s %d %b"
                    .formatted(
                        line.get("version"),
                        line.get("label").asText(),
                        line.get("shown_at").asLong() - START_MILLIS,
                        line.has("dropped")))
        .containsExactly("1 FIRST 1000 false", "2 AMENDED 2000 false", "3 AMENDED 3000 true");
    assertThat(response.headers().firstValue("Trackpicture-History-Gaps"))
        .contains("0-" + (START_MILLIS - 1));
    String second = Instant.ofEpochMilli(START_MILLIS + 2_000).toString();
    response = sendGet("/v1/history/k/1?since=" + second + "&until=" + second);
    assertThat(response.lines()).containsExactly(sendGet("/v1/history").lines().get(2));
    assertThat(response.headers().firstValue("Trackpicture-History-Gaps")).isEmpty();
    assertThat(sendGet("/v1/history?affiliation=hostile").lines())
        .map(line -> line.get("track_id").asText())
        .containsExactly("other");
    assertThat(sendGet("/v1/tracks?id_prefix=k&at=" + second, "Accept", "text/csv").text())
        .contains("AMENDED")
        .doesNotContain("other");
    assertThat(sendGet("/v1/history/unknown").text()).isEmpty();
  }

  @Test
  void trackThatEndedInAGapIsNotCalledExpired() throws Exception {
    advanceTime(1_000);
    submitReport("a", "\"alt_m\":10");
    assertThat(sendGet("/v1/history/a").lines()).hasSize(1);
    archive.close();
    advanceTime(1_000);
    sendRequest("DELETE", "/v1/tracks/a", "");
    advanceTime(1_000);
    restartServer();
    FakePost.waitUntil(archive::isRecording);

    assertThat(sendGet("/v1/history/a").lines())
        .map(line -> Stream.of("dropped", "after_gap", "expired").filter(line::has).toList())
        .containsExactly(List.of(), List.of("dropped", "after_gap"));
  }

  @Test
  void stalledExportsDelayNoTrailOrPlayback() throws Exception {
    recordLargePicture();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < 4; count++) {
        sockets.add(openSocket());
        sockets
            .get(count)
            .getOutputStream()
            .write(
                "GET /v1/history HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                    .formatted(token)
                    .getBytes(StandardCharsets.UTF_8));
        if (count == 0) {
          assertThat(sockets.get(0).getInputStream().read()).isEqualTo('H');
        }
      }

      assertThat(sendGet("/v1/history/t1").lines()).hasSize(1);
      assertThat(sendGet("/v1/tracks?id_prefix=t49999&at=" + post.nowMillis).lines()).hasSize(1);
      // No stalled export was closed to free a thread.
      assertThat(sockets.get(0).getInputStream().readNBytes(8_000_000)).hasSize(8_000_000);
    } finally {
      for (Socket socket : sockets) socket.close();
    }
  }

  @Test
  void invalidAndUnrecordedTimesAndMissingPermissionsAreRefused() throws Exception {
    assertThat(sendGet("/v1/tracks?at=" + (START_MILLIS - 1)).status()).isEqualTo(404);
    assertThat(sendGet("/v1/tracks?at=" + (START_MILLIS + 600_000)).status()).isEqualTo(400);
    assertThat(sendGet("/v1/tracks?at=noon").text()).contains("noon", "Unix milliseconds");
    assertThat(sendGet("/v1/history/a?since=2&until=1").status()).isEqualTo(400);
    assertThat(sendGet("/v1/history/a?since=" + (START_MILLIS + 600_000)).text()).isEmpty();
    token = "secret-sensor";
    assertThat(sendGet("/v1/history/a").status()).isEqualTo(403);
    assertThat(sendGet("/v1/history").status()).isEqualTo(403);
  }

  @Test
  void stalledReadsOfPicturesAndExportsDelayNoFurtherOne() throws Exception {
    recordLargePicture();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (String target : List.of("/v1/tracks?at=" + post.nowMillis + "&", "/v1/history?")) {
        for (int count = 0; count < 2; count++) {
          Socket socket = openSocket();
          sockets.add(socket);
          String request = "GET " + target + " HTTP/1.1\r\nAuthorization: Bearer " + token;
          socket.getOutputStream().write((request + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
          assertThat(socket.getInputStream().read()).isEqualTo('H');
        }

        assertThat(sendGet(target + "id_prefix=t49999").lines()).hasSize(1);
      }
      assertThat(sockets.get(0).getInputStream().readNBytes(8_000_000)).hasSize(8_000_000);
    } finally {
      for (Socket socket : sockets) socket.close();
    }
  }

  @Test
  void readThatExceedsTheSpareMemoryIsRefused() throws Exception {
    advanceTime(1_000);
    submitReport("a", "\"label\":\"A\"");
    try (SpareHeap.Reservation other = spareHeap.createReservation()) {
      assertThat(other.tryResize(576L << 20)).isTrue();

      assertThat(sendGet("/v1/history").status()).isEqualTo(503);
      assertThat(sendGet("/v1/tracks?at=" + post.nowMillis).text()).contains("bytes of memory");
    }
    assertThat(sendGet("/v1/history").lines()).hasSize(1);
  }

  @Test
  void filteredHistoryHasTheVersionThatEndsAnAlertOutsideTheFilter() throws Exception {
    advanceTime(1_000);
    for (String id : List.of("cancelled", "dropped")) {
      submitReport(id, "\"label\":\"A\"");
      advanceTime(1_000);
      submitReport(id, "\"cot_type\":\"b-a-o-tbl\"");
    }
    advanceTime(1_000);
    String cancellation = "{\"cancel\":\"emergency\",\"withdrawn_at\":" + post.nowMillis + "}";
    sendRequest("PUT", "/v1/withdrawals/cancelled", cancellation);
    advanceTime(1_000);
    sendRequest("DELETE", "/v1/tracks/dropped", "");
    submitReport("cancelled", "\"label\":\"B\"");

    assertThat(sendGet("/v1/history?bbox=0,0,1,1").lines())
        .map(
            line ->
                line.get("track_id").asText()
                    + (line.has("alert") && !line.has("dropped") ? " alert" : "")
                    + (line.has("leave") ? " leave" : "")
                    + (line.has("dropped") ? " drop" : ""))
        .containsExactly("cancelled alert", "dropped alert", "cancelled leave", "dropped drop");
  }

  @Test
  void pastPictureTakesATimeWithAnOffsetAndHasNoHeaderOfThePresentState() throws Exception {
    advanceTime(1_000);
    submitReport("a", "\"label\":\"A\"");
    String time = Instant.ofEpochMilli(post.nowMillis).atOffset(ZoneOffset.ofHours(1)).toString();

    for (String text : List.of(time, time.replace("+", "%2B"))) {
      Response response = sendGet("/v1/tracks?at=" + text);
      assertThat(response.lines()).hasSize(1);
      assertThat(response.headers().firstValue("Trackpicture-State")).isEmpty();
      assertThat(response.headers().firstValue("Trackpicture-Lag-Ms")).isEmpty();
    }
  }

  private void submitReport(String trackId, String members) throws Exception {
    submitReports(formatReport(trackId, START_MILLIS - post.nowMillis, 18, members));
  }

  /** The lookups separate the fan-out's cycles at the old time from those at the new one. */
  private void advanceTime(long durationMillis) throws InterruptedException {
    post.fanOut.findTrack("", false).join();
    post.advanceTime(durationMillis);
    post.fanOut.findTrack("", false).join();
  }

  /** A read waits only a second for the writer, which can need longer for this burst. */
  private void recordLargePicture() throws InterruptedException {
    advanceTime(1_000);
    for (int index = 0; index < 60_000; index++) {
      post.fanOut.onTrack(FakePost.createTrack("t" + index, 1, index, false));
    }
    post.fanOut.awaitCycle().join();
    FakePost.waitUntil(
        () -> {
          List<TrackState> tracks = new ArrayList<>();
          archive.createReader(post.nowMillis).readPicture(post.nowMillis, tracks::add);
          return tracks.size() == 60_000;
        });
  }
}
